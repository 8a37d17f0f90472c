//! The state trie against a map and against the `jmt` crate.

use std::collections::BTreeMap;

use interlane_merkle::{StateProof, StateTrie, verify_state_proof};
use interlane_primitives::Hash;
use jmt::storage::{LeafNode, Node, NodeKey, TreeReader};
use jmt::{JellyfishMerkleTree, KeyHash, SimpleHasher};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::{get_seeded_config, hash_number};

pub type Model = BTreeMap<Hash, Hash>;

/// Translates `jmt`'s preimages to ours. The tree's shape is still `jmt`'s own.
struct TranslatingHasher(Vec<u8>);

fn translate_hash(bytes: &[u8]) -> Hash {
    if bytes == b"SPARSE_MERKLE_PLACEHOLDER_HASH__" { Hash::ZERO } else { Hash::from_slice(bytes) }
}

impl SimpleHasher for TranslatingHasher {
    fn new() -> Self {
        Self(Vec::new())
    }

    fn update(&mut self, bytes: &[u8]) {
        self.0.extend(bytes);
    }

    fn finalize(self) -> [u8; 32] {
        for (prefix, tag) in [("JMT::LeafNode", 0x83), ("JMT::IntrnalNode", 0x84)] {
            if let Some(pair) = self.0.strip_prefix(prefix.as_bytes()) {
                let preimage = [translate_hash(&pair[..32]).0, translate_hash(&pair[32..]).0];
                return blake3::keyed_hash(&[tag; 32], preimage.as_flattened()).into();
            }
        }
        self.0.try_into().expect("every other preimage is a 32-byte value")
    }
}

struct EmptyStore;

impl TreeReader for EmptyStore {
    fn get_node_option(&self, _: &NodeKey) -> anyhow::Result<Option<Node>> {
        Ok(None)
    }

    fn get_value_option(&self, _: u64, _: KeyHash) -> anyhow::Result<Option<Vec<u8>>> {
        Ok(None)
    }

    fn get_rightmost_leaf(&self) -> anyhow::Result<Option<(NodeKey, LeafNode)>> {
        Ok(None)
    }
}

pub fn compute_jmt_root(model: &Model) -> Hash {
    let values = model.iter().map(|(key, value)| (KeyHash(key.0), Some(value.to_vec())));
    let (root, _) = JellyfishMerkleTree::<_, TranslatingHasher>::new(&EmptyStore).put_value_set(values, 0).unwrap();
    translate_hash(&root.0)
}

pub fn list_entries(trie: &StateTrie) -> Vec<(Hash, Hash)> {
    let mut entries = Vec::new();
    trie.for_each(|key, value| entries.push((*key, *value)));
    entries
}

pub fn build_entries(key_count: u64, value: u64) -> Vec<(Hash, Hash)> {
    (0..key_count).map(|number| (hash_number(number), hash_number(value))).collect()
}

/// Mixes uniform keys with keys that share their first 250 bits.
fn generate_key() -> impl Strategy<Value = Hash> {
    prop_oneof![3 => (0..120u64).prop_map(hash_number), 1 => (0..40u8).prop_map(Hash::with_last_byte)]
}

fn generate_changes() -> impl Strategy<Value = Vec<(Hash, Hash)>> {
    let value = prop_oneof![1 => Just(Hash::ZERO), 4 => any::<u64>().prop_map(hash_number)];
    prop_oneof![3 => vec((generate_key(), value), 0..100), 1 => vec((generate_key(), Just(Hash::ZERO)), 0..600)]
}

/// The parent of a new version, its changes, and the versions that are dropped afterwards.
type Step = (Index, Vec<(Hash, Hash)>, Vec<Index>);

