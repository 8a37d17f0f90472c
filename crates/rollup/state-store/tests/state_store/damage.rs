//! Damaged files give an error or the right answer.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use interlane_runtime::encode_with_checksum;
use interlane_runtime::simulation::FileDamage;

use crate::*;

/// Opens the store and reads all of it. Returns whether that found damage, and panics at a wrong answer.
fn find_damage(simulation: &Simulation, expected: &Entries, last_round: u64) -> bool {
    let runtime = simulation.start_process(HOST);
    let read_all = || -> io::Result<()> {
        let (store, states) = StateStore::open(runtime.open_directory("state")?, create_small_config(0))?;
        let StoredState { trie, records } = &states[&0];
        assert_eq!(*records, [create_record(0, last_round)].into());
        let reference = StateTrie::from_entries(Vec::from_iter(expected.clone()));
        assert_eq!(trie.root(), reference.root());
        for (key, value) in expected.iter().step_by(7) {
            assert!(trie.try_get(key).ok().is_none_or(|actual| actual == *value));
            assert!(trie.try_prove(key).ok().is_none_or(|proof| proof == reference.prove(key)));
            let changes = vec![(*key, Hash::ZERO)];
            assert!(
                trie.try_update(changes.clone())
                    .ok()
                    .is_none_or(|next| next.root() == reference.update(changes).root())
            );
        }
        let entries = trie.iter_from(Hash::ZERO).collect::<io::Result<Entries>>();
        assert!(entries.as_ref().ok().is_none_or(|entries| entries == expected));
        let mut cursor = u64::MAX;
        while let Some((next_cursor, _)) = store.scan_next_shard(cursor)? {
            cursor = next_cursor;
        }
        assert!(entries.is_ok(), "the scan has missed damage");
        Ok(())
    };
    let result = read_all();
    assert_eq!(
        result.as_ref().err().map(io::Error::kind),
        runtime.disk_health().get_damage().map(|_| io::ErrorKind::InvalidData)
    );
    result.is_err()
}

#[test]
fn damage_to_any_file_is_detected_or_harmless() {
    Simulation::run(0, |simulation| async move {
        let (rng, last_round) = (&mut StdRng::seed_from_u64(0), 29);
        let (store, _) = open_store(&simulation, &create_small_config(0)).unwrap();
        let mut entries = create_entries(0..400, 1);
        let (mut trie, mut old_images) = (load_entries(&store, &entries).unwrap(), Vec::new());
        for round in 0..=last_round {
            old_images.push(simulation.copy_disk(HOST));
            let changes = Vec::from_iter(create_entries(round * 15..round * 15 + 20, round));
            apply_changes(&mut entries, &changes);
            trie = trie.update(changes);
            store.commit(vec![Checkpoint::new(0, trie.clone(), vec![create_record(0, round)])]).unwrap();
            store.sweep().unwrap();
        }
        let image = simulation.copy_disk(HOST);
        assert!(!find_damage(&simulation, &entries, last_round));
        for path in simulation.list_files(HOST) {
            let mut damages = vec![FileDamage::Delete, FileDamage::Truncate { offset: 0 }];
            for _ in 0..6 {
                damages.extend([
                    FileDamage::FlipBit { bit_offset: rng.random() },
                    FileDamage::Truncate { offset: rng.random() },
                    FileDamage::FailReads { offset: rng.random() },
                ]);
            }
            for damage in &damages {
                simulation.restore_disk(HOST, &image);
                simulation.damage_file(HOST, &path, damage);
                let is_detected = find_damage(&simulation, &entries, last_round);
                assert_eq!(is_detected, !path.ends_with("log-end"), "{damage:?} in {path}");
            }
            // These may change nothing.
            let reverts = old_images.iter().rev().take(6).map(|image| FileDamage::Revert(image.clone().into()));
            for damage in reverts.chain([16, 512].map(|length| FileDamage::ZeroBytes { offset: rng.random(), length }))
            {
                simulation.restore_disk(HOST, &image);
                simulation.damage_file(HOST, &path, &damage);
                find_damage(&simulation, &entries, last_round);
            }
        }
    });
}

#[test]
fn infallible_read_reports_the_failure_and_panics_and_a_sweep_copies_no_damage() {
    Simulation::run(0, |simulation| async move {
        let report_count = Arc::new(AtomicUsize::new(0));
        let counter = report_count.clone();
        let on_read_failure = Arc::new(move |_: &io::Error| _ = counter.fetch_add(1, Relaxed));
        let (store, _) =
            open_store(&simulation, &StateStoreConfig { on_read_failure, ..StateStoreConfig::new(0) }).unwrap();
        let trie = load_entries(&store, &create_entries(0..100, 1)).unwrap();
        commit_and_sweep(&store, 0, &trie);
        let changed = trie.update(Vec::from_iter(create_entries(100..2_000, 1)));
        let path = simulation.list_files(HOST).into_iter().find(|path| path.ends_with(".shard")).unwrap();
        let unread = load_entries(&store, &create_entries(0..100, 2)).unwrap();
        let unread_path = simulation.list_files(HOST).into_iter().rfind(|path| path.ends_with(".shard")).unwrap();
        for path in [&path, &unread_path] {
            simulation.damage_file(HOST, path, &FileDamage::FlipBit { bit_offset: 8_000 });
        }

        let panic = catch_unwind(AssertUnwindSafe(|| unread.get(&derive_key(0)))).unwrap_err();
        assert!(panic.downcast_ref::<String>().unwrap().contains("bucket 0 has a wrong checksum"));
        assert_eq!(report_count.load(Relaxed), 1);
        store.commit(vec![Checkpoint::new(0, changed, Vec::new())]).unwrap();
        assert_eq!(store.sweep().unwrap_err().kind(), io::ErrorKind::InvalidData);
    });
}

#[test]
fn later_format_is_refused_and_not_reported_as_damage() {
    Simulation::run(0, |simulation| async move {
        let runtime = simulation.start_process(HOST);
        let directory = runtime.open_directory("state").unwrap();
        directory.write_file("manifest", &encode_with_checksum(&vec![2u8, 0, 0])).unwrap();
        let error = StateStore::open(directory, StateStoreConfig::new(0)).err().unwrap();
        assert_eq!((error.kind(), runtime.disk_health().get_damage()), (io::ErrorKind::Unsupported, None));
    });
}
