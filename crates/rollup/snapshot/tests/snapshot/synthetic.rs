//! A rollup node whose blocks are given as changes, without execution. It stores and exports them as a real one does.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use interlane_channel::{ChannelsUpdater, QueueAppend, append_releases};
use interlane_execution::{
    Allocation, AnalyzedCode, BlockHeader, CHECKPOINT_VERSION, ChainBlock, ChainOrigin, CodeStore,
};
use interlane_history::{BlockCommitment, ChainHistory, History};
use interlane_network::Network;
use interlane_primitives::{
    AssetTotals, Bytes, ChainId, ChainIndex, FlowSummary, Hash, Message, MessageTerms, NodeId, Registry, codec,
};
use interlane_rollup_state::{ChainCheckpoint, ChainStore, FinalizedBlock, NodeStore};
use interlane_snapshot::{Export, SnapshotError, SnapshotProvider, serve_snapshots};
use interlane_state_store::Entry;
use interlane_wire::RequestError;
use interlane_wire::snapshot::{GetManifest, GetSnapshotPart, ManifestResponse, ManifestSelector};
use parking_lot::Mutex;

pub const INDEX: ChainIndex = ChainIndex(1);

struct NoCode;

impl CodeStore for NoCode {
    fn insert(&self, _: Hash, _: Bytes) {}

    fn get(&self, _: &Hash) -> Option<AnalyzedCode> {
        None
    }
}

/// The exports by block number.
#[derive(Default)]
pub struct Exports(pub Mutex<BTreeMap<u64, Arc<Export>>>);

impl Exports {
    fn find_export(&self, number: u64) -> Result<Arc<Export>, RequestError> {
        self.0.lock().get(&number).cloned().ok_or_else(|| RequestError::NotFound(format!("block {number}")))
    }
}

impl SnapshotProvider for Exports {
    fn is_live(&self) -> bool {
        true
    }

    fn get_manifest(&self, _: NodeId, request: GetManifest) -> BoxFuture<'_, Result<ManifestResponse, RequestError>> {
        let export = match request.selector {
            ManifestSelector::Block(number) => self.find_export(number),
            _ => Err(RequestError::NotFound("this node has no proofs".into())),
        };
        let respond =
            |export: Arc<Export>| ManifestResponse { manifest: export.manifest().manifest().encode(), proof: None };
        std::future::ready(export.map(respond)).boxed()
    }

    fn read_part(&self, _: NodeId, request: &GetSnapshotPart) -> Result<Bytes, SnapshotError> {
        self.find_export(request.block_number)?.read_part(&request.part)
    }
}

/// One process of the node, which hosts the chain at [`INDEX`].
pub struct SyntheticNode {
    pub states: Arc<NodeStore>,
    pub store: Arc<ChainStore>,
    pub history: ChainHistory,
    pub exports: Arc<Exports>,
    process_history: History,
    origin: ChainOrigin,
    registry: Registry,
}

impl SyntheticNode {
    /// Opens the data directory of `network`, and serves its exports. The genesis is `allocation`.
    pub fn start(network: &Network, registry: &Registry, allocation: Allocation, memory_bytes: usize) -> Self {
        let (runtime, network_id) = (network.runtime(), network.network_id());
        let (process_history, states) =
            (History::open(runtime, network_id).unwrap(), NodeStore::open(runtime, memory_bytes).unwrap());
        let (states, exports) = (Arc::new(states), Arc::<Exports>::default());
        let store = Arc::new(ChainStore::new(
            states.clone(),
            network_id,
            registry,
            INDEX,
            Arc::new(move |_| Ok(allocation.clone())),
        ));
        if !store.has_state() {
            store.create_state(&store.load_genesis().unwrap()).unwrap();
        }
        let (header, state_root) = store.describe_genesis();
        let history = process_history.open_chain(header, state_root).unwrap();
        serve_snapshots(network, exports.clone());
        let origin = ChainOrigin::new(network_id, registry, INDEX, Arc::new(NoCode));
        Self { states, store, history, exports, process_history, origin, registry: registry.clone() }
    }

    /// Stores the next block, which has `changes`, sends `messages`, and has the header that `edit_header` leaves.
    pub fn store_block(&self, changes: Vec<Entry>, messages: &[Message], edit_header: impl FnOnce(&mut BlockHeader)) {
        let parent = self.store.read_state().unwrap().state;
        let mut header =
            BlockHeader { number: parent.header().number + 1, parent_hash: parent.block_hash(), ..*parent.header() };
        edit_header(&mut header);
        let find_index = |chain: ChainId| self.registry.find_chain(chain).unwrap().0;
        let mut release_log = parent.release_log().cloned().unwrap_or_default();
        let mut updater =
            ChannelsUpdater::new(parent.channels().clone(), 0).with_release_count(release_log.leaf_count());
        for message in messages {
            let index = find_index(message.destination);
            let (nonce, release_index) = (updater.get_next_nonce(index), updater.release_count());
            let terms = Some(MessageTerms { release_index, ..MessageTerms::default() });
            updater.send(index, Message { source: header.chain, nonce, terms, ..message.clone() }).unwrap();
        }
        let (channels, mut outbox): (_, Vec<QueueAppend>) = updater.finish();
        append_releases(&mut release_log, &mut outbox, find_index);
        let flows = (Vec::<AssetTotals>::new(), Some((release_log, FlowSummary::default())));
        let channels = channels.iter_channels().map(|(index, channel)| (index, channel.clone())).collect();
        let (trie, checkpoint) =
            (parent.compute_trie().update(changes), codec::encode_versioned(CHECKPOINT_VERSION, &(header, flows)));
        let state = self.origin.restore_state(trie, channels, &checkpoint).unwrap();

        let block = ChainBlock { header, hash: state.block_hash(), receipts: Vec::new(), skipped: Vec::new() };
        let commitment = BlockCommitment { state_root: state.compute_state_root(), base_height: 1 };
        self.history.append(Arc::new(block), &outbox, Some(commitment)).unwrap();
        self.process_history.sync().unwrap();
        let block = FinalizedBlock { state, commit_height: 0, resume_height: 1 };
        match messages {
            [] => {
                self.states.write_checkpoints(&[ChainCheckpoint { index: INDEX, block, changes: Vec::new() }]).unwrap()
            }
            // This writes every channel.
            _ => self.store.replace_state(&block).unwrap(),
        }
        self.states.sweep_files().unwrap();
    }

    /// Exports the last block, with all entries of its queues.
    pub fn export_block(&self) -> Arc<Export> {
        let block = self.store.read_state().unwrap();
        let export = Arc::new(Export::new(self.store.clone(), self.history.clone(), &block, |_| 0).unwrap());
        self.exports.0.lock().insert(block.state.header().number, export.clone());
        export
    }
}
