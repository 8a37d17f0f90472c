//! The work of a start, a change and a scan does not grow with the length of a log.

use std::{collections::BTreeMap, io::ErrorKind, sync::Arc, time::Duration};

use interlane_runtime::{
    RecordLocation, SCAN_INTERVAL, START_CHECK_BYTES, Scan, SegmentLog, SegmentScan, Store, WriteBatch,
    simulation::{DiskUsage, FileDamage, Simulation},
};
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng, rngs::StdRng};

use crate::open_log;

const PAGE_SEGMENTS: u32 = SegmentLog::CHECKED_SEGMENT_COUNT;

/// Writes two records to each of `segment_count` segments.
fn fill_segments(simulation: &Simulation, segment_count: u32) -> Vec<RecordLocation> {
    let log = open_log(&simulation.start_process("node"));
    let locations = Vec::from_iter((0..2 * segment_count).map(|_| log.append(&[7; 60]).unwrap()));
    log.sync().unwrap();
    locations
}

fn format_path(segment: u32) -> String {
    format!("data/log/{segment:010}.v1.segment")
}

#[test]
fn opening_extending_and_pruning_cost_the_same_in_a_longer_log() {
    let measure_usage = |page_count: u32| -> DiskUsage {
        Simulation::run(1, async |simulation| {
            fill_segments(&simulation, page_count * PAGE_SEGMENTS + 9);
            simulation.take_disk_usage("node");
            let log = open_log(&simulation.start_process("node"));
            log.append(&[7; 60]).unwrap();
            log.remove_segments_below(3).unwrap();
            simulation.take_disk_usage("node")
        })
    };
    assert_eq!(measure_usage(3), measure_usage(30));
}

#[test]
fn pruning_leaves_no_files_behind_even_after_a_crash() {
    Simulation::run(1, async |simulation| {
        fill_segments(&simulation, 4 * PAGE_SEGMENTS);
        let image = simulation.copy_disk("node");
        open_log(&simulation.start_process("node")).remove_segments_below(u32::MAX).unwrap();
        // As if the process had stopped between the manifest's update and the deletion.
        let runtime = simulation.start_process("node");
        runtime.open_directory("log").unwrap().open_file(&format_path(4 * PAGE_SEGMENTS - 2)[9..]).unwrap();
        simulation.damage_file("node", &format_path(4 * PAGE_SEGMENTS - 2), &FileDamage::Revert(Box::new(image)));
        assert_eq!(open_log(&runtime).list_segments(), [4 * PAGE_SEGMENTS - 1]);
        let expected = [format_path(4 * PAGE_SEGMENTS - 1), "data/log/segments.v2.manifest".into()];
        assert_eq!(simulation.list_files("node"), expected);
    });
}

#[test]
fn a_read_or_the_scan_reports_an_old_segment_that_a_start_does_not_check() {
    // The truncation leaves only whole records.
    for damage in [FileDamage::Delete, FileDamage::Truncate { offset: 72 }, FileDamage::FlipBit { bit_offset: 800 }] {
        Simulation::run(1, async |simulation| {
            let locations = fill_segments(&simulation, 4 * PAGE_SEGMENTS);
            simulation.damage_file("node", &format_path(2), &damage);
            let runtime = simulation.start_process("node");
            let log = open_log(&runtime);
            assert_eq!(runtime.disk_health().get_damage(), None);
            assert_eq!(log.read(locations[5]).unwrap_err().kind(), ErrorKind::InvalidData);
            assert!(runtime.disk_health().get_damage().unwrap().path.ends_with(format_path(2)));

            let runtime = simulation.start_process("node");
            let mut scan = SegmentScan::new(&runtime, &open_log(&runtime), "test", SCAN_INTERVAL);
            let search = runtime.spawn(async move { scan.find_corrupt_segment().await });
            simulation.sleep(Duration::from_secs(1)).await;
            runtime.disk_health().check_start_scans().and(runtime.disk_health().check_reports()).unwrap();
            assert_eq!(runtime.timeout(Duration::from_secs(20), search).await, Ok(Ok(2)));
            assert!(runtime.disk_health().get_damage().unwrap().path.ends_with(format_path(2)));
        });
    }
}

