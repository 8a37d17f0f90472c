//! A Byzantine fault-tolerant log of base blocks, on commonware's simplex and marshal.
//!
//! This is the only crate that names the consensus library's types. An [`Application`] proposes and judges blocks, and
//! reads the committed ones back from the [`Log`] by index. A committed entry is never revoked; a reorg of the base
//! layer is one more entry. Each validator epoch has a simplex engine of its own.

mod adapter;
mod application;
mod backfill_requests;
mod boundaries;
mod catch_up;
mod certificate;
mod engine;
mod entry;
mod epoch_engine;
mod leader_schedule;
mod peer_exit;
mod peers;
mod progress;
mod received_votes;
mod rejoin;
mod repair;
mod slow_leaders;
mod store;
mod timeout_backoff;
mod tip_sync;
mod transfer;
mod view_timeouts;
mod vote_mark;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

pub use adapter::{LOG_DIRECTORY, set_log_aside};
pub use application::{Ancestry, Application};
use commonware_consensus::types::Height;
use commonware_storage::journal;
use commonware_utils::NonZeroDuration;
use futures::future::BoxFuture;
use interlane_handovers::Handovers;
use interlane_network::Network;
use interlane_primitives::{Block, Bytes, CertificateError, Hashable, Header, NodeId, ValidatorEpoch};
use interlane_wire::log::MAX_LOG_ENTRIES;
pub use store::has_unpruned_log;

use crate::certificate::{decode_finalization, encode_finalization};
use crate::peers::Peers;
use crate::progress::ConsensusProgress;
use crate::repair::Repair;
use crate::store::EntryStore;
use crate::transfer::EntryTransfer;

/// The log is pruned in sections of this many entries. It is part of the stored format.
pub const ENTRIES_PER_SECTION: u64 = 1024;

/// How far [`Log::find_certified_entry`] searches.
pub const MAX_CERTIFICATE_DISTANCE: u64 = 255;

/// What a view needs beyond a round trip, for disk syncs and the checks of a block.
const SYNC_ALLOWANCE: Duration = Duration::from_millis(50);

/// The settings of one validator's replica of the log.
#[derive(Clone, Debug)]
pub struct Config {
    /// The validators of the genesis. The node votes in each epoch that has the network's key, and follows the others.
    pub genesis_epoch: ValidatorEpoch,
    /// The other nodes that accept connections. After a stop of the log, a start waits for their answers.
    pub followers: Vec<NodeId>,
    /// Entry 0.
    pub genesis_block: Arc<Block>,
    /// The longest time that [`Application::propose`] waits for its turn.
    pub block_time: Duration,
    /// How late a proposal may be before its view is skipped. A view that takes three times as long is skipped too,
    /// so it must exceed the validators' round trip plus a disk sync. An epoch's `round_trip_ms` can raise it.
    pub timeout_margin: Duration,
    /// The application needs no entry up to this index. The log also remembers what it has pruned or skipped.
    pub pruned_index: u64,
    /// Whether the replica deletes no entry, and fetches those that it has skipped once a peer has them.
    pub keeps_all_entries: bool,
}

impl Config {
    /// Returns the settings that apply during `epoch`.
    fn adapt_to_epoch(&self, epoch: &ValidatorEpoch) -> Self {
        let round_trip = Duration::from_millis(epoch.parameters.round_trip_ms.into());
        let min_margin = if round_trip.is_zero() { round_trip } else { round_trip + SYNC_ALLOWANCE };
        Self { timeout_margin: self.timeout_margin.max(min_margin), ..self.clone() }
    }

    fn get_fetch_timeout(&self) -> NonZeroDuration {
        NonZeroDuration::new_panic(self.timeout_margin * 3 + engine::FETCH_RETRY_DELAY)
    }

    fn get_certification_timeout(&self) -> Duration {
        self.block_time + self.timeout_margin * 3
    }
}

