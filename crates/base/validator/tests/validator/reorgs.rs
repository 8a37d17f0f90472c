//! Reorgs and finality stalls.

use interlane_primitives::{ChainIndex, Fault, FaultRequest, Hash};
use interlane_runtime::simulation::Simulation;
use interlane_wire::base::{ChainFilter, GetHeaders, PostFault, PostSlots};

use crate::cluster::{Cluster, HOSTS, ROLLUP_INDEX, assert_refused, follow_from_genesis};
use crate::forced::flood_ledger;

#[test]
fn f20_reorgs_of_every_depth_twice_in_a_row_and_with_a_crash_equal_a_fresh_replay() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        for depth in 1..=4 {
            cluster.order_slot().await;
            let commitment = cluster.commit_root(Hash::repeat_byte(depth as u8)).await;
            let dropped = cluster.feed.view().head().to_ref();
            cluster.cause_reorg(depth).await;
            assert_ne!(cluster.get_record().commitment, commitment);
            simulation.cut_power(HOSTS[0]);
            cluster.cause_reorg(depth).await;
            cluster.wait_until(|view| view.get_finalized_record(ROLLUP_INDEX).unwrap().commitment == commitment).await;
            cluster.start_validator(0).await;
            cluster.wait_until_ready().await;
            cluster.finalize_blocks(depth).await;
            assert_refused(cluster.call(0, &GetHeaders { last: dropped, count: 1 }).await, "not canonical");
        }
        cluster.replay_blocks(0).await;
        let mut fresh = follow_from_genesis(&cluster.client);
        while fresh.view().finalized().header.height < cluster.feed.view().finalized().header.height {
            assert!(fresh.next().await.unwrap().dropped.is_empty());
        }
        assert_eq!(fresh.view().get_finalized_record(ROLLUP_INDEX), Some(&cluster.get_record()));

        let request = FaultRequest { sequence: 100, fault: Fault::Reorg { depth: 5 } };
        assert_refused(
            cluster.call(1, &PostFault(cluster.keys.fault_key.sign(cluster.keys.id(), request))).await,
            "reorg depth 5",
        );
    });
}

#[test]
fn f21_slot_settles_once_despite_a_reorg_and_late_repeats() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let slot = cluster.order_slot().await;
        cluster.cause_reorg(3).await;
        assert_eq!(cluster.get_record().input.number, 0);
        cluster.finalize_blocks(2).await;
        assert_eq!(cluster.get_record().input.number, 1);
        cluster.broadcast(&PostSlots(vec![slot.clone(), slot.clone()]));
        cluster.finalize_blocks(8).await;

        let slots: Vec<_> = cluster.replay_blocks(0).await.into_iter().flat_map(|block| block.body.slots).collect();
        assert_eq!(slots, [slot]);
        assert_eq!(cluster.feed.view().head().header.epoch.number, 0);
    });
}

#[test]
fn every_height_around_a_finality_stall_and_a_reorg_has_a_finality_proof() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.post_fault(Fault::StallFinality { duration_ms: 5_000 });
        cluster.wait_until(|view| view.iter_unfinalized().count() == 80).await;
        cluster.cause_reorg(4).await;
        let stalled_height = cluster.feed.view().finalized().header.height;
        assert!(cluster.client.fetch_state_at(stalled_height + 1, &ChainFilter::All).await.is_err());

        cluster.finalize_blocks(30).await;
        let finalized = cluster.feed.view().finalized().to_ref();
        for header in cluster.client.fetch_headers(finalized, u64::MAX).await.unwrap() {
            let state = cluster.client.fetch_state_at(header.height, &ChainFilter::All).await.unwrap();
            assert_eq!(*state.header.header(), header);
        }
    });
}

#[test]
fn subscriber_that_stalls_on_a_dropped_block_continues_from_the_branch_point() {
    Simulation::run(4, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let mut view = cluster.feed.view().clone();
        let mut subscription = cluster.network.subscribe(cluster.keys.validators[0].id(), &view.to_subscription());
        // The subscription's window is full after the ninth of these blocks.
        flood_ledger(&cluster);
        cluster.wait_until(|view| view.get_record(ChainIndex::LEDGER).unwrap().input.number == 11).await;
        cluster.cause_reorg(4).await;
        cluster.finalize_blocks(100).await;

        let mut dropped_count = 0;
        while view.head().hash != cluster.feed.view().head().hash {
            let update = subscription.next().await.unwrap();
            if update.header.log_index > view.head().header.log_index {
                dropped_count += view.apply(update).unwrap().dropped.len();
            }
        }
        assert!((1..4).contains(&dropped_count), "the subscriber saw {dropped_count} of 4 dropped blocks");
    });
}
