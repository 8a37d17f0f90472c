//! The validators, a verified feed of their chain, and the operations that the tests post.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use interlane_follower::{BaseClient, BaseEvent, BaseFeed, BaseView};
use interlane_network::{Direction, Network, NetworkError};
use interlane_primitives::{
    Attestation, BatchInfo, Block, ChainId, ChainIndex, ChainRecord, Commitment, CommitmentReport, Fault, FaultRequest,
    Hash, Hashable, Header, HistoryClaim, HistoryPolicy, HistorySignal, InputContent, NodeId, NodeKey, RulesVersion,
    Slot, Usage,
};
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_validator::{Config, Handle};
use interlane_wire::Method;
use interlane_wire::base::{
    ChainFilter, GetBlocks, GetHistoryTable, PostAttestation, PostFault, PostHistorySignals, PostSlots,
};
use parking_lot::Mutex;

pub const HOSTS: [&str; 4] = ["base-0", "base-1", "base-2", "base-3"];
pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const ROLLUP: ChainId = ChainId(TestNetwork::LEDGER.0 + 1);
pub const ROLLUP_INDEX: ChainIndex = ChainIndex(1);

pub struct Cluster {
    pub simulation: Simulation,
    pub keys: TestNetwork,
    pub config: Config,
    pub validators: BTreeMap<usize, (Handle, Network)>,
    /// An endpoint with no role.
    pub network: Network,
    pub client: BaseClient,
    pub feed: BaseFeed,
    /// Every event of `feed` so far.
    pub events: Vec<BaseEvent>,
    /// Makes the validators that start from now on join as before the first floor, when no header vouches for a snapshot.
    pub hides_floor: bool,
    /// The highest height that the archiver of [`Self::start_with_retention`] signals.
    pub max_archived_height: Arc<AtomicU64>,
    fault_count: u64,
    signer_networks: Mutex<BTreeMap<NodeId, Network>>,
}

impl Cluster {
    pub async fn start(simulation: Simulation) -> Self {
        Self::start_with(simulation, TestNetwork::new(2), Config::default()).await
    }

    pub async fn start_with(simulation: Simulation, mut keys: TestNetwork, config: Config) -> Self {
        // The tests post few slots, and an epoch must end only when they end it.
        keys.genesis.parameters.leader_timeout = 1_000_000;
        let network = Network::from_genesis(simulation.runtime(), &keys.genesis, None);
        let client = BaseClient::new(&network, &keys.genesis).unwrap();
        let feed = follow_from_genesis(&client);
        let (validators, events, signer_networks) = Default::default();
        let mut cluster = Self {
            simulation,
            keys,
            config,
            validators,
            network,
            client,
            feed,
            events,
            hides_floor: false,
            max_archived_height: Arc::default(),
            fault_count: 0,
            signer_networks,
        };
        cluster.start_all_validators().await;
        cluster
    }

    /// Starts a network with the shortest retention, whose floor stops at `max_archived_height`.
    pub async fn start_with_retention(simulation: Simulation, config: Config) -> Self {
        let mut keys = TestNetwork::new(1);
        (keys.genesis.parameters.proof_window, keys.genesis.parameters.max_unfinalized_blocks) = (100, 20);
        keys.genesis.registry.rules.history = HistoryPolicy {
            retention_ms: Some(1),
            snapshot_interval_ms: 1,
            archivers: vec![keys.operator.id()],
            archive_threshold: 1,
        };
        let cluster = Self::start_with(simulation, keys, config).await;
        let (network, client) = (cluster.get_network(&cluster.keys.operator), cluster.client.clone());
        let max_height = cluster.max_archived_height.clone();
        cluster.simulation.runtime().spawn(async move {
            loop {
                network.runtime().sleep(Duration::from_secs(1)).await;
                let Ok((finalized, _)) = client.fetch_history(0).await else { continue };
                let height = finalized.block().height;
                let claim = HistoryClaim::Archive(height.min(max_height.load(Ordering::Relaxed)));
                let signal = network.key().sign(network.network_id(), HistorySignal { claim, height });
                network.broadcast(&client.get_validators(), &PostHistorySignals(vec![signal]));
            }
        });
        cluster
    }

    pub fn set_max_archived_height(&self, height: u64) {
        self.max_archived_height.store(height, Ordering::Relaxed);
    }

