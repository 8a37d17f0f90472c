//! An old state, as a newer one under the values that the blocks between them have overwritten.
//!
//! Calls also read counters that are outside the trie. Those are recorded under keys that no trie key can equal.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use interlane_channel::{Channel, Channels};
use interlane_merkle::MountainRange;
use interlane_primitives::limits::MAX_V1_ASSETS;
use interlane_primitives::{AssetIndex, ChainIndex, Hash, Hashable};

use crate::flows::{Flows, Releases};
use crate::layout::{decode_totals, encode_totals};
use crate::state::StateVersion;
use crate::supply::find_totals;
use crate::{BlockHeader, ChainState, ExecutedBlock};

/// Looks up what the blocks after an old state have overwritten.
pub trait PastValues: Send + Sync {
    /// Returns the value that `key` had in the old state, or `None` if no later block has changed it.
    fn find_value(&self, key: &Hash) -> Option<Hash>;
}

/// The keys that one block has changed, each with its value before that block.
#[derive(Default)]
pub struct OverwrittenValues {
    trie_values: Arc<Vec<(Hash, Hash)>>,
    counters: Vec<(Hash, Hash)>,
}

impl OverwrittenValues {
    /// Describes `block`, which was executed on `parent`.
    pub fn new(parent: &ChainState, block: &ExecutedBlock) -> Self {
        let (old, new) = (&parent.0, &block.state.0);
        let changed_channels = new.channels.list_changed_records(&old.channels);
        let mut candidates = Vec::from_iter(changed_channels.into_iter().map(|(index, _)| Counter::Channel(index)));
        candidates.push(Counter::ReleaseCount);
        if old.flows.releases.is_none() {
            let assets = old.flows.old_totals.iter().chain(&*new.flows.old_totals).map(|totals| totals.asset);
            let assets = BTreeSet::from_iter(assets).into_iter();
            candidates.extend(assets.flat_map(|asset| [Counter::OldTotals(asset, 0), Counter::OldTotals(asset, 1)]));
        }
        let changed = candidates.into_iter().filter(|counter| counter.read_value(old) != counter.read_value(new));
        let counters = changed.map(|counter| (counter.to_key(), counter.read_value(old))).collect();
        Self { trie_values: block.changes.previous_values.clone(), counters }
    }

    /// Returns the keys and values in no fixed order.
    pub fn iter(&self) -> impl Iterator<Item = &(Hash, Hash)> {
        self.trie_values.iter().chain(&self.counters)
    }
}

impl From<Vec<(Hash, Hash)>> for OverwrittenValues {
    fn from(trie_values: Vec<(Hash, Hash)>) -> Self {
        Self { trie_values: Arc::new(trie_values), counters: Vec::new() }
    }
}

/// One word of the state outside the trie.
#[derive(Clone, Copy)]
enum Counter {
    /// The numbers of sent and of consumed messages and returns.
    Channel(ChainIndex),
    /// Whether the chain has a release log, and its length.
    ReleaseCount,
    /// One of the two words of an asset's totals, while the chain has no release log.
    OldTotals(AssetIndex, u8),
}

fn encode_counts(counts: [u64; 4]) -> Hash {
    Hash::from_slice(counts.map(u64::to_be_bytes).as_flattened())
}

fn decode_counts(value: Hash) -> [u64; 4] {
    std::array::from_fn(|index| u64::from_be_bytes(value.as_chunks().0[index]))
}

/// Calls read the length of a queue, but never its root.
fn create_range_without_hashes(leaf_count: u64) -> MountainRange {
    let peaks = vec![Hash::ZERO; leaf_count.count_ones() as usize];
    MountainRange::from_peaks(leaf_count, peaks).expect("a range had this length")
}

impl Counter {
    /// Trie keys are hashes, so none has this many zeros.
    fn to_key(self) -> Hash {
        encode_counts(match self {
            Self::Channel(index) => [0, 0, index.0.into(), 0],
            Self::ReleaseCount => [0, 1, 0, 0],
            Self::OldTotals(asset, word_index) => [0, 2, asset.0.into(), word_index.into()],
        })
    }

    fn read_value(self, state: &StateVersion) -> Hash {
        let value = match (self, &state.flows.releases) {
            (Self::Channel(index), _) => state.channels.get_channel(index).map(|channel| {
                let Channel { messages, returns, consumed_messages, consumed_returns, .. } = channel;
                encode_counts([messages.leaf_count(), returns.leaf_count(), *consumed_messages, *consumed_returns])
            }),
            (Self::ReleaseCount, Some(releases)) => Some(encode_counts([0, 0, 1, releases.log.leaf_count()])),
            (Self::OldTotals(asset, word_index), None) => {
                let totals = find_totals(&state.flows.old_totals, asset);
                Some(encode_totals(&totals)[usize::from(word_index)])
            }
            _ => None,
        };
        value.unwrap_or_default()
    }
}

/// The part of an old state that differs from the newer one. Most reads need neither its channels nor its flows.
pub(crate) struct PastLayer {
    pub values: Arc<dyn PastValues>,
    channels: OnceLock<Channels>,
    flows: OnceLock<Flows>,
}

impl PastLayer {
    fn read_counter(&self, counter: Counter, newer: &StateVersion) -> Hash {
        self.values.find_value(&counter.to_key()).unwrap_or_else(|| counter.read_value(newer))
    }

    pub fn get_channels(&self, newer: &StateVersion) -> &Channels {
        let restore_channel = |(index, channel): (ChainIndex, &Channel)| {
            let value = Some(self.read_counter(Counter::Channel(index), newer)).filter(|value| !value.is_zero())?;
            let [message_count, return_count, consumed_messages, consumed_returns] = decode_counts(value);
            let [messages, returns] = [message_count, return_count].map(create_range_without_hashes);
            Some((index, Channel { peer: channel.peer, messages, returns, consumed_messages, consumed_returns }))
        };
        self.channels.get_or_init(|| {
            let channels = newer.channels.iter_channels().filter_map(restore_channel);
            Channels::restore(newer.channels.network_id(), newer.header.chain, channels)
                .expect("the indexes are in use")
        })
    }

    pub fn get_flows(&self, newer: &StateVersion) -> &Flows {
        self.flows.get_or_init(|| {
            if let [.., 1, release_count] = decode_counts(self.read_counter(Counter::ReleaseCount, newer)) {
                let releases =
                    Releases { log: create_range_without_hashes(release_count), summary: Default::default() };
                return Flows { old_totals: Arc::default(), releases: Some(releases) };
            }
            let read_totals = |asset| {
                decode_totals(asset, [0, 1].map(|index| self.read_counter(Counter::OldTotals(asset, index), newer)))
            };
            let assets = (0..newer.registry.assets.len().min(MAX_V1_ASSETS)).map(|index| AssetIndex(index as u16));
            Flows { old_totals: Arc::new(assets.map(read_totals).collect()), releases: None }
        })
    }
}

impl ChainState {
    /// Returns the state after the earlier block with `header`. It serves reads and calls, but has no roots or proofs.
    pub fn rewind(&self, header: BlockHeader, values: Arc<dyn PastValues>) -> Self {
        let layer = PastLayer { values, channels: OnceLock::new(), flows: OnceLock::new() };
        let trie = self.0.trie.with_past_layer(layer);
        Self(Arc::new(StateVersion { header, block_hash: header.compute_hash(), trie, ..(*self.0).clone() }))
    }
}
