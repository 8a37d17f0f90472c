//! Tests of the store against maps, and against tries in memory, which the Merkle crate compares with a reference.

mod damage;
mod exports;
mod failures;
mod memory;
mod model;
mod versions;

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use interlane_merkle::{StateTrie, verify_state_proof};
use interlane_primitives::Hash;
use interlane_runtime::simulation::Simulation;
use interlane_state_store::{Checkpoint, StateId, StateStore, StateStoreConfig, StoredState};
use rand::prelude::*;

const HOST: &str = "node";
const MIB: usize = 1 << 20;

type Entry = (Hash, Hash);
type Entries = BTreeMap<Hash, Hash>;
type Opened = (StateStore, BTreeMap<StateId, StoredState>);

/// A few hundred keys then have several shards, and several levels of buckets.
fn create_small_config(memory_bytes: usize) -> StateStoreConfig {
    StateStoreConfig { max_shard_entries: 100, max_bucket_entries: 20, ..StateStoreConfig::new(memory_bytes) }
}

/// Kills the process, and opens the store in a new one.
fn open_store(simulation: &Simulation, config: &StateStoreConfig) -> io::Result<Opened> {
    StateStore::open(simulation.start_process(HOST).open_directory("state")?, config.clone())
}

fn derive_key(number: u64) -> Hash {
    Hash::new(SmallRng::seed_from_u64(number).random())
}

fn create_value(number: u64) -> Hash {
    Hash::left_padding_from(&number.to_be_bytes())
}

fn create_entries(numbers: std::ops::Range<u64>, value: u64) -> Entries {
    numbers.map(|number| (derive_key(number), create_value(value))).collect()
}

fn load_entries(store: &StateStore, entries: &Entries) -> io::Result<StateTrie> {
    store.load_state(entries.iter().map(|(key, value)| Ok((*key, *value))))
}

fn commit_and_sweep(store: &StateStore, id: StateId, trie: &StateTrie) {
    store.commit(vec![Checkpoint::new(id, trie.clone(), Vec::new())]).unwrap();
    store.sweep().unwrap();
}

fn create_record(key: u8, value: u64) -> (Bytes, Bytes) {
    (vec![key].into(), value.to_be_bytes().to_vec().into())
}

fn apply_changes(entries: &mut Entries, changes: &[Entry]) {
    for (key, value) in changes {
        match value.is_zero() {
            true => entries.remove(key),
            false => entries.insert(*key, *value),
        };
    }
}

/// Checks the root and all entries of `trie`, and the value and the proof of each of `probes`.
#[track_caller]
fn assert_entries(trie: &StateTrie, expected: &Entries, probes: &[Hash]) {
    let reference = StateTrie::from_entries(Vec::from_iter(expected.clone()));
    assert_eq!(trie.root(), reference.root());
    for key in probes {
        let value = expected.get(key).copied().unwrap_or_default();
        assert!(trie.get_cached(key).is_none_or(|cached| cached == value));
        assert_eq!(trie.get(key), value);
        assert_eq!(trie.prove(key), reference.prove(key));
        assert_eq!(verify_state_proof(trie.root(), key, &trie.prove(key)), Ok(value));
    }
    for start in probes.iter().take(1).chain([&Hash::ZERO]) {
        let expected = expected.range(*start..).map(|(key, value)| (*key, *value));
        assert!(trie.iter_from(*start).map(Result::unwrap).eq(expected), "wrong entries from {start}");
    }
}
