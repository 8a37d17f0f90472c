//! Blocks and their index across syncs, merges, crashes and pruning.

use std::time::Duration;

use interlane_execution::{BlockHeader, ChainBlock};
use interlane_history::{History, HistoryError, Term};
use interlane_primitives::{ChainId, Hash, codec};
use interlane_runtime::simulation::Simulation;
use interlane_runtime::{Runtime, WriteBatch};

use crate::fixture::{CONTRACT, NETWORK_ID, QUEUE, TestChain, derive_topic, open_history};

const COMPACTION_DELAY: Duration = Duration::from_secs(1);

fn count_files(runtime: &Runtime, subdirectory: &str) -> usize {
    runtime.open_directory("history").unwrap().open_subdirectory(subdirectory).unwrap().list_files().unwrap().len()
}

#[test]
fn finds_blocks_in_memory_and_in_merged_runs() {
    Simulation::run(1, |simulation| async move {
        let runtime = simulation.start_process("node");
        let (history, chain) = open_history(&runtime);
        let mut source = TestChain::new();
        for number in 1..=200 {
            source.add_block(number % 3, 10);
            source.append_all(&chain);
            if number % 3 == 0 {
                history.sync().unwrap();
                simulation.sleep(COMPACTION_DELAY).await;
            }
        }
        assert_eq!(count_files(&runtime, "index"), 3, "66 runs merge into one of 64 and two single ones");
        source.assert_blocks(&chain, 1);
        assert_eq!(chain.get_block(201).unwrap(), None);
        assert_eq!(chain.find_blocks_by_hash(Hash::repeat_byte(0xee), u64::MAX).unwrap(), []);

        let topic = Term::LogTopic(derive_topic(0));
        assert_eq!(chain.search_blocks(topic, 181..=u64::MAX, 100).unwrap(), [185, 190, 195, 200]);
        assert_eq!(chain.search_blocks(Term::LogAddress(CONTRACT), 0..=50, 3).unwrap(), [48, 49, 50]);
        assert_eq!(chain.search_blocks(Term::Wallet(source.wallet.address()), 1..=6, 100).unwrap(), [1, 2, 4, 5]);
    });
}

#[test]
fn refuses_a_block_that_leaves_a_gap() {
    Simulation::run(1, |simulation| async move {
        let (_history, chain) = open_history(&simulation.start_process("node"));
        let mut source = TestChain::new();
        source.add_block(0, 0);
        source.add_block(0, 0);
        let result = chain.append(source.blocks[1].0.clone(), &[], None);
        assert!(matches!(result, Err(HistoryError::BlockGap { expected: 1, actual: 2, .. })), "{result:?}");
    });
}

#[test]
fn keeps_synced_blocks_through_power_losses() {
    for seed in 0..5 {
        Simulation::run(seed, |simulation| async move {
            let (mut source, mut synced_number) = (TestChain::new(), 0);
            for round in 0..20 {
                let (history, chain) = open_history(&simulation.start_process("node"));
                assert_eq!(chain.get_latest_number(), synced_number);
                source.add_block(7, 3);
                source.append_all(&chain);
                source.assert_blocks(&chain, 1);
                source.assert_range_proof(&chain, 0..source.get_head().leaf_count - 1);
                history.sync().unwrap();
                synced_number = chain.get_latest_number();
                source.add_block(2, 3);
                source.append_all(&chain);
                if round % 3 == seed % 3 {
                    simulation.sleep(COMPACTION_DELAY).await;
                }
                simulation.cut_power("node");
            }
        });
    }
}

