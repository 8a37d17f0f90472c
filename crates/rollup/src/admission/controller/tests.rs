//! Tests of the controller against models of its two queues.

use std::collections::VecDeque;

use super::*;
use crate::backlog::{Backlog, BacklogMonitor};

const BLOCK_TIME: Duration = Duration::from_millis(50);
/// Bytes in one block time.
const CAPACITY: u64 = 250_000;
const TRANSACTION_BYTES: u64 = 250;

#[derive(Debug)]
struct Block {
    share: f64,
    completed_bytes: u64,
    pending_bytes: u64,
}

/// Simulates a chain's backlog for 30 s. Each of `node_count` nodes receives `get_offered` bytes in a block time.
fn simulate_backlog(
    node_count: u64,
    cap_bytes: u64,
    get_offered: impl Fn(u32) -> u64,
    get_capacity: impl Fn(u32) -> u64,
) -> Vec<Block> {
    let (mut monitor, mut controller) = (BacklogMonitor::new(BLOCK_TIME), OverloadController::default());
    // Admitted transactions take three blocks to become inputs.
    let (mut totals, mut completed_bytes, mut in_transit) = (vec![0], 0, VecDeque::from([0; 3]));
    let run_block = |height| {
        let (now, offered) = (Instant::default() + height * BLOCK_TIME, get_offered(height));
        controller.record_arrival((offered / TRANSACTION_BYTES) as usize, offered as usize, now);
        let share = controller.compute_admitted_share(&monitor.estimate, now);
        in_transit.push_back(node_count * (share * offered as f64) as u64);
        let total = totals.last().unwrap() + in_transit.pop_front().unwrap();
        totals.push(total);
        let step_bytes = get_capacity(height).min(total - completed_bytes);
        completed_bytes += step_bytes;
        let age = totals.iter().filter(|&&total| total > completed_bytes).count() as u32 * BLOCK_TIME;
        let pending_bytes = total - completed_bytes;
        let cap_share = pending_bytes as f64 / cap_bytes as f64;
        monitor.record_backlog(Backlog { completed_bytes, pending_bytes, age, cap_share }, now);
        Block { share, completed_bytes: step_bytes, pending_bytes }
    };
    (0..600).map(run_block).collect()
}

#[test]
fn f27_overloaded_chain_stays_at_its_capacity() {
    for (node_count, factor) in [(1, 1.2), (1, 2.0), (1, 5.0), (4, 2.0)] {
        let blocks = simulate_backlog(node_count, u64::MAX, |_| (factor * CAPACITY as f64) as u64, |_| CAPACITY);
        assert!(blocks[3..].iter().all(|block| block.completed_bytes == CAPACITY), "factor {factor}");
        for block in &blocks[500..] {
            assert!((block.share * factor * node_count as f64 - 1.0).abs() < 0.02, "factor {factor}: {block:?}");
            assert!(block.pending_bytes < (3 + 6 * node_count) * CAPACITY, "factor {factor}: {block:?}");
        }
    }
}

#[test]
fn f27_backlog_stays_below_the_share_of_the_cap_at_which_ordering_stops() {
    let blocks = simulate_backlog(1, 40 * CAPACITY, |_| CAPACITY * 3 / 2, |_| CAPACITY);
    assert!(blocks.iter().all(|block| block.pending_bytes < 30 * CAPACITY));
}

#[test]
fn short_stall_and_short_burst_refuse_nothing() {
    let get_capacity = |height| if (100..136).contains(&height) { 0 } else { CAPACITY };
    let get_offered = |height| if (100..110).contains(&height) { 4 * CAPACITY } else { 0 };
    let stall = simulate_backlog(1, u64::MAX, |_| CAPACITY / 2, get_capacity);
    let burst = simulate_backlog(1, u64::MAX, get_offered, |_| CAPACITY);
    assert!(stall.iter().chain(&burst).all(|block| block.share == 1.0));
}

#[test]
fn refusals_end_with_the_overload() {
    let get_offered = |height| if height < 200 { 2 * CAPACITY } else { CAPACITY / 2 };
    let blocks = simulate_backlog(1, u64::MAX, get_offered, |_| CAPACITY);
    assert!(blocks[199].share < 0.6);
    assert!(blocks[230..].iter().all(|block| block.share == 1.0));
}

/// Simulates the recovery queue for 10 s, in steps of 10 ms that each recover 100 transactions. Returns the admitted share
/// and the wait of each step.
fn simulate_recovery(get_offered: impl Fn(u32) -> usize, gapped_percent: usize) -> Vec<(f64, Duration)> {
    let (mut controller, mut arrivals) = (OverloadController::default(), VecDeque::new());
    let run_step = |step| {
        let (now, offered) = (Instant::default() + step * Duration::from_millis(10), get_offered(step));
        controller.record_arrival(offered, offered, now);
        let share = controller.compute_admitted_share(&BacklogMonitor::new(BLOCK_TIME).estimate, now);
        arrivals.extend(vec![now; (share * offered as f64).round() as usize]);
        let job = Vec::from_iter(arrivals.drain(..arrivals.len().min(100)));
        controller.record_job(job.len(), job.len() * gapped_percent / 100, now - job[0], now);
        (share, now - job[0])
    };
    (0..1000).map(run_step).collect()
}

#[test]
fn f27_overloaded_recovery_stays_at_its_capacity_with_a_short_wait() {
    let steps = simulate_recovery(|step| if step < 800 { 300 } else { 50 }, 0);
    for (share, wait) in &steps[700..800] {
        assert!((share * 3.0 - 1.0).abs() < 0.05 && (80..130).contains(&wait.as_millis()), "{share} after {wait:?}");
    }
    assert!(steps[850..].iter().all(|&(share, _)| share == 1.0));
}

#[test]
fn moderate_wait_refuses_nothing_even_after_an_overload() {
    let get_offered = |step| match step {
        0..300 | 800..810 => 300,
        810.. => 100,
        _ => 50,
    };
    let steps = simulate_recovery(get_offered, 0);
    assert!(steps[299].0 < 0.5 && steps[999].1 >= Duration::from_millis(200));
    assert!(steps[400..].iter().all(|&(share, _)| share == 1.0));
}

#[test]
fn burst_is_admitted_unless_it_is_mostly_gapped() {
    let has_refusal = |gapped_percent| {
        let steps = simulate_recovery(|step| if (100..115).contains(&step) { 300 } else { 50 }, gapped_percent);
        steps.iter().any(|&(share, _)| share < 1.0)
    };
    assert_eq!([0, 80].map(has_refusal), [false, true]);
}

#[test]
fn node_with_few_clients_admits_all_while_its_chain_is_overloaded() {
    let mut controller = OverloadController::default();
    let idle = BacklogMonitor::new(BLOCK_TIME).estimate;
    let backlog = BacklogEstimate { delay: Duration::from_secs(60), is_standing: true, ..idle };
    for now in (0..1000).map(|step| Instant::default() + step * Duration::from_millis(10)) {
        controller.record_arrival(1, 250, now);
        assert!(controller.detect_overload(&backlog, now));
        assert_eq!(controller.compute_admitted_share(&backlog, now), 1.0);
    }
}
