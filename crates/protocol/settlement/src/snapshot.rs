//! The encoding of the states that a reorg can return to.
//!
//! The registry and the balances can be tens of megabytes, so each state after the first holds only their changes.

use std::collections::VecDeque;
use std::io::{Error, Read, Result, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::varint::{read_varint, write_varint};
use interlane_primitives::{Hash, Height, HistoryTable};

use crate::inflows::{InflowKey, NetInflows};
use crate::state::BlockState;

/// Set in the count of states. Version 1 of the snapshot has a plain list of whole states, without releases.
const INCREMENTAL_FLAG: u32 = 1 << 31;

pub(crate) fn serialize_states<W: Write>(states: &VecDeque<Arc<BlockState>>, writer: &mut W) -> Result<()> {
    (states.len() as u32 | INCREMENTAL_FLAG).serialize(writer)?;
    let mut previous = &BlockState::default();
    for state in states {
        (state.registry_hash != previous.registry_hash).then_some(&state.registry).serialize(writer)?;
        (state.escrow != previous.escrow).then_some(&state.escrow).serialize(writer)?;
        Vec::from_iter(state.chains.iter().map(|chain| (chain, &chain.flows))).serialize(writer)?;
        (state.epoch, state.slot_tip, state.is_escrow_closed).serialize(writer)?;
        serialize_changes(&state.net_inflows.list_changes(&previous.net_inflows), writer)?;
        previous = state;
    }
    Ok(())
}

pub(crate) fn deserialize_states<R: Read>(reader: &mut R) -> Result<VecDeque<Arc<BlockState>>> {
    let count = u32::deserialize_reader(reader)?;
    if count & INCREMENTAL_FLAG == 0 {
        return (0..count).map(|_| Arc::deserialize_reader(reader)).collect();
    }
    let mut state = BlockState::default();
    let read_state = |_| {
        if let Some(registry) = Option::deserialize_reader(reader)? {
            state.replace_registry(registry);
        }
        if let Some(escrow) = Option::deserialize_reader(reader)? {
            state.escrow = escrow;
        }
        let chains = Vec::deserialize_reader(reader)?.into_iter();
        state.chains = chains.map(|(chain, flows)| Arc::new(crate::state::ChainState { flows, ..chain })).collect();
        (state.epoch, state.slot_tip, state.is_escrow_closed) = BorshDeserialize::deserialize_reader(reader)?;
        apply_changes(&mut state.net_inflows, reader)?;
        Ok(Arc::new(state.clone()))
    };
    (0..count & !INCREMENTAL_FLAG).map(read_state).collect()
}

/// Returns the `input_heights` of each chain of each state. Version 3 of the snapshot puts them before version 2.
pub(crate) fn list_input_heights(states: &VecDeque<Arc<BlockState>>) -> Vec<&Vec<Height>> {
    states.iter().flat_map(|state| &state.chains).map(|chain| &chain.input_heights).collect()
}

/// Gives `states` the result of [`list_input_heights`].
pub(crate) fn restore_input_heights(states: &mut VecDeque<Arc<BlockState>>, input_heights: Vec<Vec<Height>>) {
    let chains = states.iter_mut().flat_map(|state| &mut Arc::make_mut(state).chains);
    for (chain, heights) in chains.zip(input_heights) {
        Arc::make_mut(chain).input_heights = heights;
    }
}

/// For each state, its history table if that differs from the previous one's, and its `snapshot_hash`.
pub(crate) type Histories = Vec<(Option<Arc<HistoryTable>>, Option<Hash>)>;

/// Returns what version 4 of the snapshot puts before version 3.
pub(crate) fn list_histories(states: &VecDeque<Arc<BlockState>>) -> Histories {
    let mut previous_hash = Hash::ZERO;
    let list_history = |state: &Arc<BlockState>| {
        let is_changed = state.history_hash != std::mem::replace(&mut previous_hash, state.history_hash);
        (is_changed.then(|| state.history.clone()), state.snapshot_hash)
    };
    states.iter().map(list_history).collect()
}

/// Gives `states` the result of [`list_histories`].
pub(crate) fn restore_histories(states: &mut VecDeque<Arc<BlockState>>, histories: Histories) {
    let mut previous = Default::default();
    for (state, (history, snapshot_hash)) in states.iter_mut().map(Arc::make_mut).zip(histories) {
        match history {
            Some(history) => state.replace_history(history),
            None => (state.history, state.history_hash) = previous,
        }
        (state.snapshot_hash, previous) = (snapshot_hash, (state.history.clone(), state.history_hash));
    }
}

/// Writes each key's distance from the previous one, and each amount with its sign in the lowest bit.
fn serialize_changes(changes: &[(InflowKey, i128)], writer: &mut impl Write) -> Result<()> {
    write_varint(writer, changes.len() as u64)?;
    let mut previous_key = 0;
    for &(key, amount) in changes {
        write_varint(writer, key - std::mem::replace(&mut previous_key, key))?;
        write_varint(writer, (amount << 1 ^ amount >> 127).cast_unsigned())?;
    }
    Ok(())
}

fn apply_changes(inflows: &mut NetInflows, reader: &mut impl Read) -> Result<()> {
    let mut key: InflowKey = 0;
    for _ in 0..read_varint::<u64>(reader)? {
        key = key.checked_add(read_varint(reader)?).ok_or_else(|| Error::other("the key of a balance is too large"))?;
        let encoded: u128 = read_varint(reader)?;
        inflows.add(key, (encoded >> 1).cast_signed() ^ -(encoded & 1).cast_signed());
    }
    Ok(())
}
