//! The entries of snapshots, and the states that snapshots replace.

use crate::harness::*;

fn load_entries(node: &Node, rollup: &Rollup, entries: &Entries) -> Result<FinalizedBlock, StorageError> {
    let head = FinalizedBlock::from_genesis(rollup.state.clone()).to_head();
    node.store.load_entries(&head, || entries.clone().into_iter().map(Ok), Some(rollup.state.compute_state_root()))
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
