//! Validators that lose their disks while their peers prune.

use std::sync::Arc;
use std::time::Duration;

use interlane_network::Direction;
use interlane_primitives::Height;
use interlane_runtime::simulation::{FileDamage, Simulation};
use interlane_validator::Config;
use interlane_wire::base::{
    CertifiedHeader, GetBaseStatus, GetBlocks, GetSettlementSnapshot, ListSettlementSnapshots, SnapshotInfo,
};
use interlane_wire::log::{GetLogEntries, LogEntry};
use interlane_wire::{Method, RequestError};
use parking_lot::Mutex;

use crate::cluster::{Cluster, HOSTS, TIMEOUT, follow_from_genesis};
use crate::recovery::halt_after_notarization;

/// The floor stops at the last step below this height.
const ARCHIVED_HEIGHT: Height = 1500;
pub const EARLIEST_HEIGHT: Height = 1281;

/// Runs `test` with each way of trusting a snapshot: by a header, and as before the first floor.
fn run_with_and_without_floor<F: Future<Output = ()> + 'static>(seed: u64, test: fn(Simulation, bool) -> F) {
    for hides_floor in [false, true] {
        Simulation::run(seed, move |simulation| test(simulation, hides_floor));
    }
}

pub async fn restart_validator(cluster: &mut Cluster, index: usize, retention_ms: Option<u64>) {
    cluster.config = Config { retention_ms, ..Config::default() };
    cluster.start_validator(index).await;
    cluster.wait_until_ready().await;
}

pub async fn start_cluster(simulation: Simulation, retentions_ms: [Option<u64>; 4]) -> Cluster {
    let mut cluster = Cluster::start_with_retention(simulation, Config::default()).await;
    cluster.set_max_archived_height(ARCHIVED_HEIGHT);
    for (index, retention_ms) in retentions_ms.into_iter().enumerate() {
        restart_validator(&mut cluster, index, retention_ms).await;
    }
    cluster
}

/// Returns a cluster in which the validators with a retention have pruned up to the floor.
async fn start_pruned_cluster(simulation: Simulation, retentions_ms: [Option<u64>; 4]) -> Cluster {
    let mut cluster = start_cluster(simulation, retentions_ms).await;
    cluster.finalize_blocks(2100).await;
    cluster
}

pub async fn assert_holds_blocks_from(cluster: &Cluster, index: usize, expected_height: Height) {
    assert_eq!(cluster.call(index, &GetBaseStatus).await.unwrap().earliest_height, expected_height);
    let blocks = cluster.call(index, &GetBlocks { start_height: expected_height.max(1), count: 256 }).await.unwrap();
    assert_eq!(blocks.len(), 256);
}

#[test]
fn rebuilding_validators_in_turn_keeps_every_block_that_a_rollup_needs() {
    run_with_and_without_floor(1, |simulation, hides_floor| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [Some(1); 4]).await;
        cluster.hides_floor = hides_floor;
        for index in [0, 1, 2, 3, 0] {
            simulation.wipe_disk(HOSTS[index]);
            restart_validator(&mut cluster, index, Some(1)).await;
            assert_holds_blocks_from(&cluster, index, EARLIEST_HEIGHT).await;
        }
    });
}

#[test]
fn rebuilt_validator_without_retention_copies_the_history_of_the_one_peer_that_has_it() {
    run_with_and_without_floor(2, |simulation, hides_floor| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [None, None, Some(1), Some(1)]).await;
        cluster.hides_floor = hides_floor;
        assert_holds_blocks_from(&cluster, 2, EARLIEST_HEIGHT).await;
        simulation.wipe_disk(HOSTS[0]);
        // The entries from the only peer that has them arrive after the validator has compared the snapshots.
        let (runtime, start) = (simulation.runtime().clone(), simulation.runtime().now());
        cluster.validators[&1].1.intercept_requests(
            Direction::Outgoing,
            move |_, message: interlane_wire::log::BackfillMessage| {
                (runtime.now() - start > Duration::from_secs(4)).then_some(message)
            },
        );
        restart_validator(&mut cluster, 0, None).await;
        assert_holds_blocks_from(&cluster, 0, 0).await;
    });
}

