//! Keeps an audit on disk: the chains' states in a state store, and all else in one file for each checkpoint.
//!
//! The file is written first. The one atomic commit of all states then names its height, so a crash leaves a whole
//! checkpoint, the earlier or the later one.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_archive::BaseState;
use interlane_follower::LightClient;
use interlane_primitives::{Batch, BlockInput, ChainIndex, Header, Height, NetworkId, Registry, codec};
use interlane_rollup_state::{ChainCheckpoint, ChainStore, FinalizedBlock, NodeStore, StorageError};
use interlane_runtime::{Directory, Runtime, decode_with_checksum, encode_with_checksum};

use crate::chain::{ChainReplay, UncommittedInput};
use crate::headers::FinalizedBase;
use crate::replay::StateSource;
use crate::{AllocationLoader, AuditError, PromiseChecker, Replayer};

const DIRECTORY_NAME: &str = "audit";
const NETWORK_MANIFEST: &str = "network.v1";
const FORMAT_VERSION: u8 = 1;

/// With the encoded [`PromiseChecker`], it is the contents of a checkpoint's file.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredAudit {
    start_height: Height,
    base: BaseState,
    headers: Vec<Arc<Header>>,
    /// By chain index.
    chains: Vec<StoredChain>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredChain {
    uncommitted: Vec<(BlockInput, Vec<Batch>)>,
    start_number: u64,
    transaction_count: u64,
}

/// The audit at one height, which can be written while the replay continues.
pub(crate) struct Checkpoint {
    height: Height,
    bytes: Vec<u8>,
    chains: Vec<ChainCheckpoint>,
}

/// Every method blocks on the disk.
pub(crate) struct AuditStore {
    network_id: NetworkId,
    directory: Directory,
    states: Arc<NodeStore>,
    load_allocation: AllocationLoader,
}

fn get_file_name(height: Height) -> String {
    format!("checkpoint-{height}")
}

impl AuditStore {
    /// Opens the data directory of `runtime`. The states keep at most `memory_bytes` in memory.
    pub fn open(
        runtime: &Runtime,
        network_id: NetworkId,
        memory_bytes: usize,
        load_allocation: AllocationLoader,
    ) -> Result<Arc<Self>, AuditError> {
        let (states, directory) = (NodeStore::open(runtime, memory_bytes)?, runtime.open_directory(DIRECTORY_NAME)?);
        match directory.read_manifest(NETWORK_MANIFEST)? {
            Some(actual) if actual != network_id => Err(AuditError::WrongNetwork { expected: network_id, actual })?,
            Some(_) => {}
            None => directory.write_manifest(NETWORK_MANIFEST, &network_id)?,
        }
        Ok(Arc::new(Self { network_id, directory, states: states.into(), load_allocation }))
    }

    pub fn create_chain_store(&self, registry: &Registry, index: ChainIndex) -> ChainStore {
        let load_allocation = self.load_allocation.clone();
        let load_allocation =
            Arc::new(move |spec: &interlane_primitives::ChainSpec| load_allocation(spec.genesis.allocation_hash));
        let store = ChainStore::new(self.states.clone(), self.network_id, registry, index, load_allocation);
        // An audit exports no snapshot, so it needs no record of the changed keys.
        store.retain_changes(None, &[]).expect("without a min_number, nothing is read or written");
        store
    }

    /// Returns the chain at `index` at its genesis, in place of whatever an unfinished start has stored.
    pub fn create_chain(&self, registry: &Registry, index: ChainIndex) -> Result<ChainReplay, AuditError> {
        let (store, spec) = (self.create_chain_store(registry, index), &registry.chains[usize::from(index.0)]);
        let genesis = store.load_genesis().map_err(|error| match error {
            StorageError::Allocation(error) => {
                AuditError::Allocation { chain: spec.id, hash: spec.genesis.allocation_hash, error }
            }
            error => error.into(),
        })?;
        store.replace_state(&genesis)?;
        read_chain(&store)
    }

    /// Stores the state of one chain before the first checkpoint, so that its changes can leave memory.
    pub fn write_chain(&self, index: ChainIndex, chain: &mut ChainReplay) -> io::Result<()> {
        self.states.write_checkpoints(&[chain.take_checkpoint(index, 0)])?;
        self.states.sweep_files()
    }