fn check_versions(steps: &[Step], probes: &[Hash]) {
    let empty_trie = StateTrie::default();
    let mut versions = vec![(empty_trie.clone(), Model::new())];
    for (parent, changes, dropped) in steps.iter().cloned() {
        let (trie, mut model) = parent.get(&versions).clone();
        model.extend(changes.clone());
        model.retain(|_, value| !value.is_zero());
        versions.push((if changes.len() % 3 == 0 { trie.load_entries(changes) } else { trie.update(changes) }, model));
        for index in dropped.iter().take(versions.len() - 1) {
            versions.remove(index.index(versions.len()));
        }
    }
    for (trie, model) in versions {
        assert_eq!(list_entries(&trie), Vec::from_iter(model.clone()));
        assert_eq!(trie.root(), compute_jmt_root(&model));
        assert_eq!(trie.read_values(probes), Vec::from_iter(probes.iter().map(|key| Some(trie.get(key)))));
        for key in probes {
            let expected = model.get(key).copied().unwrap_or_default();
            assert_eq!(trie.get(key), expected);
            assert_eq!(verify_state_proof(trie.root(), key, &trie.prove(key)), Ok(expected));
        }
    }
    assert_eq!(empty_trie.count_allocated_nodes(), 0);
}

proptest! {
    #![proptest_config(get_seeded_config())]

    #[test]
    fn forked_and_dropped_versions_match_their_models(
        steps in vec((any::<Index>(), generate_changes(), vec(any::<Index>(), 0..3)), 1..14),
        probes in vec(generate_key(), 20),
    ) {
        check_versions(&steps, &probes);
    }

    #[test]
    fn no_altered_proof_establishes_a_wrong_value(
        changes in generate_changes(), key in generate_key(), other_key in generate_key(), index: Index,
    ) {
        let trie = StateTrie::from_entries(changes);
        let proof = trie.prove(&key);
        let siblings = proof.siblings.clone();
        for altered in [
            trie.prove(&other_key),
            StateProof { leaf: None, siblings: siblings.clone() },
            StateProof { leaf: Some((key, hash_number(0))), siblings: siblings.clone() },
            StateProof { leaf: Some((other_key, trie.get(&key))), siblings: siblings.clone() },
            StateProof { leaf: None, siblings: siblings[..index.index(siblings.len() + 1)].to_vec() },
            StateProof { leaf: None, siblings: vec![Hash::ZERO; 257] },
        ] {
            if let Ok(value) = verify_state_proof(trie.root(), &key, &altered) {
                assert_eq!(value, trie.get(&key));
            }
        }
    }
}

#[test]
fn parallel_update_matches_jmt() {
    let trie = StateTrie::from_entries(build_entries(30_000, 1)).update(build_entries(20_000, 2));
    let model = build_entries(30_000, 1).into_iter().chain(build_entries(20_000, 2)).collect();
    assert_eq!(trie.root(), compute_jmt_root(&model));
}

#[test]
fn f28_old_handle_retains_only_its_own_version() {
    let oldest = StateTrie::from_entries(build_entries(1_000, 0));
    let node_count = oldest.count_allocated_nodes();
    let newest = (1..50).fold(oldest.clone(), |trie, value| trie.update(build_entries(1_000, value)));
    assert_eq!(newest.count_allocated_nodes(), 2 * node_count);
    assert_eq!(oldest.get(&hash_number(7)), hash_number(0));
    drop(oldest);
    assert_eq!(newest.count_allocated_nodes(), node_count);
}

#[test]
fn threads_update_read_and_drop_forks_concurrently() {
    let ancestor = StateTrie::default().load_entries(build_entries(700, 0));
    let node_count = ancestor.count_allocated_nodes();
    std::thread::scope(|scope| {
        for thread_index in 0..4 {
            let mut trie = ancestor.clone();
            scope.spawn(move || {
                for value in (1..100).map(|round| 4 * round + thread_index) {
                    trie = trie.update(build_entries(700, value));
                    trie.for_each(|_, actual| assert_eq!(*actual, hash_number(value)));
                }
            });
        }
    });
    assert_eq!(ancestor.count_allocated_nodes(), node_count);
}