    pub async fn start_all_validators(&mut self) {
        for index in 0..HOSTS.len() {
            self.start_validator(index).await;
        }
        self.wait_until_ready().await;
    }

    pub async fn start_validator(&mut self, index: usize) {
        let network = self.start_endpoint(HOSTS[index], &self.keys.validators[index]);
        if self.hides_floor {
            network.intercept_responses::<GetHistoryTable>(Direction::Incoming, |_, mut proof| {
                proof.finality.headers.clear();
                Some(proof)
            });
        }
        let handle =
            interlane_validator::start(&network, Arc::new(self.keys.genesis.clone()), self.config.clone()).await;
        self.validators.insert(index, (handle.unwrap(), network));
    }

    /// Starts a process on `host` that listens at the registered address of `key`.
    pub fn start_endpoint(&self, host: &str, key: &NodeKey) -> Network {
        let network =
            Network::from_genesis(&self.simulation.start_process(host), &self.keys.genesis, Some(key.clone()));
        network.listen(&self.keys.genesis.registry.addresses[&key.id()]).unwrap();
        network
    }

    /// Waits until every validator is ready, and the feed has reached their head.
    pub async fn wait_until_ready(&mut self) {
        let handles: Vec<_> = self.validators.values().map(|(handle, _)| handle.clone()).collect();
        self.simulation.wait_until(TIMEOUT, || handles.iter().all(|handle| handle.get_readiness().is_ok())).await;
        let log_index = handles[0].get_head().log_index;
        self.wait_until(|view| view.head().header.log_index > log_index).await;
    }

    pub async fn wait_until(&mut self, condition: impl Fn(&BaseView) -> bool) {
        let follow = async {
            while !condition(self.feed.view()) {
                self.events.push(self.feed.next().await.unwrap());
            }
        };
        self.simulation.runtime().timeout(TIMEOUT, follow).await.unwrap();
    }

    /// Waits until `count` blocks above the head are finalized.
    pub async fn finalize_blocks(&mut self, count: u64) {
        let height = self.feed.view().head().header.height + count;
        self.wait_until(|view| view.finalized().header.height >= height).await;
    }

    pub async fn call<M: Method>(&self, index: usize, request: &M) -> Result<M::Response, NetworkError> {
        self.network.call(self.keys.validators[index].id(), request, Duration::from_secs(1)).await
    }

    pub fn broadcast<M: Method<Response = ()>>(&self, request: &M) {
        self.network.broadcast(&self.keys.genesis.validators, request);
    }

    pub fn post_fault(&mut self, fault: Fault) {
        self.fault_count += 1;
        self.broadcast(&PostFault(
            self.keys.fault_key.sign(self.keys.id(), FaultRequest { sequence: self.fault_count, fault }),
        ));
    }

    /// Requests a reorg, and waits for its block.
    pub async fn cause_reorg(&mut self, depth: u64) {
        let count_dropped = |view: &BaseView| view.head().header.log_index - view.head().header.height;
        let expected = count_dropped(self.feed.view()) + depth;
        self.post_fault(Fault::Reorg { depth });
        self.wait_until(|view| count_dropped(view) == expected).await;
    }

    /// Returns the leader's next slot, with one batch of the first rollup that `tag` distinguishes.
    pub fn create_slot(&self, tag: u8) -> Arc<Slot> {
        let head = &self.feed.view().head().header;
        let leader = self.keys.sequencers.iter().find(|key| key.id() == head.epoch.leader).unwrap();
        let batch = BatchInfo {
            chain: ROLLUP,
            digest: Hash::repeat_byte(tag),
            usage: Usage { bytes: 1, gas: 1 },
            min_anchor: 0,
        };
        let entries = vec![self.keys.certify_batches(vec![batch], head.height + 100)];
        let anchor = head.get_finalized();
        Arc::new(Slot::sign(leader, self.keys.id(), head.epoch.id, &head.slot_tip, head.timestamp_ms, anchor, entries))
    }

    /// Posts the next slot, and waits until the head has it.
    pub async fn order_slot(&mut self) -> Arc<Slot> {
        let slot = self.create_slot(0);
        self.broadcast(&PostSlots(vec![slot.clone()]));
        self.wait_until(|view| view.head().header.slot_tip.number == slot.header.value.number).await;
        slot
    }

    pub fn get_record(&self) -> ChainRecord {
        *self.feed.view().get_record(ROLLUP_INDEX).unwrap()
    }

