//! Which of a node's retention settings reach its batch storage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_availability::{fetch_older_snapshot_listing, upload_snapshot};
use interlane_execution::Allocation;
use interlane_launcher::{NodeSetup, Services, Settings};
use interlane_network::Network;
use interlane_primitives::{Bytes, Height};
use interlane_rpc_types::Role;
use interlane_runtime::simulation::{START_TIME_MS, Simulation};
use interlane_settlement::testing::TestNetwork;
use interlane_wire::storage::SnapshotDescriptor;

/// Starts validators with the TOML `settings`, uploads a snapshot every second for 12 s without announcing a retention,
/// and returns the ages in milliseconds of the older snapshots that they keep.
fn list_snapshot_ages(settings: &str) -> Vec<u64> {
    let settings: Settings = toml::from_str(settings).unwrap();
    Simulation::run(1, |simulation| async move {
        let mut keys = TestNetwork::new(1);
        keys.genesis.timestamp_ms = START_TIME_MS;
        keys.genesis.registry.chains[0].genesis = Allocation::default().compute_genesis().unwrap();
        let (genesis, mut nodes) = (Arc::new(keys.genesis.clone()), Vec::new());
        for (index, key) in keys.validators.iter().enumerate() {
            let runtime = simulation.start_process(&format!("base-{index}"));
            let network = Network::from_genesis(&runtime, &genesis, Some(key.clone()));
            network.listen(&format!("base-{index}:1")).unwrap();
            let allocations = Arc::new(|_| Ok(Allocation::default()));
            let (genesis, settings) = (genesis.clone(), settings.clone());
            let setup = NodeSetup { role: Role::Base, network, genesis, allocations, settings };
            nodes.push(Services::start(&setup).await.unwrap());
        }
        let is_ready = || nodes.iter().all(|node| node.get_readiness().is_ok());
        simulation.wait_until(Duration::from_secs(60), is_ready).await;

        let verifier = Network::from_genesis(simulation.runtime(), &genesis, Some(keys.verifiers[0].clone()));
        let (chain, chunk) = (genesis.registry.chains[1].id, Bytes::from_static(b"state"));
        let chunks = BTreeMap::from([(SnapshotDescriptor::hash_chunk(&chunk), chunk)]);
        let mut base_height: Height = 0;
        for _ in 0..12 {
            simulation.sleep(Duration::from_secs(1)).await;
            base_height = nodes[0].validator.as_ref().unwrap().get_head().height;
            let chunk_hashes = chunks.keys().copied().collect();
            let descriptor = SnapshotDescriptor { chain, base_height, block_number: 0, chunk_hashes };
            upload_snapshot(&verifier, &genesis.validators, descriptor, &chunks).await.unwrap();
        }
        let listed = fetch_older_snapshot_listing(&verifier, &genesis.validators, chain).await.snapshots;
        let heights = listed.into_iter().map(|listed| listed.descriptor.value.base_height);
        heights.map(|height| (base_height - height) * genesis.parameters.block_time_ms).collect()
    })
}

#[test]
fn storage_keeps_older_snapshots_for_the_retention_of_the_rollup_nodes() {
    for settings in ["rollup.retention_ms = 4000", "retention_ms = 4000\nstorage.retention_ms = 3600000"] {
        let ages = list_snapshot_ages(settings);
        assert!(ages.iter().any(|age_ms| (4_000..=8_000).contains(age_ms)), "{settings}: {ages:?}");
    }
    assert_eq!(list_snapshot_ages(""), [0; 0]);
}
