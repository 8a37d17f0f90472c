//! Four validators that are also the storage group, and a driver that acts as the sequencer and the verifiers.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use interlane_availability::{Config, Handle, certify_batches, fetch_snapshot_listing};
use interlane_follower::{BaseClient, ViewWatch};
use interlane_merkle::MountainRange;
use interlane_network::{Direction, Network};
use interlane_primitives::{
    ApprovedChange, Attestation, Batch, BatchInfo, Bytes, ChainId, ChainIndex, Commitment, CommitmentReport,
    FlowReport, Genesis, Hash, Hashable, Height, HistoryClaim, HistoryPolicy, HistorySignal, Manifest, NodeId, NodeKey,
    Registry, RegistryChange, RegistryOperation, RulesSchedule, RulesVersion, Signed, Slot, SlotEntry, SnapshotId,
    Usage, codec, hash_flows,
};
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{ChainFilter, PostAttestation, PostChange, PostHistorySignals, PostSlots};
use interlane_wire::storage::{GetBatches, SnapshotDescriptor, UploadBatches};

pub const CHAIN: ChainId = ChainId(TestNetwork::LEDGER.0 + 1);
pub const TIMEOUT: Duration = Duration::from_secs(20);
pub const MAINTENANCE_DELAY: Duration = Duration::from_secs(3);

pub struct Group {
    pub simulation: Simulation,
    pub keys: TestNetwork,
    pub sequencer: Network,
    pub members: Vec<NodeId>,
    pub config: Config,
    pub base_config: interlane_validator::Config,
    /// The batches that an earlier release has pruned. No member that starts from now on supplies them.
    pub pruned_batches: Vec<Batch>,
    /// The newest endpoint of each member, by index.
    networks: Mutex<BTreeMap<usize, Network>>,
    verifiers: Vec<Network>,
    base: Option<ViewWatch>,
}

impl Group {
    /// Each segment holds one write, so every test crosses segment boundaries. The second rollup stays idle.
    pub async fn start(simulation: Simulation, retention_ms: Option<u64>) -> Self {
        Self::start_with_lifetime(simulation, retention_ms, 20).await
    }

    /// Like [`Self::start`], with certificates that are valid for `certificate_lifetime` blocks.
    pub async fn start_with_lifetime(
        simulation: Simulation,
        retention_ms: Option<u64>,
        certificate_lifetime: u64,
    ) -> Self {
        let alter = |genesis: &mut Genesis| genesis.parameters.certificate_lifetime = certificate_lifetime;
        Self::start_with_genesis(simulation, retention_ms, alter).await
    }

    /// Like [`Self::start`], on a network with the shortest retention. The validators keep everything.
    pub async fn start_with_floor(simulation: Simulation, retention_ms: Option<u64>) -> Self {
        let policy = HistoryPolicy { retention_ms: Some(1), snapshot_interval_ms: 1, ..HistoryPolicy::default() };
        Self::start_with_genesis(simulation, retention_ms, |genesis| genesis.registry.rules.history = policy).await
    }

    /// Like [`Self::start`], on a network that an earlier release may have pruned.
    pub async fn start_before_activation(simulation: Simulation, retention_ms: Option<u64>) -> Self {
        let rules = RulesSchedule::from_genesis_version(RulesVersion::V3);
        Self::start_with_genesis(simulation, retention_ms, |genesis| genesis.registry.rules = rules).await
    }

    /// Like [`Self::start`], with the genesis after `alter`.
    pub async fn start_with_genesis(
        simulation: Simulation,
        retention_ms: Option<u64>,
        alter: impl FnOnce(&mut Genesis),
    ) -> Self {
        let mut keys = TestNetwork::new(2);
        keys.genesis.parameters.leader_timeout = u64::MAX;
        keys.genesis.parameters.certificate_lifetime = 20;
        keys.genesis.parameters.verifier_change_delay = 10;
        // Commitments never delay a batch here.
        keys.genesis.parameters.max_uncommitted.bytes = 256 << 20;
        alter(&mut keys.genesis);
        let mut group = Self {
            sequencer: Network::from_genesis(simulation.runtime(), &keys.genesis, Some(keys.sequencers[0].clone())),
            members: keys.genesis.validators.clone(),
            simulation,
            keys,
            config: Config { retention_ms, segment_size_bytes: 1, ..Config::default() },
            base_config: Default::default(),
            pruned_batches: Vec::new(),
            networks: Mutex::default(),
            verifiers: Vec::new(),
            base: None,
        };
        group.verifiers = group.keys.verifiers.iter().map(|key| group.connect_as(key)).collect();
        let mut handles = Vec::new();
        for index in 0..group.members.len() {
            handles.push(group.start_member(index).await);
        }
        let client = BaseClient::new(&group.sequencer, &group.keys.genesis).unwrap();
        group.base = Some(client.watch_latest(ChainFilter::All).await);
        group.simulation.wait_until(TIMEOUT, || handles.iter().all(|handle| handle.get_readiness().is_ok())).await;
        group
    }

