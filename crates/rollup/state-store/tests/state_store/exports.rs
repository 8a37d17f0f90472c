//! The entries and the changes of exported versions.

use interlane_merkle::{KeyPrefix, hash_subtrees};
use interlane_runtime::simulation::FileDamage;
use interlane_state_store::StateExport;

use super::*;

fn commit_version(store: &StateStore, trie: &StateTrie, number: Option<u64>) -> io::Result<()> {
    store.commit(vec![Checkpoint { number, ..Checkpoint::new(0, trie.clone(), Vec::new()) }])
}

/// Checks that the changes of `export` lead from `base` to `expected` in each subtree. Returns their number, if it has them.
fn check_changes(export: &StateExport, base_number: u64, base: &Entries, expected: &Entries) -> Option<usize> {
    let (mut actual, mut change_count) = (base.clone(), 0);
    for &(prefix, _) in export.subtrees() {
        let changes = export.read_changes(base_number, prefix, usize::MAX - 1).unwrap()?;
        assert!(changes.iter().all(|(key, _)| prefix.contains(key)));
        change_count += changes.len();
        apply_changes(&mut actual, &changes);
    }
    assert!(actual == *expected, "wrong changes since version {base_number}");
    Some(change_count)
}

#[test]
fn an_export_has_the_changes_since_each_retained_version_through_merges_failures_and_power_losses() {
    for seed in 0..6 {
        Simulation::run(seed, async |simulation| {
            let (config, mut rng) = (create_small_config(MIB / 16), SmallRng::seed_from_u64(seed));
            let mut store = open_store(&simulation, &config).unwrap().0;
            let mut versions = vec![create_entries(0..600, 1)];
            let mut trie = load_entries(&store, &versions[0]).unwrap();
            commit_version(&store, &trie, Some(0)).unwrap();
            let (mut min_number, mut exports) = (0, Vec::new());
            for number in 1..=150 {
                let draw_change =
                    |_| (derive_key(rng.random_range(0..900)), create_value(rng.random_range(0..3) * number));
                let (changes, mut entries) =
                    (Vec::from_iter((0..60).map(draw_change)), versions[versions.len() - 1].clone());
                apply_changes(&mut entries, &changes);
                versions.push(entries);
                trie = trie.update(changes);
                commit_version(&store, &trie, Some(number)).unwrap();
                store.sweep().unwrap();
                min_number = if number % 60 == 0 { number - 20 } else { min_number };
                // A failed merge loses nothing.
                simulation.set_write_limit(HOST, rng.random_bool(0.2).then(|| rng.random_range(0..8)));
                store.compact_changes(0, min_number, &[]).ok();
                simulation.set_write_limit(HOST, None);
                if rng.random_bool(0.1) {
                    simulation.cut_power(HOST);
                    let mut states;
                    ((store, states), exports) = (open_store(&simulation, &config).unwrap(), Vec::new());
                    trie = states.remove(&0).unwrap().trie;
                } else if rng.random_bool(0.3) {
                    exports.push((number, min_number, store.export_state(0, &trie, 50).unwrap()));
                    exports.drain(..exports.len().saturating_sub(2));
                }
                for (number, min_number, export) in &exports {
                    let (base_number, expected) = (rng.random_range(*min_number..*number), &versions[*number as usize]);
                    check_changes(export, base_number, &versions[base_number as usize], expected).unwrap();
                    let (prefix, hash) = *export.subtrees().choose(&mut rng).unwrap();
                    let entries = export.read_entries(prefix, 50).unwrap().unwrap();
                    assert_eq!(hash_subtrees([(&entries[..], prefix.depth())]), [hash]);
                }
            }
            drop(exports);
            store.sweep().unwrap();
            let file_count = simulation.list_files(HOST).iter().filter(|path| path.ends_with("changes")).count();
            assert!(file_count <= 16, "{file_count} files with seed {seed}");
        });
    }
}

#[test]
fn the_changes_since_an_exported_version_are_exact_and_need_no_shard() {
    Simulation::run(1, async |simulation| {
        let store = open_store(&simulation, &StateStoreConfig::new(MIB)).unwrap().0;
        let mut entries = create_entries(0..20_000, 1);
        let (mut trie, mut base) = (load_entries(&store, &entries).unwrap(), Entries::new());
        commit_version(&store, &trie, Some(0)).unwrap();
        for number in 1..=40 {
            let changes = Vec::from_iter(create_entries(100 * number..100 * (number + 1), 2));
            apply_changes(&mut entries, &changes);
            trie = trie.update(changes);
            commit_version(&store, &trie, Some(number)).unwrap();
            store.export_state(0, &trie, 1 << 20).unwrap();
            store.compact_changes(0, 0, &[10]).unwrap();
            base = if number == 10 { entries.clone() } else { base };
        }
        for path in simulation.list_files(HOST).iter().filter(|path| path.ends_with(".shard")) {
            simulation.damage_file(HOST, path, &FileDamage::Truncate { offset: 0 });
        }
        let export = store.export_state(0, &trie, 1 << 20).unwrap();
        assert_eq!(check_changes(&export, 10, &base, &entries), Some(3_000));
        assert_eq!(export.read_changes(10, KeyPrefix::ROOT, 2_999).unwrap(), None);
        assert!(export.read_entries(KeyPrefix::ROOT, 1 << 20).is_err());
    });
}

#[test]
fn a_lost_file_or_a_version_without_a_number_ends_the_changes_and_nothing_else() {
    for is_file_lost in [false, true] {
        Simulation::run(1, async |simulation| {
            let config = create_small_config(MIB);
            let store = open_store(&simulation, &config).unwrap().0;
            let create_version = |number: u64| create_entries(0..300, 1 + number);
            let mut trie = load_entries(&store, &create_version(0)).unwrap();
            for number in 0..6 {
                trie = trie.update(Vec::from_iter(create_version(number)));
                commit_version(&store, &trie, Some(number).filter(|_| is_file_lost || number != 2)).unwrap();
                store.export_state(0, &trie, 1 << 20).unwrap();
            }
            simulation.kill_process(HOST);
            for path in simulation.list_files(HOST).iter().filter(|path| path.ends_with("-2-3.changes")) {
                simulation.damage_file(HOST, path, &FileDamage::Truncate { offset: 100 });
            }
            let (store, states) = open_store(&simulation, &config).unwrap();
            let export = store.export_state(0, &states[&0].trie, 1 << 20).unwrap();
            let counts =
                (0..5).map(|number| check_changes(&export, number, &create_version(number), &create_version(5)));
            assert_eq!(Vec::from_iter(counts), [None, None, None, Some(300), Some(300)]);
        });
    }
}
