//! The inputs and headers that validators keep below the floor.

use std::collections::BTreeSet;
use std::time::Duration;

use interlane_network::Direction;
use interlane_primitives::{BlockInput, BlockRef, Hash, Hashable, Height, HistoryClaim, HistorySignal, SnapshotId};
use interlane_runtime::simulation::Simulation;
use interlane_wire::base::{
    ChainFilter, GetBaseStatus, GetHeaders, GetInputs, ListSettlementSnapshots, PostHistorySignals,
};

use crate::cluster::{Cluster, HOSTS, ROLLUP_INDEX};
use crate::rebuilds::{EARLIEST_HEIGHT, assert_holds_blocks_from, restart_validator, start_cluster};

/// Returns a pruned cluster whose rollup has three uncommitted inputs below the floor. Two have overlapping proof windows.
async fn start_with_stopped_rollup(simulation: &Simulation) -> (Cluster, Vec<BlockInput>) {
    let mut cluster = start_cluster(simulation.clone(), [Some(1); 4]).await;
    for block_count in [150, 30, 400] {
        cluster.finalize_blocks(block_count).await;
        cluster.order_slot().await;
    }
    cluster.finalize_blocks(1500).await;
    let blocks = cluster.events.iter().flat_map(|event| &event.finalized);
    let inputs = blocks.filter_map(|block| block.find_chain(ROLLUP_INDEX)).flat_map(|update| update.inputs.clone());
    let inputs = inputs.collect();
    (cluster, inputs)
}

/// Returns the heights below the floor whose headers validator `index` supplies.
async fn list_pinned_heights(cluster: &Cluster, index: usize) -> BTreeSet<Height> {
    let mut heights = BTreeSet::new();
    for block in cluster.events.iter().flat_map(|event| &event.finalized) {
        let last = BlockRef { height: block.header.height, hash: block.hash };
        if last.height < EARLIEST_HEIGHT && cluster.call(index, &GetHeaders { last, count: 1 }).await.is_ok() {
            heights.insert(last.height);
        }
    }
    heights
}

async fn assert_pins_exactly(cluster: &Cluster, index: usize, inputs: &[BlockInput]) {
    assert_holds_blocks_from(cluster, index, EARLIEST_HEIGHT).await;
    let response = cluster.call(index, &GetInputs { chain: ROLLUP_INDEX, first_number: 1, last_number: 3 }).await;
    assert_eq!(Vec::from_iter(response.unwrap_or_default().into_iter().rev()), inputs);

    let (parameters, floor_height) = (cluster.keys.genesis.parameters, EARLIEST_HEIGHT - 1);
    let lowest_anchor_height = floor_height - parameters.finality_depth - parameters.max_anchor_lag;
    let mut expected = BTreeSet::from_iter(lowest_anchor_height - parameters.proof_window..=floor_height);
    for input in inputs {
        expected.extend(input.anchor.height - parameters.proof_window..=input.anchor.height);
    }
    assert_eq!(list_pinned_heights(cluster, index).await, expected);
}

/// Has three storage members signal a snapshot of the rollup's committed block, and waits until it is recorded.
async fn certify_snapshot(cluster: &mut Cluster, base_height: Height) {
    let (block_number, height) =
        (cluster.get_record().commitment.block_number, cluster.feed.view().finalized().header.height);
    let snapshot = SnapshotId { chain: ROLLUP_INDEX, base_height, block_number, manifest_hash: Hash::ZERO };
    for key in &cluster.keys.validators[..3] {
        let signal = key.sign(cluster.keys.id(), HistorySignal { claim: HistoryClaim::Snapshot(snapshot), height });
        cluster.get_network(key).broadcast(&cluster.keys.genesis.validators, &PostHistorySignals(vec![signal]));
    }
    cluster.finalize_blocks(10).await;
    let (_, history) = cluster.client.fetch_history(height + 10).await.unwrap();
    assert_eq!(history.get_snapshots(ROLLUP_INDEX).last(), Some(&snapshot));
}

