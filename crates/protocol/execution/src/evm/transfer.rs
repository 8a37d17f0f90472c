//! Runs a successful transfer of the native asset or of a token without a call frame and without revm's journal.
//!
//! It changes nothing until success is certain, and leaves every other transaction to revm, which so produces all errors
//! and reverts. The tests compare both paths under every rules version.

use alloy_primitives::{Bytes, U256};
use alloy_sol_types::SolCall;
use interlane_primitives::{Address, AssetIndex};
use revm::context::{JournalTr, Transaction as _, TxEnv};
use revm::handler::pre_execution::{calculate_caller_fee, validate_account_nonce_and_code};
use revm::handler::validation::validate_tx_env;
use revm::state::AccountInfo;

use super::balance_table::{BalanceEntry, Location};
use super::balances::{add_to_balance, subtract_from_balance};
use super::precompile::compute_call_gas;
use super::token::validate_transfer;
use super::{BlockEvm, CallOutcome, EvmContext, StateJournal, encode_log};
use crate::Transaction;
use crate::abi::IERC20::{Transfer, transferCall};
use crate::gas::{SPEC, TOKEN_WRITE_GAS};
use crate::layout::get_balance_slot;

/// What a transaction's call moves from its sender.
struct Movement {
    asset: AssetIndex,
    recipient: Address,
    amount: U256,
    /// The gas beyond the intrinsic gas.
    call_gas: u64,
}

impl BlockEvm {
    /// Returns `None`, and has no effect, unless `transaction` is a transfer that succeeds.
    pub fn run_transfer(&mut self, transaction: &Transaction) -> Option<CallOutcome> {
        let (context, sender) = (&mut self.0.ctx, transaction.sender);
        let to =
            transaction.to.filter(|_| transaction.access_list.is_empty() && transaction.authorizations.is_none())?;
        let Movement { asset, recipient, amount, call_gas } = parse_movement(context, transaction, to)?;
        let gas_used = (transaction.intrinsic_gas.initial + call_gas).max(transaction.intrinsic_gas.floor);
        let unused_gas = transaction.gas_limit.checked_sub(gas_used)?;
        let journal = &mut context.journaled_state;
        let recipient_index = journal.database.load_balance(asset, recipient);
        if asset == AssetIndex::NATIVE
            && (self.0.precompiles.contains_ethereum_precompile(to) || has_code(journal, recipient_index))
        {
            return None;
        }
        let sender_index = journal.database.load_balance(AssetIndex::NATIVE, sender);
        if has_code(journal, sender_index) {
            return None;
        }

        // The checks read the input only of a creation, and cloning it would write to memory that other threads share.
        context.tx = transaction.to_environment_with(Bytes::new());
        validate_tx_env(&mut *context, SPEC).ok()?;
        let EvmContext { tx, block, cfg, journaled_state: journal, .. } = context;
        let (nonce, balance) = (*get_nonce(journal, sender_index), *get_balance(journal, sender_index, to));
        let caller = AccountInfo { nonce, balance, code_hash: Default::default(), account_id: None, code: None };
        validate_account_nonce_and_code(&caller, tx.nonce, true, cfg.disable_nonce_check).ok()?;
        let prepaid_balance = calculate_caller_fee(balance, &*tx, &*block, &*cfg).ok()?;

        let mut logs = Vec::new();
        if asset == AssetIndex::NATIVE {
            *get_balance(journal, sender_index, to) = subtract_from_balance(prepaid_balance, sender, amount).ok()?;
        } else {
            let token_index = journal.database.load_balance(asset, sender);
            let token_balance = get_balance(journal, token_index, to);
            *token_balance = subtract_from_balance(*token_balance, sender, amount).ok()?;
            *get_balance(journal, sender_index, to) = prepaid_balance;
            logs = vec![encode_log(to, &Transfer { from: sender, to: recipient, value: amount })];
        }
        *get_nonce(journal, sender_index) += 1;
        let fee_index = journal.database.load_balance(AssetIndex::NATIVE, block.beneficiary);
        let [refund, fee] = [unused_gas, gas_used].map(|gas| compute_gas_cost(tx, block.basefee, gas));
        for (index, credit) in [(recipient_index, amount), (sender_index, refund), (fee_index, fee)] {
            let balance = get_balance(journal, index, to);
            *balance = add_to_balance(*balance, credit);
        }
        // What was loaded outside a transaction is warm for one transaction only. The computation meter stays as it is,
        // because all of `call_gas` is for state.
        journal.commit_tx();
        Some(CallOutcome { is_success: true, gas_used, logs, ..CallOutcome::default() })
    }
}

/// Returns what `transaction` pays for `gas` in a block with `base_fee`.
#[inline]
pub fn compute_gas_cost(transaction: &TxEnv, base_fee: u64, gas: u64) -> U256 {
    U256::from(transaction.effective_gas_price(base_fee.into())) * U256::from(gas)
}

fn parse_movement(context: &EvmContext, transaction: &Transaction, to: Address) -> Option<Movement> {
    let Transaction { sender, value, input, .. } = transaction;
    if input.is_empty() {
        return Some(Movement { asset: AssetIndex::NATIVE, recipient: to, amount: *value, call_gas: 0 });
    }
    let ([recipient_word, amount_word], []) = input.strip_prefix(&transferCall::SELECTOR)?.as_chunks::<32>() else {
        return None;
    };
    let asset = context.chain.registry.find_token(to).filter(|_| value.is_zero())?;
    let recipient = Some(Address::from_word(recipient_word.into())).filter(|to| to.into_word() == recipient_word)?;
    validate_transfer(&context.chain, *sender, recipient).ok()?;
    // A transaction's own call pays nothing more for a new key.
    let call_gas = compute_call_gas(input.len()) + TOKEN_WRITE_GAS;
    Some(Movement { asset, recipient, amount: U256::from_be_bytes(*amount_word), call_gas })
}

/// Here and below, `index` is that of a loaded entry of the balance table.
fn has_code(journal: &StateJournal, index: usize) -> bool {
    let entry = &journal.database.balances.entries[index];
    match entry.location {
        Location::Journal => !journal.inner.state[&entry.holder].info.is_empty_code_hash(),
        Location::Trie | Location::Table => journal.database.may_have_code(entry),
    }
}

fn get_nonce(journal: &mut StateJournal, index: usize) -> &mut u64 {
    match &mut journal.database.balances.entries[index] {
        BalanceEntry { location: Location::Journal, holder, .. } => {
            &mut journal.inner.state.get_mut(holder).expect("the journal keeps what it has loaded").info.nonce
        }
        entry => &mut entry.nonce,
    }
}

/// `token` is the address of the entry's asset, unless that is the native one.
#[inline]
fn get_balance(journal: &mut StateJournal, index: usize, token: Address) -> &mut U256 {
    let (entry, accounts) = (&mut journal.database.balances.entries[index], &mut journal.inner.state);
    let balance = match (entry.location, entry.asset) {
        (Location::Trie | Location::Table, _) => Some(&mut entry.balance),
        (Location::Journal, AssetIndex::NATIVE) => {
            accounts.get_mut(&entry.holder).map(|account| &mut account.info.balance)
        }
        (Location::Journal, _) => (accounts.get_mut(&token))
            .and_then(|account| account.storage.get_mut(&get_balance_slot(entry.holder)))
            .map(|slot| &mut slot.present_value),
    };
    balance.expect("the journal keeps what it has loaded")
}

#[cfg(test)]
mod tests;