#[test]
fn peer_that_hides_its_old_snapshots_cannot_make_a_rebuilt_validator_skip_needed_blocks() {
    run_with_and_without_floor(3, |simulation, hides_floor| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [Some(1); 4]).await;
        cluster.hides_floor = hides_floor;
        cluster.validators[&1].1.intercept_responses::<ListSettlementSnapshots>(Direction::Outgoing, |_, snapshots| {
            Some(vec![snapshots[1]])
        });
        simulation.wipe_disk(HOSTS[0]);
        restart_validator(&mut cluster, 0, Some(1)).await;
        assert_holds_blocks_from(&cluster, 0, EARLIEST_HEIGHT).await;
    });
}

#[test]
fn log_floor_that_is_far_from_its_snapshot_is_refused() {
    run_with_and_without_floor(15, |simulation, hides_floor| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [Some(1); 4]).await;
        cluster.hides_floor = hides_floor;
        let mut floors = cluster.events.iter().filter_map(|event| {
            Some(CertifiedHeader { header: event.block.header.clone(), certificate: event.block.certificate.clone()? })
        });
        // No peer has the entries after the first, and the second skips entries that the snapshot needs.
        let false_floors = Arc::new(Mutex::new(vec![floors.next().unwrap(), floors.next_back().unwrap()]));
        simulation.wipe_disk(HOSTS[0]);
        cluster.start_validator(0).await;
        let shared = false_floors.clone();
        cluster.validators[&0].1.intercept_responses::<GetSettlementSnapshot>(
            Direction::Incoming,
            move |_, mut snapshot| {
                snapshot.log_floor = shared.lock().pop().unwrap_or(snapshot.log_floor);
                Some(snapshot)
            },
        );
        cluster.wait_until_ready().await;
        assert!(false_floors.lock().is_empty());
        assert_holds_blocks_from(&cluster, 0, EARLIEST_HEIGHT).await;
    });
}

async fn assert_first_validator_serves_certificates(cluster: &mut Cluster) {
    let simulation = cluster.simulation.clone();
    let entry_count = cluster.events.len();
    cluster.finalize_blocks(100).await;
    HOSTS[1..].iter().for_each(|host| simulation.kill_process(host));
    let mut feed = follow_from_genesis(&cluster.client);
    for expected in &cluster.events[..entry_count] {
        let block = simulation.runtime().timeout(TIMEOUT, feed.next()).await.unwrap().unwrap().block;
        assert!(block.certificate.is_some() || expected.block.certificate.is_none(), "{}", block.header.height);
    }
}

#[test]
fn rebuilt_validator_serves_the_certificates_of_the_entries_that_it_fetched_by_hash() {
    Simulation::run(4, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        cluster.finalize_blocks(1500).await;
        simulation.wipe_disk(HOSTS[0]);
        restart_validator(&mut cluster, 0, None).await;
        assert_first_validator_serves_certificates(&mut cluster).await;
    });
}

/// Returns a halted cluster. Validators 0 and 1 have pruned to different heights, both above the head of validator 2.
async fn halt_with_unequal_pruning(simulation: &Simulation) -> Cluster {
    let mut cluster = start_cluster(simulation.clone(), [Some(1), Some(40_000), Some(1), Some(1)]).await;
    cluster.finalize_blocks(300).await;
    simulation.kill_process(HOSTS[2]);
    cluster.set_max_archived_height(Height::MAX);
    let mut earliest_heights = [0; 2];
    while earliest_heights[1] <= EARLIEST_HEIGHT || earliest_heights[0] == earliest_heights[1] {
        cluster.finalize_blocks(64).await;
        for (index, height) in earliest_heights.iter_mut().enumerate() {
            *height = cluster.call(index, &GetBaseStatus).await.unwrap().earliest_height;
        }
    }
    simulation.kill_process(HOSTS[3]);
    cluster.validators.remove(&3);
    cluster
}

