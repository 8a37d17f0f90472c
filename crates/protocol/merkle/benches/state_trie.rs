//! Load time, memory, and single-threaded update, read and proof cost of the state trie.
//!
//! `cargo bench -p interlane-merkle --bench state_trie -- [KEY_COUNT]`

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Instant;

use interlane_merkle::StateTrie;
use interlane_primitives::Hash;
use rand::prelude::*;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const OPERATION_COUNT: usize = 500_000;
/// About one finality wait of 10 ms blocks.
const RETAINED_VERSIONS: usize = 30;

fn read_resident_bytes() -> Option<usize> {
    Some(std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse::<usize>().ok()? * 4096)
}

fn measure_operation(name: &str, operation_count: usize, operation: impl FnOnce()) {
    let started_at = Instant::now();
    operation();
    println!("{name}: {:.2} us/key", started_at.elapsed().as_secs_f64() * 1e6 / operation_count as f64);
}

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().expect("first use of rayon");
    let key_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(1_000_000);
    let mut rng = StdRng::from_os_rng();
    let keys: Vec<_> = (0..key_count).map(|_| Hash::new(rng.random())).collect();

    let mut versions = VecDeque::new();
    let bytes_before = read_resident_bytes();
    measure_operation("load", key_count, || {
        versions.push_front(StateTrie::from_entries(keys.iter().map(|key| (*key, *key)).collect()));
    });
    if let Some((before, after)) = bytes_before.zip(read_resident_bytes()) {
        println!("resident: {} bytes/key", after.saturating_sub(before) / key_count);
    }

    let mut sample_changes = || -> Vec<_> {
        (0..OPERATION_COUNT).map(|_| (keys[rng.random_range(0..key_count)], Hash::new(rng.random()))).collect()
    };
    let mut apply_blocks = |changes: Vec<(Hash, Hash)>, block_size: usize| {
        for block in changes.chunks(block_size) {
            versions.push_front(versions[0].update(block.to_vec()));
            versions.truncate(RETAINED_VERSIONS);
        }
    };
    for block_size in [20, 200, 2_000] {
        // The first round grows the arena to its steady size.
        apply_blocks(sample_changes(), block_size);
        let changes = sample_changes();
        let name = format!("update, {block_size} uniform keys per block");
        measure_operation(&name, OPERATION_COUNT, || apply_blocks(changes, block_size));
    }
    let probes = sample_changes();
    measure_operation("get", OPERATION_COUNT, || {
        probes.iter().for_each(|(key, _)| _ = black_box(versions[0].get(key)))
    });
    measure_operation("prove", OPERATION_COUNT, || {
        probes.iter().for_each(|(key, _)| _ = black_box(versions[0].prove(key)))
    });
    let probes: Vec<_> = sample_changes().into_iter().map(|(key, _)| key).collect();
    measure_operation("read 64 keys together", OPERATION_COUNT, || {
        probes.chunks(64).for_each(|keys| _ = black_box(versions[0].read_values(keys)))
    });
}
