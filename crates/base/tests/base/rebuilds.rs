//! Validators that lose their disks while their peers prune.

use interlane_base::Config;
use interlane_network::Direction;
use interlane_primitives::Height;
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{GetBaseStatus, GetBlocks, ListSettlementSnapshots};
use interlane_wire::storage::GetRebuildHeight;

use crate::cluster::{Cluster, HOSTS};

/// With the headers that its proofs may cite, the rollup needs the blocks above height 1280.
const REBUILD_HEIGHT: Height = 1500;
const EARLIEST_HEIGHT: Height = 1281;

async fn restart_validator(cluster: &mut Cluster, index: usize, retention_ms: Option<u64>) {
    cluster.config = Config { retention_ms, ..Config::default() };
    cluster.start_validator(index).await;
    cluster.validators[&index].1.serve_calls(|_, GetRebuildHeight| std::future::ready(Ok(REBUILD_HEIGHT)));
    cluster.wait_until_ready().await;
}

/// Returns a cluster in which the validators with a retention have pruned all that the rollup does not need.
async fn start_pruned_cluster(simulation: Simulation, retentions_ms: [Option<u64>; 4]) -> Cluster {
    let mut keys = TestNetwork::new(1);
    (keys.genesis.parameters.proof_window, keys.genesis.parameters.max_unfinalized_blocks) = (100, 20);
    let mut cluster = Cluster::start_with(simulation, keys, Config::default()).await;
    for (index, retention_ms) in retentions_ms.into_iter().enumerate() {
        restart_validator(&mut cluster, index, retention_ms).await;
    }
    cluster.finalize_blocks(2100).await;
    cluster
}

async fn assert_holds_blocks_from(cluster: &Cluster, index: usize, expected_height: Height) {
    assert_eq!(cluster.call(index, &GetBaseStatus).await.unwrap().earliest_height, expected_height);
    let blocks = cluster.call(index, &GetBlocks { start_height: expected_height.max(1), count: 256 }).await.unwrap();
    assert_eq!(blocks.len(), 256);
}

#[test]
fn rebuilding_validators_in_turn_keeps_every_block_that_a_rollup_needs() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [Some(1); 4]).await;
        for index in [0, 1, 2, 3, 0] {
            simulation.wipe_disk(HOSTS[index]);
            restart_validator(&mut cluster, index, Some(1)).await;
            assert_holds_blocks_from(&cluster, index, EARLIEST_HEIGHT).await;
        }
    });
}

#[test]
fn rebuilt_validator_without_retention_copies_the_history_of_the_one_peer_that_has_it() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [None, None, Some(1), Some(1)]).await;
        assert_holds_blocks_from(&cluster, 2, EARLIEST_HEIGHT).await;
        simulation.wipe_disk(HOSTS[0]);
        // The entries from the only peer that has them arrive after the validator has compared the snapshots.
        let (runtime, start) = (simulation.runtime().clone(), simulation.runtime().now());
        cluster.validators[&1].1.intercept_requests(
            Direction::Outgoing,
            move |_, message: interlane_wire::log::BackfillMessage| {
                (runtime.now() - start > std::time::Duration::from_secs(4)).then_some(message)
            },
        );
        restart_validator(&mut cluster, 0, None).await;
        assert_holds_blocks_from(&cluster, 0, 0).await;
    });
}

#[test]
fn peer_that_hides_its_old_snapshots_cannot_make_a_rebuilt_validator_skip_needed_blocks() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [Some(1); 4]).await;
        cluster.validators[&1].1.intercept_responses::<ListSettlementSnapshots>(Direction::Outgoing, |_, snapshots| {
            Some(vec![snapshots[1]])
        });
        simulation.wipe_disk(HOSTS[0]);
        restart_validator(&mut cluster, 0, Some(1)).await;
        assert_holds_blocks_from(&cluster, 0, EARLIEST_HEIGHT).await;
    });
}
