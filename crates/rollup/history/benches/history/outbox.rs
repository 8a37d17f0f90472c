//! One queue that grows tenfold between measurements, with a restart before each.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use interlane_channel::{Channels, ChannelsUpdater, OutboxStore};
use interlane_execution::{BlockHeader, ChainBlock};
use interlane_history::{ChainHistory, History};
use interlane_merkle::{prove_range, verify_range};
use interlane_primitives::{
    Address, ChainId, ChainIndex, Hash, Hashable, Message, NetworkId, QueueEntries, QueueHead, QueueId, QueueKind,
};
use interlane_runtime::Runtime;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{measure_cpu_time, measure_disk_bytes, measure_latency, measure_memory_mib, run_with_runtime};

const NETWORK_ID: NetworkId = NetworkId(Hash::ZERO);
const QUEUE: QueueId = QueueId { producer: ChainId(0), consumer: ChainId(1), kind: QueueKind::Messages };
const PEER_INDEX: ChainIndex = ChainIndex(1);
const MESSAGES_PER_BLOCK: u64 = 250;
const BLOCKS_PER_SYNC: u64 = 200;

fn open_history(runtime: &Runtime) -> (ChainHistory, History) {
    let history = History::open(runtime, NETWORK_ID).unwrap();
    (history.open_chain(BlockHeader::default(), Hash::ZERO).unwrap(), history)
}

fn append_block(rng: &mut StdRng, chain: &ChainHistory, channels: &mut Channels) {
    let mut updater = ChannelsUpdater::new(channels.clone(), 0);
    for _ in 0..MESSAGES_PER_BLOCK {
        let [sender, recipient] = [(); 2].map(|()| Address::new(rng.random()));
        let (destination, nonce) = (QUEUE.consumer, updater.get_next_nonce(PEER_INDEX));
        updater.send(PEER_INDEX, Message { destination, nonce, sender, recipient, ..Message::default() }).unwrap();
    }
    let appends;
    (*channels, appends) = updater.finish();
    let header = BlockHeader { number: chain.get_latest_number() + 1, ..BlockHeader::default() };
    let block = ChainBlock { header, hash: header.compute_hash(), receipts: Vec::new(), skipped: Vec::new() };
    chain.append(Arc::new(block), &appends, None).unwrap();
}

fn prove_message(chain: &ChainHistory, head: &QueueHead, index: u64) {
    let Ok(QueueEntries::Messages(messages)) = chain.read_entries(QUEUE, index..index + 1, usize::MAX) else {
        panic!("message {index} is unreadable");
    };
    let nodes = prove_range(head.leaf_count, index..index + 1, |position| chain.read_node(QUEUE, position).unwrap());
    verify_range(head, index, &[messages[0].compute_id(NETWORK_ID)], &nodes.unwrap()).unwrap();
}

pub fn measure_outbox(directory: &Path, max_leaf_count: u64) {
    let (mut rng, mut channels) = (StdRng::seed_from_u64(1), Channels::new(NETWORK_ID, QUEUE.producer));
    println!("leaves | CPU per append | restart | prove and verify, p50/p99 | memory | disk per leaf");
    for leaf_count in (5..).map(|exponent| 10u64.pow(exponent)).take_while(|&count| count <= max_leaf_count) {
        let append_time = run_with_runtime(directory, |runtime| {
            let (chain, history) = open_history(runtime);
            let (start, block_count) =
                (measure_cpu_time(), leaf_count / MESSAGES_PER_BLOCK - chain.get_latest_number());
            for _ in 0..block_count / BLOCKS_PER_SYNC {
                (0..BLOCKS_PER_SYNC).for_each(|_| append_block(&mut rng, &chain, &mut channels));
                history.sync().unwrap();
            }
            (measure_cpu_time() - start) / (block_count * MESSAGES_PER_BLOCK) as u32
        });
        let start = Instant::now();
        run_with_runtime(directory, |runtime| {
            let ((chain, _history), restart_time) = (open_history(runtime), start.elapsed());
            let head = channels.get_record(PEER_INDEX).unwrap().messages;
            let latency = measure_latency(|| prove_message(&chain, &head, rng.random_range(0..leaf_count)));
            let (memory, disk) = (measure_memory_mib(), measure_disk_bytes(directory) / leaf_count);
            println!("{leaf_count} | {append_time:?} | {restart_time:.0?} | {latency} | {memory} MiB | {disk} bytes");
        });
    }
}
