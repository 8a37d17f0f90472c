//! The entries of snapshots, and the states that snapshots replace.

use crate::harness::*;

fn scan_entries(node: &Node, ranges: Vec<KeyRange>) -> Vec<(Bytes, Bytes)> {
    let scans = node.store.scan_entries(&node.store.read_state().unwrap().state, ranges).unwrap();
    scans.into_iter().flat_map(|(_, entries)| entries).map(Result::unwrap).collect()
}

fn load_entries(node: &Node, rollup: &Rollup, entries: &Entries) -> Result<FinalizedBlock, StorageError> {
    let head = FinalizedBlock::from_genesis(rollup.state.clone()).to_head();
    node.store.load_entries(&head, || entries.clone().into_iter().map(Ok), Some(rollup.state.compute_state_root()))
}

#[test]
fn a_scan_has_the_entries_that_differ_from_the_genesis_however_its_range_is_split() {
    Simulation::run(1, async |simulation| {
        let mut rollup = Rollup::new();
        let node = rollup.start_new_node(&simulation);
        assert_eq!(scan_entries(&node, vec![ALL_KEYS]), []);
        (0..5).for_each(|_| node.store_mixed_block(&mut rollup));
        let expected = Vec::from_iter(rollup.written_entries.clone());
        for (key_length, is_zero) in [(2, false), (32, false), (32, true), (33, false)] {
            let is_match = |(key, value): &(Bytes, Bytes)| key.len() == key_length && (value[..] == [0; 32]) == is_zero;
            assert!(expected.iter().any(is_match), "no key has {key_length} bytes");
        }
        assert!(scan_entries(&node, vec![ALL_KEYS]) == expected);
        for (key, _) in &expected {
            for middle in [key.clone(), key.slice(..1), [&key[..], &[0]].concat().into()] {
                let ranges = vec![ALL_KEYS.start..middle.clone(), middle.clone()..ALL_KEYS.end];
                assert!(scan_entries(&node, ranges) == expected, "split at {middle:?}");
            }
        }
    });
}

#[test]
fn entries_that_lack_a_value_or_a_code_are_refused() {
    Simulation::run(1, async |simulation| {
        let mut rollup = Rollup::new();
        let node = rollup.start_new_node(&simulation);
        // The node has the code, which must not complete the entries.
        node.store_mixed_block(&mut rollup);
        for key in rollup.written_entries.keys().filter(|key| key.len() > 2) {
            let mut entries = rollup.written_entries.clone();
            entries.remove(key);
            match load_entries(&node, &rollup, &entries).err() {
                Some(StorageError::WrongRoot { .. }) => assert_eq!(key.len(), 32),
                Some(StorageError::Restore(RestoreError::MissingCode(_))) => assert_eq!(key.len(), 33),
                error => panic!("without {key:?}: {error:?}"),
            }
        }
    });
}

#[test]
fn the_state_of_a_replay_leaves_the_chains_state_unchanged() {
    Simulation::run(1, async |simulation| {
        let mut rollup = Rollup::new();
        let node = rollup.start_new_node(&simulation);
        let (skipped_input, block) = rollup.execute_mixed_block();
        node.append_history(&block);
        node.store.replace_state(&load_entries(&node, &rollup, &rollup.written_entries).unwrap()).unwrap();
        for _ in 0..2 {
            simulation.cut_power(HOST);
            let node = rollup.start_node(&simulation);
            rollup.assert_state(&node.store.read_state().unwrap().state);
            let start = node.store.load_genesis().unwrap();
            let replayed = start.state.execute_block(&skipped_input, &[], &rollup).unwrap().state;
            node.states.write_replay_state(replayed.compute_trie().clone()).unwrap();
            rollup.assert_state(&replayed);
        }
    });
}
