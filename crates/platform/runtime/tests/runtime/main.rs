//! The real and the simulated runtime behave alike, and simulated faults lose what real ones lose.

mod age;
mod damage;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use interlane_runtime::{
    Aborted, Entries, Priority, Runtime, RuntimeConfig, SegmentLog, Store, WriteBatch, simulation::Simulation,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

fn run_on_both_runtimes(test: impl AsyncFn(Runtime)) {
    Simulation::run(1, |simulation| test(simulation.start_process("node")));
    let directory = tempfile::tempdir().unwrap();
    let config =
        RuntimeConfig { data_directory: directory.path().join("data"), key_directory: directory.path().into() };
    tokio::runtime::Runtime::new().unwrap().block_on(async { test(Runtime::new(config).unwrap()).await });
}

fn open_log(runtime: &Runtime) -> SegmentLog {
    SegmentLog::open(runtime.open_directory("log").unwrap(), 100, None).unwrap()
}

fn read_payloads(log: &SegmentLog) -> Vec<Vec<u8>> {
    let records = log.list_segments().into_iter().flat_map(|segment| log.read_segment(segment).unwrap());
    records.map(|(_, payload)| payload.to_vec()).collect()
}

fn collect_entries(entries: Entries) -> Vec<(Vec<u8>, Vec<u8>)> {
    entries.map(Result::unwrap).map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

#[test]
fn tasks_jobs_and_timeouts_complete() {
    run_on_both_runtimes(async |runtime| {
        assert_eq!(runtime.spawn(async { 1 }).await, Ok(1));
        assert_eq!((runtime.compute(|| 2).await, runtime.run_blocking(|| 3).await), (2, 3));
        let mut task = runtime.spawn(runtime.sleep(Duration::MAX));
        assert!(runtime.timeout(Duration::from_millis(1), &mut task).await.is_err());
        task.abort();
        assert_eq!(task.await, Err(Aborted));
    });
}

#[test]
fn ingestion_is_atomic_and_outlives_the_journal_that_it_overrides() {
    let read_values = |store: &Store| {
        let keyspace = store.open_keyspace("values").unwrap();
        [1, 2, 3].map(|key| keyspace.get([key]).unwrap().map(|value| value[0]))
    };
    let replace_values = |store: Store| {
        let (keyspace, mut batch) = (store.open_keyspace("values").unwrap(), WriteBatch::new());
        [1, 2].into_iter().for_each(|key| batch.insert(&keyspace, [key], [0]));
        store.commit(batch).unwrap();
        let create_writes = || [1, 2, 3].into_iter().map(|key| Ok((vec![key], (key > 1).then(|| vec![key].into()))));
        keyspace.ingest_sorted(create_writes().chain([Err(ErrorKind::InvalidData.into())])).unwrap_err();
        assert_eq!(read_values(&store), [Some(0), Some(0), None]);
        keyspace.ingest_sorted(create_writes()).unwrap();
        assert_eq!(read_values(&store), [None, Some(2), Some(3)]);
    };
    Simulation::run(1, async |simulation| replace_values(simulation.start_process("node").open_store().unwrap()));
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open(&directory.path().join("store")).unwrap();
    replace_values(open_store());
    assert_eq!(read_values(&open_store()), [None, Some(2), Some(3)]);
}

#[test]
fn store_matches_an_ordered_map() {
    run_on_both_runtimes(async |runtime| {
        let store = runtime.open_store().unwrap();
        let (keyspace, other_keyspace) =
            (store.open_keyspace("first").unwrap(), store.open_keyspace("second").unwrap());
        let (mut rng, mut model) = (StdRng::seed_from_u64(2), BTreeMap::new());
        let draw_key =
            |rng: &mut StdRng| Vec::from_iter((0..rng.random_range(1..4)).map(|_| [0, 1, 255][rng.random_range(0..3)]));
        for _ in 0..100 {
            let mut batch = WriteBatch::new();
            for value in 0..20 {
                let key = draw_key(&mut rng);
                if rng.random_bool(0.3) {
                    batch.remove(&keyspace, &key);
                    model.remove(&key);
                } else {
                    batch.insert(&keyspace, &key, [value]);
                    model.insert(key, vec![value]);
                }
            }
            store.commit(batch).unwrap();
            let (start, end) = (draw_key(&mut rng), draw_key(&mut rng));
            let filter_model = |filter: &dyn Fn(&Vec<u8>) -> bool| {
                Vec::from_iter(model.clone().into_iter().filter(|(key, _)| filter(key)))
            };
            assert_eq!(keyspace.get(&start).unwrap().as_deref(), model.get(&start).map(Vec::as_slice));
            assert_eq!(collect_entries(keyspace.scan_prefix(&start)), filter_model(&|key| key.starts_with(&start)));
            let mut descending = collect_entries(Box::new(keyspace.scan_range(start.clone()..end.clone()).rev()));
            descending.reverse();
            assert_eq!(descending, filter_model(&|key| (&start..&end).contains(&key)));
        }
        assert_eq!(other_keyspace.scan_prefix([]).count(), 0);
    });
}

#[test]
fn segment_log_reads_prunes_and_recovers() {
    run_on_both_runtimes(async |runtime| {
        let log = open_log(&runtime);
        let payloads: Vec<_> = (0..20).map(|index| vec![index; usize::from(index) * 3]).collect();
        let locations: Vec<_> = payloads.chunks(2).flat_map(|pair| log.append_all(pair).unwrap()).collect();
        for (location, payload) in locations.iter().zip(&payloads) {
            assert_eq!(log.read(*location).unwrap(), payload);
        }
        let directory = runtime.open_directory("log").unwrap();
        let file_names = directory.list_files().unwrap();
        let tail = directory.open_file(file_names.last().unwrap()).unwrap();
        tail.set_length(tail.get_length().unwrap() + 64).unwrap();
        let log = open_log(&runtime);
        assert_eq!(read_payloads(&log), payloads);

        directory.open_file(&file_names[0]).unwrap().write_at(u64::from(locations[1].offset) + 12, &[9]).unwrap();
        assert_eq!(log.read(locations[1]).unwrap_err().kind(), ErrorKind::InvalidData);
        log.remove_segments_below(u32::MAX).unwrap();
        assert_eq!(log.read(locations[0]).unwrap_err().kind(), ErrorKind::NotFound);
        assert_eq!(read_payloads(&open_log(&runtime)), payloads[18..]);
    });
}

fn write_value(runtime: &Runtime, log: &SegmentLog, value: u8) {
    let (store, mut batch) = (runtime.open_store().unwrap(), WriteBatch::new());
    batch.insert(&store.open_keyspace("values").unwrap(), [value], []);
    store.commit(batch).unwrap();
    log.append(&[value]).unwrap();
}

/// Returns how many values the store and the log hold, after checking that both hold a prefix.
fn count_values(runtime: &Runtime) -> [usize; 2] {
    let entries = collect_entries(runtime.open_store().unwrap().open_keyspace("values").unwrap().scan_prefix([]));
    [entries.into_iter().map(|(key, _)| key).collect(), read_payloads(&open_log(runtime))].map(|values| {
        assert_eq!(values.concat(), Vec::from_iter(0..values.len() as u8));
        values.len()
    })
}

#[test]
fn power_loss_drops_only_unsynced_writes_and_a_kill_drops_none() {
    let run = |seed, apply_fault: fn(&Simulation, &str)| {
        Simulation::run(seed, async |simulation| {
            let runtime = simulation.start_process("node");
            let log = open_log(&runtime);
            write_value(&runtime, &log, 0);
            log.sync().and(runtime.open_store().unwrap().sync()).unwrap();
            (1..3).for_each(|value| write_value(&runtime, &log, value));
            apply_fault(&simulation, "node");
            write_value(&runtime, &log, 3);
            count_values(&simulation.start_process("node"))
        })
    };
    assert_eq!(run(0, Simulation::kill_process), [3, 3]);
    assert_eq!(BTreeSet::from_iter((0..100).flat_map(|seed| run(seed, Simulation::cut_power))), [1, 2, 3].into());
}

#[test]
fn disk_faults_spare_the_key_directory() {
    Simulation::run(3, async |simulation| {
        let runtime = simulation.start_process("node");
        let log = open_log(&runtime);
        write_value(&runtime, &log, 0);
        let image = simulation.copy_disk("node");
        write_value(&runtime, &log, 1);
        simulation.set_disk_full("node", true);
        assert_eq!(log.append(&[2]).unwrap_err().kind(), ErrorKind::StorageFull);
        runtime.open_key_directory().unwrap().write_file("mark", b"7").unwrap();
        simulation.set_disk_full("node", false);
        simulation.restore_disk("node", &image);
        assert_eq!(count_values(&simulation.start_process("node")), [1, 1]);
        simulation.wipe_disk("node");
        let runtime = simulation.start_process("node");
        assert_eq!(count_values(&runtime), [0, 0]);
        assert_eq!(runtime.open_key_directory().unwrap().read_file("mark").unwrap().unwrap(), b"7");
    });
}

#[test]
fn killing_a_process_drops_its_nested_tasks() {
    Simulation::run(4, async |simulation| {
        let (runtime, marker) = (simulation.start_process("node"), Arc::new(()));
        let (task_runtime, task_marker) = (runtime.clone(), marker.clone());
        runtime.spawn(async move {
            task_runtime.spawn(async move {
                let _marker = task_marker;
                std::future::pending::<()>().await;
            });
        });
        simulation.sleep(Duration::from_secs(1)).await;
        assert_eq!(Arc::strong_count(&marker), 2, "a task outlives the task that spawned it");
        simulation.kill_process("node");
        simulation.wait_until(Duration::from_secs(1), || Arc::strong_count(&marker) == 1).await;
    });
}

#[test]
fn scan_does_not_see_later_commits() {
    run_on_both_runtimes(async |runtime| {
        let store = runtime.open_store().unwrap();
        let keyspace = store.open_keyspace("values").unwrap();
        let set_all_values = |value: u8| {
            let mut batch = WriteBatch::new();
            (0..100).for_each(|key| batch.insert(&keyspace, [key], [value]));
            store.commit(batch).unwrap();
        };
        set_all_values(1);
        let mut entries = keyspace.scan_prefix([]);
        entries.next().unwrap().unwrap();
        set_all_values(2);
        assert_eq!(collect_entries(entries), Vec::from_iter((1..100).map(|key| (vec![key], vec![1]))));
    });
}

/// Runs itself as a child process, which is killed at a growing delay after it has started to create a store.
#[test]
fn f25_store_opens_after_a_kill_during_its_creation() {
    const DIRECTORY_VARIABLE: &str = "INTERLANE_TEST_STORE_DIRECTORY";
    let write_and_read = |directory: &std::path::Path| {
        let store = Store::open(&directory.join("store")).unwrap();
        for name in ["first", "second", "third"] {
            let (keyspace, mut batch) = (store.open_keyspace(name).unwrap(), WriteBatch::new());
            batch.insert(&keyspace, "key", name);
            store.commit(batch).unwrap();
            assert_eq!(keyspace.get("key").unwrap().unwrap(), name);
        }
    };
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        return write_and_read(directory.as_ref());
    }
    for step in 0..40 {
        let directory = tempfile::tempdir().unwrap();
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.arg("f25_store_opens").env(DIRECTORY_VARIABLE, directory.path()).stdout(std::process::Stdio::null());
        let mut child = command.spawn().unwrap();
        while directory.path().read_dir().unwrap().next().is_none() && child.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_micros(100));
        }
        std::thread::sleep(Duration::from_micros(50 * step * step));
        child.kill().and_then(|()| child.wait()).unwrap();
        write_and_read(directory.path());
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn only_background_jobs_and_their_parallel_tasks_have_the_idle_policy() {
    let read_policy = || {
        let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        status.rsplit_once(") ").unwrap().1.split(' ').nth(38).unwrap().parse::<i32>().unwrap()
    };
    let runtime = interlane_runtime::Runtime::without_storage();
    for (priority, expected) in [(Priority::Background, libc::SCHED_IDLE), (Priority::Normal, read_policy())] {
        let policies = runtime.run_bulk_job(priority, move || (read_policy(), rayon::join(read_policy, read_policy)));
        assert_eq!(policies.await, (expected, (expected, expected)), "{priority:?}");
    }
}

#[tokio::test]
async fn a_starved_background_job_starts_again_once_its_priority_rises() {
    let (runtime, attempt_count) = (Runtime::without_storage(), Arc::new(AtomicUsize::new(0)));
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    let (receiver, counter) = (std::sync::Mutex::new(receiver), attempt_count.clone());
    let job = move || {
        let index = counter.fetch_add(1, Ordering::SeqCst);
        if index == 0 {
            receiver.lock().unwrap().recv_timeout(Duration::from_secs(60)).ok();
        }
        index
    };
    let get_priority =
        || if attempt_count.load(Ordering::SeqCst) == 0 { Priority::Background } else { Priority::Normal };
    assert_eq!(runtime.run_repeatable_job(get_priority, job).await, 1);
}
