//! States in the format of earlier releases. The programs' tests interrupt a migration of real files at each write.

use interlane_runtime::{STORE_DIRECTORY, WriteBatch};

use crate::harness::*;

const KEYSPACE_NAME: &str = "rollup-state";
const BACKFILL_PREFIX: u16 = INDEX.0 + (1 << 15);

/// Executes a block, and stores the result under `prefix` as release 639ee01 does.
fn store_legacy_block(node: &Node, rollup: &mut Rollup, prefix: u16) {
    node.append_history(&rollup.execute_mixed_block().1);
    let (store, mut batch) = (node.runtime.open_store().unwrap(), WriteBatch::new());
    let (keyspace, prefix) = (store.open_keyspace(KEYSPACE_NAME).unwrap(), prefix.to_be_bytes());
    let head = (rollup.state.header().number, 5_u64, 3_u64, rollup.state.encode_checkpoint());
    batch.insert(&keyspace, prefix, codec::encode_versioned(2, &head));
    rollup.written_entries.iter().for_each(|(key, value)| batch.insert(&keyspace, [&prefix, &key[..]].concat(), value));
    store.commit(batch).and_then(|()| store.sync()).unwrap();
}

fn has_legacy_rows(node: &Node) -> bool {
    node.runtime.open_store().unwrap().contains_keyspace(KEYSPACE_NAME)
}

#[test]
fn a_state_beside_a_backfill_start_migrates_once_the_disk_has_space() {
    Simulation::run(1, async |simulation| {
        let mut rollup = Rollup::new();
        let node = rollup.start_node(&simulation);
        store_legacy_block(&node, &mut rollup, BACKFILL_PREFIX);
        store_legacy_block(&node, &mut rollup, INDEX.0);

        let node = rollup.start_node(&simulation);
        simulation.set_disk_full(HOST, true);
        node.store.migrate_states(&node.history).unwrap_err();
        simulation.set_disk_full(HOST, false);
        assert_eq!(node.states.finish_migration().unwrap(), [INDEX]);
        node.store.migrate_states(&node.history).unwrap();
        let migrated = node.store.read_state().unwrap();
        assert_eq!((migrated.commit_height, migrated.resume_height), (5, 3));
        // The old rows outlast the first new checkpoint, and must not replace it.
        node.store_mixed_block(&mut rollup);
        for expects_legacy_rows in [true, false] {
            simulation.cut_power(HOST);
            let node = rollup.start_node(&simulation);
            assert_eq!(has_legacy_rows(&node), expects_legacy_rows);
            node.store.migrate_states(&node.history).unwrap();
            assert_eq!(node.states.finish_migration().unwrap(), []);
            rollup.assert_state(&node.store.read_checked_state(&node.history).unwrap().state);
        }
    });
}

#[test]
fn a_state_with_a_wrong_root_is_damage_and_its_rows_are_kept() {
    Simulation::run(1, async |simulation| {
        let mut rollup = Rollup::new();
        rollup.written_entries.insert(vec![3; 32].into(), vec![1; 32].into());
        store_legacy_block(&rollup.start_node(&simulation), &mut rollup, INDEX.0);
        let node = rollup.start_node(&simulation);
        node.store.migrate_states(&node.history).unwrap_err();
        let damage = node.runtime.disk_health().get_damage().unwrap();
        assert!(damage.path.ends_with(STORE_DIRECTORY) && damage.cause.contains("wrong root at block 1"), "{damage}");
        assert_eq!(node.states.finish_migration().unwrap(), [INDEX]);
        assert!(has_legacy_rows(&node) && !node.store.has_state());
    });
}
