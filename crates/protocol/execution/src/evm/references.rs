//! The references that senders have used, in the gateway's storage (`journal/decisions/payment-references.md`).
//!
//! They form a linked list in order of use. A slot holds the expiry in its top 64 bits, and below them the next entry's id.

use alloy_primitives::{U256, keccak256};
use interlane_primitives::{Address, GATEWAY_ADDRESS, Hash};

use super::StateJournal;
use super::balances::{read_slot, replace_slot};
use super::precompile::{Failure, PrecompileCall};
use crate::abi::IGateway;
use crate::gas::{MAX_REFERENCE_LIFETIME_MS, REFERENCE_GAS};

/// The slots with the ids of the oldest and of the newest entry. Both are 0 while there is none.
const OLDEST_SLOT: U256 = U256::from_limbs([(1 << 32) + 1, 0, 0, 0]);
const NEWEST_SLOT: U256 = U256::from_limbs([(1 << 32) + 2, 0, 0, 0]);
const ID_BITS: usize = 192;
const ID_MASK: U256 = U256::from_limbs([u64::MAX, u64::MAX, u64::MAX, 0]);
/// An entry's slot is its id plus this.
const FIRST_ENTRY_SLOT: U256 = U256::from_limbs([0, 0, 0, 1]);
/// More than the one entry that a use adds, so that the list shrinks after a peak.
const MAX_DELETIONS_PER_USE: usize = 2;

fn derive_entry_id(sender: Address, reference: Hash) -> U256 {
    U256::from_be_bytes(keccak256([sender.as_slice(), reference.as_slice()].concat()).0) & ID_MASK
}

fn read_entry(journal: &mut StateJournal, id: U256) -> (u64, U256) {
    let value = read_slot(journal, GATEWAY_ADDRESS, FIRST_ENTRY_SLOT + id);
    ((value >> ID_BITS).to(), value & ID_MASK)
}

fn write_entry(journal: &mut StateJournal, id: U256, expiry_ms: u64, next_id: U256) {
    replace_slot(journal, GATEWAY_ADDRESS, FIRST_ENTRY_SLOT + id, U256::from(expiry_ms) << ID_BITS | next_id);
}

/// Returns the expiry with which `sender` has used `reference`, or 0.
pub fn read_expiry_ms(journal: &mut StateJournal, sender: Address, reference: Hash) -> u64 {
    read_entry(journal, derive_entry_id(sender, reference)).0
}

/// Records that the caller has used `reference`, unless it is used or `expiry_ms` is outside the allowed range.
pub fn use_reference(call: &mut PrecompileCall, reference: Hash, expiry_ms: u64) -> Result<(), Failure> {
    call.charge_write(REFERENCE_GAS + call.gateway.registry.fees.new_key_gas)?;
    let (timestamp_ms, journal) = (call.gateway.timestamp_ms, &mut *call.journal);
    let (id, maximum_ms) = (derive_entry_id(call.caller, reference), timestamp_ms + MAX_REFERENCE_LIFETIME_MS);
    let (stored_expiry_ms, _) = read_entry(journal, id);
    if reference.is_zero() {
        return Err(IGateway::ZeroReference.into());
    } else if stored_expiry_ms > 0 {
        return Err(IGateway::ReferenceUsed { referenceId: reference, expiryMs: stored_expiry_ms }.into());
    } else if expiry_ms <= timestamp_ms {
        return Err(IGateway::ReferenceExpired { expiryMs: expiry_ms, timestampMs: timestamp_ms }.into());
    } else if expiry_ms > maximum_ms {
        return Err(IGateway::ReferenceExpiryTooLate { expiryMs: expiry_ms, maximumMs: maximum_ms }.into());
    }

    write_entry(journal, id, expiry_ms, U256::ZERO);
    let (previous_id, mut oldest_id) = (replace_slot(journal, GATEWAY_ADDRESS, NEWEST_SLOT, id), id);
    if !previous_id.is_zero() {
        let (previous_expiry_ms, _) = read_entry(journal, previous_id);
        write_entry(journal, previous_id, previous_expiry_ms, id);
        oldest_id = read_slot(journal, GATEWAY_ADDRESS, OLDEST_SLOT);
    }
    // The new entry has not expired, so the list never becomes empty.
    for _ in 0..MAX_DELETIONS_PER_USE {
        let (oldest_expiry_ms, next_id) = read_entry(journal, oldest_id);
        if oldest_expiry_ms <= timestamp_ms {
            write_entry(journal, std::mem::replace(&mut oldest_id, next_id), 0, U256::ZERO);
        }
    }
    replace_slot(journal, GATEWAY_ADDRESS, OLDEST_SLOT, oldest_id);
    Ok(())
}