#[test]
fn uncommitted_inputs_and_their_headers_survive_pruning_and_the_rebuild_of_every_validator() {
    Simulation::run(1, |simulation| async move {
        let (mut cluster, inputs) = start_with_stopped_rollup(&simulation).await;
        assert_pins_exactly(&cluster, 0, &inputs).await;
        for index in [2, 0, 3, 1] {
            simulation.wipe_disk(HOSTS[index]);
            restart_validator(&mut cluster, index, Some(1)).await;
            assert_pins_exactly(&cluster, index, &inputs).await;
        }
        let mut reader = cluster.client.open_inputs(ROLLUP_INDEX, 1, cluster.get_record().input).await.unwrap();
        assert_eq!(reader.next_page().await.unwrap(), inputs[1..]);
        assert_eq!(reader.next_page().await.unwrap(), []);
    });
}

#[test]
fn a_rebuilt_validator_is_unready_until_a_peer_supplies_the_true_inputs() {
    Simulation::run(2, |simulation| async move {
        let (mut cluster, inputs) = start_with_stopped_rollup(&simulation).await;
        for index in 1..4 {
            cluster.validators[&index].1.intercept_responses::<GetInputs>(Direction::Outgoing, move |_, mut page| {
                match index {
                    1 => page.last_mut()?.timestamp_ms += 1,
                    2 => drop(page.remove(0)),
                    _ => page.clear(),
                }
                Some(page)
            });
        }
        simulation.wipe_disk(HOSTS[0]);
        cluster.start_validator(0).await;
        cluster.finalize_blocks(600).await;
        assert!(cluster.validators[&0].0.get_readiness().unwrap_err().contains("pin below"));
        restart_validator(&mut cluster, 3, Some(1)).await;
        assert_pins_exactly(&cluster, 0, &inputs).await;
    });
}

#[test]
fn pins_are_deleted_once_the_floor_passes_a_snapshot_of_their_inputs() {
    Simulation::run(3, |simulation| async move {
        let (mut cluster, inputs) = start_with_stopped_rollup(&simulation).await;
        cluster.commit_root(Hash::ZERO).await;
        cluster.finalize_blocks(256).await;
        let base_height = cluster.feed.view().finalized().header.height / 256 * 256;
        certify_snapshot(&mut cluster, base_height).await;
        assert_pins_exactly(&cluster, 0, &inputs).await;

        cluster.set_max_archived_height(base_height);
        cluster.finalize_blocks(400).await;
        assert_eq!(cluster.call(0, &GetBaseStatus).await.unwrap().earliest_height, base_height + 1);
        assert!(cluster.call(0, &GetInputs { chain: ROLLUP_INDEX, first_number: 1, last_number: 3 }).await.is_err());
        assert_eq!(list_pinned_heights(&cluster, 0).await, BTreeSet::new());
    });
}

#[test]
fn one_peer_rebuilds_a_validator_and_supplies_every_record_at_the_floor() {
    Simulation::run(4, |simulation| async move {
        let (mut cluster, inputs) = start_with_stopped_rollup(&simulation).await;
        for index in 2..4 {
            let network = &cluster.validators[&index].1;
            network.intercept_responses::<ListSettlementSnapshots>(Direction::Outgoing, move |_, mut snapshots| {
                snapshots.iter_mut().for_each(|info| info.hash = Hash::repeat_byte(index as u8));
                Some(snapshots)
            });
        }
        simulation.wipe_disk(HOSTS[0]);
        restart_validator(&mut cluster, 0, Some(1)).await;
        assert_pins_exactly(&cluster, 0, &inputs).await;

        HOSTS[1..].iter().for_each(|host| simulation.kill_process(host));
        simulation.sleep(Duration::from_secs(1)).await;
        let floor = cluster.client.fetch_state_at(EARLIEST_HEIGHT - 1, &ChainFilter::All).await.unwrap();
        assert_eq!(floor.chains[1].record.input.hash, inputs[2].compute_hash());
        let settlement = cluster.client.fetch_settlement(EARLIEST_HEIGHT - 1).await.unwrap();
        assert_eq!(settlement.header(), floor.header.header());
    });
}

#[test]
fn a_validator_that_keeps_everything_supplies_inputs_by_number() {
    Simulation::run(5, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        for block_count in [0, 250, 1500, 0] {
            cluster.finalize_blocks(block_count).await;
            cluster.order_slot().await;
        }
        cluster.finalize_blocks(1).await;
        let mut reader = cluster.client.open_inputs(ROLLUP_INDEX, 0, cluster.get_record().input).await.unwrap();
        let mut numbers = Vec::new();
        for _ in 0..5 {
            numbers.extend(reader.next_page().await.unwrap().iter().map(|input| input.number));
        }
        assert_eq!(numbers, [1, 2, 3, 4]);
    });
}
