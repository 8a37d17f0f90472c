//! Outbox proofs across syncs, restarts, pruning and snapshots.

use interlane_channel::{OutboxStore, QueueAppend};
use interlane_history::{EntryPage, HistoryError, QueueSnapshot};
use interlane_merkle::MountainRange;
use interlane_primitives::{Hash, QueueEntries, QueueId, QueueKind, Return, ReturnReason};
use interlane_runtime::simulation::Simulation;
use rand::Rng;

use crate::fixture::{NETWORK_ID, QUEUE, TestChain, open_history};

#[test]
fn proves_unconsumed_entries_under_random_syncs_restarts_and_pruning() {
    for seed in 0..10 {
        Simulation::run(seed, |simulation| async move {
            let mut rng = simulation.runtime().create_rng();
            let (mut history, mut chain) = open_history(&simulation.start_process("node"));
            let (mut source, mut consumed_count) = (TestChain::new(), 0);
            for _ in 0..50 {
                source.add_block(rng.random_range(1..40), if rng.random_bool(0.1) { 9000 } else { 4 });
                source.append_all(&chain);
                let leaf_count = source.get_head().leaf_count;
                match rng.random_range(0..6) {
                    0..=2 => history.sync().unwrap(),
                    3 => {
                        consumed_count = rng.random_range(consumed_count..leaf_count);
                        chain.prune_queue(QUEUE, consumed_count, u64::MAX).unwrap();
                    }
                    4 => {
                        simulation.cut_power("node");
                        (history, chain) = open_history(&simulation.start_process("node"));
                        source.append_all(&chain);
                    }
                    _ => {}
                }
                for start in [consumed_count, rng.random_range(consumed_count..leaf_count)] {
                    source.assert_range_proof(&chain, start..rng.random_range(start..leaf_count) + 1);
                }
            }
            source.assert_all_proofs(&chain, consumed_count);
        });
    }
}

#[test]
fn prunes_only_entries_that_are_both_consumed_and_old() {
    Simulation::run(1, |simulation| async move {
        let (history, chain) = open_history(&simulation.start_process("node"));
        let mut source = TestChain::new();
        for _ in 0..10 {
            source.add_block(32, 0);
            source.append_all(&chain);
            history.sync().unwrap();
        }
        chain.prune_queue(QUEUE, 320, 2500).unwrap();
        assert_eq!(chain.get_queue_indexes(QUEUE), 64..320);
        chain.prune_queue(QUEUE, 127, u64::MAX).unwrap();
        assert_eq!(chain.get_queue_indexes(QUEUE), 96..320);
        let result = chain.read_entries(QUEUE, 95..100, usize::MAX);
        assert!(matches!(result, Err(HistoryError::EntryPruned { earliest: 96, .. })), "{result:?}");
        source.assert_all_proofs(&chain, 96);
    });
}

#[test]
fn imported_snapshot_continues_an_empty_stale_or_overlapping_history() {
    for known_block_count in [0, 1, 4] {
        Simulation::run(1, |simulation| async move {
            let (full_history, full_chain) = open_history(&simulation.start_process("full"));
            let (_history, chain) = open_history(&simulation.start_process("joining"));
            let mut source = TestChain::new();
            for index in 0..6 {
                source.add_block(25, 2);
                if index < known_block_count {
                    source.append_all(&chain);
                }
            }
            source.append_all(&full_chain);
            full_history.sync().unwrap();
            let snapshot = full_chain.export_queue(QUEUE, 75..150).unwrap();
            snapshot.verify(NETWORK_ID, &source.get_head()).unwrap();
            chain
                .import_snapshot(
                    source.get_header(),
                    Hash::ZERO,
                    &Default::default(),
                    vec![snapshot],
                    &Default::default(),
                )
                .unwrap();

            for _ in 0..2 {
                simulation.cut_power("joining");
                let (history, chain) = open_history(&simulation.start_process("joining"));
                assert_eq!(chain.get_header(chain.get_latest_number()).unwrap().unwrap().header, source.get_header());
                source.add_block(25, 2);
                source.append_all(&chain);
                history.sync().unwrap();
                source.assert_blocks(&chain, 7);
                source.assert_all_proofs(&chain, if known_block_count == 4 { 0 } else { 75 });
            }
        });
    }
}

