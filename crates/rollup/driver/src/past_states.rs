//! The states of earlier finalized blocks: their recording, their expiry and their reads.

use std::sync::Arc;
use std::time::Duration;

use interlane_execution::{BlockHeader, ChainState, ExecutedBlock, OverwrittenValues};
use interlane_history::{HistoryError, PastReader, StateHistory};
use interlane_runtime::Runtime;
use tracing::warn;

use crate::context::NodeContext;
use crate::retention::RetentionClock;
use crate::{ChainHandle, Config};

/// A longer retention counts as this, which keeps the arithmetic of timestamps in range.
const MAX_RETENTION: Duration = Duration::from_secs(1_000 * 365 * 86_400);

fn get_retention(config: &Config) -> Duration {
    config.state_retention.min(config.retention.unwrap_or(MAX_RETENTION))
}

pub(crate) fn open_state_history(runtime: &Runtime, config: &Config) -> Result<StateHistory, HistoryError> {
    StateHistory::open(runtime, runtime.open_directory("past-state")?, get_retention(config))
}

pub(crate) async fn remove_expired_states(context: Arc<NodeContext>) {
    let retention = get_retention(&context.config);
    let mut clock = RetentionClock::new(retention);
    loop {
        context.runtime.sleep((retention / 16).clamp(Duration::from_secs(1), Duration::from_secs(60))).await;
        // The genesis or an old head would hold the cutoff back for a whole retention period.
        if context.base.check_feed().is_err() {
            continue;
        }
        let before_ms = clock.update_cutoff_ms(context.base.get_finalized().header.timestamp_ms, context.runtime.now());
        let history = context.state_history.clone();
        if let Err(error) = context.runtime.run_blocking(move || history.remove_before(before_ms)).await {
            warn!(%error, "failed to delete old states");
        }
    }
}

impl NodeContext {
    /// Keeps the states that the finalized `blocks` replace. The first of them follows `parent`.
    pub(crate) fn record_past_states<'a>(
        &self,
        mut parent: &'a ChainState,
        blocks: impl Iterator<Item = &'a ExecutedBlock>,
    ) {
        for block in blocks.filter(|_| !self.config.state_retention.is_zero()) {
            let values = OverwrittenValues::new(std::mem::replace(&mut parent, &block.state), block);
            self.state_history.append_block(block.state.header(), values);
        }
    }
}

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
