//! Selection, fairness and bounds of the delivery pool.

use std::ops::Range;

use interlane_channel::{DeliveryError, DeliveryPool, GasWindow};
use interlane_primitives::limits::DELIVERY_ENTRY_GAS;
use interlane_primitives::*;

use crate::fixture::*;

const C_TO_B: QueueId = get_message_queue(CHAIN_C, CHAIN_B);
const RETRY_TIMEOUT_MS: u64 = 1_000;

struct PoolTest {
    network: TestNetwork,
    pool: DeliveryPool,
}

impl PoolTest {
    fn new(max_bytes: usize) -> Self {
        let (mut network, mut pool) = (TestNetwork::new(), DeliveryPool::new(max_bytes, RETRY_TIMEOUT_MS));
        for queue in [A_TO_B, C_TO_B] {
            network.send_messages(queue, 400, Message::default()).unwrap();
            pool.set_consumed_count(queue, 0, 0);
        }
        network.finalize_roots();
        Self { network, pool }
    }

    fn submit_range(&mut self, queue: QueueId, range: Range<u64>) -> Result<(), DeliveryError> {
        self.pool.insert(prove_delivery(self.network.build_delivery(queue, range)?)?)
    }

    /// Returns the producer, start and end of each taken delivery.
    fn take_ranges(&mut self, max_entries: u64) -> Vec<(ChainId, u64, u64)> {
        let budget = Usage { bytes: u64::MAX, gas: max_entries * DELIVERY_ENTRY_GAS };
        let deliveries = self.pool.take(CHAIN_B, budget, GasWindow::new(u64::MAX), 0, |_| true);
        assert!(deliveries.iter().all(|delivery| prove_delivery((**delivery).clone()).is_ok()));
        deliveries.iter().map(|delivery| (delivery.queue().producer, delivery.start, delivery.end())).collect()
    }
}

#[test]
fn f29_overlapping_submissions_use_block_space_once() {
    let mut test = PoolTest::new(usize::MAX);
    for range in [50..150, 0..10, 0..100, 0..100] {
        test.submit_range(A_TO_B, range).unwrap();
    }
    assert_eq!(test.take_ranges(999), [(CHAIN_A, 0, 100), (CHAIN_A, 100, 150)]);
    assert!(test.pool.is_duplicate(&test.network.build_delivery(A_TO_B, 20..150).unwrap()));
    assert_eq!((test.pool.waiting_bytes(), test.pool.list_consumers()), (0, vec![]));
}

#[test]
fn a_queue_gets_its_share_of_a_window_that_another_has_filled() {
    let mut test = PoolTest::new(usize::MAX);
    let mut take_window = |queues: &[QueueId], pending_counts: &[(QueueId, u64)]| {
        queues.iter().for_each(|&queue| test.submit_range(queue, 0..400).unwrap());
        let mut window = GasWindow::new(100 * DELIVERY_ENTRY_GAS);
        pending_counts.iter().for_each(|&(queue, count)| window.record_gas(queue, count * DELIVERY_ENTRY_GAS));
        let deliveries = test.pool.take(CHAIN_B, limits::MAX_BATCH_USAGE, window, 0, |_| true);
        Vec::from_iter(deliveries.iter().map(|delivery| (delivery.queue().producer, delivery.entries.len())))
    };
    assert_eq!(take_window(&[A_TO_B], &[]), [(CHAIN_A, 100)]);
    assert_eq!(take_window(&[], &[(A_TO_B, 100)]), []);
    assert_eq!(take_window(&[C_TO_B], &[(A_TO_B, 100)]), [(CHAIN_C, 50)]);
    assert_eq!(take_window(&[], &[(C_TO_B, 20)]), [(CHAIN_A, 50), (CHAIN_C, 30)]);
}

#[test]
fn an_entry_above_the_window_passes_alone() {
    let mut test = PoolTest::new(usize::MAX);
    test.submit_range(A_TO_B, 0..10).unwrap();
    let deliveries = test.pool.take(CHAIN_B, limits::MAX_BATCH_USAGE, GasWindow::new(1), 0, |_| true);
    assert_eq!(Vec::from_iter(deliveries.iter().map(|delivery| delivery.end())), [1]);
}