#[test]
fn validator_resumes_a_halted_log_from_the_snapshot_that_only_one_peer_has() {
    run_with_and_without_floor(5, |simulation, hides_floor| async move {
        let mut cluster = halt_with_unequal_pruning(&simulation).await;
        cluster.hides_floor = hides_floor;
        let expected_height = cluster.call(1, &GetBaseStatus).await.unwrap().earliest_height;
        // A shorter retention would let it prune up to the floor at once.
        restart_validator(&mut cluster, 2, Some(3_600_000)).await;
        assert_holds_blocks_from(&cluster, 2, expected_height).await;
    });
}

#[test]
fn forced_rejoin_resumes_a_pruned_log_whose_highest_certificate_is_a_notarization() {
    run_with_and_without_floor(14, |simulation, hides_floor| async move {
        let mut cluster = start_pruned_cluster(simulation, [Some(1); 4]).await;
        cluster.hides_floor = hides_floor;
        halt_after_notarization(&cluster, 110).await;
        cluster.start_all_validators().await;
    });
}

/// Restarts a pruned cluster in which validators 0 and 1 have lost their data, and only validator 2 has recent blocks.
async fn force_rejoin_with_one_current_survivor(
    simulation: &Simulation,
    stop_height: Height,
    hides_floor: bool,
) -> Cluster {
    let mut cluster = start_cluster(simulation.clone(), [Some(1); 4]).await;
    cluster.set_max_archived_height(Height::MAX);
    cluster.finalize_blocks(stop_height).await;
    simulation.kill_process(HOSTS[3]);
    // The log is pruned in whole sections.
    while cluster.call(2, &GetBaseStatus).await.unwrap().earliest_height < stop_height + 1500 {
        cluster.finalize_blocks(256).await;
    }
    // The floor then stays where it is after the rejoin.
    cluster.set_max_archived_height(0);
    cluster.finalize_blocks(60).await;
    HOSTS.iter().for_each(|host| simulation.kill_process(host));
    for host in &HOSTS[..2] {
        simulation.wipe_disk(host);
        simulation.start_process(host).open_key_directory().unwrap().write_file("force-rejoin", b"").unwrap();
    }
    cluster.hides_floor = hides_floor;
    for index in 0..HOSTS.len() {
        cluster.start_validator(index).await;
    }
    cluster
}

#[test]
fn forced_rejoin_resumes_a_pruned_log_although_one_survivor_is_older_than_the_retention() {
    // The stale survivor has pruned blocks itself only if it stops at the later height.
    for (stop_height, hides_floor) in [(100, false), (1500, false), (100, true), (1500, true)] {
        Simulation::run(16, |simulation| async move {
            let mut cluster = force_rejoin_with_one_current_survivor(&simulation, stop_height, hides_floor).await;
            let expected_height = cluster.call(2, &GetBaseStatus).await.unwrap().earliest_height;
            cluster.wait_until_ready().await;
            for index in 0..HOSTS.len() {
                assert_holds_blocks_from(&cluster, index, expected_height).await;
            }
        });
    }
}

#[test]
fn forced_rejoin_refuses_a_survivors_snapshot_that_another_peer_contradicts() {
    Simulation::run(17, |simulation| async move {
        let cluster = force_rejoin_with_one_current_survivor(&simulation, 100, true).await;
        let height = cluster.call(2, &GetBaseStatus).await.unwrap().earliest_height - 1;
        cluster.validators[&0].1.intercept_requests(Direction::Outgoing, |_, request: GetSettlementSnapshot| {
            panic!("validator 0 requests the contradicted snapshot at height {}", request.height)
        });
        let false_height = Arc::new(Mutex::new(height));
        let shared = false_height.clone();
        cluster.validators[&3].1.intercept_responses::<ListSettlementSnapshots>(Direction::Outgoing, move |_, _| {
            let height = *shared.lock();
            Some(vec![SnapshotInfo {
                height,
                log_index: height,
                hash: interlane_primitives::hash_settlement_snapshot(b"false"),
            }])
        });
        simulation.sleep(Duration::from_secs(60)).await;
        // No correct peer has reached this height.
        *false_height.lock() = cluster.validators[&2].0.get_head().height.next_multiple_of(256);
        simulation.sleep(Duration::from_secs(10)).await;
        assert!(cluster.validators[&0].0.get_head().height < height);
    });
}

