//! Writes data directories with the files of an old node at the reference load, in the formats of commit 639ee01.
//!
//! The counts and lengths of the files are real, and every checksum is correct. Equal files are hard links, so 30 days take
//! 4 GB. The store has a row for each segment and run, but none for each batch or block.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::BorshSerialize;
use interlane_primitives::{ChainId, codec};
use interlane_runtime::simulation::Simulation;
use interlane_runtime::{Directory, SegmentLog, Store, encode_with_checksum};
use xxhash_rust::xxh3::xxh3_64;

use crate::{create_keys, start_validator};

const ROLLUP_COUNT: u64 = 40;
const BLOCKS_PER_HOUR: u64 = 72_000;
/// 35 GiB on a validator that stores all batches, and 24 GiB on a verifier of all rollups (`docs/operating/sizing.md`).
const BATCH_SEGMENTS_PER_HOUR: u64 = 1120;
const HISTORY_SEGMENTS_PER_HOUR: u64 = 768;
/// Assumes 5 kB for each base block.
const BASE_SEGMENTS_PER_HOUR: u64 = 22;
/// The index stops merging at 4,096 syncs. The synthetic runs are just too large to be merged.
const SECONDS_PER_RUN: u64 = 4096;
const RUN_POSTINGS: u64 = (1 << 27) + 1;
const SECTION_ENTRIES: u64 = 1024;
/// A slot repeats the low 3 bytes of its log index.
const DISTINCT_INDEX_FILES: u64 = (1 << 24) / SECTION_ENTRIES;

/// A file that has many names.
struct Template(PathBuf);

impl Template {
    fn create_link(&mut self, path: PathBuf) -> io::Result<()> {
        match fs::hard_link(&self.0, &path) {
            Err(error) if error.kind() == io::ErrorKind::TooManyLinks => {
                fs::copy(&self.0, &path).map(|_| self.0 = path)
            }
            result => result,
        }
    }
}

fn encode_row(key: &[&[u8]], value: &impl BorshSerialize) -> (Vec<u8>, Vec<u8>) {
    (key.concat(), codec::encode_versioned(1, value))
}

fn ingest_rows(path: &Path, keyspace: &str, rows: impl Iterator<Item = (Vec<u8>, Vec<u8>)>) -> io::Result<()> {
    let keyspace = Store::open(&path.join("store"))?.open_keyspace(keyspace)?;
    keyspace.ingest_sorted(rows.map(|(key, value)| Ok((key, Some(value.into())))))
}

/// Writes `segment_count` full segments and an empty last one. Returns the length of a full one.
fn write_segments(path: &Path, segment_count: u64, segment_bytes: usize) -> io::Result<u64> {
    let (directory, format_path) = (Directory::open(path)?, |segment| path.join(format!("{segment:010}.v1.segment")));
    let log = SegmentLog::open(directory.clone(), 1 << 30, None)?;
    let length = log.append_all(&vec![[7; 4084]; segment_bytes / 4096])?.last().map_or(0, |last| last.get_end());
    let mut template = Template(format_path(0));
    fs::remove_file(path.join("segments.v2.manifest")).ok();
    (1..segment_count).try_for_each(|segment| template.create_link(format_path(segment)))?;
    fs::write(format_path(segment_count), [])?;
    let lengths = (0..segment_count as u32).map(|segment| (segment, length)).chain([(segment_count as u32, 0)]);
    directory.write_manifest("segments.v1", &BTreeMap::from_iter(lengths))?;
    Ok(length)
}

