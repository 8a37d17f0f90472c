//! The orders with which an asset's issuer keys mint, burn and replace themselves on the ledger (`journal/decisions/issuers.md`).

use alloy_primitives::{Bytes, U256};
use alloy_sol_types::{SolCall, SolStruct};
use interlane_primitives::limits::{MAX_ISSUER_KEYS, MAX_SUPPLY};
use interlane_primitives::{Address, AssetIndex, Hash, IssuerKeys, MintTotals, is_reserved_address};

use super::StateJournal;
use super::balances::{credit_balance, debit_balance, read_slot, replace_slot};
use super::precompile::{Failure, PrecompileCall};
use crate::abi::IIssuer::{self, IIssuerCalls};
use crate::abi::{IERC20, IGateway, create_token_domain, recover_signer};
use crate::gas::{PRECOMPILE_CALL_GAS, SIGNER_RECOVERY_GAS, TOKEN_WRITE_GAS, TYPED_HASH_GAS};
use crate::layout::{IssuerSlot, decode_mint_totals, encode_mint_totals};

pub fn read_mint_totals(journal: &mut StateJournal, token: Address) -> MintTotals {
    decode_mint_totals(read_slot(journal, token, IssuerSlot::Totals.into()))
}

pub fn run_issuer_call(call: &mut PrecompileCall, asset: AssetIndex, token: Address) -> Result<Vec<u8>, Failure> {
    if !call.gateway.is_ledger {
        return Err(IGateway::LedgerOnly.into());
    }
    let (input, keys) = (call.decode_input()?, read_keys(call, asset, token)?);
    let mut issuer = Issuer { call, asset, token, keys };
    match input {
        IIssuerCalls::mint(IIssuer::mintCall { order, signatures }) => issuer.mint_tokens(&order, &signatures)?,
        IIssuerCalls::burn(IIssuer::burnCall { order, signatures }) => issuer.burn_tokens(&order, &signatures)?,
        IIssuerCalls::setIssuerKeys(input) => issuer.set_keys(input.order, &input.signatures)?,
        IIssuerCalls::getIssuer(_) => return Ok(IIssuer::getIssuerCall::abi_encode_returns(&issuer.read_state())),
    }
    Ok(Vec::new())
}

/// Returns the keys of the last `setIssuerKeys`, or else those of the registry.
fn read_keys(call: &mut PrecompileCall, asset: AssetIndex, token: Address) -> Result<IssuerKeys, Failure> {
    let first_keys = call.gateway.registry.assets[usize::from(asset.0)].issuer_keys.as_ref();
    let mut keys = first_keys.ok_or(IIssuer::FixedSupply)?.clone();
    let threshold = read_slot(call.journal, token, IssuerSlot::Threshold.into()).saturating_to();
    if threshold > 0 {
        let values = (0..MAX_ISSUER_KEYS).map(|index| read_slot(call.journal, token, IssuerSlot::Signer(index).into()));
        let signers = values.take_while(|value| !value.is_zero()).map(|value| Address::from_word(value.into()));
        keys = IssuerKeys { signers: signers.collect(), threshold };
    }
    call.charge_gas(PRECOMPILE_CALL_GAS * keys.signers.len() as u64).map(|()| keys)
}

/// The fields that every order has.
struct OrderTerms {
    nonce: U256,
    deadline: U256,
    network_id: Hash,
}

struct Issuer<'a, 'b> {
    call: &'a mut PrecompileCall<'b>,
    asset: AssetIndex,
    token: Address,
    keys: IssuerKeys,
}

impl Issuer<'_, '_> {
    fn read_state(self) -> IIssuer::getIssuerReturn {
        let MintTotals { minted, burned } = read_mint_totals(self.call.journal, self.token);
        IIssuer::getIssuerReturn {
            signers: self.keys.signers,
            threshold: self.keys.threshold,
            nonce: read_slot(self.call.journal, self.token, IssuerSlot::Nonce.into()),
            networkId: self.call.gateway.network_id.0,
            minted: U256::from(minted),
            burned: U256::from(burned),
        }
    }

    fn mint_tokens(&mut self, order: &IIssuer::Mint, signatures: &[Bytes]) -> Result<(), Failure> {
        let &IIssuer::Mint { to, amount, nonce, deadline, networkId: network_id } = order;
        self.use_order(order, OrderTerms { nonce, deadline, network_id }, signatures, &[])?;
        if is_reserved_address(to) {
            return Err(IERC20::ERC20InvalidReceiver { receiver: to }.into());
        }
        let initial_supply = self.call.gateway.registry.initial_supplies[&self.asset];
        let supply = read_mint_totals(self.call.journal, self.token).adjust_supply(initial_supply);
        let available = U256::from(MAX_SUPPLY.saturating_sub(supply));
        if amount > available {
            return Err(IIssuer::SupplyLimitExceeded { amount, available }.into());
        }
        self.add_totals(MintTotals { minted: amount.to(), burned: 0 })?;
        credit_balance(self.call.journal, self.token, to, amount);
        self.call.emit_event(self.token, &IIssuer::Minted { to, amount, nonce });
        self.call.emit_event(self.token, &IERC20::Transfer { from: Address::ZERO, to, value: amount });
        Ok(())
    }