#[test]
fn altered_snapshot_that_only_one_peer_lists_is_refused() {
    Simulation::run(6, |simulation| async move {
        let mut cluster = halt_with_unequal_pruning(&simulation).await;
        let height = cluster.call(1, &GetBaseStatus).await.unwrap().earliest_height - 1;
        let (liar, request) = (cluster.validators[&1].1.clone(), GetSettlementSnapshot { height });
        let mut snapshot = cluster.validators[&0].1.call(liar.node_id(), &request, TIMEOUT).await.unwrap();
        let mut state = snapshot.state.to_vec();
        *state.last_mut().unwrap() = 1;
        interlane_settlement::Settlement::decode_snapshot(&state).unwrap();
        let hash = interlane_primitives::hash_settlement_snapshot(&state);
        snapshot.state = state.into();
        liar.divert_calls(move |_, request: GetSettlementSnapshot| {
            (request.height == height).then(|| std::future::ready(Ok(snapshot.clone())))
        });
        liar.intercept_responses::<ListSettlementSnapshots>(Direction::Outgoing, move |_, mut snapshots| {
            snapshots[0].hash = hash;
            Some(snapshots)
        });
        cluster.hides_floor = true;
        cluster.start_validator(2).await;
        simulation.sleep(Duration::from_secs(10)).await;
        assert!(cluster.validators[&2].0.get_head().height < height);

        // With a floor, the other peer's snapshot is enough.
        let expected_height = cluster.call(0, &GetBaseStatus).await.unwrap().earliest_height;
        cluster.hides_floor = false;
        restart_validator(&mut cluster, 2, Some(3_600_000)).await;
        assert!(cluster.call(2, &GetBaseStatus).await.unwrap().earliest_height > height + 1);
        assert!(cluster.call(2, &GetBaseStatus).await.unwrap().earliest_height <= expected_height);
    });
}

#[test]
fn validator_without_retention_keeps_its_blocks_after_an_outage_beyond_the_retention_of_its_peers() {
    run_with_and_without_floor(7, |simulation, hides_floor| async move {
        let mut cluster = start_cluster(simulation.clone(), [None, Some(1), Some(1), Some(1)]).await;
        cluster.hides_floor = hides_floor;
        cluster.finalize_blocks(300).await;
        simulation.kill_process(HOSTS[0]);
        cluster.finalize_blocks(900).await;
        cluster.finalize_blocks(1000).await;
        for _ in 0..2 {
            restart_validator(&mut cluster, 0, None).await;
            assert_holds_blocks_from(&cluster, 0, EARLIEST_HEIGHT).await;
            assert_eq!(cluster.call(0, &GetBlocks { start_height: 1, count: 256 }).await.unwrap().len(), 256);
        }
    });
}

#[test]
fn rebuilt_validator_fetches_the_history_that_it_skipped_while_its_only_source_was_away() {
    Simulation::run(8, |simulation| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [None, None, Some(1), Some(1)]).await;
        simulation.wipe_disk(HOSTS[0]);
        simulation.set_link_blocked(HOSTS[1], HOSTS[0], true);
        cluster.config = Config::default();
        cluster.start_validator(0).await;
        cluster.finalize_blocks(900).await;
        assert_holds_blocks_from(&cluster, 0, EARLIEST_HEIGHT).await;

        simulation.heal_partitions();
        let (validator, network) = cluster.validators[&0].clone();
        let health = network.runtime().disk_health();
        simulation.wait_until(TIMEOUT, || health.get_damage().is_some() || validator.get_readiness().is_ok()).await;
        assert!(health.get_damage().is_some(), "the validator is ready without the first blocks");
        // A node's disk monitor takes this step.
        let directory = simulation.start_process(HOSTS[0]).open_data_directory().unwrap();
        assert!(interlane_consensus::has_unpruned_log(&directory).unwrap());
        for name in ["store", "base"] {
            directory.move_entry(name, &directory, &format!("old-{name}")).unwrap();
        }
        restart_validator(&mut cluster, 0, None).await;
        assert_holds_blocks_from(&cluster, 0, 0).await;
    });
}

