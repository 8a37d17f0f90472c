//! The base-layer validator: it orders operations on the replicated log, and serves the result to followers.
//!
//! An operation passes through `admission` into the `pools`. In its turn the validator builds a block from them
//! (`proposals`), with the rules of the `settlement` crate. Once the log has committed a block, `commit` makes it the
//! head, `queries` pushes it to subscribers, and the `archiver` stores the blocks that it finalized.

mod admission;
mod archive;
mod archiver;
mod branch;
mod chain;
mod clock;
mod commit;
mod commitment_age;
mod config;
mod consumed_counts;
mod history;
mod membership;
mod paid_items;
mod pins;
mod pools;
mod proposals;
mod queries;
mod query_permits;
mod retention;
mod server;
mod signal_age;
mod signatures;
mod snapshot_sync;
mod validator;

use std::sync::Arc;

pub use config::Config;
use interlane_consensus::{Log, LogError};
use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::{Block, Body, CertificateError, Genesis, Header, NetworkId, Registry, ValidatorEpoch};
use interlane_settlement::{ConfigurationError, Settlement};
use tokio::sync::mpsc;

use crate::archive::Archive;
use crate::branch::Branch;
use crate::chain::Chain;
use crate::clock::BlockClock;
use crate::pools::Pools;
use crate::proposals::ProposalHandler;
use crate::signatures::SignatureCache;
use crate::validator::Validator;

/// Why a validator could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("invalid genesis: {0}")]
    Genesis(#[from] ConfigurationError),
    #[error("the data directory belongs to another network: expected {expected}, actual {actual}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("cannot open the base archive: {0}")]
    Archive(#[from] std::io::Error),
    #[error("the stored log floor has an invalid certificate: {0}")]
    LogFloor(#[from] CertificateError),
    #[error(transparent)]
    Log(#[from] LogError),
}

/// A handle of a running validator. The validator runs until the process stops.
#[derive(Clone)]
pub struct Handle(Arc<Validator>);

impl Handle {
    /// Succeeds if the validator could take the place of a peer that fails. The error says what it is waiting for.
    pub fn get_readiness(&self) -> Result<(), String> {
        self.0.get_readiness()
    }

    /// Returns whether the validator has applied the log up to its known tip, and knows of no missing entry.
    pub fn has_intact_log(&self) -> bool {
        self.get_head().height > 0 && !self.0.is_catching_up() && self.0.log.check_entries().is_ok()
    }

    /// Returns whether the validator votes or is ready to, and has an intact log with all that it needs of 2f peers' logs.
    pub fn has_rebuilt_log(&self) -> bool {
        let Validator { log, .. } = &*self.0;
        self.has_intact_log()
            && self.0.check_membership().is_ok()
            && log.has_copied_from_quorum()
            && !self.0.can_recompute_skipped_blocks()
    }

    /// Has the validator signal that it can take part in a pending validator set, whenever it has caught up and
    /// `is_ledger_ready` says that the node could attest to the ledger. No handover takes place without such signals.
    pub fn start_readiness_signals(&self, is_ledger_ready: impl Fn() -> bool + Send + 'static) {
        self.0.runtime().spawn(membership::send_readiness_signals(self.0.clone(), is_ledger_ready));
    }

    /// Returns the newest validator epoch that the node knows.
    pub fn get_epoch(&self) -> Arc<ValidatorEpoch> {
        self.0.get_epoch()
    }

    /// Returns the header of the newest block that the validator has applied.
    pub fn get_head(&self) -> Header {
        self.0.get_head().settlement.header().clone()
    }
}

/// Starts the validator whose key is that of `network`, from its data directory or else from `genesis`.
pub async fn start(network: &Network, genesis: Arc<Genesis>, config: Config) -> Result<Handle, StartError> {
    let runtime = network.runtime();
    let genesis_state = Settlement::from_genesis(&genesis)?;
    let (archive, settlement) = Archive::open(runtime, &genesis_state)?;
    if settlement.network_id() != genesis_state.network_id() {
        return Err(StartError::WrongNetwork { expected: genesis_state.network_id(), actual: settlement.network_id() });
    }
    let client = BaseClient::new(network, &genesis)?;
    client.learn_addresses(settlement.registry());

    // A relayer has an address, but no role and no listener.
    let Registry { sequencers, storage_groups, chains, .. } = &**settlement.registry();
    let chain_nodes = chains.iter().flat_map(|spec| spec.operators.iter().chain(&spec.verifiers));
    let log_config = interlane_consensus::Config {
        genesis_epoch: genesis.registry.get_validator_epoch(),
        followers: sequencers.iter().chain(storage_groups.iter().flatten()).chain(chain_nodes).copied().collect(),
        genesis_block: Arc::new(Block { header: genesis_state.header().clone(), body: Body::default() }),
        block_time: genesis.parameters.block_time(),
        timeout_margin: config.get_timeout_margin(&genesis.parameters),
        pruned_index: archive.read_pruned_log_index()?,
        keeps_all_entries: config.retention_ms.is_none(),
    };
    let proposal_handler = Arc::new(ProposalHandler::default());
    let log = Log::start(network, log_config, proposal_handler.clone()).await?;
    // The process may have stopped between the import of a snapshot and the log's own record of it.
    if let Some(floor) = archive.read_log_floor()? {
        log.skip_to_entry(&floor.header, &floor.certificate)?;
    }

    let (archive_writes, archive_receiver) = mpsc::channel(archiver::QUEUE_CAPACITY);
    let validator = Arc::new(Validator {
        network: network.clone(),
        client,
        log,
        chain: Chain::new(Branch::from_snapshot(settlement, runtime.now())).into(),
        clock: BlockClock::new(runtime, genesis.parameters.max_clock_skew_ms, genesis.validators.len()).into(),
        proposals: Default::default(),
        progress: Default::default(),
        head_signal: Default::default(),
        pools: Pools::new(&genesis.parameters),
        signatures: SignatureCache::new(genesis_state.network_id()),
        archive,
        archive_writes,
        query_permits: Default::default(),
        genesis,
        config: config.clone(),
    });
    proposal_handler.0.get_or_init(|| validator.clone());
    validator.log.set_candidates(&validator.list_candidates());
    server::register_handlers(&validator);
    runtime.spawn(commit::apply_log(validator.clone()));
    runtime.spawn(archiver::run_archiver(validator.clone(), archive_receiver));
    runtime.spawn(consumed_counts::refresh_consumed_counts(validator.clone()));
    runtime.spawn(commitment_age::report_commitment_ages(validator.clone()));
    runtime.spawn(retention::follow_floor(validator.clone()));
    if config.retention_ms.is_none() {
        runtime.spawn(snapshot_sync::recompute_skipped_blocks(validator.clone()));
    }
    Ok(Handle(validator))
}
