//! Checkpoints and restarts.

use std::sync::atomic::Ordering::Relaxed;

use interlane_runtime::simulation::FileDamage;

use crate::harness::*;

#[test]
fn a_restart_reads_the_last_checkpoint_and_no_allocation() {
    Simulation::run(1, async |simulation| {
        let mut rollup = Rollup::new();
        let mut node = rollup.start_new_node(&simulation);
        for _ in 0..4 {
            simulation.cut_power(HOST);
            node = rollup.start_node(&simulation);
            rollup.assert_state(&node.store.read_checked_state(&node.history).unwrap().state);
            node.store_mixed_block(&mut rollup);
        }
        let block = node.store.read_state().unwrap();
        assert_eq!((block.commit_height, block.resume_height), (5, 3));
        assert_eq!(rollup.allocation_read_count.load(Relaxed), 1);
    });
}

#[test]
fn a_checkpoint_that_lacked_space_can_be_repeated() {
    Simulation::run(1, async |simulation| {
        let mut rollup = Rollup::new();
        let (node, (input, _)) = (rollup.start_new_node(&simulation), rollup.execute_mixed_block());
        let checkpoints = [node.execute_input(&rollup, &input)];
        simulation.set_disk_full(HOST, true);
        node.states.write_checkpoints(&checkpoints).unwrap_err();
        rollup.assert_state(&checkpoints[0].block.state);
        assert_eq!(node.store.read_state().unwrap().state.header().number, 0);
        simulation.set_disk_full(HOST, false);
        node.states.write_checkpoints(&checkpoints).unwrap();
        simulation.cut_power(HOST);
        rollup.assert_state(&rollup.start_node(&simulation).store.read_state().unwrap().state);
    });
}

#[test]
fn a_state_that_the_history_does_not_reach_is_damage() {
    Simulation::run(1, async |simulation| {
        let mut rollup = Rollup::new();
        let (node, (input, executed)) = (rollup.start_new_node(&simulation), rollup.execute_mixed_block());
        let state = node.store.read_state().unwrap().state.execute_block(&input, &[], &rollup).unwrap().state;
        let block = FinalizedBlock { state, commit_height: 1, resume_height: 1 };
        node.states
            .write_checkpoints(&[ChainCheckpoint { index: INDEX, block, changes: vec![executed.changes] }])
            .unwrap();
        assert!(node.store.read_checked_state(&node.history).is_err());
        let damage = node.runtime.disk_health().get_damage().unwrap();
        assert!(damage.path.ends_with(STATE_DIRECTORY) && damage.cause.contains("ends below block 1"), "{damage}");
    });
}

#[test]
fn damage_that_a_read_finds_is_reported_by_the_next_start() {
    Simulation::run(1, async |simulation| {
        let rollup = Rollup::new();
        drop(rollup.start_new_node(&simulation));
        let node = rollup.start_node(&simulation);
        let path = simulation.list_files(HOST).into_iter().find(|path| path.ends_with(".shard")).unwrap();
        let flip_bit = || simulation.damage_file(HOST, &path, &FileDamage::FlipBit { bit_offset: 400_000 });
        flip_bit();
        // The reader blocks until the process ends.
        let state = node.store.read_state().unwrap().state;
        let reader = std::thread::spawn(move || {
            (1..=4_000).for_each(|slot| assert_eq!(state.get_storage(STORAGE_CONTRACT, U256::from(slot)), to_word(1)));
        });
        while node.runtime.get_exit_request().is_none() {
            assert!(!reader.is_finished());
            std::thread::yield_now();
        }
        // In a large state, the start's own check would miss the damage.
        flip_bit();
        let runtime = simulation.start_process(HOST);
        assert!(NodeStore::open(&runtime, 0).is_err());
        assert_eq!(runtime.disk_health().get_damage().unwrap().path.to_str(), Some(&path[..]));
    });
}

#[test]
fn code_above_the_limit_leaves_memory_and_still_runs_after_a_restart() {
    const CONTRACT_COUNT: u64 = 200;
    Simulation::run(1, async |simulation| {
        let mut rollup = Rollup::new();
        let mut node = rollup.start_new_node(&simulation);
        let (input, _) =
            rollup.execute_calls((0..CONTRACT_COUNT).map(|index| (None, create_init_code(index))).collect());
        node.states.write_checkpoints(&[node.execute_input(&rollup, &input)]).unwrap();
        for _ in 0..2 {
            let indexes = (0..2 * CONTRACT_COUNT).map(|index| index % CONTRACT_COUNT);
            let calls = indexes.clone().map(|index| (Some(rollup.wallet.address().create(index)), Vec::new()));
            let (input, expected) = rollup.execute_calls(calls.collect());
            assert!(expected.block.receipts.iter().map(|receipt| receipt.logs[0].topics()[0]).eq(indexes.map(to_word)));
            node.states.write_checkpoints(&[node.execute_input(&rollup, &input)]).unwrap();
            rollup.assert_state(&node.store.read_state().unwrap().state);
            let memory_bytes = node.states.count_memory_bytes();
            assert!(memory_bytes <= 2 << 20, "{memory_bytes} bytes in memory");
            simulation.cut_power(HOST);
            node = rollup.start_node(&simulation);
        }
    });
}
