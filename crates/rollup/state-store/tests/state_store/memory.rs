//! The memory, the log and the files stay bounded.

use std::collections::VecDeque;

use interlane_state_store::StateStoreStatistics;

use crate::*;

const BLOCK_CHANGES: usize = 20;
const UNFINALIZED_BLOCKS: usize = 4;
const BLOCKS_PER_COMMIT: usize = 10;

/// Applies `changes` in blocks, and commits finalized ones. Returns the last version, and the most memory in between.
fn apply_blocks(store: &StateStore, id: StateId, trie: StateTrie, changes: &[Entry]) -> (StateTrie, usize) {
    let (mut versions, mut peak_bytes) = (VecDeque::from([trie]), 0);
    for (index, block) in changes.chunks(BLOCK_CHANGES).enumerate() {
        versions.push_front(versions[0].update(block.to_vec()));
        versions.truncate(UNFINALIZED_BLOCKS + 1);
        if index % BLOCKS_PER_COMMIT == 0 {
            commit_and_sweep(store, id, versions.back().unwrap());
        }
        peak_bytes = peak_bytes.max(store.get_statistics().count_memory_bytes() as usize);
    }
    (versions[0].clone(), peak_bytes)
}

fn list_changes(numbers: std::ops::Range<u64>, value: u64) -> Vec<Entry> {
    numbers.map(|number| (derive_key(number), create_value(value))).collect()
}

fn run_with_store(memory_bytes: usize, test: impl FnOnce(&Simulation, StateStore)) {
    Simulation::run(0, |simulation| async move {
        let config = StateStoreConfig { max_shard_entries: 1 << 13, ..StateStoreConfig::new(memory_bytes) };
        test(&simulation, open_store(&simulation, &config).unwrap().0);
    });
}

/// Growth by more than a factor of 8 takes the buckets through every size.
#[test]
fn memory_stays_within_the_budget_while_the_state_grows() {
    run_with_store(6 * MIB, |_, store| {
        let idle_entries = create_entries(0..10_000, 2);
        let idle_trie = load_entries(&store, &idle_entries).unwrap();
        let changes = list_changes(0..250_000, 1);
        let (trie, peak_bytes) = apply_blocks(&store, 0, load_entries(&store, &Entries::new()).unwrap(), &changes);
        assert!(peak_bytes <= 6 * MIB, "{peak_bytes} bytes");
        assert_entries(&trie, &Entries::from_iter(changes), &[]);
        assert_entries(&idle_trie, &idle_entries, &[]);
    });
}

#[test]
fn state_that_fits_the_budget_is_never_read() {
    run_with_store(64 * MIB, |_, store| {
        let trie = load_entries(&store, &create_entries(0..50_000, 1)).unwrap();
        let (trie, _) = apply_blocks(&store, 0, trie, &list_changes(25_000..75_000, 2));
        assert!((0..80_000).all(|number| trie.get_cached(&derive_key(number)).is_some()));
        assert_eq!(store.get_statistics().read_count, 0);
    });
}

#[test]
fn prefetch_reads_each_bucket_once_for_the_reads_and_the_update() {
    run_with_store(32 * MIB, |simulation, store| {
        commit_and_sweep(&store, 0, &load_entries(&store, &create_entries(0..100_000, 1)).unwrap());
        let (store, states) = open_store(simulation, &StateStoreConfig::new(32 * MIB)).unwrap();
        let (trie, keys) = (&states[&0].trie, Vec::from_iter((99_900..100_100).map(derive_key)));
        assert_eq!((store.get_statistics().read_count, trie.get_cached(&keys[0])), (0, None));
        trie.prefetch(&keys);
        let read_count = store.get_statistics().read_count;
        assert!((100..=200).contains(&read_count), "{read_count} reads");
        assert!(keys.iter().all(|key| trie.get_cached(key) == Some(trie.get(key))));
        drop(trie.update(list_changes(99_900..100_100, 2)));
        assert_eq!(store.get_statistics().read_count, read_count);
    });
}

