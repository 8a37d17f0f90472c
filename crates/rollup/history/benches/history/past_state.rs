//! The cost of recording old state, and of a read at its oldest block.

use std::path::Path;
use std::time::{Duration, Instant};

use alloy_primitives::keccak256;
use interlane_execution::{BlockHeader, PastValues};
use interlane_history::StateHistory;
use interlane_primitives::{ChainId, Hash};
use rand::Rng;

use crate::{measure_cpu_time, measure_disk_bytes, measure_latency, measure_memory_mib, run_with_runtime};

const CHAIN: ChainId = ChainId(1);
const BLOCKS_PER_SECOND: u64 = 20;
const BLOCKS_PER_SYNC: u64 = 40;
/// Two distinct keys for each of 30,000 transactions a second.
const VALUES_PER_BLOCK: u64 = 3_000;
const KEY_COUNT: u64 = 24_000_000;

fn derive_key(index: u64) -> Hash {
    Hash::left_padding_from(&index.to_be_bytes())
}

pub fn measure_past_state(path: &Path, second_count: u64) {
    run_with_runtime(path, |runtime| {
        let directory = runtime.open_directory("past-state").unwrap();
        let open_history = || StateHistory::open(runtime, directory.clone(), Duration::from_secs(3_600)).unwrap();
        let (history, mut rng, block_count) = (open_history(), rand::rng(), second_count * BLOCKS_PER_SECOND);
        // Like an account: a nonce of two bytes, and a balance of eight.
        let value = Hash::left_padding_from(&keccak256([])[..10]);
        for number in 1..=block_count {
            let values = (0..VALUES_PER_BLOCK).map(|_| (derive_key(rng.random_range(0..KEY_COUNT)), value));
            let timestamp_ms = number * 1_000 / BLOCKS_PER_SECOND;
            let header = BlockHeader { chain: CHAIN, number, timestamp_ms, ..BlockHeader::default() };
            history.append_block(&header, Vec::from_iter(values).into());
            if number % BLOCKS_PER_SYNC == 0 {
                history.sync().unwrap();
            }
        }
        // The merges have ended once the process uses no more CPU.
        let mut cpu_time = Duration::ZERO;
        while std::mem::replace(&mut cpu_time, measure_cpu_time()) != cpu_time {
            std::thread::sleep(Duration::from_secs(1));
        }
        let value_count = block_count * VALUES_PER_BLOCK;
        println!(
            "{value_count} values in {} files: {} ns of CPU and {} bytes for each; {} MiB of memory",
            directory.list_files().unwrap().len(),
            cpu_time.as_nanos() / u128::from(value_count),
            measure_disk_bytes(path) / value_count,
            measure_memory_mib()
        );
        let start = Instant::now();
        let history = open_history();
        println!("reopened in {:?}", start.elapsed());
        for (label, first_index) in [("a changed key", 0), ("an unchanged key", KEY_COUNT)] {
            let latency = measure_latency(|| {
                let reader = history.open_reader(CHAIN, 0, block_count / BLOCKS_PER_SYNC * BLOCKS_PER_SYNC).unwrap();
                reader.find_value(&derive_key(first_index + rng.random_range(0..KEY_COUNT)));
                reader.check_lookups().unwrap();
            });
            println!("{label} at the oldest block, p50/p99: {latency}");
        }
    });
}
