//! Damaged files are reported, and never read as other data.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use interlane_runtime::{
    RecordLocation, Runtime, RuntimeConfig, SegmentLog, SegmentScan, Store, WriteBatch, scan_store,
    simulation::{FileDamage, Simulation},
};
use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, SharedString, Unit};

use crate::open_log;

const KEYSPACES: [&str; 2] = ["first", "second"];
const KEY_COUNT: u8 = 20;

/// Gives each keyspace a table with the even keys, and batches in the journal with the odd ones.
fn fill_store(store: &Store) {
    for name in KEYSPACES {
        let keyspace = store.open_keyspace(name).unwrap();
        keyspace
            .ingest_sorted((0..KEY_COUNT).step_by(2).map(|key| Ok((vec![key], Some(vec![key; 50].into())))))
            .unwrap();
    }
    for (key, name) in (1..KEY_COUNT).step_by(2).flat_map(|key| KEYSPACES.map(|name| (key, name))) {
        let mut batch = WriteBatch::new();
        batch.insert(&store.open_keyspace(name).unwrap(), [key], [key; 50]);
        store.commit(batch).unwrap();
    }
    store.sync().unwrap();
}

/// Panics if the store at `path` opens with other contents than those of [`fill_store`].
fn check_store(path: &Path, case: &str) -> io::Result<()> {
    let store = Store::open(path)?;
    for name in KEYSPACES {
        let actual = store.open_keyspace(name)?.scan_prefix([]).collect::<io::Result<Vec<_>>>()?;
        let expected = Vec::from_iter((0..KEY_COUNT).map(|key| (vec![key].into(), vec![key; 50].into())));
        assert_eq!(actual, expected, "{case}");
    }
    Ok(())
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[test]
fn a_store_with_any_damaged_file_is_refused_or_whole() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    fill_store(&Store::open(&path).unwrap());
    // This cuts the preallocated journal to its contents.
    check_store(&path, "intact").unwrap();
    let files = Vec::from_iter(list_files(&path).into_iter().map(|file| (fs::read(&file).unwrap(), file)));

    let mut refused_count = 0;
    for (contents, file) in files.iter().filter(|(contents, _)| !contents.is_empty()) {
        let mut flipped = contents.clone();
        flipped[contents.len() / 3] ^= 4;
        let truncated = contents[..contents.len() / 2].to_vec();
        for (kind, damaged) in [("deleted", None), ("truncated", Some(truncated)), ("flipped", Some(flipped))] {
            fs::remove_dir_all(&path).unwrap();
            for (contents, file) in &files {
                fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, contents)).unwrap();
            }
            damaged.map_or_else(|| fs::remove_file(file), |damaged| fs::write(file, damaged)).unwrap();
            let case = format!("{kind} {}", file.display());
            if let Err(error) = check_store(&path, &case) {
                assert!(error.kind() == ErrorKind::InvalidData, "{case}: {error}");
                assert!(error.to_string().starts_with(path.to_str().unwrap()), "{case}: {error}");
                assert!(check_store(&path, &case).is_err(), "{case}: the second start accepts it");
                refused_count += 1;
            }
        }
    }
    assert!(refused_count > 20, "refused_count is {refused_count}");
}

#[test]
fn a_store_without_the_directory_of_a_keyspace_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    fill_store(&Store::open(&path).unwrap());
    fs::remove_dir_all(path.join("keyspaces/3")).unwrap();
    let error = check_store(&path, "no keyspace").unwrap_err();
    assert!(error.to_string().ends_with("keyspace first is missing"), "{error}");
}

#[tokio::test]
async fn a_scan_reports_a_corrupt_table_that_nobody_reads() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    fill_store(&Store::open(&path).unwrap());
    let table = list_files(&path.join("keyspaces/3/tables")).remove(0);
    let mut contents = fs::read(&table).unwrap();
    contents[60] ^= 1;
    fs::write(table, contents).unwrap();

    let config = RuntimeConfig { data_directory: directory.path().into(), key_directory: directory.path().into() };
    let runtime = Runtime::new(config).unwrap();
    runtime.open_store().unwrap();
    assert_eq!(runtime.disk_health().get_damage(), None);
    scan_store(&runtime).await.unwrap_err();
    assert_eq!(runtime.disk_health().get_damage().unwrap().path, path);
}

