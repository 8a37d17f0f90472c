//! Archives with more sections than a start reads.

use std::ops::Range;
use std::sync::Arc;

use commonware_cryptography::Digestible;
use interlane_primitives::{Block, Body, Hashable, Header};
use interlane_runtime::simulation::{DiskUsage, FileDamage, Simulation};

use super::{Archive, EntryStore};
use crate::ENTRIES_PER_SECTION;
use crate::entry::Entry;

const CHECKPOINT_PATH: &str = "data/log/archive-blocks-ranges.v1.manifest";
const END: u64 = 24 * ENTRIES_PER_SECTION;

fn create_entry(log_index: u64) -> Entry {
    let header = Header { log_index, body_hash: Body::default().compute_hash(), ..Header::default() };
    Entry::from_block(Arc::new(Block { header, body: Body::default() })).inner().clone()
}

fn open_archive(simulation: &Simulation) -> Archive<Entry> {
    Archive::open(&simulation.start_process("node").open_directory("log").unwrap(), (), true).unwrap()
}

fn insert_entries(archive: &Archive<Entry>, indexes: Range<u64>) {
    for index in indexes {
        archive.insert_value(index, &create_entry(index)).unwrap();
        archive.sync().unwrap();
    }
}

fn list_gaps(archive: &Archive<Entry>) -> Vec<(u64, u64)> {
    archive.iter_gaps(0..=END - 1).map(|gap| gap.into_inner()).collect()
}

#[test]
fn opening_extending_and_pruning_cost_the_same_with_more_sections() {
    let measure_usage = |section_count: u64| -> DiskUsage {
        Simulation::run(1, async |simulation| {
            let end = section_count * ENTRIES_PER_SECTION;
            insert_entries(&open_archive(&simulation), 0..end);
            simulation.take_disk_usage("node");
            let archive = open_archive(&simulation);
            insert_entries(&archive, end..end + 1);
            // Only the newest entries take memory.
            assert!(archive.find_value(&create_entry(end - 7 * ENTRIES_PER_SECTION).digest()).unwrap().is_some());
            assert!(archive.find_value(&create_entry(1).digest()).unwrap().is_none());
            archive.remove_sections_below(end).unwrap();
            simulation.take_disk_usage("node")
        })
    };
    assert_eq!(measure_usage(34), measure_usage(68));
}

#[test]
fn a_start_during_a_catch_up_reads_only_the_entries_that_can_be_torn() {
    let count_operations = |section_count: u64| {
        Simulation::run(1, async |simulation| {
            insert_entries(&open_archive(&simulation), 0..section_count * ENTRIES_PER_SECTION);
            let directory = simulation.start_process("node").open_directory("log").unwrap();
            let store = EntryStore::open(directory, 0).unwrap();
            simulation.take_disk_usage("node");
            store.verify_newest_values();
            simulation.take_disk_usage("node").operation_count
        })
    };
    assert_eq!(count_operations(20), count_operations(40));
}

#[test]
fn pruning_and_opening_cost_the_same_after_a_longer_skip() {
    let count_operations = |first_index: u64| {
        Simulation::run(1, async |simulation| {
            let archive = open_archive(&simulation);
            insert_entries(&archive, 0..1);
            insert_entries(&archive, first_index..first_index + 2 * ENTRIES_PER_SECTION);
            simulation.take_disk_usage("node");
            archive.remove_sections_below(first_index + ENTRIES_PER_SECTION).unwrap();
            let runs =
                Vec::from_iter(open_archive(&simulation).lock_indexes().iter_from(0).map(|run| (run.start, run.end)));
            assert_eq!(runs, [(first_index + ENTRIES_PER_SECTION, first_index + 2 * ENTRIES_PER_SECTION)]);
            assert_eq!(simulation.list_files("node").iter().filter(|path| path.contains("blocks-values")).count(), 1);
            simulation.take_disk_usage("node").operation_count
        })
    };
    assert_eq!(count_operations(100 * ENTRIES_PER_SECTION), count_operations(600_000 * ENTRIES_PER_SECTION));
}

#[test]
fn a_lost_damaged_or_old_checkpoint_loses_no_entry_and_hides_no_gap() {
    Simulation::run(1, async |simulation| {
        let archive = open_archive(&simulation);
        insert_entries(&archive, 0..100);
        let old_image = simulation.copy_disk("node");
        insert_entries(&archive, 200..END);
        assert_eq!(list_gaps(&open_archive(&simulation)), [(100, 199)]);
        for damage in [FileDamage::Delete, FileDamage::FlipBit { bit_offset: 70 }, FileDamage::Revert(old_image.into())]
        {
            simulation.damage_file("node", CHECKPOINT_PATH, &damage);
            (0..2).for_each(|_| assert_eq!(list_gaps(&open_archive(&simulation)), [(100, 199)]));
        }
    });
}

#[test]
fn damage_in_an_old_section_is_found_by_a_read_and_is_remembered_until_it_is_repaired() {
    Simulation::run(1, async |simulation| {
        insert_entries(&open_archive(&simulation), 0..END);
        simulation.damage_file("node", "data/log/archive-blocks-values.0000000000000400", &FileDamage::Delete);
        let archive = open_archive(&simulation);
        assert!((1024..2048).all(|index| archive.read_value(index).unwrap().is_none()));
        let archive = open_archive(&simulation);
        assert_eq!(list_gaps(&archive), [(1024, 2047)]);
        insert_entries(&archive, 1024..2048);
        simulation.cut_power("node");
        let archive = open_archive(&simulation);
        assert_eq!(list_gaps(&archive), []);
        assert_eq!(archive.read_value(1500).unwrap().unwrap().block, create_entry(1500).block);
    });
}

#[test]
fn no_unsynced_entry_counts_as_present_after_a_power_loss() {
    Simulation::run(1, async |simulation| {
        let archive = open_archive(&simulation);
        for index in (0..END).step_by(ENTRIES_PER_SECTION as usize) {
            archive.insert_value(index, &create_entry(index)).unwrap();
        }
        simulation.cut_power("node");
        let archive = open_archive(&simulation);
        let listed = Vec::from_iter(archive.lock_indexes().iter_from(0).flatten());
        assert!(listed.len() < 24 && listed.into_iter().all(|index| archive.read_value(index).unwrap().is_some()));
    });
}

#[test]
fn pruned_sections_are_absent_after_a_restart() {
    Simulation::run(1, async |simulation| {
        let archive = open_archive(&simulation);
        insert_entries(&archive, 0..END);
        (0..2).for_each(|_| archive.remove_sections_below(20 * ENTRIES_PER_SECTION + 5).unwrap());
        assert_eq!(list_gaps(&open_archive(&simulation)), [(0, 20 * ENTRIES_PER_SECTION - 1)]);
        let paths = simulation.list_files("node");
        assert_eq!(
            paths.iter().filter(|path| path.contains("blocks-values") || path.contains("blocks-index")).count(),
            8
        );
    });
}