#[test]
fn serves_and_later_stores_blocks_that_a_full_disk_refused() {
    Simulation::run(1, |simulation| async move {
        let (history, chain) = open_history(&simulation.start_process("node"));
        let mut source = TestChain::new();
        simulation.set_disk_full("node", true);
        for _ in 0..3 {
            source.add_block(20, 0);
            source.append_all(&chain);
            assert!(matches!(history.sync(), Err(HistoryError::Io(_))));
            source.assert_blocks(&chain, 1);
        }
        simulation.set_disk_full("node", false);
        history.sync().unwrap();
        simulation.cut_power("node");
        let (_history, chain) = open_history(&simulation.start_process("node"));
        source.assert_blocks(&chain, 1);
        source.assert_all_proofs(&chain, 0);
    });
}

#[test]
fn pruning_bounds_files_and_keeps_unconsumed_messages() {
    Simulation::run(1, |simulation| async move {
        let runtime = simulation.start_process("node");
        let (history, chain) = open_history(&runtime);
        let mut source = TestChain::new();
        for number in 1..=300u64 {
            source.add_block(1, 0);
            source.append_all(&chain);
            history.sync().unwrap();
            history.prune_blocks(number.saturating_sub(30) * 1000).unwrap();
            simulation.sleep(COMPACTION_DELAY).await;
            assert!(count_files(&runtime, "blocks") <= 5 && count_files(&runtime, "index") <= 15);
        }
        simulation.cut_power("node");
        let (_history, chain) = open_history(&simulation.start_process("node"));
        let earliest = chain.get_earliest_number();
        assert!((240..=270).contains(&earliest), "earliest block is {earliest}");
        source.assert_blocks(&chain, earliest);
        assert!(matches!(chain.get_block(earliest - 1), Err(HistoryError::BlockPruned { .. })));
        assert!(matches!(chain.get_header(1), Err(HistoryError::BlockPruned { .. })));
        assert_eq!(chain.find_blocks_by_hash(source.blocks[earliest as usize - 2].0.hash, u64::MAX).unwrap(), []);
        source.assert_all_proofs(&chain, 0);
    });
}

#[test]
fn pruning_reads_a_bounded_number_of_segments_and_finds_an_old_one_behind_newer_ones() {
    Simulation::run(1, |simulation| async move {
        let runtime = simulation.start_process("node");
        let history = History::open_with_segment_size(&runtime, NETWORK_ID, 1).unwrap();
        for (chain_id, timestamp_ms, block_count) in [(5, 2000, 2000), (6, 1000, 1), (7, 2000, 1)] {
            let genesis = BlockHeader { chain: ChainId(chain_id), timestamp_ms, ..BlockHeader::default() };
            let chain = history.open_chain(genesis, Hash::ZERO).unwrap();
            for number in 1..=block_count {
                let header = BlockHeader { number, ..genesis };
                let block = ChainBlock { header, hash: Hash::ZERO, receipts: Vec::new(), skipped: Vec::new() };
                chain.append(block.into(), &[], None).unwrap();
                history.sync().unwrap();
            }
        }
        for _ in 0..8 {
            simulation.take_disk_usage("node");
            history.prune_blocks(1500).unwrap();
            let usage = simulation.take_disk_usage("node");
            assert!(usage.operation_count < 600, "{usage:?}");
        }
        assert_eq!(count_files(&runtime, "blocks"), 2001);
    });
}

/// Prunes the only block of a chain, after a restart and before that chain is opened.
fn prune_idle_chain(simulation: &Simulation) -> TestChain {
    let (history, chain) = open_history(&simulation.start_process("node"));
    let mut source = TestChain::new();
    source.add_block(1, 0);
    source.append_all(&chain);
    let genesis = BlockHeader { chain: ChainId(5), ..BlockHeader::default() };
    let busy_chain = history.open_chain(genesis, Hash::ZERO).unwrap();
    for number in 1..300 {
        let header = BlockHeader { number, ..genesis };
        let block = ChainBlock { header, hash: Hash::ZERO, receipts: Vec::new(), skipped: Vec::new() };
        busy_chain.append(block.into(), &[], None).unwrap();
        history.sync().unwrap();
    }
    History::open(&simulation.start_process("node"), NETWORK_ID).unwrap().prune_blocks(u64::MAX).unwrap();
    simulation.cut_power("node");
    source
}