#[test]
fn range_waits_until_the_consumed_count_reaches_it() {
    let mut test = PoolTest::new(usize::MAX);
    test.pool = DeliveryPool::new(usize::MAX, RETRY_TIMEOUT_MS);
    test.submit_range(A_TO_B, 10..20).unwrap();
    for consumed_count in [5, 12] {
        assert_eq!((test.take_ranges(999), test.pool.list_stale_queues(0)), (vec![], vec![A_TO_B]));
        test.pool.set_consumed_count(A_TO_B, consumed_count, 0);
    }
    assert_eq!((test.take_ranges(999), test.pool.list_stale_queues(0)), (vec![(CHAIN_A, 12, 20)], vec![]));
}

#[test]
fn f18_lost_range_is_accepted_again_after_the_timeout_or_a_reorg() {
    let mut test = PoolTest::new(usize::MAX);
    let resubmit_and_take = |test: &mut PoolTest| {
        test.submit_range(A_TO_B, 0..10).unwrap();
        test.take_ranges(999)
    };
    assert_eq!(resubmit_and_take(&mut test), [(CHAIN_A, 0, 10)]);
    test.pool.set_consumed_count(A_TO_B, 4, RETRY_TIMEOUT_MS - 1);
    assert_eq!(resubmit_and_take(&mut test), []);
    assert_eq!(test.pool.list_stale_queues(RETRY_TIMEOUT_MS), [A_TO_B]);
    test.pool.set_consumed_count(A_TO_B, 4, RETRY_TIMEOUT_MS);
    assert_eq!(resubmit_and_take(&mut test), [(CHAIN_A, 4, 10)]);
    test.pool.retain_headers(|_| false);
    assert_eq!(resubmit_and_take(&mut test), [(CHAIN_A, 4, 10)]);
}

#[test]
fn f27_backlogged_queues_alternate() {
    let mut test = PoolTest::new(usize::MAX);
    test.submit_range(A_TO_B, 0..400).unwrap();
    test.submit_range(C_TO_B, 0..15).unwrap();
    assert_eq!(test.take_ranges(10), [(CHAIN_A, 0, 10)]);
    assert_eq!(test.take_ranges(10), [(CHAIN_C, 0, 10)]);
    assert_eq!(test.take_ranges(10), [(CHAIN_A, 10, 20)]);
    assert_eq!(test.take_ranges(10), [(CHAIN_C, 10, 15), (CHAIN_A, 20, 25)]);
}

#[test]
fn taken_deliveries_fit_the_byte_budget() {
    let mut taken_count = 0;
    for bytes in (0..12_000).step_by(250) {
        let mut test = PoolTest::new(usize::MAX);
        test.submit_range(A_TO_B, 0..400).unwrap();
        let deliveries = test.pool.take(CHAIN_B, Usage { bytes, gas: u64::MAX }, GasWindow::new(u64::MAX), 0, |_| true);
        assert!(deliveries.iter().map(codec::get_encoded_length).sum::<usize>() as u64 <= bytes);
        taken_count += deliveries.len();
    }
    assert!(taken_count > 0);
}

#[test]
fn f26_ranges_behind_a_gap_cannot_exclude_useful_ones() {
    for max_bytes in [20_000, usize::MAX] {
        let mut test = PoolTest::new(max_bytes);
        let last_result = (100..400).map(|start| test.submit_range(A_TO_B, start..start + 1)).reduce(|_, last| last);
        assert!(matches!(last_result, Some(Err(DeliveryError::PoolFull { .. }))));
        test.submit_range(A_TO_B, 0..5).unwrap();
        test.submit_range(C_TO_B, 0..5).unwrap();
        assert!(test.pool.waiting_bytes() <= max_bytes);
        assert_eq!(test.take_ranges(999), [(CHAIN_A, 0, 5), (CHAIN_C, 0, 5)]);
    }
}

#[test]
fn ranges_that_start_in_the_consumed_prefix_cannot_exclude_a_longer_one() {
    let mut test = PoolTest::new(usize::MAX);
    test.pool.set_consumed_count(A_TO_B, 200, 0);
    test.submit_range(A_TO_B, 200..400).unwrap();
    for start in 0..150 {
        let _ = test.submit_range(A_TO_B, start..start + 201);
    }
    assert_eq!(test.take_ranges(999).first(), Some(&(CHAIN_A, 200, 400)));
}
