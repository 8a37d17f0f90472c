//! The state that a validator's tasks and request handlers share.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_consensus::Log;
use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::{Bytes, ChainId, Genesis, Hash, Hashable, Header, Height, NodeId, get_quorum};
use interlane_runtime::{Instant, Runtime};
use interlane_wire::RequestError;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, mpsc};

use crate::Config;
use crate::archive::{Archive, HeaderRecord};
use crate::archiver::ArchiveWrite;
use crate::branch::Branch;
use crate::chain::{Chain, CommittedBlock, SNAPSHOT_INTERVAL};
use crate::clock::BlockClock;
use crate::pools::Pools;
use crate::query_permits::QueryPermits;
use crate::signal_age::FinalizationTimes;
use crate::signatures::SignatureCache;

/// With more committed entries than this to apply, the validator neither proposes nor verifies.
pub(crate) const MAX_UNAPPLIED_ENTRIES: u64 = 16;
/// After a restart the journal can replay one old proposal, so it takes two to show that the head is current.
const REQUIRED_LIVE_ENTRIES: u64 = 2;

/// How current the head is.
#[derive(Default)]
pub(crate) struct ValidatorProgress {
    /// The committed entries that this process saw while they were proposals or, if it does not vote, as the tip.
    pub live_entry_count: u64,
    pub last_commit_at: Instant,
    pub finalization_times: FinalizationTimes,
    /// Why the validator has stopped applying the log for good.
    pub halt_reason: Option<String>,
}

/// No lock here is held while another is taken, except that `chain` may be held while a pool is locked.
pub(crate) struct Validator {
    pub network: Network,
    pub genesis: Arc<Genesis>,
    pub config: Config,
    pub client: BaseClient,
    pub log: Log,
    pub chain: RwLock<Chain>,
    pub clock: Mutex<BlockClock>,
    /// Valid proposals above the head, by log index and hash.
    pub proposals: Mutex<BTreeMap<(u64, Hash), Arc<Branch>>>,
    pub progress: Mutex<ValidatorProgress>,
    /// Wakes the subscriptions after each change of the head.
    pub head_signal: Notify,
    pub pools: Pools,
    pub signatures: SignatureCache,
    pub archive: Archive,
    pub archive_writes: mpsc::Sender<ArchiveWrite>,
    pub query_permits: QueryPermits,
}

impl Validator {
    pub fn runtime(&self) -> &Runtime {
        self.network.runtime()
    }

    pub fn ledger_id(&self) -> ChainId {
        self.genesis.registry.chains[0].id
    }

    /// Returns the other validators of the newest epoch.
    pub fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        self.get_epoch().validators.clone().into_iter().filter(|&peer| peer != self.network.node_id())
    }

    pub fn get_head(&self) -> Arc<Branch> {
        self.chain.read().head.clone()
    }

    pub fn is_catching_up(&self) -> bool {
        self.log.get_tip_index() > self.get_head().log_index() + MAX_UNAPPLIED_ENTRIES
    }

    /// Checks, without trusting the wall clock, that the head is the network's head.
    pub fn check_head_is_current(&self) -> Result<(), String> {
        let is_catching_up = self.is_catching_up();
        let progress = self.progress.lock();
        let silence = self.runtime().now() - progress.last_commit_at;
        if let Some(reason) = &progress.halt_reason {
            Err(format!("the validator has halted: {reason}"))
        } else if is_catching_up || progress.live_entry_count < REQUIRED_LIVE_ENTRIES {
            Err("the validator is catching up with the log".into())
        } else if silence > Duration::from_secs(2) + 4 * self.genesis.parameters.block_time() {
            Err(format!("the log has committed no block for {} ms", silence.as_millis()))
        } else {
            Ok(())
        }
    }

    /// Succeeds if the validator could take the place of a peer that fails.
    pub fn get_readiness(&self) -> Result<(), String> {
        self.log.check_entries()?;
        self.check_membership()?;
        self.check_head_is_current()?;
        // Blocks arrive on the peers' connections, and the validator's votes leave on its own.
        let actual = self.iter_peers().filter(|&peer| self.network.is_connected(peer)).count();
        let expected = get_quorum(self.get_epoch().validators.len()) - 1;
        if actual < expected {
            return Err(format!(
                "the validator's votes reach {actual} other validators, and a quorum needs {expected}"
            ));
        }
        let finalized_height = self.chain.read().finalized.header.height;
        let unarchived_count = finalized_height.saturating_sub(self.archive.get_archived_height());
        if unarchived_count > SNAPSHOT_INTERVAL {
            return Err(format!("the validator has not stored {unarchived_count} finalized blocks"));
        }
        self.check_floor()?;
        self.log.check_copies()?;
        if self.can_recompute_skipped_blocks() {
            return Err("the validator has not recomputed the blocks that its snapshot skipped".into());
        }
        self.clock.lock().check_votes()
    }

    /// Returns the canonical header at `height`.
    pub fn get_header(&self, height: Height) -> Result<HeaderRecord, RequestError> {
        if let Some(block) = self.chain.read().get_block(height) {
            return Ok(HeaderRecord::from(&**block));
        }
        if height == 0 {
            let header = self.client.light_client().genesis_header().clone();
            return Ok(HeaderRecord { hash: header.compute_hash(), header, certificate: None });
        }
        let mut record = self.read_archive(height, Archive::read_header)?;
        self.add_late_certificate(&record.header, &mut record.certificate)?;
        Ok(record)
    }

    pub fn read_archived_block(&self, height: Height) -> Result<CommittedBlock, RequestError> {
        let mut block = self.read_archive(height, Archive::read_block)?;
        self.add_late_certificate(&block.header, &mut block.certificate)?;
        Ok(block)
    }

    /// The log may have fetched the `certificate` of `header` after the block was archived.
    fn add_late_certificate(&self, header: &Header, certificate: &mut Option<Bytes>) -> Result<(), RequestError> {
        if certificate.is_none() {
            *certificate = self.log.read_certificate(header.log_index).map_err(convert_read_error)?;
        }
        Ok(())
    }

    /// Calls `read` if the archive holds `height`.
    fn read_archive<T>(&self, height: Height, read: fn(&Archive, Height) -> io::Result<T>) -> Result<T, RequestError> {
        let earliest = self.archive.get_pruned_height() + 1;
        if height < earliest && !self.archive.contains_block(height).map_err(convert_read_error)? {
            Err(RequestError::Pruned(format!("base height {height} is below the earliest retained height {earliest}")))
        } else if height > self.archive.get_archived_height() {
            Err(RequestError::Unavailable(format!("the validator has not reached base height {height}")))
        } else {
            read(&self.archive, height).map_err(convert_read_error)
        }
    }

    /// Starts `job`, which may block on the disk, on another thread.
    pub fn run_blocking<T, F>(self: &Arc<Self>, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self) -> T + Send + 'static,
    {
        let validator = self.clone();
        self.runtime().run_blocking(move || job(&validator))
    }

    /// Runs the `query` of `peer`, which may block on the disk, in that peer's turn.
    pub async fn run_query<T: Send + 'static>(
        self: &Arc<Self>,
        peer: NodeId,
        query: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let _permit = self.query_permits.0.acquire_permit(&self.network, peer).await;
        self.run_blocking(query).await
    }
}

/// The cause can name local paths, so it is logged and not sent.
pub(crate) fn convert_read_error(error: io::Error) -> RequestError {
    tracing::warn!(%error, "cannot read the base archive");
    RequestError::Unavailable("the validator cannot read its archive".into())
}
