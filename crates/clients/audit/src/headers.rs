//! What execution reads of the base layer.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use interlane_archive::BaseState;
use interlane_execution::BaseView;
use interlane_follower::BaseBlock;
use interlane_primitives::{Hash, Hashable, Header, Height, Parameters, Registry};

pub(crate) struct FinalizedBase {
    /// Those of the genesis.
    parameters: Parameters,
    /// After the newest header.
    pub state: BaseState,
    pub headers: BTreeMap<Height, (Hash, Arc<Header>)>,
}

impl FinalizedBase {
    /// `headers` are those below `state` that its uncommitted and later inputs can cite.
    pub fn new(parameters: Parameters, state: BaseState, headers: Vec<Arc<Header>>) -> Self {
        let mut base = Self { parameters, state, headers: BTreeMap::new() };
        base.insert_headers(headers.into_iter().chain([Arc::new(base.state.header.clone())]));
        base
    }

    pub fn insert_headers(&mut self, headers: impl Iterator<Item = Arc<Header>>) {
        self.headers.extend(headers.map(|header| (header.height, (header.compute_hash(), header))));
    }

    pub fn push_block(&mut self, block: &BaseBlock) {
        self.headers.insert(block.header.height, (block.hash, Arc::new(block.header.clone())));
        self.state.apply_block(block);
    }

    /// Keeps the proof windows below the anchors of later inputs and below `pending_anchors`, those of each chain's
    /// unexecuted inputs. A stopped chain so holds a finite range.
    pub fn prune_headers(&mut self, pending_anchors: impl Iterator<Item = RangeInclusive<Height>>) {
        let newest = &self.state.header;
        let parameters = self.parameters.get_effective(newest);
        let future_anchors = newest.finalized.height.saturating_sub(parameters.max_anchor_lag)..=Height::MAX;
        let windows = Vec::from_iter(
            std::iter::once(future_anchors)
                .chain(pending_anchors)
                .map(|anchors| anchors.start().saturating_sub(parameters.proof_window)..=*anchors.end()),
        );
        self.headers.retain(|height, _| windows.iter().any(|window| window.contains(height)));
    }
}

impl BaseView for FinalizedBase {
    fn get_finalized_header(&self, height: Height) -> Option<(Hash, Arc<Header>)> {
        self.headers.get(&height).cloned()
    }

    fn get_registry(&self) -> &Registry {
        &self.state.registry
    }

    fn get_proof_window(&self) -> u64 {
        self.parameters.proof_window
    }
}
