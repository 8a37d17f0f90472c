//! The index of a store with many segments.

use interlane_primitives::Hashable;
use interlane_primitives::limits::MAX_BATCH_BYTES;
use interlane_runtime::simulation::{DiskUsage, FileDamage, Simulation};

use super::pruning::PRUNING_STEP_SEGMENTS;
use super::*;

const CHAIN: ChainId = ChainId(7);

fn create_record(height: Height) -> BatchRecord {
    let batch = Batch(height.to_be_bytes().to_vec().into());
    BatchRecord { chain: CHAIN, digest: batch.compute_hash(), last_height: height, batch }
}

fn open_store(simulation: &Simulation) -> BatchStore {
    BatchStore::open(&simulation.start_process("node"), 1).unwrap()
}

/// Stores one batch in each of `segment_count` segments, whose number is its height.
fn fill_store(simulation: &Simulation, segment_count: u64) -> BatchStore {
    let batches = open_store(simulation);
    (0..segment_count).for_each(|height| batches.append_records(&[create_record(height)]).unwrap());
    batches.flush_indexes().unwrap();
    batches
}

fn has_batch(batches: &BatchStore, height: Height) -> bool {
    batches.read_batch(create_record(height).digest, || {}).unwrap().is_some()
}

#[test]
fn a_start_a_listing_and_a_pruning_step_cost_the_same_with_more_segments() {
    let measure_usage = |segment_count: u64| -> DiskUsage {
        Simulation::run(1, async |simulation| {
            fill_store(&simulation, segment_count);
            simulation.take_disk_usage("node");
            let batches = open_store(&simulation);
            assert_eq!(batches.list_batches(segment_count - 3, 0).unwrap().batches.len(), 3);
            assert_eq!(batches.list_pruning_candidates(segment_count).unwrap().len(), PRUNING_STEP_SEGMENTS);
            simulation.take_disk_usage("node")
        })
    };
    assert_eq!(measure_usage(1024), measure_usage(4096));
}

#[test]
fn segments_that_pruning_keeps_do_not_hide_later_ones() {
    Simulation::run(1, async |simulation| {
        let batches = fill_store(&simulation, 400);
        // The second round starts at the first segment again.
        for (first_removed, expected) in
            [(200, Vec::from_iter((0..200).chain(301..400))), (0, Vec::from_iter(301..400))]
        {
            for _ in 0..10 {
                let candidates = batches.list_pruning_candidates(300).unwrap().into_iter();
                let segments = candidates.map(|summary| summary.segment).filter(|&segment| segment >= first_removed);
                segments.for_each(|segment| batches.remove_segment(segment).unwrap());
            }
            assert_eq!(batches.log.list_segments(), expected);
        }
    });
}

#[test]
fn an_old_segment_whose_removal_was_interrupted_is_indexed_again() {
    Simulation::run(1, async |simulation| {
        let batches = fill_store(&simulation, 1024);
        batches.remove_index(5).unwrap();
        assert!(!has_batch(&batches, 5));
        let batches = open_store(&simulation);
        assert!(has_batch(&batches, 5));
        assert_eq!(batches.list_pruning_candidates(5).unwrap().len(), 6);
    });
}

#[test]
fn a_store_of_an_earlier_release_gets_its_heights_and_missing_summaries() {
    Simulation::run(1, async |simulation| {
        let BatchStore { store, keyspace, .. } = &fill_store(&simulation, 1024);
        store.remove_range(keyspace, create_height_key((0, 0))..create_height_key((Height::MAX, 0))).unwrap();
        store.remove_range(keyspace, IS_INDEXED_KEY..=IS_INDEXED_KEY).unwrap();
        store.remove_range(keyspace, create_summary_key(5)..create_summary_key(6)).unwrap();
        let batches = open_store(&simulation);
        assert_eq!(batches.list_batches(0, 0).unwrap().batches.len(), 1024);
        assert_eq!(batches.list_pruning_candidates(9).unwrap().len(), 10);
    });
}

#[test]
fn a_batch_in_a_lost_old_segment_is_reported_as_corrupt() {
    Simulation::run(1, async |simulation| {
        fill_store(&simulation, 1024);
        simulation.damage_file("node", "data/batches/0000000005.v1.segment", &FileDamage::Delete);
        let (batches, digest, mut is_reported) = (open_store(&simulation), create_record(5).digest, false);
        assert_eq!(batches.read_batch(digest, || is_reported = true).unwrap(), None);
        assert!(is_reported);
        assert_eq!(batches.list_digests(5).unwrap(), [digest]);
    });
}

#[test]
fn uncompressed_records_of_an_earlier_release_are_read_listed_and_pruned_beside_compressed_ones() {
    Simulation::run(1, async |simulation| {
        let create_large_record = |height: Height| {
            let batch = Batch(vec![height as u8; MAX_BATCH_BYTES].into());
            BatchRecord { digest: batch.compute_hash(), batch, ..create_record(height) }
        };
        let ([old, new], batches) = ([0, 1].map(create_large_record), open_store(&simulation));
        batches.log.append(&codec::encode_versioned(1, &(old.chain, old.digest, old.last_height, &old.batch))).unwrap();
        batches.append_records(std::slice::from_ref(&new)).unwrap();
        assert!(batches.tail.lock().unwrap().length < 1024);
        let batches = open_store(&simulation);
        for record in [&old, &new] {
            assert_eq!(batches.read_batch(record.digest, || panic!("corrupt")).unwrap().as_ref(), Some(&record.batch));
        }
        assert_eq!(batches.list_batches(0, 0).unwrap().batches.len(), 2);
        batches.remove_segment(0).unwrap();
        assert_eq!(batches.read_batch(old.digest, || panic!("corrupt")).unwrap(), None);
    });
}