/// Writes four segments of two records each, and prunes the first. Returns the location of the last record.
fn fill_log(log: &SegmentLog) -> Option<RecordLocation> {
    let locations = Vec::from_iter((0..8).map(|value| log.append(&[value; 60]).unwrap()));
    log.sync().and_then(|()| log.remove_segment(0)).unwrap();
    locations.last().copied()
}

#[test]
fn a_lost_or_short_segment_is_reported_at_every_start() {
    // The second truncation leaves only whole records.
    let truncations = [10, 72].map(|offset| (2, FileDamage::Truncate { offset }));
    for (segment, damage) in [1, 2, 3].map(|segment| (segment, FileDamage::Delete)).into_iter().chain(truncations) {
        Simulation::run(1, async |simulation| {
            let last_synced = fill_log(&open_log(&simulation.start_process("node")));
            let open_log =
                |runtime: &Runtime| SegmentLog::open(runtime.open_directory("log").unwrap(), 100, last_synced).unwrap();
            assert_eq!(open_log(&simulation.start_process("node")).damaged_segments(), [0; 0]);
            let path = format!("data/log/000000000{segment}.v1.segment");
            simulation.damage_file("node", &path, &damage);
            let runtime = simulation.start_process("node");
            assert_eq!(open_log(&runtime).damaged_segments(), [segment]);
            assert_eq!(runtime.disk_health().get_damage().unwrap().path, Path::new(&path));
            assert_eq!(open_log(&simulation.start_process("node")).damaged_segments(), [segment]);
        });
    }
}

#[test]
fn a_scan_reports_a_segment_that_is_damaged_while_the_process_runs() {
    for damage in [FileDamage::Delete, FileDamage::Truncate { offset: 72 }, FileDamage::FlipBit { bit_offset: 200 }] {
        Simulation::run(1, async |simulation| {
            let runtime = simulation.start_process("node");
            let log = open_log(&runtime);
            fill_log(&log);
            simulation.damage_file("node", "data/log/0000000002.v1.segment", &damage);
            let mut scan = SegmentScan::new(&runtime, &log, "test", interlane_runtime::SCAN_INTERVAL);
            let timeout = 2 * interlane_runtime::FIRST_SCAN_DELAY;
            assert_eq!(runtime.timeout(timeout, scan.find_corrupt_segment()).await, Ok(2));
            assert!(runtime.disk_health().check_reports().unwrap_err().contains("0000000002.v1.segment is damaged"));
        });
    }
}

/// Counts corrupt segments.
struct CorruptionRecorder(Arc<AtomicU64>);

impl metrics::Recorder for CorruptionRecorder {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn register_counter(&self, key: &Key, _: &Metadata) -> Counter {
        if key.name() == "interlane_corrupt_segments_total" {
            Counter::from_arc(self.0.clone())
        } else {
            Counter::noop()
        }
    }
    fn register_gauge(&self, _: &Key, _: &Metadata) -> Gauge {
        Gauge::noop()
    }
    fn register_histogram(&self, _: &Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }
}

#[test]
fn a_scan_counts_a_corrupt_segment_once() {
    let recorder = CorruptionRecorder(Default::default());
    let _guard = metrics::set_default_local_recorder(&recorder);
    Simulation::run(1, async |simulation| {
        let runtime = simulation.start_process("node");
        let log = open_log(&runtime);
        fill_log(&log);
        simulation.damage_file("node", "data/log/0000000002.v1.segment", &FileDamage::FlipBit { bit_offset: 200 });
        let mut scan = SegmentScan::new(&runtime, &log, "test", interlane_runtime::FIRST_SCAN_DELAY);
        for _ in 0..3 {
            assert_eq!(scan.find_corrupt_segment().await, 2);
        }
    });
    assert_eq!(recorder.0.load(Ordering::SeqCst), 1);
}

