//! `eth_fillTransaction`, which gives a wallet its nonce, fees and gas limit in one request.

use alloy_consensus::{TxEnvelope, TxType};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, Bytes, Signature, TxKind, U256};
use alloy_rpc_types_eth::TransactionRequest;
use interlane_rpc_types::ErrorCode;
use serde::Serialize;

use super::calls::convert_request;
use super::signing_window::MAX_FILL_HOLD;
use crate::chain::Chain;
use crate::error::{Result, RpcError};

/// A transaction whose signature is zero, in both encodings.
#[derive(Clone, Serialize)]
pub struct FilledTransaction {
    raw: Bytes,
    tx: TxEnvelope,
}

/// Sets fees from `fee_cap`, in the fields of the type that `request` names or implies.
fn fill_fees(request: &mut TransactionRequest, fee_cap: u64) {
    let has_legacy_type = request.transaction_type.is_some_and(|actual| actual < TxType::Eip1559 as u8);
    if request.gas_price.is_some() || (has_legacy_type && !request.has_eip1559_fields()) {
        request.gas_price.get_or_insert(fee_cap.into());
        if request.transaction_type == Some(TxType::Eip2930 as u8) {
            request.access_list.get_or_insert_default();
        }
    } else {
        let priority_fee = *request.max_priority_fee_per_gas.get_or_insert(0);
        request.max_fee_per_gas.get_or_insert(priority_fee.saturating_add(fee_cap.into()));
    }
}

impl Chain {
    /// Sets the fields that `request` lacks, and keeps the others.
    pub async fn fill_request(&self, request: Box<TransactionRequest>) -> Result<FilledTransaction> {
        let (sender, needs_nonce) = (request.from.unwrap_or_default(), request.nonce.is_none());
        // First, so that the fees and the estimate are current.
        if needs_nonce {
            self.wait_for_signing_window(sender, MAX_FILL_HOLD).await;
        }
        let result = self.fill_fields(request, sender).await;
        if needs_nonce && result.is_err() {
            self.signing_window().cancel_payment(sender);
        }
        result
    }

    async fn fill_fields(&self, mut request: Box<TransactionRequest>, sender: Address) -> Result<FilledTransaction> {
        fill_fees(&mut request, self.quote_fees()?.suggested_fee_cap);
        match request.gas {
            Some(_) => drop(convert_request(&request, self.id())?),
            None => request.gas = Some(self.run_estimate(&request, None, [None, None]).await?.to()),
        }
        // After the estimate, which can wait for a thread.
        if request.nonce.is_none() {
            let nonce = *request.nonce.insert(self.get_handle()?.wait_for_pending_nonce(sender).await?);
            self.node().nonce_reads.record_read((self.id(), sender, nonce), true);
        }
        request.chain_id = Some(self.id().0);
        request.to.get_or_insert(TxKind::Create);
        let unsigned = request.build_typed_tx();
        let unsigned =
            unsigned.map_err(|_| RpcError::new(ErrorCode::InvalidInput, "the fields fit no transaction type"))?;
        let tx = unsigned.into_envelope(Signature::new(U256::ZERO, U256::ZERO, false));
        Ok(FilledTransaction { raw: tx.encoded_2718().into(), tx })
    }
}