#[test]
fn memory_returns_to_the_budget_after_a_stall_of_finality() {
    run_with_store(6 * MIB, |_, store| {
        let changes = list_changes(0..100_000, 1);
        let mut versions = vec![load_entries(&store, &Entries::new()).unwrap()];
        changes[..50_000]
            .chunks(BLOCK_CHANGES)
            .for_each(|block| versions.push(versions.last().unwrap().update(block.to_vec())));
        assert!(store.get_statistics().count_memory_bytes() as usize > 24 * MIB);
        assert_eq!(store.get_statistics().read_count, 0);
        let trie = versions.pop().unwrap();
        drop(versions);
        let (trie, _) = apply_blocks(&store, 0, trie, &changes[50_000..]);
        let statistics = store.get_statistics();
        assert!(statistics.count_memory_bytes() as usize <= 6 * MIB, "{statistics:?}");
        assert_entries(&trie, &Entries::from_iter(changes), &[]);
    });
}

#[test]
fn empty_blocks_return_the_memory_of_a_stall() {
    run_with_store(6 * MIB, |_, store| {
        let trie = load_entries(&store, &Entries::new()).unwrap().update(list_changes(0..200_000, 1));
        assert!(store.get_statistics().node_bytes as usize > 12 * MIB);
        let mut trie = trie;
        for value in 2..1_000 {
            commit_and_sweep(&store, 0, &trie);
            trie = trie.update(list_changes(0..1, value));
        }
        let statistics = store.get_statistics();
        assert!(statistics.count_memory_bytes() as usize <= 6 * MIB, "{statistics:?}");
    });
}

#[test]
fn idle_state_returns_the_memory_of_a_stall() {
    run_with_store(16 * MIB, |_, store| {
        let changes = list_changes(0..100_000, 1);
        let mut versions = vec![load_entries(&store, &create_entries(0..300_000, 2)).unwrap()];
        for block in changes.chunks(BLOCK_CHANGES) {
            versions.push(versions.last().unwrap().update(block.to_vec()));
        }
        assert!(store.get_statistics().node_bytes as usize > 64 * MIB);
        let mut trie = versions.pop().unwrap();
        drop(versions);
        for _ in 0..4 {
            commit_and_sweep(&store, 0, &trie);
            trie = trie.evict_nodes().unwrap_or(trie);
        }
        store.sweep().unwrap();
        assert!(store.get_statistics().count_memory_bytes() as usize <= 16 * MIB, "{:?}", store.get_statistics());
        assert!(trie.evict_nodes().is_none());
        assert_entries(&trie, &create_entries(0..300_000, 2).into_iter().chain(changes).collect(), &[]);
    });
}

#[test]
fn quiet_or_idle_state_yields_its_memory_to_a_busy_one() {
    check_memory_is_yielded(|trie, round| trie.update(list_changes(0..1, round + 2)));
    check_memory_is_yielded(|trie, _| trie.evict_nodes().unwrap_or(trie));
}

fn check_memory_is_yielded(advance: fn(StateTrie, u64) -> StateTrie) {
    run_with_store(16 * MIB, |_, store| {
        let mut quiet = load_entries(&store, &create_entries(0..30_000, 1)).unwrap();
        let initial_bytes = store.get_statistics().used_node_bytes;
        let mut busy = load_entries(&store, &Entries::new()).unwrap();
        for round in 0..40 {
            busy = apply_blocks(&store, 1, busy, &list_changes(round * 4_000..(round + 1) * 4_000, 1)).0;
            quiet = advance(quiet, round);
            commit_and_sweep(&store, 0, &quiet);
        }
        drop(busy);
        let final_bytes = store.get_statistics().used_node_bytes;
        assert!(final_bytes < initial_bytes / 10, "{initial_bytes} and {final_bytes} bytes");
    });
}

/// A node that lags hashes a block, and then commits an earlier one that it hashes from the same parent.
#[test]
fn commits_of_siblings_bound_the_memory_too() {
    run_with_store(6 * MIB, |simulation, store| {
        let changes = list_changes(0..150_000, 1);
        let mut tip = load_entries(&store, &Entries::new()).unwrap();
        for blocks in changes.chunks(300) {
            let sibling = tip.update(blocks[..200].to_vec());
            tip = tip.update(blocks.to_vec());
            commit_and_sweep(&store, 0, &sibling);
            assert!(store.get_statistics().count_memory_bytes() as usize <= 6 * MIB, "{:?}", store.get_statistics());
        }
        assert!(store.get_statistics().written_bytes < 150_000 * 1_000, "{:?}", store.get_statistics());
        let (_, states) = open_store(simulation, &StateStoreConfig::new(0)).unwrap();
        assert_entries(&states[&0].trie, &changes[..149_900].iter().copied().collect(), &[]);
    });
}

