//! A Byzantine fault-tolerant log of base blocks, on commonware's simplex and marshal.
//!
//! This is the only crate that names the consensus library's types. An [`Application`] proposes and judges blocks, and
//! reads the committed ones back from the [`Log`] by index. A committed entry is never revoked; a reorg of the base
//! layer is one more entry.

mod adapter;
mod application;
mod backfill_requests;
mod certificate;
mod engine;
mod entry;
mod peer_exit;
mod progress;
mod received_votes;
mod rejoin;
mod slow_leaders;
mod timeout_backoff;
mod view_timeouts;
mod vote_mark;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

pub use adapter::{LOG_DIRECTORY, has_unpruned_log, set_log_aside};
pub use application::{Ancestry, Application};
use commonware_consensus::types::Height;
use commonware_storage::journal;
use futures::future::BoxFuture;
use interlane_network::Network;
use interlane_primitives::{Block, Bytes, CertificateError, CertificateVerifier, Hash, NodeId};

use crate::certificate::{decode_finalization, encode_finalization};
use crate::progress::Progress;

/// The log is pruned in sections of this many entries. It is part of the stored format.
pub const ENTRIES_PER_SECTION: u64 = 1024;

/// How far [`Log::find_certified_entry`] searches.
pub const MAX_CERTIFICATE_DISTANCE: u64 = 255;

/// The settings of one validator's replica of the log.
#[derive(Clone, Debug)]
pub struct Config {
    /// Every validator, in any order. The network's key must be one of them.
    pub validators: Vec<NodeId>,
    /// Entry 0.
    pub genesis_block: Arc<Block>,
    /// The longest time that [`Application::propose`] waits for its turn.
    pub block_time: Duration,
    /// How late a proposal may be before its view is skipped. A view that takes three times as long is skipped too,
    /// so it must exceed the validators' round trip plus a disk sync.
    pub timeout_margin: Duration,
}

impl Config {
    fn get_certification_timeout(&self) -> Duration {
        self.block_time + self.timeout_margin * 3
    }
}

/// Why the log could not start.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("node {0} is not a validator of the genesis")]
    NotValidator(NodeId),
    #[error("validator id {0} is not an Ed25519 public key")]
    InvalidValidatorKey(NodeId),
    #[error("timeout_margin must be above zero")]
    ZeroTimeoutMargin,
    #[error("cannot open the log's files: {0}")]
    Io(#[from] std::io::Error),
    #[error("cannot read the consensus journal: {0}")]
    Journal(#[from] journal::Error),
    #[error(
        "{} holds the votes of validator {actual}, not {expected}; set data_directory to this node's own directory, \
         or to an empty one", directory.display()
    )]
    WrongValidator { directory: std::path::PathBuf, expected: NodeId, actual: NodeId },
}

/// An entry that a quorum has committed.
#[derive(Clone, Debug)]
pub struct CommittedEntry {
    pub block: Arc<Block>,
    /// An encoded `LogCertificate`. An entry without one was committed by a descendant.
    pub certificate: Option<Bytes>,
}

/// A handle of the running replica.
#[derive(Clone)]
pub struct Log {
    marshal: engine::Marshal,
    progress: Arc<Progress>,
    verifier: Arc<CertificateVerifier>,
    validator_count: usize,
    certification_timeout: Duration,
}

impl Log {
    /// Opens the replica in the runtime's data directory, and runs it until the process stops.
    ///
    /// The future is boxed so that the generic engine is compiled in this crate, and not again in each caller.
    pub fn start(
        network: &Network,
        config: Config,
        application: Arc<dyn Application>,
    ) -> BoxFuture<'_, Result<Self, LogError>> {
        Box::pin(async move {
            if config.timeout_margin.is_zero() {
                return Err(LogError::ZeroTimeoutMargin);
            }
            let verifier = Arc::new(CertificateVerifier::new(network.network_id(), &config.validators));
            let validator_count = config.validators.len();
            let certification_timeout = config.get_certification_timeout();
            let progress = Arc::new(Progress::default());
            let marshal = engine::start_engine(network, config, application, progress.clone()).await?;
            Ok(Self { marshal, progress, verifier, validator_count, certification_timeout })
        })
    }

    /// Returns entry `index`, unless it is uncommitted, not fetched yet or pruned.
    ///
    /// A quorum has the entry on disk, but this node may not. After a power loss it fetches the entry again.
    pub async fn get_entry(&self, index: u64) -> Option<CommittedEntry> {
        let index = Height::new(index);
        let (entry, finalization) = futures::join!(self.marshal.get_block(index), self.marshal.get_finalization(index));
        let certificate = finalization.as_ref().map(encode_finalization);
        Some(CommittedEntry { block: entry?.inner().block.clone(), certificate })
    }

    /// Returns the newest entry at or shortly below `index` that has a certificate, to which a peer can skip.
    pub async fn find_certified_entry(&self, index: u64) -> Option<(Arc<Block>, Bytes)> {
        for index in (index.saturating_sub(MAX_CERTIFICATE_DISTANCE)..=index).rev() {
            if let CommittedEntry { block, certificate: Some(certificate) } = self.get_entry(index).await? {
                return Some((block, certificate));
            }
        }
        None
    }

    /// Waits for entry `index`. It never comes if every validator has pruned it.
    pub async fn wait_for_entry(&self, index: u64) -> CommittedEntry {
        let mut tip_index = self.progress.tip_index.subscribe();
        loop {
            let is_committed = *tip_index.borrow_and_update() >= index;
            if is_committed && let Some(entry) = self.get_entry(index).await {
                return entry;
            }
            tip_index.changed().await.expect("the handle owns the sender");
        }
    }

    /// Returns the time after which a view without a certified proposal is skipped.
    pub fn certification_timeout(&self) -> Duration {
        self.certification_timeout
    }

    /// Returns the highest index that is known to be committed. Entries below it may still be missing.
    pub fn get_tip_index(&self) -> u64 {
        *self.progress.tip_index.borrow()
    }

    /// Returns whether the node takes part in consensus. After losing its journal it first only follows.
    pub fn is_voting(&self) -> bool {
        self.progress.is_voting.load(Ordering::Relaxed)
    }

    /// Stops fetching, and may delete, the entries below the one that `certificate` commits.
    pub fn skip_to_entry(&self, header_hash: Hash, certificate: &[u8]) -> Result<(), CertificateError> {
        // Marshal panics on an invalid floor.
        self.verifier.verify(header_hash, certificate)?;
        if let Some(finalization) = decode_finalization(header_hash, certificate, self.validator_count) {
            self.marshal.set_floor(finalization);
        }
        Ok(())
    }

    /// Deletes the whole sections below `index`, except the newest few entries and those that
    /// [`Self::find_certified_entry`] needs for `index`.
    pub fn prune_below(&self, index: u64) {
        let index = index.saturating_sub(MAX_CERTIFICATE_DISTANCE);
        self.marshal.prune(Height::new(index.min(self.progress.acknowledged_index.load(Ordering::Relaxed))));
    }
}
