//! Verifiers of a synthetic rollup, and storage nodes with small chunks.

pub use std::sync::Arc;
pub use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
pub use std::time::Duration;

use alloy_primitives::keccak256;
use interlane_execution::Allocation;
pub use interlane_network::{Direction, Network};
pub use interlane_primitives::*;
pub use interlane_runtime::simulation::{FileDamage, Simulation};
use interlane_settlement::testing::TestNetwork;
pub use interlane_snapshot::*;
use interlane_state_store::Entry;
pub use interlane_wire::snapshot::*;

pub use crate::synthetic::{INDEX, SyntheticNode};

pub const CHAIN: ChainId = ChainId(TestNetwork::LEDGER.0 + 1);
pub const CONSUMER: ChainId = ChainId(TestNetwork::LEDGER.0 + 2);
pub const QUEUE: QueueId = QueueId { producer: CHAIN, consumer: CONSUMER, kind: QueueKind::Messages };
pub const MAX_ENTRIES: usize = 256;
/// The encoding of an entry of [`create_entries`].
pub const ENTRY_BYTES: usize = 41;

pub struct Cluster {
    pub simulation: Simulation,
    pub keys: TestNetwork,
    pub verifiers: Vec<(Network, SyntheticNode)>,
}

pub struct Member {
    pub network: Network,
    pub store: Arc<SnapshotStore>,
    pub received_bytes: Arc<AtomicUsize>,
}

/// Returns storage slots with values of eight bytes, or deletes them with the `value` 0.
pub fn create_entries(indexes: std::ops::Range<u64>, value: u8) -> Vec<Entry> {
    let derive_key =
        |index: u64| interlane_execution::derive_storage_key(Address::ZERO, alloy_primitives::U256::from(index));
    indexes.map(|index| (derive_key(index), Hash::left_padding_from(&[value; 8]))).collect()
}

/// Returns the entry of a contract with `code`.
pub fn create_code_entry(index: u64, code: &[u8]) -> Entry {
    let mut key = hash_value("contract", &index);
    key[31] = 2;
    (key, keccak256(code))
}

pub fn create_messages(count: usize, payload_bytes: usize) -> Vec<Message> {
    // Those to the ledger scatter the others' releases, and every fifth has none.
    let create_message = |index| Message {
        destination: if index % 3 == 0 { TestNetwork::LEDGER } else { CONSUMER },
        amount: index as u128 % 5,
        gas_limit: 5_000_000,
        payload: vec![7; payload_bytes].into(),
        ..Message::default()
    };
    (0..count).map(create_message).collect()
}

pub fn run_cluster(test: impl AsyncFnOnce(Cluster)) {
    Simulation::run(1, async |simulation| {
        let mut keys = TestNetwork::new(2);
        keys.genesis
            .registry
            .chains
            .iter_mut()
            .for_each(|spec| spec.genesis = Allocation::default().compute_genesis().unwrap());
        let mut cluster = Cluster { simulation, keys, verifiers: Vec::new() };
        cluster.verifiers = (0..2).map(|index| cluster.start_verifier(index)).collect();
        test(cluster).await;
    });
}

impl Cluster {
    fn start_network(&self, key: &NodeKey) -> Network {
        let address = &self.keys.genesis.registry.addresses[&key.id()];
        let runtime = self.simulation.start_process(address.trim_end_matches(":1"));
        let network = Network::from_genesis(&runtime, &self.keys.genesis, Some(key.clone()));
        network.listen(address).unwrap();
        network
    }

    pub fn start_verifier(&self, index: usize) -> (Network, SyntheticNode) {
        let network = self.start_network(&self.keys.verifiers[index]);
        let node = SyntheticNode::start(&network, &self.keys.genesis.registry, Allocation::default(), 4 << 20);
        (network, node)
    }