#[test]
fn refuses_an_altered_snapshot() {
    Simulation::run(1, |simulation| async move {
        let (_history, chain) = open_history(&simulation.start_process("node"));
        let mut source = TestChain::new();
        source.add_block(10, 2);
        source.append_all(&chain);
        let alterations: [fn(&mut QueueSnapshot); 5] = [
            |snapshot| snapshot.peaks[0] = Hash::ZERO,
            |snapshot| snapshot.peaks.clear(),
            |snapshot| snapshot.start = u64::MAX,
            |snapshot| snapshot.entries = QueueEntries::Messages(vec![Default::default(); 7]),
            |snapshot| snapshot.entries = QueueEntries::Returns(Vec::new()),
        ];
        for alter_snapshot in alterations {
            let mut snapshot = chain.export_queue(QUEUE, 3..10).unwrap();
            alter_snapshot(&mut snapshot);
            let result = snapshot.verify(NETWORK_ID, &source.get_head());
            assert!(matches!(result, Err(HistoryError::InvalidSnapshot { .. })), "{result:?}");
        }
    });
}

#[test]
fn pruning_and_snapshots_keep_the_last_consumed_return() {
    Simulation::run(1, |simulation| async move {
        let (history, chain) = open_history(&simulation.start_process("node"));
        let (message_id, nonce, sender, asset, amount, callback_gas_limit, is_resendable) = Default::default();
        let (queue, reason) = (QueueId { kind: QueueKind::Returns, ..QUEUE }, ReturnReason::Expired);
        let entry =
            Return { message_id, nonce, reason, sender, asset, amount, callback_gas_limit, is_resendable, terms: None };
        let (mut source, mut range, mut nodes) = (TestChain::new(), MountainRange::default(), Vec::new());
        (0..64).for_each(|_| range.append(entry.compute_leaf(NETWORK_ID), &mut nodes));
        source.add_block(0, 0);
        source.blocks[0].1.push(QueueAppend {
            queue,
            start: 0,
            entries: QueueEntries::Returns(vec![entry; 64]),
            nodes,
        });
        source.append_all(&chain);
        history.sync().unwrap();
        chain.prune_queue(queue, 64, u64::MAX).unwrap();
        assert_eq!(chain.get_queue_indexes(queue), 32..64);
        assert_eq!(chain.export_queue(queue, 64..64).unwrap().start, 63);
    });
}

#[test]
fn a_backfill_restores_every_proof_under_random_snapshots_restarts_and_pruning() {
    for seed in 0..30 {
        Simulation::run(seed, |simulation| async move {
            let mut rng = simulation.runtime().create_rng();
            let (_full_history, full_chain) = open_history(&simulation.start_process("full"));
            let (mut history, mut chain) = open_history(&simulation.start_process("node"));
            let (mut source, mut next_number) = (TestChain::new(), 1);
            for _ in 0..12 {
                if chain.is_complete() {
                    next_number = source.blocks.len() + 1;
                }
                (0..2).for_each(|_| source.add_block(rng.random_range(1..25), 2));
                source.append_all(&full_chain);
                let leaf_count = source.get_head().leaf_count;
                match rng.random_range(0..8) {
                    0..=2 => {
                        let queue = full_chain.export_queue(QUEUE, leaf_count - rng.random_range(0..3)..leaf_count);
                        let (header, (receipts, nodes)) = (source.get_header(), Default::default());
                        chain.import_snapshot(header, Hash::ZERO, &receipts, vec![queue.unwrap()], &nodes).unwrap();
                    }
                    3 => {
                        chain.prune_queue(QUEUE, leaf_count, u64::MAX).unwrap();
                        next_number = 1;
                    }
                    4 => {
                        simulation.cut_power("node");
                        (history, chain) = open_history(&simulation.start_process("node"));
                        next_number = 1;
                    }
                    _ => history.sync().unwrap(),
                }
                source.append_all(&chain);
                let end_number = rng.random_range(next_number..=source.blocks.len());
                source.backfill_blocks(&chain, std::mem::replace(&mut next_number, end_number)..end_number);
            }
            source.backfill_blocks(&chain, next_number..source.blocks.len() + 1);
            source.assert_all_proofs(&chain, 0);
            source.assert_blocks(&chain, 1);
            assert!(chain.is_complete());
        });
    }
}

