//! Lists the entries in which a stored state differs from its genesis, as a snapshot holds them.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use interlane_execution::{ChainState, GenesisEntries};
use interlane_primitives::{Bytes, Hash};
use itertools::{EitherOrBoth, Itertools};

use crate::{ChainStore, StorageError};

/// Keys of one chain's entries.
pub type KeyRange = std::ops::Range<Bytes>;
/// Every key has 1 to 63 bytes.
pub const ALL_KEYS: KeyRange = Bytes::from_static(&[0])..Bytes::from_static(&[u8::MAX; 64]);
/// Keys and values, with strictly ascending keys.
pub type StateEntries = Box<dyn Iterator<Item = io::Result<(Bytes, Bytes)>> + Send>;

impl ChainStore {
    /// Returns the entries in each of `ranges` in which `state`, a result of [`Self::read_state`], differs from the genesis.
    ///
    /// They read every key of their range. Until they are dropped, the entries of the genesis are in memory.
    pub fn scan_entries(
        &self,
        state: &ChainState,
        ranges: Vec<KeyRange>,
    ) -> Result<Vec<(KeyRange, StateEntries)>, StorageError> {
        if ranges.is_empty() {
            return Ok(Vec::new());
        }
        let genesis = self.list_genesis_entries()?;
        let scan_range = |range: KeyRange| {
            let channels =
                state.iter_channel_entries().map(|(key, value)| (Bytes::copy_from_slice(key.as_ref()), value.into()));
            let channels = Vec::from_iter(channels.filter(|(key, _)| range.contains(key)).map(Ok));
            let allocated = genesis.clone();
            let is_deployed = move |(key, _): &(Bytes, Bytes)| {
                !key.first_chunk().is_some_and(|hash| allocated.codes().contains_key(&Hash::new(*hash)))
            };
            let codes = self.node.codes.scan_entries(self.index, &range).filter_ok(is_deployed);
            let values = scan_changed_values(state, genesis.clone(), range.clone());
            let entries: StateEntries = Box::new(values.merge_by(codes, is_first).merge_by(channels, is_first));
            (range, entries)
        };
        Ok(ranges.into_iter().map(scan_range).collect())
    }
}

/// Orders an error before any entry.
fn is_first(left: &io::Result<(Bytes, Bytes)>, right: &io::Result<(Bytes, Bytes)>) -> bool {
    left.as_ref().ok().map(|(key, _)| key) <= right.as_ref().ok().map(|(key, _)| key)
}

/// Returns the trie keys in `range` whose values differ between `genesis` and `state`. A deleted key has the value zero.
fn scan_changed_values(
    state: &ChainState,
    genesis: Arc<GenesisEntries>,
    KeyRange { start, end }: KeyRange,
) -> impl Iterator<Item = io::Result<(Bytes, Bytes)>> + Send + use<> {
    // A longer `start` is above this key itself.
    let first_key = Hash::right_padding_from(&start[..start.len().min(size_of::<Hash>())]);
    let allocated = (genesis.count_lower_keys(&first_key)..).map_while(move |index| genesis.get_entry(index));
    let pairs = state.compute_trie().iter_from(first_key).merge_join_by(allocated, |current, (allocated_key, _)| {
        current.as_ref().map_or(Ordering::Less, |(key, _)| key.cmp(allocated_key))
    });
    let changes = pairs.map(|pair| match pair {
        EitherOrBoth::Left(current) => current.map(|(key, value)| (key, Some(value))),
        EitherOrBoth::Right((key, _)) => Ok((key, Some(Hash::ZERO))),
        EitherOrBoth::Both(current, (_, old)) => current.map(|(key, value)| (key, (value != old).then_some(value))),
    });
    changes.take_while(move |change| !change.as_ref().is_ok_and(|(key, _)| key[..] >= end[..])).filter_map_ok(
        move |(key, value)| {
            let value = value.filter(|_| key[..] >= start[..])?;
            Some((Bytes::copy_from_slice(&key[..]), Bytes::copy_from_slice(&value[..])))
        },
    )
}