    /// Returns a result for all of the first rollup's input.
    pub fn create_report(&self, outbox_root: Hash) -> CommitmentReport {
        let ChainRecord { input, commitment, .. } = self.get_record();
        let commitment = Commitment { block_number: input.number, input_hash: input.hash, outbox_root, ..commitment };
        CommitmentReport::without_flows(
            commitment,
            RulesVersion::NEWEST,
            &interlane_merkle::MountainRange::default().compute_head(),
        )
    }

    pub fn attest_report(&self, key: &NodeKey, report: &CommitmentReport) -> PostAttestation {
        let attestation = Attestation { commitment_hashes: vec![report.commitment.compute_hash()] };
        PostAttestation { attestation: Arc::new(key.sign(self.keys.id(), attestation)), reports: vec![report.clone()] }
    }

    /// Returns an endpoint that authenticates as `key`.
    pub fn get_network(&self, key: &NodeKey) -> Network {
        let validator =
            self.validators.values().map(|(_, network)| network).find(|network| network.node_id() == key.id());
        let create_network = || Network::from_genesis(self.simulation.runtime(), &self.keys.genesis, Some(key.clone()));
        validator
            .cloned()
            .unwrap_or_else(|| self.signer_networks.lock().entry(key.id()).or_insert_with(create_network).clone())
    }

    /// Has the verifier `key` attest to `report`.
    pub fn post_report(&self, key: &NodeKey, report: &CommitmentReport) {
        self.get_network(key).broadcast(&self.keys.genesis.validators, &self.attest_report(key, report));
    }

    /// Has two verifiers attest to `outbox_root`, and waits until the head has that commitment.
    pub async fn commit_root(&mut self, outbox_root: Hash) -> Commitment {
        let report = self.create_report(outbox_root);
        self.keys.verifiers[1..].iter().for_each(|key| self.post_report(key, &report));
        self.wait_until(|view| view.get_record(ROLLUP_INDEX).unwrap().commitment == report.commitment).await;
        report.commitment
    }

    /// Returns, from validator `index`, the blocks that the feed has reported as finalized, after checking that their
    /// bodies alone lead to the finalized records.
    pub async fn replay_blocks(&self, index: usize) -> Vec<Block> {
        let genesis = self.client.light_client().get_genesis_state(&ChainFilter::All);
        let mut records = genesis.chains.iter().map(|chain| (chain.record.commitment.chain, chain.record)).collect();
        let mut blocks = Vec::<Block>::new();
        let finalized: Vec<_> = self.events.iter().flat_map(|event| &event.finalized).collect();
        while blocks.len() < finalized.len() {
            let request =
                GetBlocks { start_height: blocks.len() as u64 + 1, count: (finalized.len() - blocks.len()) as u32 };
            for block in self.call(index, &request).await.unwrap() {
                assert_eq!(block.header, finalized[blocks.len()].header);
                let parent = blocks.last().map_or(genesis.header.header(), |parent| &parent.header);
                replay_block(&mut records, parent, &block);
                blocks.push(block);
            }
        }
        for (index, spec) in genesis.registry.iter_chains() {
            let (actual, expected) = (self.feed.view().get_finalized_record(index).unwrap(), records[&spec.id]);
            assert_eq!((actual.input, actual.commitment), (expected.input, expected.commitment));
        }
        blocks
    }
}

/// A reference model of the chain records, which has never seen a dropped block.
fn replay_block(records: &mut BTreeMap<ChainId, ChainRecord>, parent: &Header, Block { header, body }: &Block) {
    for (chain, input) in body.slots.iter().flat_map(|slot| slot.split_by_chain()) {
        records.get_mut(&chain).unwrap().input.advance_by_slot(input);
    }
    for batch in &body.forced {
        let content = InputContent::Forced(batch.clone());
        records.get_mut(&batch.chain).unwrap().input.advance(header.timestamp_ms, parent.get_finalized(), content);
    }
    for report in &body.commitments {
        records.get_mut(&report.commitment.chain).unwrap().commitment = report.commitment;
    }
}

pub fn follow_from_genesis(client: &BaseClient) -> BaseFeed {
    client.follow(client.light_client().get_genesis_state(&ChainFilter::All), ChainFilter::All, true)
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(result: Result<T, NetworkError>, expected_cause: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected_cause), "expected {expected_cause:?}, actual {message:?}");
}
