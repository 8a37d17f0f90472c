//! Random updates, forks, rollbacks, commits, loads, removals and restarts of several states.

use interlane_state_store::Records;

use crate::*;

const STATE_COUNT: StateId = 3;
const MAX_VERSION_COUNT: usize = 6;

/// Half of the keys are uniform. The others share 20, 100 or 246 bits, at both ends of the key space and inside it.
pub fn draw_key(rng: &mut StdRng) -> Hash {
    let number = rng.random_range(0..600);
    let (prefix, shared_bits) = match rng.random_range(0..8) {
        0 => (Hash::ZERO, 246),
        1 => (!Hash::ZERO, 246),
        2 => (derive_key(0), 100),
        3 => (derive_key(1), 20),
        _ => return derive_key(number),
    };
    let mask = interlane_merkle::KeyPrefix::new(&!Hash::ZERO, shared_bits);
    (prefix & *mask.first_key()) | (derive_key(number % 200) & !*mask.first_key())
}

/// Values have every length, and some changes delete a range of keys or nearly all.
pub fn draw_changes(rng: &mut StdRng, entries: &Entries) -> Vec<Entry> {
    let deleted_count = match rng.random_range(0..40) {
        0 => entries.len().saturating_sub(rng.random_range(0..3)),
        1..4 => rng.random_range(0..100),
        _ => {
            let count = *[1, 5, 40, 300].choose(rng).unwrap();
            let draw_value = |rng: &mut StdRng| match rng.random_ratio(1, 5) {
                true => Hash::ZERO,
                false => Hash::left_padding_from(&rng.random::<[u8; 32]>()[..rng.random_range(1..=32)]),
            };
            return (0..count).map(|_| (draw_key(rng), draw_value(rng))).collect();
        }
    };
    let keys = entries.keys().cycle().skip(rng.random_range(0..=entries.len()));
    keys.take(deleted_count).map(|key| (*key, Hash::ZERO)).collect()
}

#[derive(Clone)]
struct Version {
    trie: StateTrie,
    entries: Entries,
    /// Counts the loads.
    generation: u64,
}

#[derive(Default)]
struct Chain {
    versions: Vec<Version>,
    committed: Option<(Entries, Records)>,
    committed_generation: u64,
}

fn reopen_chains(simulation: &Simulation, config: &StateStoreConfig, chains: &mut [Chain]) -> StateStore {
    let (store, mut states) = open_store(simulation, config).unwrap();
    for (id, chain) in (0..).zip(chains) {
        chain.versions.clear();
        if let Some((entries, records)) = &chain.committed {
            let state = states.remove(&id).unwrap();
            assert_eq!(state.records, *records);
            let generation = chain.committed_generation;
            chain.versions.push(Version { trie: state.trie, entries: entries.clone(), generation });
        }
    }
    assert!(states.is_empty());
    store
}

fn run_random_operations(seed: u64) {
    Simulation::run(seed, |simulation| async move {
        let rng = &mut StdRng::seed_from_u64(seed);
        let draw_config = |rng: &mut StdRng| StateStoreConfig {
            max_shard_entries: *[8, 100, 1_000].choose(rng).unwrap(),
            max_bucket_entries: *[8, 20, 128].choose(rng).unwrap(),
            ..StateStoreConfig::new(*[0, 0, MIB / 2, usize::MAX].choose(rng).unwrap())
        };
        let mut chains = Vec::from_iter((0..STATE_COUNT).map(|_| Chain::default()));
        let mut store = reopen_chains(&simulation, &draw_config(rng), &mut chains);
        // Versions of replaced states and of earlier processes stay readable.
        let mut retired = Vec::new();
        for step in 1..=400 {
            let id = rng.random_range(0..STATE_COUNT);
            let chain = &mut chains[id as usize];
            match rng.random_range(0..200) {
                operation if operation < 2 || chain.versions.is_empty() => {
                    let mut entries = Entries::new();
                    (0..rng.random_range(0..8)).for_each(|_| {
                        let changes = draw_changes(rng, &entries);
                        apply_changes(&mut entries, &changes);
                    });
                    retired.extend(chain.versions.drain(..).take(1));
                    let trie = load_entries(&store, &entries).unwrap();
                    chain.versions.push(Version { trie, entries, generation: step });
                }
                2..5 => {
                    simulation.cut_power(HOST);
                    store = reopen_chains(&simulation, &draw_config(rng), &mut chains);
                }
                5 => {
                    store.remove_state(id).unwrap();
                    retired.extend(std::mem::take(chain).versions.pop());
                }
                6..50 => {
                    let mut checkpoints = Vec::new();
                    for (id, chain) in (0..).zip(&mut chains) {
                        let Some(version) = chain.versions.choose(rng).filter(|_| rng.random()) else { continue };
                        let is_same_generation = chain.committed_generation == version.generation;
                        let previous = chain.committed.take().filter(|_| is_same_generation);
                        let (mut records, record) = (previous.unwrap_or_default().1, create_record(rng.random(), step));
                        records.extend([record.clone()]);
                        chain.committed = Some((version.entries.clone(), records));
                        chain.committed_generation = version.generation;
                        checkpoints.push(Checkpoint::new(id, version.trie.clone(), vec![record]));
                    }
                    store.commit(checkpoints).unwrap();
                    store.sweep().unwrap();
                    let expected = chains[id as usize].committed.as_ref().map(|(_, records)| records);
                    assert_eq!(store.get_records(id).as_ref(), expected);
                }
                70..80 => {
                    let version = chain.versions.choose_mut(rng).unwrap();
                    version.trie = version.trie.evict_nodes().unwrap_or(version.trie.clone());
                }
                50..70 => {
                    let Version { trie, entries, .. } = chain.versions.choose(rng).unwrap();
                    assert_entries(trie, entries, &[(); 10].map(|()| draw_key(rng)));
                }
                _ => {
                    let parent = if rng.random() { chain.versions.last() } else { chain.versions.choose(rng) };
                    let mut version = parent.unwrap().clone();
                    let changes = draw_changes(rng, &version.entries);
                    apply_changes(&mut version.entries, &changes);
                    version.trie = version.trie.update(changes);
                    chain.versions.push(version);
                    if chain.versions.len() > MAX_VERSION_COUNT {
                        chain.versions.remove(rng.random_range(0..=MAX_VERSION_COUNT));
                    }
                }
            }
        }
        for Version { trie, entries, .. } in chains.iter_mut().flat_map(|chain| chain.versions.drain(..)).chain(retired)
        {
            assert_entries(&trie, &entries, &[(); 10].map(|()| draw_key(rng)));
        }
        store.sweep().unwrap();
        let statistics = store.get_statistics();
        let shard_count = simulation.list_files(HOST).iter().filter(|name| name.ends_with(".shard")).count();
        assert_eq!((statistics.used_node_bytes, shard_count as u64), (0, statistics.shard_count));
        reopen_chains(&simulation, &draw_config(rng), &mut chains);
        for Version { trie, entries, .. } in chains.iter().flat_map(|chain| &chain.versions) {
            assert_entries(trie, entries, &[(); 10].map(|()| draw_key(rng)));
        }
    });
}

/// `STATE_STORE_SEEDS=FIRST..END` runs other seeds.
#[test]
fn random_operations_match_the_model() {
    let seeds = std::env::var("STATE_STORE_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run_random_operations(seed);
    }
}
