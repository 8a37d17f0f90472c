//! Release proofs across pruning, restarts and snapshots, with one stalled queue beside a busy one.

use interlane_channel::{Channels, ChannelsUpdater, OutboxStore, append_releases};
use interlane_history::ChainHistory;
use interlane_merkle::{
    MountainRange, compute_proved_head, count_nodes, narrow_leaf_proof, prove_leaves, select_authentic_nodes,
};
use interlane_primitives::{ChainId, ChainIndex, Hash, Hashable, Message, MessageTerms, QueueId};
use interlane_runtime::simulation::Simulation;

use crate::fixture::{NETWORK_ID, QUEUE, TestChain, open_history};

const STALLED_QUEUE: QueueId = QueueId { consumer: ChainId(3), ..QUEUE };

struct Producer {
    source: TestChain,
    channels: Channels,
    log: MountainRange,
    /// The index and the leaf of each release of [`STALLED_QUEUE`].
    stalled_leaves: Vec<(u64, Hash)>,
}

impl Producer {
    fn new() -> Self {
        let channels = Channels::new(NETWORK_ID, QUEUE.producer);
        Self { source: TestChain::new(), channels, log: MountainRange::default(), stalled_leaves: Vec::new() }
    }

    /// Adds a block with 1,001 payments, of which one is in [`STALLED_QUEUE`].
    fn add_block(&mut self) {
        let get_index = |chain: ChainId| ChainIndex(chain.0 as u16);
        let mut updater = ChannelsUpdater::new(self.channels.clone(), 0).with_release_count(self.log.leaf_count());
        for offset in 0..1_001 {
            let destination = if offset == 500 { STALLED_QUEUE.consumer } else { QUEUE.consumer };
            let terms =
                Some(MessageTerms { fee: 0, release_index: updater.release_count(), ..MessageTerms::default() });
            let nonce = updater.get_next_nonce(get_index(destination));
            let message =
                Message { source: QUEUE.producer, destination, nonce, amount: 1, terms, ..Message::default() };
            updater.send(get_index(destination), message).unwrap();
        }
        let (channels, mut appends) = updater.finish();
        let index = self.log.leaf_count() + 500;
        self.stalled_leaves.push((index, append_releases(&mut self.log, &mut appends, get_index)[500].compute_hash()));
        self.source.add_block(0, 0);
        (self.channels, self.source.blocks.last_mut().unwrap().1) = (channels, appends);
    }

    /// Asserts that `chain` proves the stalled releases, together and each alone.
    fn assert_stalled_proofs(&self, chain: &ChainHistory) {
        let (leaf_count, leaves) = (self.log.leaf_count(), &self.stalled_leaves);
        let create_proof =
            |indexes: &[u64]| prove_leaves(leaf_count, indexes, |position| read_release_node(chain, position)).unwrap();
        let proof = create_proof(&Vec::from_iter(leaves.iter().map(|leaf| leaf.0)));
        assert_eq!(compute_proved_head(leaf_count, leaves, &proof), Ok(self.log.compute_head()));
        for &(index, leaf) in leaves {
            let narrowed = narrow_leaf_proof(leaf_count, leaves, &proof, &[index]).unwrap();
            assert_eq!(narrowed, create_proof(&[index]));
            assert_eq!(compute_proved_head(leaf_count, &[(index, leaf)], &narrowed), Ok(self.log.compute_head()));
            assert_ne!(compute_proved_head(leaf_count, &[(index ^ 1, leaf)], &narrowed), Ok(self.log.compute_head()));
        }
    }
}

fn read_release_node(chain: &ChainHistory, position: u64) -> Option<Hash> {
    chain.read_node(QueueId::for_release_log(QUEUE.producer), position).unwrap()
}

#[test]
fn pruning_keeps_only_the_release_proofs_of_retained_entries() {
    Simulation::run(1, |simulation| async move {
        let mut producer = Producer::new();
        for _ in 0..3 {
            let (history, chain) = open_history(&simulation.start_process("node"));
            (0..17).for_each(|_| producer.add_block());
            producer.source.append_all(&chain);
            producer.assert_stalled_proofs(&chain);
            history.sync().unwrap();
            chain.prune_queue(QUEUE, u64::MAX, u64::MAX).unwrap();
            chain.prune_release_log(u64::MAX).unwrap();
            // A restart drops the recent nodes that memory still holds.
            simulation.kill_process("node");
            let (_history, chain) = open_history(&simulation.start_process("node"));
            producer.assert_stalled_proofs(&chain);
            let node_count = count_nodes(producer.log.leaf_count());
            let kept_count = (0..node_count).filter_map(|position| read_release_node(&chain, position)).count();
            assert!((kept_count as u64) < node_count / 50, "{kept_count} of {node_count} nodes are kept");
            simulation.cut_power("node");
        }
    });
}