#[test]
fn pruning_keeps_the_hashed_receipts_of_an_idle_chain() {
    Simulation::run(1, |simulation| async move {
        let source = prune_idle_chain(&simulation);
        let (_history, chain) = open_history(&simulation.start_process("node"));
        assert!(matches!(chain.get_block(1), Err(HistoryError::BlockPruned { .. })));
        let (actual, expected) = (chain.get_hashed_receipts(1).unwrap(), &source.blocks[0].0.receipts[0]);
        assert_eq!((actual.list_hashes(), actual.list_logs()), (vec![expected.hash], expected.logs.clone()));
    });
}

#[test]
fn a_backfill_restores_the_pruned_newest_block_of_an_idle_chain() {
    Simulation::run(1, |simulation| async move {
        let source = prune_idle_chain(&simulation);
        let (_history, chain) = open_history(&simulation.start_process("node"));
        source.backfill_blocks(&chain, 1..2);
        source.assert_blocks(&chain, 1);
    });
}

#[test]
fn a_block_that_the_backfill_of_an_earlier_release_omitted_counts_as_missing() {
    Simulation::run(1, |simulation| async move {
        prune_idle_chain(&simulation);
        let runtime = simulation.start_process("node");
        let (store, mut batch) = (runtime.open_store().unwrap(), WriteBatch::new());
        // The chain's block range, as that backfill stored it.
        let (key, range) = (codec::encode(&(2u8, QUEUE.producer)), codec::encode_versioned(1, &(1u64, 1u64)));
        batch.insert(&store.open_keyspace("history_metadata").unwrap(), key, range);
        store.commit(batch).unwrap();
        assert_eq!(open_history(&runtime).1.get_earliest_number(), 2);
    });
}

#[test]
fn large_logs_count_towards_the_backlog() {
    Simulation::run(1, |simulation| async move {
        let (history, chain) = open_history(&simulation.start_process("node"));
        let mut source = TestChain::new();
        source.add_block(0, 0);
        let logs = &mut std::sync::Arc::make_mut(&mut source.blocks[0].0).receipts[0].logs;
        // The copies share one buffer.
        logs[0].data.data = vec![0; 1 << 20].into();
        *logs = vec![logs[0].clone(); 1100];
        source.append_all(&chain);
        assert!(history.is_backlogged());
    });
}

#[test]
fn damage_to_the_last_segment_never_yields_the_receipts_of_another_block() {
    // A record passes for another only if their compressed lengths are equal, so several blocks are tried.
    for (damaged_number, is_truncated) in (2..=6).flat_map(|number| [(number, true), (number, false)]) {
        Simulation::run(1, |simulation| async move {
            let (runtime, mut source) = (simulation.start_process("node"), TestChain::new());
            let (history, chain) = open_history(&runtime);
            let directory = runtime.open_directory("history").unwrap().open_subdirectory("blocks").unwrap();
            let segment = directory.open_file(&directory.list_files().unwrap()[0]).unwrap();
            let mut offset = 0;
            for _ in 0..damaged_number {
                offset = segment.get_length().unwrap() + 20;
                source.add_block(0, 0);
                source.append_all(&chain);
                history.sync().unwrap();
            }
            if is_truncated { segment.set_length(offset) } else { segment.write_at(offset, b"corrupt") }.unwrap();

            let (history, chain) = open_history(&simulation.start_process("node"));
            source.add_block(0, 0);
            source.append_all(&chain);
            history.sync().unwrap();
            let result = chain.get_block(damaged_number);
            assert!(matches!(result, Err(HistoryError::Io(_))), "{result:?}");
            source.assert_blocks(&chain, damaged_number + 1);
        });
    }
}