    fn burn_tokens(&mut self, order: &IIssuer::Burn, signatures: &[Bytes]) -> Result<(), Failure> {
        let &IIssuer::Burn { from, amount, nonce, deadline, networkId: network_id } = order;
        if self.call.caller != from {
            return Err(IIssuer::CallerIsNotHolder { caller: self.call.caller, holder: from }.into());
        }
        self.use_order(order, OrderTerms { nonce, deadline, network_id }, signatures, &[])?;
        debit_balance(self.call.journal, self.token, from, amount)?;
        self.add_totals(MintTotals { minted: 0, burned: amount.saturating_to() })?;
        self.call.emit_event(self.token, &IIssuer::Burned { from, amount, nonce });
        self.call.emit_event(self.token, &IERC20::Transfer { from, to: Address::ZERO, value: amount });
        Ok(())
    }

    fn set_keys(&mut self, order: IIssuer::SetIssuerKeys, signatures: &[Bytes]) -> Result<(), Failure> {
        let keys = IssuerKeys { signers: order.signers.clone(), threshold: order.threshold };
        keys.validate().map_err(|_| IIssuer::InvalidIssuerKeys)?;
        let terms = OrderTerms { nonce: order.nonce, deadline: order.deadline, network_id: order.networkId };
        self.use_order(&order, terms, signatures, &keys.signers)?;
        self.call.charge_write(self.call.gateway.registry.fees.new_key_gas * (keys.signers.len() as u64 + 1))?;
        replace_slot(self.call.journal, self.token, IssuerSlot::Threshold.into(), U256::from(keys.threshold));
        for index in 0..keys.signers.len().max(self.keys.signers.len()) {
            let signer = keys.signers.get(index).copied().unwrap_or_default();
            replace_slot(self.call.journal, self.token, IssuerSlot::Signer(index).into(), signer.into_word().into());
        }
        let event = IIssuer::IssuerKeysSet { signers: keys.signers, threshold: keys.threshold, nonce: order.nonce };
        self.call.emit_event(self.token, &event);
        Ok(())
    }

    /// Charges for the totals and for one balance.
    fn add_totals(&mut self, addition: MintTotals) -> Result<(), Failure> {
        self.call.charge_write(2 * TOKEN_WRITE_GAS)?;
        let totals = read_mint_totals(self.call.journal, self.token).wrapping_add(addition);
        replace_slot(self.call.journal, self.token, IssuerSlot::Totals.into(), encode_mint_totals(totals));
        Ok(())
    }

    /// Uses the nonce of `order`, if a threshold of the current keys has signed it, and each other one of `next_signers`.
    fn use_order(
        &mut self,
        order: &impl SolStruct,
        OrderTerms { nonce, deadline, network_id }: OrderTerms,
        signatures: &[Bytes],
        next_signers: &[Address],
    ) -> Result<(), Failure> {
        self.call.charge_write(TOKEN_WRITE_GAS)?;
        let expected_nonce = read_slot(self.call.journal, self.token, IssuerSlot::Nonce.into());
        if network_id != self.call.gateway.network_id.0 {
            return Err(IIssuer::WrongNetwork { expected: self.call.gateway.network_id.0, actual: network_id }.into());
        } else if nonce != expected_nonce {
            return Err(IIssuer::WrongOrderNonce { expected: expected_nonce, actual: nonce }.into());
        } else if self.call.get_block_timestamp() > deadline {
            return Err(IIssuer::OrderExpired { deadline }.into());
        }

        self.call.charge_computation(TYPED_HASH_GAS + SIGNER_RECOVERY_GAS * signatures.len() as u64)?;
        let spec = &self.call.gateway.registry.assets[usize::from(self.asset.0)];
        let digest = order.eip712_signing_hash(&create_token_domain(self.call.gateway.chain, spec));
        let (is_current, mut signers) = (|signer: &Address| self.keys.signers.contains(signer), Vec::new());
        for (index, signature) in signatures.iter().enumerate() {
            let signer = recover_signer(digest, signature)
                .filter(|signer| (is_current(signer) || next_signers.contains(signer)) && !signers.contains(signer));
            signers.push(signer.ok_or(IIssuer::InvalidOrderSignature { index: U256::from(index) })?);
        }
        let (expected, actual) =
            (usize::from(self.keys.threshold), signers.iter().filter(|key| is_current(key)).count());
        if actual < expected {
            return Err(IIssuer::TooFewSignatures { expected: U256::from(expected), actual: U256::from(actual) }.into());
        }
        if let Some(&signer) = next_signers.iter().find(|signer| !is_current(signer) && !signers.contains(signer)) {
            return Err(IIssuer::AddedKeyHasNotSigned { signer }.into());
        }
        replace_slot(self.call.journal, self.token, IssuerSlot::Nonce.into(), nonce + U256::ONE);
        Ok(())
    }
}