/// Returns the first section of each archive of a simulated validator: its name, its index and its values.
fn read_real_sections() -> [(&'static str, [Vec<u8>; 2]); 2] {
    Simulation::run(1, async |simulation| {
        for index in 0..4 {
            let runtime = simulation.start_process(&format!("base-{index}"));
            runtime.clone().spawn(async move {
                let _services = start_validator(&runtime, index, Some(format!("base-{index}:1"))).await;
                std::future::pending::<()>().await
            });
        }
        simulation.sleep(Duration::from_secs(30)).await;
        let directory = simulation.start_process("base-0").open_directory("log-v1").unwrap();
        ["archive-blocks", "archive-certificates"].map(|archive| {
            let read_file = |kind| directory.read_file(&format!("{archive}-{kind}.{:016x}", 0)).unwrap().unwrap();
            (archive, ["index", "values"].map(read_file))
        })
    })
}

/// Every slot points at one real value. The first section is left out, so that the validator applies none of them.
fn write_log(path: &Path, section_count: u64) -> io::Result<()> {
    Directory::open(path)?.write_manifest("pruned-index.v1", &0_u64)?;
    for (archive, [slots, values]) in read_real_sections() {
        let format_path =
            |kind, section: u64| path.join(format!("{archive}-{kind}.{:016x}", section * SECTION_ENTRIES));
        let slot: [u8; 21] = *slots[5 * 32..].first_chunk().expect("the simulation has committed five entries");
        fs::write(format_path("values", 1), values)?;
        let mut template = Template(format_path("values", 1));
        (2..=section_count).try_for_each(|section| template.create_link(format_path("values", section)))?;
        for section in 1..=section_count {
            if section > DISTINCT_INDEX_FILES {
                fs::hard_link(format_path("index", section - DISTINCT_INDEX_FILES), format_path("index", section))?;
                continue;
            }
            let indexes = (section * SECTION_ENTRIES..).take(SECTION_ENTRIES as usize);
            let encode_slot = |index: u64| encode_with_checksum(&(slot, index as u16, (index >> 16) as u8));
            fs::write(format_path("index", section), Vec::from_iter(indexes.flat_map(encode_slot)))?;
        }
    }
    Ok(())
}

/// Writes the directory of a validator that stores all batches.
pub fn write_validator(path: &Path, hours: u64) -> io::Result<()> {
    write_log(&path.join("log-v1"), hours * BLOCKS_PER_HOUR / SECTION_ENTRIES)?;
    fs::write(path.join("identity"), format!("network {}", create_keys().genesis.compute_network_id()))?;
    write_segments(&path.join("base"), hours * BASE_SEGMENTS_PER_HOUR, 16 << 20)?;
    let length = write_segments(&path.join("batches"), hours * BATCH_SEGMENTS_PER_HOUR, 32 << 20)?;
    let segments = 0..(hours * BATCH_SEGMENTS_PER_HOUR) as u32;
    let lengths = segments.clone().map(|segment| encode_row(&[b"e", &segment.to_be_bytes()], &length));
    let summaries = segments.map(|segment| {
        let height = u64::from(segment + 1) * BLOCKS_PER_HOUR / BATCH_SEGMENTS_PER_HOUR;
        let last_heights = BTreeMap::from_iter((1..=ROLLUP_COUNT).map(|chain| (ChainId(chain), height)));
        encode_row(&[b"s", &segment.to_be_bytes()], &(segment, last_heights))
    });
    ingest_rows(path, "batches", lengths.chain(summaries))
}

/// Writes a run whose postings are all 0: layers of pages of up to 128 postings of 12 bytes, each with its checksum.
fn write_run(path: &Path) -> io::Result<()> {
    let (mut file, zeros) = (BufWriter::new(fs::File::create(path)?), [0; 128 * 12]);
    for posting_count in std::iter::successors(Some(RUN_POSTINGS), |&count| (count > 4096).then(|| count.div_ceil(128)))
    {
        for first_posting in (0..posting_count).step_by(128) {
            let page = &zeros[..12 * (posting_count - first_posting).min(128) as usize];
            file.write_all(page).and_then(|()| file.write_all(&xxh3_64(page).to_le_bytes()))?;
        }
    }
    file.flush()
}

/// Writes the history of a verifier of all rollups. `run_path` is shared between the calls.
pub fn write_history(path: &Path, hours: u64, run_path: &Path) -> io::Result<()> {
    let (segment_count, run_count) = (hours * HISTORY_SEGMENTS_PER_HOUR, (hours * 3600).div_ceil(SECONDS_PER_RUN));
    write_segments(&path.join("history/blocks"), segment_count, 32 << 20)?;
    fs::create_dir(path.join("history/index"))?;
    if !run_path.try_exists()? {
        write_run(run_path)?;
    }
    (0..run_count).try_for_each(|id| fs::hard_link(run_path, path.join(format!("history/index/{id:012}.v1.run"))))?;
    let runs = (0..run_count).map(|id| encode_row(&[&[1], &id.to_be_bytes()], &(id, 4_u8, u32::MAX, RUN_POSTINGS)));
    let encode_use = |segment: u32| {
        let key = (segment, ChainId(1));
        encode_row(&[&[4], &codec::encode(&key)], &(key, u64::from(segment), u64::from(segment) + 1))
    };
    let uses = BTreeMap::from_iter((0..segment_count as u32).map(encode_use));
    ingest_rows(path, "history_metadata", runs.chain(uses))
}