#[test]
fn a_corrupt_record_does_not_truncate_the_last_segment() {
    Simulation::run(1, |simulation| async move {
        let (runtime, mut source) = (simulation.start_process("node"), TestChain::new());
        let (history, chain) = open_history(&runtime);
        (0..6).for_each(|_| source.add_block(0, 0));
        source.append_all(&chain);
        history.sync().unwrap();
        let directory = runtime.open_directory("history").unwrap().open_subdirectory("blocks").unwrap();
        directory.open_file(&directory.list_files().unwrap()[0]).unwrap().write_at(20, b"corrupt").unwrap();

        let (_history, chain) = open_history(&simulation.start_process("node"));
        let result = chain.get_block(1);
        assert!(matches!(result, Err(HistoryError::Io(_))), "{result:?}");
        source.assert_blocks(&chain, 2);
    });
}

#[test]
fn a_lost_segment_is_an_error_instead_of_an_unknown_hash() {
    Simulation::run(1, |simulation| async move {
        let (runtime, mut source) = (simulation.start_process("node"), TestChain::new());
        let (history, chain) = open_history(&runtime);
        while count_files(&runtime, "blocks") < 2 {
            source.add_block(0, 0);
            source.append_all(&chain);
            history.sync().unwrap();
        }
        let directory = runtime.open_directory("history").unwrap().open_subdirectory("blocks").unwrap();
        directory.remove_file(&directory.list_files().unwrap()[0]).unwrap();
        let (_history, chain) = open_history(&simulation.start_process("node"));
        let result = chain.find_blocks_by_hash(source.blocks[0].0.receipts[0].hash, u64::MAX);
        assert!(matches!(result, Err(HistoryError::Io(_))), "{result:?}");
    });
}

#[test]
fn copied_blocks_are_checked_join_the_earlier_ones_and_expire_by_their_own_age() {
    Simulation::run(1, |simulation| async move {
        let (full_history, full_chain) = open_history(&simulation.start_process("full"));
        let (history, chain) = open_history(&simulation.start_process("node"));
        let mut source = TestChain::new();
        (0..20).for_each(|_| source.add_block(0, 0));
        source.append_all(&chain);
        (20..100).for_each(|_| source.add_block(0, 0));
        source.append_all(&full_chain);
        full_history.sync().unwrap();
        let (receipts, nodes) = Default::default();
        chain.import_snapshot(source.get_header(), Hash::ZERO, &receipts, Vec::new(), &nodes).unwrap();
        source.add_block(0, 0);
        source.append_all(&chain);
        history.sync().unwrap();

        let (history, chain) = loop {
            simulation.cut_power("node");
            let (history, chain) = open_history(&simulation.start_process("node"));
            // The peer has pruned the blocks that the node has kept.
            let end = chain.include_stored_blocks().unwrap();
            let blocks = full_chain.export_blocks(end, 21_000, 5_000).unwrap();
            if blocks.is_empty() {
                break (history, chain);
            }
            let (mut false_header, mut false_record) = (blocks.clone(), blocks.clone());
            false_header[0].header.header.gas_used += 1;
            false_record[0].record = full_chain.export_blocks(2, 0, 1).unwrap().remove(0).record;
            let mut false_size = blocks.clone();
            false_size[0].record = [&[u8::MAX; 4], &blocks[0].record[4..]].concat().into();
            for altered in [false_header, false_record, false_size] {
                assert!(matches!(chain.verify_copied_blocks(end, altered), Err(HistoryError::InvalidBlock { .. })));
            }
            chain.insert_copied_blocks(&chain.verify_copied_blocks(end, blocks).unwrap()).unwrap();
        };
        assert_eq!(chain.get_earliest_number(), 1);
        source.assert_blocks(&chain, 1);
        history.prune_blocks(70_000).unwrap();
        let earliest = chain.include_stored_blocks().unwrap();
        assert!((55..=70).contains(&earliest), "earliest block is {earliest}");
        source.assert_blocks(&chain, earliest);
    });
}