#[test]
fn the_records_after_a_corrupt_length_are_recovered() {
    Simulation::run(1, async |simulation| {
        let log = open_log(&simulation.start_process("node"));
        fill_log(&log);
        simulation.damage_file("node", "data/log/0000000001.v1.segment", &FileDamage::FlipBit { bit_offset: 1 });
        let (records, has_corrupt_records) = log.read_intact_records(1).unwrap();
        assert!(has_corrupt_records);
        assert_eq!(Vec::from_iter(records.into_iter().map(|(_, payload)| payload)), [&[3; 60][..]]);
    });
}

#[test]
fn an_unreadable_sector_loses_only_its_own_records() {
    Simulation::run(1, async |simulation| {
        let open_log = || {
            let directory = simulation.start_process("node").open_directory("log").unwrap();
            SegmentLog::open(directory.without_damage_reports(), 1 << 20, None).unwrap()
        };
        let log = open_log();
        log.append_all(&[[1; 4084], [2; 4084], [3; 4084]]).and_then(|_| log.sync()).unwrap();
        simulation.damage_file("node", "data/log/0000000000.v1.segment", &FileDamage::FailReads { offset: 5000 });
        let log = open_log();
        assert_eq!(log.damaged_segments(), [0]);
        let (records, has_corrupt_records) = log.read_intact_records(0).unwrap();
        assert!(has_corrupt_records);
        assert_eq!(Vec::from_iter(records.into_iter().map(|(_, payload)| payload[0])), [1, 3]);
        log.accept_damage().unwrap();
        assert_eq!(open_log().damaged_segments(), [0; 0]);
    });
}

#[test]
fn an_unreadable_manifest_is_rewritten() {
    Simulation::run(1, async |simulation| {
        fill_log(&open_log(&simulation.start_process("node")));
        simulation.damage_file("node", "data/log/segments.v2.manifest", &FileDamage::FailReads { offset: 0 });
        let runtime = simulation.start_process("node");
        assert_eq!(open_log(&runtime).list_segments(), [1, 2, 3]);
        assert!(runtime.open_directory("log").unwrap().read_file("segments.v2.manifest").unwrap().is_some());
        assert_eq!(runtime.disk_health().get_damage(), None);
    });
}

#[test]
fn a_keyspace_stays_removed_if_the_deletion_of_its_files_is_interrupted() {
    let directory = tempfile::tempdir().unwrap();
    let (path, store) = (directory.path().join("store"), Store::open(&directory.path().join("store")).unwrap());
    let (removed, mut batch) = (store.open_keyspace("removed").unwrap(), WriteBatch::new());
    removed.ingest_sorted([Ok((vec![1], Some(vec![1].into())))].into_iter()).unwrap();
    batch.insert(&removed, [2], [2]);
    store.commit(batch).unwrap();
    fill_store(&store);
    let files = Vec::from_iter(list_files(&path).into_iter().map(|file| (fs::read(&file).unwrap(), file)));
    store.remove_keyspace(removed).unwrap();
    drop(store);

    // fjall deletes the file `current` first.
    let is_in_removed_directory = |file: &PathBuf| file.parent().is_some_and(|parent| !parent.exists());
    let deleted = Vec::from_iter(files.iter().filter(|(_, file)| is_in_removed_directory(file)));
    assert!(deleted.iter().any(|(_, file)| file.ends_with("current")));
    for (contents, file) in deleted.iter().filter(|(_, file)| !file.ends_with("current")) {
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, contents)).unwrap();
    }
    check_store(&path, "interrupted").unwrap();
    assert!(deleted.iter().all(|(_, file)| !file.exists()));
    assert!(!Store::open(&path).unwrap().contains_keyspace("removed"));
}
