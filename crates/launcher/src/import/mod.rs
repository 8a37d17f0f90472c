//! Turns the state dump of another EVM chain into a rollup's allocation (`journal/decisions/importing-rollups.md`).

mod json;
mod old_chain;

use std::io::Read;

use alloy_primitives::{U256, keccak256};
use alloy_trie::TrieAccount;
use alloy_trie::root::{state_root, storage_root_unhashed};
use interlane_execution::{ImportedAccount, ImportedContract, ImportedState, MAX_CODE_BYTES};
use interlane_primitives::{Address, Hash, is_system_contract};
pub use old_chain::OldChain;
pub(crate) use old_chain::check_chain_ids;
use rayon::prelude::*;

use self::json::{DumpAccount, read_dump};

/// Reads the accounts of `old_chain`, and checks them against every hash that `input` states.
///
/// The result does not depend on the format or on the order of the accounts.
pub(crate) fn import_state(input: impl Read, old_chain: Option<&OldChain>) -> Result<ImportedState, String> {
    let (mut state, mut leaves) = (ImportedState::default(), Vec::new());
    let mut add_account = |address, mut account: DumpAccount| {
        account.storage.sort_unstable();
        if let Some([(slot, _), _]) = account.storage.array_windows().find(|[left, right]| left.0 == right.0) {
            return Err(format!("slot {slot} occurs more than once"));
        }
        account.storage.retain(|(_, value)| !value.is_zero());
        leaves.push((keccak256(address), compute_leaf(&account)?));
        add_checked_account(&mut state, address, account)
    };
    let header = read_dump(input, &mut add_account).map_err(|error| error.to_string())?;
    if leaves.is_empty() {
        return Err("the file has no account under \"alloc\" or \"accounts\", on a line of its own, or as a key".into());
    }
    leaves.par_sort_unstable_by_key(|&(key, _)| key);
    leaves.dedup_by_key(|&mut (key, _)| key);
    if let Some(expected) = header.state_root {
        let actual = state_root(leaves);
        if actual != expected {
            return Err(format!(
                "the accounts have the state root {actual}, expected {expected}; the dump is cut off, limited, or from a \
                 node that has not synced with --cache.preimages"
            ));
        }
    }
    state.last_block_number = OldChain::check_header(old_chain, &header)?;
    state.wallets.par_sort_unstable_by_key(|wallet| wallet.address);
    state.contracts.par_sort_unstable_by_key(|contract| contract.account.address);
    Ok(state)
}

/// Returns the account's leaf in Ethereum's state trie.
fn compute_leaf(account: &DumpAccount) -> Result<TrieAccount, String> {
    let slots = account.storage.iter().map(|&(slot, value)| (slot, U256::from_be_bytes(value.0)));
    let (storage_root, code_hash) = (storage_root_unhashed(slots), keccak256(&account.code));
    let check_hash = |name, expected: Option<Hash>, actual, cause| match expected {
        Some(expected) if expected != actual => Err(format!("its {name} is {actual}, expected {expected}; {cause}")),
        _ => Ok(()),
    };
    check_hash("code hash", account.code_hash, code_hash, "dump without --nocode")?;
    let cause = "dump without --nostorage, from a node that has synced with --cache.preimages";
    check_hash("storage root", account.storage_root, storage_root, cause)?;
    Ok(TrieAccount { nonce: account.nonce, balance: account.balance, storage_root, code_hash })
}

fn add_checked_account(state: &mut ImportedState, address: Address, dumped: DumpAccount) -> Result<(), String> {
    let DumpAccount { balance, nonce, code, storage, .. } = dumped;
    let balance = balance.try_into().map_err(|_| format!("its balance of {balance} does not fit 128 bits"))?;
    if is_system_contract(address) {
        return Err("the gateway or an asset has this address".into());
    }
    if code.len() > MAX_CODE_BYTES {
        return Err(format!("its code has {} bytes, maximum {MAX_CODE_BYTES}", code.len()));
    }
    let account = ImportedAccount { address, nonce, balance };
    if code.is_empty() && (storage.is_empty() || nonce == 0) {
        state.wallets.extend(Some(account).filter(|_| nonce > 0 || balance > 0));
    } else if code.is_empty() {
        // A wallet that has cleared its delegation keeps its storage, which holds the nonces of its delegate's signatures.
        state.contracts.push(ImportedContract { account, code_hash: Hash::ZERO, storage });
    } else {
        let code_hash = keccak256(&code);
        state.codes.entry(code_hash).or_insert(code.0);
        state.contracts.push(ImportedContract { account, code_hash, storage });
    }
    Ok(())
}
