//! Resolves a block to its state, and reads that on a thread that suits its cost.

use std::sync::Arc;
use std::time::Duration;

use alloy_eips::BlockId;
use interlane_execution::{BlockHeader, ChainState};
use interlane_rollup::PastState;
use interlane_rpc_types::ErrorCode;

use crate::caller::Caller;
use crate::chain::Chain;
use crate::error::{Result, RpcError};
use crate::view::View;

/// How long a read waits for a speculative block, which another node may already have announced as final.
const FINALIZATION_TIMEOUT: Duration = Duration::from_secs(1);

/// The state that a request names.
#[derive(Clone)]
pub(super) enum SelectedState {
    /// The latest or the pending one.
    Current(ChainState),
    Past(Arc<PastState>),
}

impl SelectedState {
    pub fn header(&self) -> &BlockHeader {
        match self {
            Self::Current(state) => state.header(),
            Self::Past(state) => state.header(),
        }
    }

    /// Returns the result of `read`. It can block on the disk.
    pub fn read_blocking<T>(&self, read: impl FnOnce(&ChainState) -> T) -> Result<T> {
        match self {
            Self::Current(state) => Ok(read(state)),
            Self::Past(state) => Ok(state.read_state(read)?),
        }
    }
}

pub(super) fn find_past_state(view: &View, number: u64) -> Result<SelectedState> {
    let Some(state) = view.handle.find_past_state(&view.state, number)? else {
        let message = format!(
            "historical state of block {number} is not available; this node has the states of blocks {} to {}",
            view.handle.get_oldest_state_number(&view.state),
            view.state.header().number
        );
        return Err(RpcError::new(ErrorCode::PrunedHistory, message));
    };
    Ok(SelectedState::Past(Arc::new(state)))
}

impl Chain {
    /// Returns the state after the block with `id`, which is `latest` by default.
    pub(super) async fn find_state(&self, id: Option<BlockId>) -> Result<SelectedState> {
        if id.is_some_and(|id| id.is_pending()) {
            return Ok(SelectedState::Current(self.get_handle()?.get_pending_state()?));
        }
        let view = self.get_view()?;
        let number = match id.unwrap_or_default() {
            BlockId::Number(tag) => Some(view.resolve_number(tag)),
            id => Box::pin(self.query(move |view| view.find_block(id))).await?.map(|block| block.header.number),
        };
        let describe_absence = || RpcError::new(ErrorCode::NotFound, "header not found");
        let (number, mut latest) = (number.ok_or_else(describe_absence)?, view.state);
        if number > latest.header().number && number <= view.handle.get_pending_state()?.header().number {
            let deadline = Caller::get_current().received_at + FINALIZATION_TIMEOUT;
            Box::pin(tokio::time::timeout_at(deadline, self.wait_for_block(number))).await.ok();
            latest = view.handle.get_finalized_state()?;
        }
        match latest.header().number {
            latest_number if number == latest_number => Ok(SelectedState::Current(latest)),
            latest_number if number > latest_number => Err(describe_absence()),
            _ => Box::pin(self.query(move |view| find_past_state(view, number))).await,
        }
    }

    /// Returns the result of the short `read` of `state`. An old state is read on a query thread.
    pub(super) async fn read_state<T: Send + 'static>(
        &self,
        state: SelectedState,
        read: impl FnOnce(&ChainState) -> T + Send + 'static,
    ) -> Result<T> {
        match state {
            SelectedState::Current(state) => Ok(read(&state)),
            SelectedState::Past(_) => self.query(move |_| state.read_blocking(read)).await,
        }
    }

    /// Like [`Self::read_state`], for the state after `block`.
    pub(super) async fn read_state_at<T: Send + 'static>(
        &self,
        block: Option<BlockId>,
        read: impl FnOnce(&ChainState) -> T + Send + 'static,
    ) -> Result<T> {
        self.read_state(self.find_state(block).await?, read).await
    }
}