#[test]
fn a_replay_from_an_older_snapshot_restores_every_later_proof_after_random_interruptions() {
    for seed in 0..40 {
        Simulation::run(seed, |simulation| async move {
            let mut rng = simulation.runtime().create_rng();
            let (_full_history, full_chain) = open_history(&simulation.start_process("full"));
            let (mut history, mut chain) = open_history(&simulation.start_process("node"));
            let (mut source, mut leaf_counts, (receipts, nodes)) = (TestChain::new(), vec![0], Default::default());
            for _ in 0..16 {
                source.add_block(rng.random_range(1..25), 2);
                source.append_all(&full_chain);
                let leaf_count = source.get_head().leaf_count;
                leaf_counts.push(leaf_count);
                if rng.random_ratio(1, 4) {
                    let queue =
                        full_chain.export_queue(QUEUE, leaf_count - rng.random_range(0..2)..leaf_count).unwrap();
                    chain.import_snapshot(source.get_header(), Hash::ZERO, &receipts, vec![queue], &nodes).unwrap();
                }
                source.append_all(&chain);
            }
            for is_complete in [false, false, false, true] {
                history.sync().unwrap();
                chain.prune_queue(QUEUE, u64::MAX, rng.random_range(0..25_000)).unwrap();
                let number = rng.random_range(1..12);
                let first_index = leaf_counts[number].saturating_sub(rng.random_range(0..40));
                let queue = full_chain.export_queue(QUEUE, first_index..leaf_counts[number]).unwrap();
                chain.insert_older_queues(vec![queue], &nodes, 20_000).unwrap();
                let last_number = if is_complete { 16 } else { rng.random_range(number..16) };
                for blocks in source.list_skipped_blocks(number + 1..last_number + 1).chunks(rng.random_range(1..4)) {
                    chain.prune_queue(QUEUE, first_index, 20_000).unwrap();
                    chain.insert_replayed_blocks(blocks, 1_000 * (number as u64 + 2), 20_000).unwrap();
                }
                simulation.cut_power("node");
                (history, chain) = open_history(&simulation.start_process("node"));
                source.assert_all_proofs(&chain, chain.get_queue_indexes(QUEUE).start);
                if chain.get_earliest_number() <= 16 {
                    source.assert_blocks(&chain, chain.get_earliest_number());
                }
                if is_complete {
                    assert!(chain.get_queue_indexes(QUEUE).start <= first_index, "seed {seed}");
                    assert!(chain.get_earliest_number() <= number as u64 + 2, "seed {seed}");
                }
            }
        });
    }
}

#[test]
fn an_import_keeps_a_pruned_queue_until_its_retention_ends() {
    for is_within_retention in [true, false] {
        Simulation::run(1, |simulation| async move {
            let (_peer_history, peer) = open_history(&simulation.start_process("peer"));
            let (history, chain) = open_history(&simulation.start_process("node"));
            let mut source = TestChain::new();
            source.add_block(110, 2);
            source.append_all(&chain);
            history.sync().unwrap();
            chain.prune_queue(QUEUE, 40, u64::MAX).unwrap();
            source.add_block(110, 2);
            source.append_all(&peer);
            let (snapshot, (receipts, nodes)) = (peer.export_queue(QUEUE, 210..220).unwrap(), Default::default());
            chain.import_snapshot(source.get_header(), Hash::ZERO, &receipts, vec![snapshot], &nodes).unwrap();
            chain.prune_queue(QUEUE, 220, if is_within_retention { 2_000 } else { 2_001 }).unwrap();

            let page = EntryPage { entries: peer.export_queue(QUEUE, 100..210).unwrap(), release_nodes: nodes };
            let first_index = chain.insert_page(page).unwrap();
            assert_eq!(first_index, if is_within_retention { 32 } else { 100 });
            source.assert_all_proofs(&chain, first_index);
        });
    }
}
