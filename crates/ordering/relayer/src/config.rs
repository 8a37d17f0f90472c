//! A relayer's settings.

use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{Address, ChainId, ChainIndex, QueueId, QueueKind};
use interlane_wire::base::ChainFilter;
use serde::{Deserialize, Serialize};

/// Which queues a relayer serves. By default it relays everything at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The relayer is preferred for the chains whose index modulo `count` is `index`. The relayers with the
    /// following indexes step in, one after another, when it exits or a queue stops moving.
    pub index: u16,
    pub count: u16,
    /// If not empty, only what these chains produce is relayed.
    pub producers: Vec<ChainId>,
    /// If set, only this source and destination's messages, and their returns, are relayed.
    pub channel: Option<(ChainId, ChainId)>,
    /// Receives the relayer's share of each delivered message's fee, on that message's destination.
    pub payee: Option<Address>,
}

impl Default for Config {
    fn default() -> Self {
        Self { index: 0, count: 1, producers: Vec::new(), channel: None, payee: None }
    }
}

impl Config {
    /// Returns how many relayers come before this one for what `producer` produces.
    pub(crate) fn get_rank(&self, producer: ChainIndex) -> u64 {
        (i64::from(self.index) - i64::from(producer.0)).rem_euclid(self.count.into()) as u64
    }

    /// Selects the producers, including future ones, whose rank is at most `max_rank`.
    pub(crate) fn select_producers(&self, max_rank: u64) -> ChainFilter {
        let indexes = (0..MAX_CHAINS as u16).map(ChainIndex);
        ChainFilter::Only(indexes.filter(|&index| self.get_rank(index) <= max_rank).collect())
    }

    pub(crate) fn get_last_rank(&self) -> u64 {
        u64::from(self.count) - 1
    }

    pub(crate) fn includes_chain(&self, chain: ChainId) -> bool {
        self.channel.is_none_or(|(source, destination)| chain == source || chain == destination)
    }

    pub(crate) fn includes_queue(&self, queue: QueueId) -> bool {
        let channel = match queue.kind {
            QueueKind::Messages => (queue.producer, queue.consumer),
            QueueKind::Returns => (queue.consumer, queue.producer),
        };
        self.channel.is_none_or(|selected| selected == channel)
            && (self.producers.is_empty() || self.producers.contains(&queue.producer))
    }
}