#[test]
fn validator_that_has_skipped_history_stays_unready_after_a_restart_until_every_peer_has_answered() {
    Simulation::run(9, |simulation| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [None, Some(1), Some(1), Some(1)]).await;
        simulation.wipe_disk(HOSTS[0]);
        let silent_peer = cluster.validators[&1].1.clone();
        silent_peer.intercept_requests(Direction::Incoming, |_, _: GetLogEntries| None);
        cluster.config = Config::default();
        for _ in 0..2 {
            cluster.start_validator(0).await;
            cluster.finalize_blocks(600).await;
            assert!(cluster.validators[&0].0.get_readiness().unwrap_err().contains("may hold"));
        }
        restart_validator(&mut cluster, 1, Some(1)).await;
        simulation.kill_process(HOSTS[1]);
        cluster.validators.remove(&1);
        restart_validator(&mut cluster, 0, None).await;
    });
}

#[test]
fn validator_is_ready_among_peers_that_cannot_be_asked_for_certificates_and_asks_after_their_upgrade() {
    Simulation::run(10, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        cluster.finalize_blocks(1500).await;
        let refusal = RequestError::Unavailable(format!("method {} has no Call handler", GetLogEntries::ID));
        for (_, network) in cluster.validators.values() {
            let refusal = refusal.clone();
            network.serve_calls(move |_, _: GetLogEntries| std::future::ready(Err(refusal.clone())));
        }
        simulation.wipe_disk(HOSTS[0]);
        for index in [0, 1, 2] {
            restart_validator(&mut cluster, index, None).await;
        }
        assert_first_validator_serves_certificates(&mut cluster).await;
    });
}

#[test]
fn certificates_that_are_cut_from_an_old_section_are_restored() {
    Simulation::run(11, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        cluster.finalize_blocks(1500).await;
        simulation.kill_process(HOSTS[0]);
        let path = "data/log-v1/archive-certificates-values.0000000000000000";
        simulation.damage_file(HOSTS[0], path, &FileDamage::Truncate { offset: 3001 });
        restart_validator(&mut cluster, 0, None).await;
        let request = GetLogEntries { indexes: Vec::from_iter(768..1024), includes_blocks: false };
        let call_validator =
            |index: usize| cluster.validators[&2].1.call(cluster.keys.validators[index].id(), &request, TIMEOUT);
        let count_certificates = |entries: Vec<LogEntry>| entries.iter().flat_map(|entry| &entry.certificate).count();
        let expected = count_certificates(call_validator(1).await.unwrap());
        assert!(expected > 200 && count_certificates(call_validator(0).await.unwrap()) >= expected);
    });
}

#[test]
fn snapshot_that_takes_longer_than_its_timeout_arrives_over_a_narrow_link() {
    run_with_and_without_floor(12, |simulation, hides_floor| async move {
        let mut cluster = start_pruned_cluster(simulation.clone(), [Some(1); 4]).await;
        cluster.hides_floor = hides_floor;
        const PADDING_BYTES: usize = 10 << 20;
        for (_, network) in cluster.validators.values() {
            network.intercept_responses::<GetSettlementSnapshot>(Direction::Outgoing, |_, mut snapshot| {
                snapshot.state = [&vec![0; PADDING_BYTES][..], &snapshot.state].concat().into();
                Some(snapshot)
            });
        }
        simulation.wipe_disk(HOSTS[0]);
        simulation.set_bandwidth(HOSTS[0], Some(10_000_000));
        cluster.start_validator(0).await;
        cluster.validators[&0].1.intercept_responses::<GetSettlementSnapshot>(
            Direction::Incoming,
            |_, mut snapshot| {
                snapshot.state = snapshot.state.slice(PADDING_BYTES..);
                Some(snapshot)
            },
        );
        cluster.wait_until_ready().await;
        assert_holds_blocks_from(&cluster, 0, EARLIEST_HEIGHT).await;
    });
}
