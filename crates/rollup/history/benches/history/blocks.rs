//! One node's share of the reference load: 40 chains, 100 slots and 30,000 transactions each second.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::Log;
use interlane_execution::{
    BlockHeader, ChainBlock, Origin, Receipt, UnrecoveredTransaction, UnsignedTransaction, Wallet,
};
use interlane_history::History;
use interlane_primitives::{Address, ChainId, Hash, Hashable, NetworkId};
use interlane_runtime::WriteBatch;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{measure_cpu_time, measure_disk_bytes, measure_latency, measure_memory_mib, run_with_runtime};

const CHAIN_COUNT: usize = 40;
const SLOTS_PER_SECOND: u64 = 100;
const TRANSACTIONS_PER_SECOND: u64 = 30_000;

fn create_header(chain_index: usize, number: u64) -> BlockHeader {
    BlockHeader { chain: ChainId(chain_index as u64 + 1), number, ..BlockHeader::default() }
}

fn draw_chain_index(rng: &mut StdRng) -> usize {
    match rng.random_range(0..100) {
        0..50 => 0,
        50..77 => rng.random_range(1..4),
        77..95 => rng.random_range(4..14),
        _ => rng.random_range(14..CHAIN_COUNT),
    }
}

/// Returns the receipt of `template` with random signature and call data bytes. Four in ten have a transfer log.
fn create_receipt(rng: &mut StdRng, template: &[u8], chain: ChainId) -> Receipt {
    let mut raw = template.to_vec();
    for distance_from_end in [30, 63, 100, 130] {
        rng.fill(&mut raw[template.len() - distance_from_end..][..30]);
    }
    let [sender, recipient] = [(); 2].map(|()| Address::new(rng.random()));
    let transaction = Arc::new(UnrecoveredTransaction::decode(raw.into(), chain).unwrap().with_sender(sender));
    let topics = vec![Hash::repeat_byte(1), sender.into_word(), recipient.into_word()];
    let log = Log::new_unchecked(Address::with_last_byte(rng.random_range(0..16)), topics, [0; 32].into());
    Receipt {
        hash: transaction.hash,
        origin: Origin::Transaction(transaction),
        is_success: true,
        gas_used: 40_000,
        logs: if rng.random_bool(0.4) { vec![log] } else { Vec::new() },
        revert_data: Default::default(),
        sent_messages: Vec::new(),
    }
}

pub fn measure_blocks(directory: &Path, second_count: u64) {
    let (mut rng, wallet) = (StdRng::seed_from_u64(1), Wallet::from_private_key(Hash::repeat_byte(1)).unwrap());
    let sign_template = |index| {
        let (chain, to) = (create_header(index, 0).chain, Some(wallet.address()));
        let input = [1; 68].into();
        wallet.sign_transaction(UnsignedTransaction { chain, to, gas_limit: 90_000, input, ..Default::default() })
    };
    let templates: Vec<_> = (0..CHAIN_COUNT).map(sign_template).collect();
    let open_history = |runtime: &_| {
        let history = History::open(runtime, NetworkId::default()).unwrap();
        let open_chain = |index| history.open_chain(create_header(index, 0), Hash::ZERO).unwrap();
        ((0..CHAIN_COUNT).map(open_chain).collect::<Vec<_>>(), history)
    };
    run_with_runtime(directory, |runtime| {
        let (chains, history) = open_history(runtime);
        let (mut sampled_hashes, mut generation_time) = (Vec::new(), Duration::ZERO);
        for _ in 0..second_count {
            for _ in 0..SLOTS_PER_SECOND {
                let (start, mut slot) = (Instant::now(), vec![Vec::new(); CHAIN_COUNT]);
                for _ in 0..TRANSACTIONS_PER_SECOND / SLOTS_PER_SECOND {
                    let index = draw_chain_index(&mut rng);
                    slot[index].push(create_receipt(&mut rng, &templates[index], chains[index].chain_id()));
                }
                sampled_hashes.push(slot[0][0].hash);
                generation_time += start.elapsed();
                for (index, receipts) in slot.into_iter().enumerate().filter(|(_, receipts)| !receipts.is_empty()) {
                    let header = create_header(index, chains[index].get_latest_number() + 1);
                    let block = ChainBlock { header, hash: header.compute_hash(), receipts, skipped: Vec::new() };
                    chains[index].append(Arc::new(block), &[], None).unwrap();
                }
            }
            history.sync().unwrap();
        }
        let count = (second_count * TRANSACTIONS_PER_SECOND) as u32;
        println!("{count} transactions, {:?} of CPU each", measure_cpu_time().saturating_sub(generation_time) / count);
        for part in ["data", "data/history/blocks", "data/history/index"] {
            println!("{part}: {} bytes each", measure_disk_bytes(&directory.join(part)) / u64::from(count));
        }
        println!("memory: {} MiB", measure_memory_mib());
        let count_blocks = |hash| chains[0].find_blocks_by_hash(hash, u64::MAX).unwrap().len();
        println!("miss: {}", measure_latency(|| assert_eq!(count_blocks(Hash::new(rng.random())), 0)));
        println!("hit: {}", measure_latency(|| assert_eq!(count_blocks(*sampled_hashes.choose(&mut rng).unwrap()), 1)));
    });
    let start = Instant::now();
    run_with_runtime(directory, |runtime| {
        open_history(runtime);
        println!("restart: {:?}", start.elapsed());
    });
}

/// Measures the alternative to sorted runs: the transaction hashes alone, as keys of the key-value store.
pub fn measure_store_index(directory: &Path, second_count: u64) {
    let mut rng = StdRng::seed_from_u64(1);
    run_with_runtime(directory, |runtime| {
        let store = runtime.open_store().unwrap();
        let keyspace = store.open_keyspace("index").unwrap();
        for second in 0..second_count {
            let mut batch = WriteBatch::new();
            for _ in 0..TRANSACTIONS_PER_SECOND {
                batch.insert(&keyspace, rng.random::<[u8; 8]>(), second.to_le_bytes());
            }
            store.commit(batch).and_then(|()| store.sync()).unwrap();
        }
        let count = (second_count * TRANSACTIONS_PER_SECOND) as u32;
        println!("{count} keys, {:?} of CPU each", measure_cpu_time() / count);
        println!("data: {} bytes each", measure_disk_bytes(directory) / u64::from(count));
        println!("memory: {} MiB", measure_memory_mib());
        println!("miss: {}", measure_latency(|| assert_eq!(keyspace.get(rng.random::<[u8; 8]>()).unwrap(), None)));
    });
}