#[test]
fn a_manifest_of_version_1_is_converted_with_its_lengths_despite_a_full_disk() {
    Simulation::run(1, async |simulation| {
        let segment_count = 4 * PAGE_SEGMENTS;
        let locations = fill_segments(&simulation, segment_count);
        let paths = simulation.list_files("node").into_iter().filter(|path| path.ends_with(".manifest"));
        paths.for_each(|path| simulation.damage_file("node", &path, &FileDamage::Delete));
        let directory = simulation.start_process("node").open_directory("log").unwrap();
        let lengths = BTreeMap::from_iter(locations.iter().map(|location| (location.segment, location.get_end())));
        directory.write_manifest("segments.v1", &lengths).unwrap();
        simulation.damage_file("node", &format_path(2), &FileDamage::Truncate { offset: 72 });

        simulation.set_disk_full("node", true);
        assert!(SegmentLog::open(directory, 100, None).is_err());
        simulation.set_disk_full("node", false);
        assert_eq!(open_log(&simulation.start_process("node")).damaged_segments(), [2]);
        assert!(!simulation.list_files("node").contains(&"data/log/segments.v1.manifest".into()));

        let runtime = simulation.start_process("node");
        let log = open_log(&runtime);
        assert_eq!(log.list_segments(), Vec::from_iter(0..segment_count));
        assert_eq!(log.read(locations[0]).unwrap(), [7; 60][..]);
        assert_eq!(SegmentScan::new(&runtime, &log, "test", SCAN_INTERVAL).find_corrupt_segment().await, 2);
    });
}

#[test]
fn a_restored_manifest_hides_no_later_segment() {
    Simulation::run(1, async |simulation| {
        fill_segments(&simulation, 3);
        let image = simulation.copy_disk("node");
        fill_segments(&simulation, 3);
        simulation.damage_file("node", "data/log/segments.v2.manifest", &FileDamage::Revert(Box::new(image)));
        assert_eq!(open_log(&simulation.start_process("node")).list_segments(), [0, 1, 2, 3, 4, 5]);
    });
}

#[test]
fn a_scan_keeps_its_rate_and_finishes_a_pass_that_restarts_interrupt() {
    /// One step each second.
    const STEP_BYTES: usize = 16_000_000;
    const STEP_COUNT: u32 = 500;
    Simulation::run(1, async |simulation| {
        let start_check_steps = START_CHECK_BYTES.div_ceil(STEP_BYTES);
        let mut visited = vec![false; STEP_COUNT as usize];
        for _ in 0..6 {
            let (runtime, steps) = (simulation.start_process("node"), Arc::new(Mutex::new(Vec::new())));
            let (mut scan, recorded_steps) = (Scan::<u32>::new(&runtime, "test", SCAN_INTERVAL), steps.clone());
            assert!(runtime.disk_health().check_start_scans().is_err());
            runtime.spawn(async move {
                loop {
                    let step = scan.wait_for_step().await.unwrap_or(0);
                    recorded_steps.lock().push(step);
                    scan.record_step(STEP_BYTES, Some(step + 1).filter(|&next| next < STEP_COUNT));
                }
            });
            simulation.sleep(Duration::from_millis(100)).await;
            runtime.disk_health().check_start_scans().unwrap();
            assert_eq!(steps.lock().len(), start_check_steps);
            simulation.sleep(Duration::from_secs(100)).await;
            simulation.cut_power("node");
            assert!(steps.lock().len() <= start_check_steps + 100);
            steps.lock().iter().for_each(|&step| visited[step as usize] = true);
        }
        assert!(visited.into_iter().all(|is_visited| is_visited));
    });
}

#[test]
fn a_keyspace_whose_last_writes_are_removals_does_not_keep_the_journals() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    let store = Store::open(&path).unwrap();
    let [queue, state] = ["queue", "state"].map(|name| store.open_keyspace(name).unwrap());
    let (mut rng, mut value) = (StdRng::seed_from_u64(1), vec![0; 1 << 20]);
    let count_journals = || {
        let paths = std::fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "jnl")).count()
    };
    let mut max_journal_count = 0;
    for cycle in 0..8 {
        let mut batch = WriteBatch::new();
        if cycle < 5 {
            batch.insert(&queue, [1], []);
            store.commit(std::mem::take(&mut batch)).unwrap();
            store.remove_range(&queue, [1]..=[1]).unwrap();
        }
        // About three journals.
        for _ in 0..200 {
            rng.fill_bytes(&mut value);
            batch.insert(&state, [0], &value);
            store.commit(std::mem::take(&mut batch)).and_then(|()| store.sync()).unwrap();
            max_journal_count = max_journal_count.max(count_journals());
        }
    }
    assert!(max_journal_count <= 5, "max_journal_count is {max_journal_count}");
    assert_eq!((queue.scan_prefix([]).count(), state.scan_prefix([]).rev().count()), (0, 1));
}