    /// Returns the audit at its last checkpoint, if there is one.
    pub fn read_checkpoint(self: &Arc<Self>, light_client: &LightClient) -> Result<Option<Replayer>, AuditError> {
        let ledger = self.create_chain_store(&BaseState::from_genesis(light_client).registry, ChainIndex::LEDGER);
        let height = if ledger.has_state() { ledger.read_state()?.resume_height - 1 } else { 0 };
        if height == 0 {
            return Ok(None);
        }
        let name = get_file_name(height);
        let bytes = self.directory.read_file(&name)?.and_then(|bytes| decode_with_checksum::<Vec<u8>>(&bytes));
        let bytes = bytes.ok_or_else(|| self.directory.report_damage(&name, "the checkpoint is missing or corrupt"))?;
        let (StoredAudit { start_height, base, headers, chains: stored_chains }, checker): (_, PromiseChecker) =
            codec::decode_versioned(FORMAT_VERSION, &bytes).map_err(io::Error::other)?;
        let mut chains = Vec::new();
        for (index, StoredChain { uncommitted, start_number, transaction_count }) in
            (0..).map(ChainIndex).zip(stored_chains)
        {
            let stored = read_chain(&self.create_chain_store(&base.registry, index))?;
            let mut chain = ChainReplay { start_number, transaction_count, ..stored };
            uncommitted
                .into_iter()
                .try_for_each(|(input, batches)| chain.queue_raw_input(self.network_id, &input, batches))?;
            chains.push(chain);
        }
        let (base, states) =
            (FinalizedBase::new(*light_client.parameters(), base, headers), StateSource::Stored(self.clone()));
        Ok(Some(Replayer::from_parts(self.network_id, start_height, base, states, chains, checker)))
    }

    /// Durably moves the stored audit to `checkpoint`. There must be one caller at a time.
    pub fn write_checkpoint(&self, checkpoint: Checkpoint) -> io::Result<()> {
        let name = get_file_name(checkpoint.height);
        self.directory.write_file(&name, &encode_with_checksum(&checkpoint.bytes))?;
        self.states.write_checkpoints(&checkpoint.chains)?;
        for other_name in self.directory.list_files()?.into_iter().filter(|other_name| *other_name != name) {
            self.directory.remove_file(&other_name)?;
        }
        self.states.sweep_files()?;
        self.states.record_metrics();
        Ok(())
    }
}

/// Returns the chain at its stored state.
pub(crate) fn read_chain(store: &ChainStore) -> Result<ChainReplay, AuditError> {
    Ok(ChainReplay { unstored_changes: Some(Vec::new()), ..ChainReplay::new(store.read_state()?.state) })
}

impl ChainReplay {
    /// An idle chain also gives up its part of the memory. The `height` is 0 outside a checkpoint of the whole audit.
    fn take_checkpoint(&mut self, index: ChainIndex, height: Height) -> ChainCheckpoint {
        let changes = self.unstored_changes.as_mut().map(std::mem::take).unwrap_or_default();
        if changes.is_empty()
            && let Some(evicted) = self.state.evict_nodes()
        {
            self.state = evicted;
        }
        let block = FinalizedBlock { state: self.state.clone(), commit_height: 0, resume_height: height + 1 };
        ChainCheckpoint { index, block, changes }
    }
}

impl Replayer {
    /// Returns what has changed since the last call.
    pub(crate) fn take_checkpoint(&mut self) -> Checkpoint {
        let (height, mut checkpoints, mut chains) = (self.height(), Vec::new(), Vec::new());
        for (index, chain) in (0..).map(ChainIndex).zip(&mut self.chains) {
            checkpoints.push(chain.take_checkpoint(index, height));
            let to_stored = |next: &UncommittedInput| (next.input.clone(), next.raw_batches.clone());
            let uncommitted = chain.uncommitted.iter().map(to_stored).collect();
            chains.push(StoredChain {
                uncommitted,
                start_number: chain.start_number,
                transaction_count: chain.transaction_count,
            });
        }
        let headers = self.base.headers.values().map(|(_, header)| header.clone()).collect();
        let audit = StoredAudit { start_height: self.start_height, base: self.base.state.clone(), headers, chains };
        Checkpoint {
            height,
            bytes: codec::encode_versioned(FORMAT_VERSION, &(audit, &self.checker)),
            chains: checkpoints,
        }
    }
}