    pub async fn start_member(&self, index: usize) -> Handle {
        self.start_prepared_member(index, |_| {}).await
    }

    /// Calls `prepare` with the member's network before the member starts.
    pub async fn start_prepared_member(&self, index: usize, prepare: impl FnOnce(&Network)) -> Handle {
        let (runtime, genesis) =
            (self.simulation.start_process(&format!("base-{index}")), Arc::new(self.keys.genesis.clone()));
        let network = Network::from_genesis(&runtime, &genesis, Some(self.keys.validators[index].clone()));
        if let pruned @ [_, ..] = &self.pruned_batches[..] {
            let pruned = pruned.to_vec();
            network.intercept_responses::<GetBatches>(Direction::Outgoing, move |_, batches| {
                Some(batches.into_iter().map(|batch| batch.filter(|batch| !pruned.contains(batch))).collect())
            });
        }
        self.networks.lock().unwrap().insert(index, network.clone());
        prepare(&network);
        network.listen(&format!("base-{index}:1")).unwrap();
        interlane_validator::start(&network, genesis.clone(), self.base_config.clone()).await.unwrap();
        interlane_availability::start(&network, genesis, self.config.clone()).unwrap()
    }

    pub async fn restart_member(&self, index: usize) {
        let handle = self.start_member(index).await;
        self.simulation.wait_until(TIMEOUT, || handle.get_readiness().is_ok()).await;
    }

    /// Restarts a member, and waits until it lacks nothing but the invented snapshots of [`Self::certify_snapshot`].
    pub async fn restore_batches(&self, index: usize) {
        let handle = self.start_member(index).await;
        self.simulation.wait_until(TIMEOUT, || has_all_batches(&handle)).await;
    }

    /// Records an invented snapshot of block `block_number` of [`CHAIN`] at the next snapshot height, and returns that height.
    pub async fn certify_snapshot(&self, block_number: u64) -> Height {
        let base = self.base.as_ref().unwrap();
        let base_height = (base.get_view().head().header.height + 5).next_multiple_of(256);
        let height =
            base.wait_until(|view| view.finalized().header.height >= base_height).await.finalized().header.height;
        let snapshot = SnapshotId { chain: ChainIndex(1), base_height, block_number, manifest_hash: Hash::ZERO };
        for network in self.networks.lock().unwrap().values() {
            let signal =
                network.key().sign(self.keys.id(), HistorySignal { claim: HistoryClaim::Snapshot(snapshot), height });
            network.broadcast(&self.keys.genesis.validators, &PostHistorySignals(vec![signal]));
        }
        base_height
    }

    /// Waits until the floor has reached `height`, and members have had time to prune.
    pub async fn wait_for_floor(&self, height: Height) {
        let get_floor_height = || self.base.as_ref().unwrap().get_view().finalized().header.get_floor_height();
        self.simulation.wait_until(3 * TIMEOUT, || get_floor_height() >= height).await;
        self.simulation.sleep(MAINTENANCE_DELAY).await;
    }

    pub fn get_finalized_registry(&self) -> Arc<Registry> {
        self.base.as_ref().unwrap().get_view().finalized().registry.clone()
    }

    pub fn connect_as(&self, key: &NodeKey) -> Network {
        Network::from_genesis(self.simulation.runtime(), &self.keys.genesis, Some(key.clone()))
    }

    pub fn create_upload(&self, batch: &Batch) -> UploadBatches {
        let usage = Usage { bytes: batch.0.len() as u64, gas: 1 };
        let batches = vec![BatchInfo { chain: CHAIN, digest: batch.compute_hash(), usage, min_anchor: 0 }];
        let expiry_height = self.base.as_ref().unwrap().get_view().head().header.height
            + self.keys.genesis.parameters.certificate_lifetime;
        UploadBatches { manifest: Manifest { storage_group: 0, expiry_height, batches }, batches: vec![batch.clone()] }
    }

    /// Makes `batch` the next block of [`CHAIN`], attests to it, and returns the finalized height that holds it.
    pub async fn order_batch(&self, batch: &Batch) -> Height {
        let height = self.order_uncommitted_batch(&self.create_upload(batch)).await;
        let view = self.base.as_ref().unwrap().get_view();
        let record = view.get_record(view.registry().find_chain(CHAIN).unwrap().0).unwrap();
        let flows = FlowReport { summary: Default::default(), first_release_index: 0, releases: Vec::new() };
        let flow_hash = hash_flows(&MountainRange::default().compute_head(), flows.summary.compute_hash(&[]));
        let commitment = Commitment {
            block_number: record.input.number,
            input_hash: record.input.hash,
            flow_hash,
            ..record.commitment
        };
        for verifier in &self.verifiers {
            let attestation =
                verifier.key().sign(self.keys.id(), Attestation { commitment_hashes: vec![commitment.compute_hash()] });
            let reports = vec![CommitmentReport { commitment, totals: Vec::new(), flows: Some(flows.clone()) }];
            verifier.broadcast(
                &self.keys.genesis.validators,
                &PostAttestation { attestation: attestation.into(), reports },
            );
        }
        height
    }

