//! The fields of a transaction that an overloaded node reads without decoding the rest.

use alloy_rlp::{Decodable, Header};
use interlane_execution::SET_CODE_TYPE;

const DYNAMIC_FEE_TYPE: u8 = 2;

/// Claims of bytes whose signature is unchecked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct UncheckedFields {
    pub nonce: u64,
    /// What the transaction offers for each unit of gas beyond the base fee.
    pub priority_fee: u128,
}

impl UncheckedFields {
    /// Returns `None` if `raw` is no transaction.
    pub fn parse(raw: &[u8], base_fee: u64) -> Option<Self> {
        let transaction_type = raw.first().copied().filter(|&byte| byte < alloy_rlp::EMPTY_STRING_CODE);
        let fields = &mut Header::decode_bytes(&mut &raw[usize::from(transaction_type.is_some())..], true).ok()?;
        if transaction_type.is_some() {
            let _chain_id = u64::decode(fields).ok()?;
        }
        let nonce = u64::decode(fields).ok()?;
        let max_priority_fee = if matches!(transaction_type, Some(DYNAMIC_FEE_TYPE | SET_CODE_TYPE)) {
            u128::decode(fields).ok()?
        } else {
            u128::MAX
        };
        let priority_fee = max_priority_fee.min(u128::decode(fields).ok()?.saturating_sub(base_fee.into()));
        Some(Self { nonce, priority_fee })
    }
}

#[cfg(test)]
mod tests {
    use alloy_consensus::{SignableTransaction, Transaction, TxEip1559, TxEip2930, TxEip7702, TxEnvelope, TxLegacy};
    use alloy_eips::eip2718::Encodable2718;
    use alloy_primitives::Signature;

    use super::*;

    #[test]
    fn fields_equal_those_of_a_full_decoder_and_a_truncated_transaction_has_none() {
        let (nonce, signature) = (70_000, Signature::test_signature());
        let create_dynamic = |max_priority_fee_per_gas| TxEip1559 {
            nonce,
            max_fee_per_gas: 900,
            max_priority_fee_per_gas,
            ..Default::default()
        };
        let envelopes: [TxEnvelope; 5] = [
            TxLegacy { chain_id: Some(7), nonce, gas_price: 900, ..Default::default() }.into_signed(signature).into(),
            TxEip2930 { chain_id: 7, nonce, gas_price: 900, ..Default::default() }.into_signed(signature).into(),
            create_dynamic(5).into_signed(signature).into(),
            create_dynamic(850).into_signed(signature).into(),
            TxEip7702 { nonce, max_fee_per_gas: 900, max_priority_fee_per_gas: 5, ..Default::default() }
                .into_signed(signature)
                .into(),
        ];
        for envelope in envelopes {
            let (raw, priority_fee) = (envelope.encoded_2718(), envelope.effective_tip_per_gas(100).unwrap());
            assert_eq!(UncheckedFields::parse(&raw, 100), Some(UncheckedFields { nonce, priority_fee }));
            assert!((0..raw.len()).all(|length| UncheckedFields::parse(&raw[..length], 100).is_none()));
        }
    }
}
