//! Keeps an audit on disk: the chains' states in a state store, and all else in one file for each checkpoint.
//!
//! The file is written first. The one atomic commit of all states then names its height, so a crash leaves a whole
//! checkpoint, the earlier or the later one.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_archive::{BaseState, list_batches};
use interlane_follower::LightClient;
use interlane_primitives::{Batch, BlockInput, ChainIndex, Header, Height, NetworkId, Registry, codec};
use interlane_rollup_state::{ChainCheckpoint, ChainStore, FinalizedBlock, NodeStore, StorageError};
use interlane_runtime::{Directory, Runtime, decode_with_checksum, encode_with_checksum};

use crate::chain::{ChainReplay, UncommittedInput};
use crate::headers::FinalizedBase;
use crate::preparation::prepare_inputs;
use crate::replay::StateSource;
use crate::{AllocationLoader, AuditError, PromiseChecker, Replayer};

const DIRECTORY_NAME: &str = "audit";
const NETWORK_MANIFEST: &str = "network.v1";
const FORMAT_VERSION: u8 = 1;

/// With the encoded [`PromiseChecker`], it is the contents of a checkpoint's file.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredAudit {
    base: BaseState,
    headers: Vec<Arc<Header>>,
    /// By chain index.
    chains: Vec<StoredChain>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredChain {
    uncommitted: Vec<(BlockInput, Vec<Batch>)>,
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

    fn create_chain_store(&self, registry: &Registry, index: ChainIndex) -> ChainStore {
        let load_allocation = self.load_allocation.clone();
        let load_allocation =
            Arc::new(move |spec: &interlane_primitives::ChainSpec| load_allocation(spec.genesis.allocation_hash));
        ChainStore::new(self.states.clone(), self.network_id, registry, index, load_allocation)
    }

    /// Returns the chain at `index` with its stored state, which is its genesis unless a checkpoint has it.
    pub fn open_chain(&self, registry: &Registry, index: ChainIndex) -> Result<ChainReplay, AuditError> {
        let (store, spec) = (self.create_chain_store(registry, index), &registry.chains[usize::from(index.0)]);
        if !store.has_state() {
            let genesis = store.load_genesis().map_err(|error| match error {
                StorageError::Allocation(error) => {
                    AuditError::Allocation { chain: spec.id, hash: spec.genesis.allocation_hash, error }
                }
                error => error.into(),
            })?;
            store.create_state(&genesis)?;
        }
        Ok(ChainReplay { unstored_changes: Some(Vec::new()), ..ChainReplay::new(store.read_state()?.state) })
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
        let (StoredAudit { base, headers, chains }, checker): (_, PromiseChecker) =
            codec::decode_versioned(FORMAT_VERSION, &bytes).map_err(io::Error::other)?;
        let base = FinalizedBase::new(*light_client.parameters(), base, headers);
        let mut replayer = Replayer::from_parts(self.network_id, base, StateSource::Stored(self.clone()), checker)?;
        for (chain, StoredChain { uncommitted, transaction_count }) in replayer.chains.iter_mut().zip(chains) {
            chain.transaction_count = transaction_count;
            for (input, batches) in uncommitted {
                let batches = HashMap::from_iter(list_batches(&input).iter().map(|info| info.digest).zip(batches));
                let inputs = std::iter::once((chain.state.header().chain, &input));
                chain.queue_input(&input, &prepare_inputs(self.network_id, inputs, &batches))?;
            }
        }
        Ok(Some(replayer))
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

impl Replayer {
    /// Returns what has changed since the last call, and lets the idle chains give up their part of the memory.
    pub(crate) fn take_checkpoint(&mut self) -> Checkpoint {
        let (height, mut checkpoints, mut chains) = (self.height(), Vec::new(), Vec::new());
        for (index, chain) in (0..).map(ChainIndex).zip(&mut self.chains) {
            let changes = chain.unstored_changes.as_mut().map(std::mem::take).unwrap_or_default();
            if changes.is_empty()
                && let Some(evicted) = chain.state.evict_nodes()
            {
                chain.state = evicted;
            }
            let block = FinalizedBlock { state: chain.state.clone(), commit_height: 0, resume_height: height + 1 };
            checkpoints.push(ChainCheckpoint { index, block, changes });
            let to_stored = |next: &UncommittedInput| (next.input.clone(), next.raw_batches.clone());
            let uncommitted = chain.uncommitted.iter().map(to_stored).collect();
            chains.push(StoredChain { uncommitted, transaction_count: chain.transaction_count });
        }
        let headers = self.base.headers.values().map(|(_, header)| header.clone()).collect();
        let audit = StoredAudit { base: self.base.state.clone(), headers, chains };
        Checkpoint {
            height,
            bytes: codec::encode_versioned(FORMAT_VERSION, &(audit, &self.checker)),
            chains: checkpoints,
        }
    }
}