    /// Starts the process `base-INDEX`, killing the previous one.
    pub fn start_member(&self, index: usize) -> Member {
        let network = self.start_network(&self.keys.validators[index]);
        let store = Arc::new(
            SnapshotStore::open(&network, StoreConfig { max_chunk_entries: MAX_ENTRIES, ..Default::default() })
                .unwrap(),
        );
        serve_snapshots(&network, store.clone());
        let received_bytes = Arc::new(AtomicUsize::new(0));
        let counter = received_bytes.clone();
        network.intercept_responses::<GetSnapshotPart>(Direction::Incoming, move |_, part| {
            counter.fetch_add(part.len(), Relaxed);
            Some(part)
        });
        Member { network, store, received_bytes }
    }

    pub fn store_block(&self, changes: Vec<Entry>, messages: &[Message]) {
        self.verifiers.iter().for_each(|(_, node)| node.store_block(changes.clone(), messages, |_| ()));
    }

    pub fn store_codes(&self, codes: &[Bytes]) {
        for (_, node) in &self.verifiers {
            node.store.write_codes(codes.iter().map(|code| (keccak256(code), code.clone())).collect()).unwrap();
        }
    }

    /// Exports the last block on every verifier. Its number is also the target's height.
    pub fn export_target(&self) -> Target {
        let exports = Vec::from_iter(self.verifiers.iter().map(|(_, node)| node.export_block()));
        let commitment = *exports[0].manifest().commitment();
        let record = Inclusion {
            record: ChainRecord { commitment, ..Default::default() },
            proof: IndexProof { index: INDEX, ..Default::default() },
        };
        let (verifiers, members) =
            (self.keys.genesis.registry.chains[1].verifiers[..2].to_vec(), self.keys.genesis.validators[..2].to_vec());
        let own =
            ChainTarget { record, sources: [&verifiers[..], &members].concat(), verifiers, credible_count: 2, members };
        let finality = FinalityProof { headers: Vec::new(), certificate: Bytes::new() };
        Target { height: commitment.block_number, finality, chains: [(CHAIN, own)].into() }
    }

    pub fn stop_verifiers(&self) {
        ["verifier-0", "verifier-1"].iter().for_each(|host| self.simulation.kill_process(host));
    }

    /// Loads the snapshot of `target` from `peers` into an empty third verifier.
    pub async fn load_snapshot(
        &self,
        target: &Target,
        peers: &[NodeId],
    ) -> Result<(LoadedSnapshot, SyntheticNode), SnapshotError> {
        self.simulation.wipe_disk("verifier-2");
        let ((network, node), commitment) = (self.start_verifier(2), target.chains[&CHAIN].record.record.commitment);
        let manifests = fetch_manifests(&network, peers, commitment, Duration::from_secs(1)).await;
        let (_, manifest) = manifests.into_iter().max_by_key(|(_, manifest)| manifest.iter_chunks().count()).unwrap();
        let items = download_snapshot(Arc::new(Sources::new(&network, &commitment, peers)), manifest.clone());
        let loaded = Import::new(node.store.clone(), manifest).load_items(network.runtime(), items, 1).await?;
        assert_eq!(loaded.block.state.compute_report().commitment, commitment);
        Ok((loaded, node))
    }

    /// Returns the paths of the files of `host` that end in `suffix`.
    pub fn list_files(&self, host: &str, suffix: &str) -> Vec<String> {
        self.simulation.list_files(host).into_iter().filter(|path| path.ends_with(suffix)).collect()
    }
}

impl Member {
    /// Returns the snapshot, and the bytes of its parts that the member has received.
    pub async fn pull_snapshot(&self, target: &Target) -> (SnapshotId, usize) {
        self.received_bytes.store(0, Relaxed);
        let id = self.store.pull_snapshot(target, CHAIN, None).await.unwrap();
        (id, self.received_bytes.load(Relaxed))
    }

    pub fn id(&self) -> NodeId {
        self.network.node_id()
    }
}