#[test]
fn log_and_files_follow_the_state_and_not_its_history() {
    run_with_store(MIB, |simulation, store| {
        let mut trie = load_entries(&store, &create_entries(0..20_000, 1)).unwrap();
        store
            .commit(vec![Checkpoint::new(1, load_entries(&store, &Entries::new()).unwrap(), vec![create_record(3, 4)])])
            .unwrap();
        commit_and_sweep(&store, 0, &trie);
        let initial_bytes = store.get_statistics().shard_bytes;
        for value in 2..8 {
            trie = apply_blocks(&store, 0, trie, &list_changes(0..20_000, value)).0;
            let statistics = store.get_statistics();
            assert!(statistics.log_bytes < initial_bytes && statistics.shard_bytes == initial_bytes, "{statistics:?}");
            assert!(simulation.list_files(HOST).len() < 30, "{:?}", simulation.list_files(HOST));
        }
        assert!(store.get_statistics().written_bytes > 10 * initial_bytes);

        drop(trie);
        store.remove_state(0).unwrap();
        store.sweep().unwrap();
        let StateStoreStatistics { used_node_bytes, buffer_bytes, shard_count, .. } = store.get_statistics();
        assert_eq!((used_node_bytes, buffer_bytes, shard_count), (0, 0, 1));
        assert_eq!(simulation.list_files(HOST).iter().filter(|name| name.ends_with(".shard")).count(), 1);
        let (_, states) = open_store(simulation, &StateStoreConfig::new(0)).unwrap();
        assert_eq!(states[&1].records, [create_record(3, 4)].into());
    });
}

#[test]
fn load_of_a_large_state_stays_within_the_budget() {
    run_with_store(3 * MIB, |_, store| {
        // Values of every length, and zeros.
        let create_entry = |number| (derive_key(number), Hash::left_padding_from(&[7; 32][..number as usize % 33]));
        let mut entries = Entries::from_iter((0..200_000).map(create_entry));
        let trie = load_entries(&store, &entries).unwrap();
        assert!(store.get_statistics().count_memory_bytes() as usize <= 3 * MIB);
        entries.retain(|_, value| !value.is_zero());
        assert_entries(&trie, &entries, &[derive_key(0), derive_key(1)]);
    });
}

#[test]
fn keys_with_one_prefix_split_their_bucket_and_shard() {
    run_with_store(6 * MIB, |simulation, store| {
        let mut entries = create_entries(0..20_000, 1);
        let mut changes = list_changes(20_000..100_000, 1);
        changes.iter_mut().for_each(|(key, _)| key[..12].fill(0x5a));
        let (trie, peak_bytes) = apply_blocks(&store, 0, load_entries(&store, &entries).unwrap(), &changes);
        assert!(peak_bytes <= 6 * MIB, "{peak_bytes} bytes");
        commit_and_sweep(&store, 0, &trie);
        apply_changes(&mut entries, &changes);

        let (store, states) = open_store(simulation, &StateStoreConfig::new(6 * MIB)).unwrap();
        let initial_bytes = store.get_statistics().cache_bytes;
        assert_eq!(states[&0].trie.get(&changes[0].0), changes[0].1);
        assert!(store.get_statistics().cache_bytes - initial_bytes < 128 * 65);
        assert_entries(&states[&0].trie, &entries, &[changes[1].0, derive_key(0)]);
    });
}

#[test]
fn idle_states_cost_no_file_write_and_little_memory() {
    run_with_store(64 * MIB, |simulation, store| {
        let mut tries = Vec::from_iter((0..400).map(|_| load_entries(&store, &create_entries(0..20, 1)).unwrap()));
        let commit_all = |tries: &[StateTrie]| {
            let create_checkpoint =
                |(id, trie): (_, &StateTrie)| Checkpoint::new(id, trie.clone(), vec![create_record(0, 0)]);
            store.commit((0..).zip(tries).map(create_checkpoint).collect()).unwrap();
            store.sweep().unwrap();
        };
        commit_all(&tries);
        // The write of the log, both steps of its sync, and the write of its end. Some sweep rewrites one shard.
        let round_count = 20;
        simulation.set_write_limit(HOST, Some(round_count * (4 + 3 + 2 + 1)));
        for value in 0..round_count {
            tries.iter_mut().for_each(|trie| *trie = trie.update(list_changes(0..1, value + 2)));
            commit_all(&tries);
        }
        assert!(store.get_statistics().count_memory_bytes() < 400 * 8_192, "{:?}", store.get_statistics());
    });
}
