//! Reads the states of earlier finalized blocks.

use std::sync::Arc;

use interlane_execution::{BlockHeader, ChainState};
use interlane_history::{HistoryError, PastReader};

use super::ChainHandle;

/// The state after an earlier finalized block.
pub struct PastState {
    state: ChainState,
    reader: Arc<PastReader>,
}

impl PastState {
    /// Returns the header of that block.
    pub fn header(&self) -> &BlockHeader {
        self.state.header()
    }

    /// Returns the result of `read`, unless one of its lookups has failed. It blocks on the disk, and may ask for no root.
    pub fn read_state<T>(&self, read: impl FnOnce(&ChainState) -> T) -> Result<T, HistoryError> {
        let result = read(&self.state);
        self.reader.check_lookups().map(|()| result)
    }
}

impl ChainHandle {
    /// Returns the state after block `number`, if the node still has it. `newest` is a later finalized state.
    ///
    /// It blocks on the disk.
    pub fn find_past_state(&self, newest: &ChainState, number: u64) -> Result<Option<PastState>, HistoryError> {
        let reader = self.node.context.state_history.open_reader(self.id(), number, newest.header().number);
        let (Some(reader), Ok(history)) = (reader.map(Arc::new), self.get_history()) else { return Ok(None) };
        let rewind_state = |header| PastState { state: newest.rewind(header, reader.clone()), reader };
        Ok(history.get_header(number)?.map(|stored| rewind_state(stored.header)))
    }

    /// Returns the lowest number for which [`Self::find_past_state`] can have a state with `newest`.
    pub fn get_oldest_state_number(&self, newest: &ChainState) -> u64 {
        let oldest_number = self.node.context.state_history.get_oldest_number(self.id(), newest.header().number);
        oldest_number.max(self.get_history().map_or(0, |history| history.get_earliest_number() - 1))
    }
}
