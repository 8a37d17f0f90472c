//! The arithmetic of balances, and their changes in the journal outside revm's own value transfers and fees.

use alloy_primitives::U256;
use interlane_primitives::Address;
use revm::context::JournalTr;
use revm::context::journaled_state::account::JournaledAccountTr;

use super::StateJournal;
use crate::abi::IERC20::ERC20InsufficientBalance;
use crate::layout::get_balance_slot;

pub fn read_slot(journal: &mut StateJournal, address: Address, slot: U256) -> U256 {
    let loaded = journal.inner.sload(&mut journal.database, address, slot, false);
    loaded.expect("the database cannot fail, and no cold load is skipped").data
}

/// Writes a slot and returns its previous value.
pub fn replace_slot(journal: &mut StateJournal, address: Address, slot: U256, value: U256) -> U256 {
    let stored = journal.inner.sstore(&mut journal.database, address, slot, value, false);
    stored.expect("the database cannot fail, and no cold load is skipped").data.present_value
}

/// Returns the balance of `holder`. Here and below, `asset` is a token's address, or zero for the native asset.
pub fn get_balance(journal: &mut StateJournal, asset: Address, holder: Address) -> U256 {
    if !asset.is_zero() {
        return read_slot(journal, asset, get_balance_slot(holder));
    }
    let Ok(account) = journal.load_account(holder);
    account.info.balance
}

/// Returns `balance` after a credit of `amount`, which is part of the asset's supply and so cannot overflow.
pub fn add_to_balance(balance: U256, amount: U256) -> U256 {
    balance + amount
}

/// Returns the `balance` of `holder` after a debit of `amount`.
pub fn subtract_from_balance(balance: U256, holder: Address, amount: U256) -> Result<U256, ERC20InsufficientBalance> {
    balance.checked_sub(amount).ok_or(ERC20InsufficientBalance { sender: holder, balance, needed: amount })
}

pub fn credit_balance(journal: &mut StateJournal, asset: Address, holder: Address, amount: U256) {
    let balance = get_balance(journal, asset, holder);
    set_balance(journal, asset, holder, add_to_balance(balance, amount));
}

pub fn debit_balance(
    journal: &mut StateJournal,
    asset: Address,
    holder: Address,
    amount: U256,
) -> Result<(), ERC20InsufficientBalance> {
    let remainder = subtract_from_balance(get_balance(journal, asset, holder), holder, amount)?;
    set_balance(journal, asset, holder, remainder);
    Ok(())
}

fn set_balance(journal: &mut StateJournal, asset: Address, holder: Address, balance: U256) {
    if asset.is_zero() {
        let Ok(mut account) = journal.load_account_mut(holder);
        account.set_balance(balance);
    } else {
        replace_slot(journal, asset, get_balance_slot(holder), balance);
    }
}
