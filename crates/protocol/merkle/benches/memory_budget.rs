//! Memory, file size and single-threaded cost of a state trie that triples in size under a memory budget.
//!
//! Each block reads and changes 200 uniform keys, of which half are new. The time of the flushes is reported separately.
//!
//! `cargo bench -p interlane-merkle --bench memory_budget -- [KEY_COUNT [BUDGET_MIB]]`

use std::collections::VecDeque;
use std::hint::black_box;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use interlane_merkle::{MemoryBudget, ScratchFile, StateTrie};
use interlane_primitives::{Bytes, Hash};
use rand::prelude::*;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const NEW_KEYS_PER_BLOCK: usize = 100;
const RETAINED_VERSIONS: usize = 30;
const BLOCKS_PER_FLUSH: usize = 25;

struct TemporaryFile(std::fs::File);

impl ScratchFile for TemporaryFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut buffer = vec![0; length];
        self.0.read_exact_at(&mut buffer, offset).map(|()| buffer.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

fn derive_key(index: usize) -> Hash {
    Hash::new(blake3::hash(&index.to_le_bytes()).into())
}

fn main() -> io::Result<()> {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().expect("first use of rayon");
    let mut arguments = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let (mut key_count, budget_mib) = (arguments.next().unwrap_or(1_000_000), arguments.next().unwrap_or(128));
    let budget = Arc::new(MemoryBudget::new(budget_mib << 20, TemporaryFile(tempfile::tempfile()?)));
    let (mut rng, value) = (StdRng::from_os_rng(), Hash::left_padding_from(&[1; 8]));
    let mut entries = Vec::from_iter((0..key_count).map(|index| (derive_key(index), value)));
    entries.sort_unstable();
    let mut versions = VecDeque::from([StateTrie::new(Some(budget.clone())).load_entries(entries)]);

    println!("keys\tmemory MiB\tpages MiB\tfile MiB\tus/key\tflush us/key\treads/key\twritten bytes/key");
    let block_count = key_count / 4 / NEW_KEYS_PER_BLOCK;
    for _ in 0..8 {
        let (before, mut update_time, mut flush_time) =
            (budget.pages().get_statistics(), Duration::ZERO, Duration::ZERO);
        for block_index in 0..block_count {
            let indexes =
                (key_count..key_count + NEW_KEYS_PER_BLOCK).flat_map(|index| [index, rng.random_range(0..index)]);
            let keys = Vec::from_iter(indexes.map(derive_key));
            key_count += NEW_KEYS_PER_BLOCK;
            let started_at = Instant::now();
            versions[0].prefetch(&keys);
            keys.iter().for_each(|key| _ = black_box(versions[0].get(key)));
            versions.push_front(versions[0].update(keys.into_iter().map(|key| (key, value)).collect()));
            versions.truncate(RETAINED_VERSIONS);
            update_time += started_at.elapsed();
            if block_index % BLOCKS_PER_FLUSH == 0 && budget.pages().has_unwritten_pages() {
                let started_at = Instant::now();
                budget.pages().flush()?;
                flush_time += started_at.elapsed();
            }
        }
        let (after, change_count) = (budget.pages().get_statistics(), (2 * NEW_KEYS_PER_BLOCK * block_count) as f64);
        println!(
            "{key_count}\t{}\t{}\t{}\t{:.2}\t{:.2}\t{:.2}\t{:.0}",
            budget.get_used_bytes() >> 20,
            after.live_bytes >> 20,
            after.file_bytes >> 20,
            update_time.as_micros() as f64 / change_count,
            flush_time.as_micros() as f64 / change_count,
            (after.read_count - before.read_count) as f64 / change_count,
            (after.written_bytes - before.written_bytes) as f64 / change_count,
        );
    }
    Ok(())
}
