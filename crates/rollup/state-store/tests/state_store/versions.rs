//! Versions under concurrent writes, and the inputs that the store refuses.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use interlane_runtime::Directory;
use parking_lot::Mutex;

use crate::*;

#[test]
fn threads_read_and_fork_versions_while_sweeps_replace_real_files() {
    let directory = tempfile::tempdir().unwrap();
    let config = StateStoreConfig { max_shard_entries: 1_000, bypass_page_cache: true, ..create_small_config(0) };
    let open_real_store = || StateStore::open(Directory::open(directory.path()).unwrap(), config.clone()).unwrap();
    let (store, key_count, last_value) = (open_real_store().0, 3_000, 25);
    let first = load_entries(&store, &create_entries(0..key_count, 1)).unwrap();
    let (newest, is_done) = (Mutex::new((first.clone(), 1)), AtomicBool::new(false));
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    let (trie, value) = newest.lock().clone();
                    let (mut entries, changes) = (create_entries(0..key_count, value), create_entries(0..700, 0));
                    assert_entries(&trie, &entries, &[derive_key(value)]);
                    apply_changes(&mut entries, &Vec::from_iter(changes.clone()));
                    assert_entries(&trie.update(Vec::from_iter(changes)), &entries, &[derive_key(value)]);
                }
            });
        }
        let writer = scope.spawn(|| {
            for value in 2..=last_value {
                let trie = newest.lock().0.clone().update(Vec::from_iter(create_entries(0..key_count, value)));
                *newest.lock() = (trie.clone(), value);
                commit_and_sweep(&store, 0, &trie);
            }
        });
        let result = writer.join();
        is_done.store(true, Relaxed);
        result.unwrap();
    });
    assert_entries(&first, &create_entries(0..key_count, 1), &[]);
    drop((first, newest));
    assert_eq!(store.get_statistics().used_node_bytes, 0);
    drop(store);
    assert_entries(&open_real_store().1[&0].trie, &create_entries(0..key_count, last_value), &[]);
}

#[test]
#[cfg(target_os = "linux")]
fn open_files_are_bounded_however_many_shards_a_state_has() {
    let directory = tempfile::tempdir().unwrap();
    let config = StateStoreConfig { max_shard_entries: 8, ..create_small_config(0) };
    let (store, _) = StateStore::open(Directory::open(directory.path()).unwrap(), config).unwrap();
    let entries = create_entries(0..2_000, 1);
    let trie = load_entries(&store, &entries).unwrap();
    commit_and_sweep(&store, 0, &trie);
    assert_entries(&trie, &entries, &[]);
    let targets = std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|entry| entry.ok()?.path().read_link().ok());
    let (open_count, shard_count) =
        (targets.filter(|path| path.starts_with(directory.path())).count(), store.get_statistics().shard_count);
    assert!(shard_count > 320 && open_count <= 256 + 2, "{open_count} open files, {shard_count} shards");
}

#[test]
fn version_from_many_commits_ago_can_be_committed() {
    Simulation::run(0, |simulation| async move {
        let (config, mut entries) = (create_small_config(0), create_entries(0..500, 1));
        let (store, _) = open_store(&simulation, &config).unwrap();
        let old = load_entries(&store, &entries).unwrap();
        let mut trie = old.clone();
        for value in 0..40 {
            trie = trie.update(Vec::from_iter(create_entries(value * 20..value * 20 + 15, value % 3)));
            commit_and_sweep(&store, 0, &trie);
        }
        let changes = Vec::from_iter(create_entries(490..510, 9));
        apply_changes(&mut entries, &changes);
        commit_and_sweep(&store, 0, &old.update(changes));
        assert_entries(&open_store(&simulation, &config).unwrap().1[&0].trie, &entries, &[]);
    });
}

#[test]
fn long_list_of_uncommitted_versions_is_dropped_without_recursion() {
    Simulation::run(0, |simulation| async move {
        let (store, _) = open_store(&simulation, &StateStoreConfig::new(MIB)).unwrap();
        let first = load_entries(&store, &Entries::new()).unwrap();
        let last = (1..=200_000).fold(first, |trie, value| trie.update(vec![(derive_key(0), create_value(value))]));
        assert_entries(&last, &create_entries(0..1, 200_000), &[]);
    });
}

#[test]
fn invalid_input_is_refused_and_changes_nothing() {
    Simulation::run(0, |simulation| async move {
        let (config, entries) = (create_small_config(0), create_entries(0..1_000, 1));
        let (store, _) = open_store(&simulation, &config).unwrap();
        let other_directory = simulation.runtime().open_directory("other").unwrap();
        let foreign = load_entries(&StateStore::open(other_directory, config.clone()).unwrap().0, &entries).unwrap();
        let [replaced, current, unused] = [(); 3].map(|()| load_entries(&store, &entries).unwrap());
        commit_and_sweep(&store, 0, &replaced);
        commit_and_sweep(&store, 0, &current);
        for (checkpoints, expected_cause) in [
            (vec![(0, &StateTrie::default())], "only in memory"),
            (vec![(0, &foreign)], "another store"),
            (vec![(0, &replaced)], "was replaced"),
            (vec![(1, &current)], "another state"),
            (vec![(0, &current), (0, &unused)], "same state"),
            (vec![(1, &unused), (2, &unused)], "same state"),
        ] {
            let checkpoints = checkpoints.into_iter().map(|(id, trie)| Checkpoint::new(id, trie.clone(), Vec::new()));
            let error = store.commit(checkpoints.collect()).unwrap_err();
            assert!(
                error.kind() == io::ErrorKind::InvalidInput && error.to_string().contains(expected_cause),
                "{error}"
            );
        }

        let used_bytes = store.get_statistics().used_node_bytes;
        let last_entry = entries.iter().next_back().map(|(key, value)| (*key, *value)).unwrap();
        for (last_item, expected_cause) in [(Ok(last_entry), "must ascend"), (Err(io::Error::other("lost")), "lost")] {
            let error = store.load_state(entries.clone().into_iter().map(Ok).chain([last_item])).unwrap_err();
            assert!(error.to_string().contains(expected_cause), "{error}");
        }
        assert_eq!(store.get_statistics().used_node_bytes, used_bytes);
        let (store, states) = open_store(&simulation, &config).unwrap();
        assert_eq!(Vec::from_iter(states.keys()), [&0]);
        let shard_count = simulation.list_files(HOST).iter().filter(|name| name.ends_with(".shard")).count();
        assert_eq!(shard_count as u64, store.get_statistics().shard_count);
    });
}