/// Why the log could not start.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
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
    progress: Arc<ConsensusProgress>,
    transfer: Arc<EntryTransfer>,
    repair: Arc<Repair>,
    config: Arc<Config>,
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
            let progress = Arc::new(ConsensusProgress::default());
            let directory = network.runtime().open_directory(LOG_DIRECTORY)?;
            let store = Arc::new(EntryStore::open(directory, config.pruned_index)?);
            let copied_index = store.read_copied_index()?;
            let transfer = Arc::new(EntryTransfer {
                network: network.clone(),
                peers: Peers::new(network.node_id()),
                handovers: Handovers::attach(network, config.genesis_epoch.clone()),
                store,
                progress: progress.clone(),
            });
            transfer.serve_peers();
            let marshal = engine::start_engine(config.clone(), application, transfer.clone()).await?;
            tip_sync::start_tip_sync(&transfer, &marshal);
            catch_up::start_catch_up(&transfer, &marshal);
            let repair = Repair::start(transfer.clone(), config.keeps_all_entries, copied_index);
            Ok(Self { marshal, progress, transfer, repair, config: config.into() })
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

    /// Returns the certificate of entry `index`, which may arrive after the entry. It blocks on the disk.
    pub fn read_certificate(&self, index: u64) -> std::io::Result<Option<Bytes>> {
        Ok(self.transfer.store.certificates.read_value(index)?.as_ref().map(encode_finalization))
    }

    /// Succeeds unless an unpruned entry is known to be damaged. The error names its file.
    pub fn check_entries(&self) -> Result<(), String> {
        self.transfer.store.check_entries().map_err(|cause| {
            format!(
                "{cause}; the validator fetches them once a peer has them, or restore `{LOG_DIRECTORY}` from a backup"
            )
        })
    }

    /// Succeeds unless a peer may hold the only copy of skipped entries or of certificates.
    pub fn check_copies(&self) -> Result<(), String> {
        self.repair.check_copies()
    }

    /// Returns whether the replica has copied the skipped entries and the certificates of 2f peers.
    pub fn has_copied_from_quorum(&self) -> bool {
        self.repair.has_copied_from_quorum()
    }

    /// Returns whether the replica holds every entry since the genesis.
    pub fn is_complete(&self) -> bool {
        self.transfer.store.is_complete()
    }

    /// Returns what `peer` claims to be the first few entries at `indexes`, and at least one. Nothing is verified.
    pub async fn fetch_entries(&self, peer: NodeId, indexes: RangeInclusive<u64>) -> Result<Vec<Arc<Block>>, String> {
        let response = self.transfer.fetch_entries(peer, &Vec::from_iter(indexes.take(MAX_LOG_ENTRIES)), true).await?;
        response
            .into_iter()
            .map(|(index, entry)| entry.block.ok_or_else(|| format!("log entry {index} is missing")))
            .collect()
    }

    /// Stores the entries from `first_index` up to `last`, a header that is known to be committed, from `peer`.
    pub async fn copy_ancestors(&self, peer: NodeId, first_index: u64, last: &Header) -> Result<(), String> {
        let (last_index, hash) = (last.log_index, last.compute_hash());
        let block = self.fetch_entries(peer, last_index..=last_index).await?.remove(0);
        let result = self.transfer.write_durably(move |transfer| transfer.store_block(block, hash)).await;
        result.map_err(|error| error.to_string())?;
        self.transfer.copy_entries(peer, first_index..last_index).await?;
        let gap = self.transfer.store.entries.iter_gaps(first_index..=last_index).last();
        gap.map_or(Ok(()), |gap| Err(format!("log entry {} is missing or invalid", gap.end())))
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
        loop {
            let (change, is_committed) = (self.progress.tip_index.wait_for_change(), self.get_tip_index() >= index);
            if is_committed && let Some(entry) = self.get_entry(index).await {
                return entry;
            }
            change.await;
        }
    }

    /// Returns the time after which a view without a certified proposal is skipped.
    pub fn get_certification_timeout(&self) -> Duration {
        self.config.adapt_to_epoch(&self.handovers().epochs().get_newest()).get_certification_timeout()
    }

    /// Returns the highest index that is known to be committed. Entries below it may still be missing.
    pub fn get_tip_index(&self) -> u64 {
        *self.progress.tip_index.borrow()
    }

    /// Returns whether the node takes part in consensus. After losing its journal it first only follows.
    pub fn is_voting(&self) -> bool {
        self.progress.is_voting.load(Ordering::Relaxed)
    }

    /// Returns whether the node could vote in the first view of the next epoch, also after a restart.
    pub fn is_ready_for_handover(&self) -> bool {
        self.progress.are_later_epochs_unused.load(Ordering::Relaxed)
    }

    /// Returns the handovers of the process.
    pub fn handovers(&self) -> &Handovers {
        &self.transfer.handovers
    }

    /// Sets the nodes that a pending change makes validators. They get every block, and may fetch older ones.
    pub fn set_candidates(&self, candidates: &[NodeId]) {
        self.transfer.peers.set_candidates(candidates);
    }

    /// Returns whether `node` is another validator or a candidate. Until the newest epoch has an entry, the validators of
    /// the previous one count too.
    pub fn is_replica(&self, node: NodeId) -> bool {
        self.transfer.peers.contains_peer(node)
    }

    /// Returns whether the operator has forced a rejoin at this start, and the node has accepted that.
    pub fn has_forced_rejoin(&self) -> bool {
        self.is_voting() && self.progress.is_forced.load(Ordering::Relaxed)
    }

    /// Continues from `header`, which `certificate` commits, without the entries below it. If the node has lost the
    /// handover of its epoch, that happens once it has fetched it again.
    pub fn skip_to_entry(&self, header: &Header, certificate: &[u8]) -> Result<(), CertificateError> {
        let epochs = self.transfer.handovers.epochs();
        // Marshal panics on an invalid floor.
        match epochs.verify_header(header, certificate) {
            Err(CertificateError::UnknownEpoch { epoch }) => {
                let (log, header, certificate) = (self.clone(), header.clone(), certificate.to_vec());
                self.transfer.run_in_epoch(epoch, move || {
                    if let Err(error) = log.skip_to_entry(&header, &certificate) {
                        tracing::error!(%error, "the stored log floor has an invalid certificate");
                    }
                });
                return Ok(());
            }
            result => result?,
        }
        if let Some(finalization) = decode_finalization(header.compute_hash(), certificate, epochs) {
            self.repair.record_skip(header.log_index.saturating_sub(1));
            self.marshal.set_floor(finalization);
        }
        Ok(())
    }

    /// Deletes the oldest few of the whole sections below `index`, except the newest few entries and those that
    /// [`Self::find_certified_entry`] needs for `index`.
    pub fn prune_below(&self, index: u64) {
        let index = index.saturating_sub(MAX_CERTIFICATE_DISTANCE);
        self.marshal.prune(Height::new(index.min(self.progress.acknowledged_index.load(Ordering::Relaxed))));
    }
}