    /// Applies a change of the registry, and waits until it is in effect and finalized.
    pub async fn change_registry(&self, operation: RegistryOperation) {
        let registry = self.base.as_ref().unwrap().get_view().registry().clone();
        let change = RegistryChange { sequence: registry.change_count, operations: vec![operation] };
        // New verifiers of a frozen rollup need the validators' approval too.
        let validators = self.keys.validators.iter().filter(|_| !registry.rules.freezes.is_empty());
        let signers = self.keys.governors.iter().chain(validators);
        let signatures = signers.map(|key| key.sign_hash(self.keys.id(), change.compute_hash())).collect();
        let expected_count = registry.change_count + 1;
        self.sequencer.broadcast(&self.members, &PostChange(ApprovedChange { change, signatures }));
        let is_applied = || {
            let registry = self.base.as_ref().unwrap().get_view().finalized().registry.clone();
            registry.change_count == expected_count && registry.scheduled.is_empty()
        };
        self.simulation.wait_until(TIMEOUT, is_applied).await;
    }

    /// Makes the batch of `upload` the next block of its chain, and returns the finalized height that holds it.
    pub async fn order_uncommitted_batch(&self, upload: &UploadBatches) -> Height {
        let (network, base) = (&self.sequencer, self.base.as_ref().unwrap());
        let certificate = certify_batches(network, &self.members, upload).await.unwrap();
        let entries = vec![SlotEntry { certificate: Arc::new(certificate), batch_indexes: vec![0] }];
        let head = base.get_view().head().header.clone();
        let slot = Slot::sign(
            network.key(),
            network.network_id(),
            head.epoch.id,
            &head.slot_tip,
            head.timestamp_ms,
            head.get_finalized(),
            entries,
        );
        network.broadcast(&self.keys.genesis.validators, &PostSlots(vec![Arc::new(slot)]));
        let finality = base.wait_until(|view| view.finalized().header.slot_tip.number > head.slot_tip.number);
        network.runtime().timeout(TIMEOUT, finality).await.unwrap().finalized().header.height
    }

    pub async fn has_batch(&self, member_index: usize, batch: &Batch) -> bool {
        let request = GetBatches(vec![batch.compute_hash()]);
        self.sequencer.call(self.members[member_index], &request, TIMEOUT).await.unwrap() == [Some(batch.clone())]
    }

    /// Gives each member in turn the files that an earlier release has for an upload of `key`, and restarts it.
    pub async fn store_legacy_snapshot(&self, key: &NodeKey, height: Height, block_number: u64) {
        let chunks = create_chunks(block_number);
        let chunk_hashes = Vec::from_iter(chunks.iter().map(|chunk| SnapshotDescriptor::hash_chunk(chunk)));
        let descriptor = key
            .sign(self.keys.id(), SnapshotDescriptor { chain: CHAIN, base_height: height, block_number, chunk_hashes });
        for index in 0..self.members.len() {
            let directory =
                self.simulation.start_process(&format!("base-{index}")).open_directory("stored-snapshots").unwrap();
            for (hash, chunk) in descriptor.value.chunk_hashes.iter().zip(&chunks) {
                directory.open_subdirectory(&CHAIN.to_string()).unwrap().write_file(&hash.to_string(), chunk).unwrap();
            }
            let (signer, bytes) = (key.id(), codec::encode_versioned(1, &descriptor));
            directory.write_file(&format!("{CHAIN}-{signer}"), &bytes).unwrap();
            directory
                .open_subdirectory("older")
                .unwrap()
                .write_file(&format!("{CHAIN}-{height}-{signer}"), &bytes)
                .unwrap();
            // The next start lists the descriptors again.
            directory.remove_manifest("descriptors.v1").unwrap();
            self.restart_member(index).await;
        }
    }
}

/// Returns the newest snapshots of earlier releases that any of `members` lists.
pub async fn list_snapshots(network: &Network, members: &[NodeId], chain: ChainId) -> Vec<Signed<SnapshotDescriptor>> {
    fetch_snapshot_listing(network, members, chain)
        .await
        .snapshots
        .into_iter()
        .map(|listed| listed.descriptor)
        .collect()
}

/// Returns whether `member` is ready, or lacks only a certified snapshot, which is the last condition of its readiness.
pub fn has_all_batches(member: &Handle) -> bool {
    member.get_readiness().err().is_none_or(|reason| reason.contains("lacks the snapshot"))
}

pub fn create_batch(seed: u8) -> Batch {
    Batch(vec![seed; 100].into())
}

pub fn create_chunks(block_number: u64) -> Vec<Bytes> {
    vec![Bytes::from_static(b"unchanged"), format!("state {block_number}").into()]
}