#[test]
fn a_snapshot_carries_release_proofs_and_an_altered_node_proves_nothing() {
    for known_block_count in [0, 2] {
        Simulation::run(1, |simulation| async move {
            let (_full_history, full_chain) = open_history(&simulation.start_process("full"));
            let (_history, chain) = open_history(&simulation.start_process("joining"));
            let mut producer = Producer::new();
            for index in 0..5 {
                producer.add_block();
                if index < known_block_count {
                    producer.source.append_all(&chain);
                }
            }
            producer.source.append_all(&full_chain);
            let queues = [(STALLED_QUEUE, 0..5), (QUEUE, 5_000..5_000)]
                .map(|(queue, range)| full_chain.export_queue(queue, range).unwrap());
            let nodes = full_chain.export_release_nodes(producer.log.leaf_count(), &queues).unwrap();
            assert_eq!(select_authentic_nodes(&producer.log, &nodes), nodes);
            assert_eq!(queues[0].find_provable_start(&nodes), 0);
            let mut altered = nodes.clone();
            altered.insert(count_nodes(producer.stalled_leaves[2].0), Hash::ZERO);
            assert_eq!(queues[0].find_provable_start(&select_authentic_nodes(&producer.log, &altered)), 3);

            chain
                .import_snapshot(producer.source.get_header(), Hash::ZERO, &Default::default(), queues.into(), &nodes)
                .unwrap();
            simulation.cut_power("joining");
            let (_history, chain) = open_history(&simulation.start_process("joining"));
            producer.add_block();
            producer.source.append_all(&chain);
            producer.assert_stalled_proofs(&chain);

            producer.source.backfill_blocks(&chain, known_block_count + 1..7);
            producer.source.append_all(&full_chain);
            for position in 0..count_nodes(producer.log.leaf_count()) {
                assert_eq!(read_release_node(&chain, position), read_release_node(&full_chain, position));
            }
        });
    }
}

#[test]
fn pages_from_a_peer_restore_the_proofs_that_a_snapshot_skipped() {
    for known_block_count in [0, 2] {
        Simulation::run(1, |simulation| async move {
            let (_full_history, full_chain) = open_history(&simulation.start_process("full"));
            let (_history, chain) = open_history(&simulation.start_process("joining"));
            let mut producer = Producer::new();
            for index in 0..5 {
                producer.add_block();
                if index < known_block_count {
                    producer.source.append_all(&chain);
                }
            }
            producer.source.append_all(&full_chain);
            let queues = [(STALLED_QUEUE, 5..5), (QUEUE, 4_990..5_000)]
                .map(|(queue, range)| full_chain.export_queue(queue, range).unwrap());
            let (header, release_count) = (producer.source.get_header(), producer.log.leaf_count());
            let nodes = full_chain.export_release_nodes(release_count, &queues).unwrap();
            chain.import_snapshot(header, Hash::ZERO, &Default::default(), queues.into(), &nodes).unwrap();

            let chain = loop {
                simulation.cut_power("joining");
                let (_history, chain) = open_history(&simulation.start_process("joining"));
                let Some(&queue) = chain.list_truncated_queues().last() else { break chain };
                let end = chain.get_queue_indexes(queue).start;
                let mut page = full_chain.export_page(queue, end, release_count, 100_000).unwrap().unwrap();
                let (mut shifted, mut unproved) = (page.clone(), page.clone());
                shifted.entries = full_chain.export_queue(queue, page.entries.start..end - 1).unwrap();
                shifted.entries.start += 1;
                unproved
                    .release_nodes
                    .insert(count_nodes(page.entries.entries.get_release_index(0).unwrap()), Hash::ZERO);
                assert!(!chain.verify_page(&mut shifted, release_count).unwrap());
                assert!(!chain.verify_page(&mut unproved, release_count).unwrap());
                assert!(chain.verify_page(&mut page, release_count).unwrap());
                chain.insert_page(page).unwrap();
            };
            producer.assert_stalled_proofs(&chain);
            for start in (0..5_000).step_by(97) {
                let [expected, actual] = [&full_chain, &chain].map(|chain| chain.export_queue(QUEUE, start..5_000));
                assert_eq!(actual.unwrap(), expected.unwrap());
            }
            for position in 0..count_nodes(5_000) {
                assert_eq!(chain.read_node(QUEUE, position).unwrap(), full_chain.read_node(QUEUE, position).unwrap());
            }
            chain.prune_queue(QUEUE, 5_000, 1_000 * known_block_count as u64 + 1).unwrap();
            assert_eq!(chain.get_queue_indexes(QUEUE).start, 4_960);
        });
    }
}

#[test]
fn a_busy_queue_gets_the_bytes_of_a_snapshot_that_a_quiet_one_does_not_need() {
    Simulation::run(1, |simulation| async move {
        let ((_history, chain), mut producer) = (open_history(&simulation.start_process("node")), Producer::new());
        (0..5).for_each(|_| producer.add_block());
        producer.source.append_all(&chain);
        let mut starts = [(QUEUE, 5_000), (STALLED_QUEUE, 5)];
        chain.lower_starts(&mut starts, 100_000).unwrap();
        let entries = chain.read_entries(QUEUE, starts[0].1..5_000, usize::MAX).unwrap();
        let byte_count = interlane_primitives::codec::get_encoded_length(&entries);
        assert!(starts[1].1 == 0 && (98_000..100_000).contains(&byte_count), "{starts:?} with {byte_count} bytes");
    });
}
