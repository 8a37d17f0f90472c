//! Copies committed entries and certificates between validators, by log index.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use commonware_codec::EncodeSize;
use interlane_handovers::Handovers;
use interlane_network::Network;
use interlane_primitives::{Block, Hash, Hashable, Header, NodeId};
use interlane_wire::RequestError;
use interlane_wire::log::{EpochNumber, GetHighestCertificate, GetLogEntries, LogEntry, MAX_LOG_ENTRIES};
use tokio::sync::Mutex;

use crate::certificate::{Finalization, decode_finalization, encode_finalization};
use crate::entry::Entry;
use crate::peers::Peers;
use crate::progress::ConsensusProgress;
use crate::store::{ArchivedValue, EntryStore};

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// An answer ends with the entry that reaches this size.
const MAX_RESPONSE_BYTES: usize = 1 << 20;

pub(crate) struct EntryTransfer {
    pub network: Network,
    pub peers: Peers,
    pub handovers: Handovers,
    pub store: Arc<EntryStore>,
    pub progress: Arc<ConsensusProgress>,
}

impl EntryTransfer {
    /// Answers [`GetLogEntries`], one request of each validator at a time.
    pub fn serve_peers(self: &Arc<Self>) {
        let (transfer, locks) = (self.clone(), parking_lot::Mutex::new(BTreeMap::<NodeId, Arc<Mutex<()>>>::new()));
        self.network.serve_calls(move |peer, request: GetLogEntries| {
            let mut locks = locks.lock();
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            let lock = transfer.peers.contains_peer(peer).then(|| locks.entry(peer).or_default().clone());
            let (transfer, runtime) = (transfer.clone(), transfer.network.runtime().clone());
            let indexes = Vec::from_iter(request.indexes.iter().copied().take(MAX_LOG_ENTRIES));
            let request = GetLogEntries { indexes, ..request };
            async move {
                let lock = lock.ok_or_else(|| RequestError::Invalid(format!("node {peer} is not a validator")))?;
                let _guard = lock.lock().await;
                let response = runtime.run_blocking(move || transfer.read_response(&request)).await;
                response.map_err(|_| RequestError::Unavailable("the validator cannot read its log".into()))
            }
        });
    }

    fn read_response(&self, request: &GetLogEntries) -> io::Result<Vec<LogEntry>> {
        let EntryStore { entries, certificates, .. } = &*self.store;
        let (synced_index, mut response, mut byte_count) = (*self.store.get_required_range().end(), Vec::new(), 0);
        for &index in &request.indexes {
            let entry = if request.includes_blocks { entries.read_value(index)? } else { None };
            if index > synced_index && entry.is_none() {
                break;
            }
            byte_count += entry.as_ref().map_or(0, Entry::encode_size);
            let certificate = certificates.read_value(index)?.as_ref().map(encode_finalization);
            response.push(LogEntry { block: entry.map(|entry| entry.block), certificate });
            if byte_count >= MAX_RESPONSE_BYTES {
                break;
            }
        }
        Ok(response)
    }

    /// Returns the header of the newest entry with a certificate, and that certificate. It blocks on the disk.
    pub fn read_newest_commit(&self) -> Option<(Header, Finalization)> {
        let index = self.store.certificates.lock_indexes().last_index()?;
        let finalization = self.store.certificates.read_value(index).ok()??;
        Some((self.store.entries.read_value(index).ok()??.block.header.clone(), finalization))
    }

    /// Calls `action` once `epoch` is known, which is at once unless the node has lost its handovers.
    pub fn run_in_epoch(&self, epoch: u64, action: impl FnOnce() + Send + 'static) {
        if self.handovers.epochs().get_epoch(epoch).is_some() {
            return action();
        }
        let handovers = self.handovers.clone();
        self.network.runtime().spawn(async move {
            handovers.wait_for_later_epoch(epoch - 1).await;
            action();
        });
    }

    /// Returns the unverified answer of `peer` for at least the first of `indexes`.
    pub async fn fetch_entries(
        &self,
        peer: NodeId,
        indexes: &[u64],
        includes_blocks: bool,
    ) -> Result<Vec<(u64, LogEntry)>, String> {
        let request = GetLogEntries { indexes: indexes.to_vec(), includes_blocks };
        let response = self.network.call_with_idle_timeout(peer, &request, IDLE_TIMEOUT).await;
        let response = Vec::from_iter(request.indexes.into_iter().zip(response.map_err(|error| error.to_string())?));
        if response.is_empty() { Err("the validator has not reached the requested entry".into()) } else { Ok(response) }
    }

    /// Returns whether `peer` runs a release without [`GetLogEntries`]. Any later one serves that before it answers a
    /// rejoining validator.
    pub async fn lacks_entry_method(&self, peer: NodeId) -> bool {
        let request = GetLogEntries { indexes: Vec::new(), includes_blocks: false };
        self.network.call(peer, &GetHighestCertificate(EpochNumber(0)), IDLE_TIMEOUT).await.is_ok()
            && (self.network.call(peer, &request, IDLE_TIMEOUT).await)
                .is_err_and(|error| error.is_missing_handler::<GetLogEntries>())
    }

    /// Runs `write` on another thread, and then syncs the store.
    pub async fn write_durably<T: Send + 'static>(
        self: &Arc<Self>,
        write: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (transfer, health) = (self.clone(), self.network.runtime().disk_health().clone());
        let report_error = move |error: &io::Error| health.report_fatal_write_error(format!("cannot sync {error}"));
        let write_and_sync = move || {
            let result = write(&transfer);
            transfer.store.sync().inspect_err(report_error).and(result)
        };
        self.network.runtime().run_blocking(write_and_sync).await
    }

    /// Stores the missing entries among the increasing `indexes` that `peer` can prove, and returns their count.
    pub async fn copy_entries(
        self: &Arc<Self>,
        peer: NodeId,
        mut indexes: impl DoubleEndedIterator<Item = u64>,
    ) -> Result<usize, String> {
        let (mut pending, mut total_count) = (Vec::new(), 0);
        loop {
            // Each entry authenticates its predecessor, so the newest comes first.
            let missing = indexes.by_ref().rev().filter(|&index| !self.store.entries.contains_index(index));
            pending.extend(missing.take(MAX_LOG_ENTRIES - pending.len()));
            if pending.is_empty() {
                return Ok(total_count);
            }
            let response = self.fetch_entries(peer, &pending, true).await?;
            pending.drain(..response.len());
            let store_response = |transfer: &Self| {
                response.into_iter().map(|(index, entry)| transfer.store_entry(index, entry).map(usize::from)).sum()
            };
            let stored_count: usize = self.write_durably(store_response).await.map_err(|error| error.to_string())?;
            self.progress.tip_index.send_modify(|_| {});
            if stored_count == 0 && !pending.is_empty() {
                return Err("a partial answer has no committed entry".into());
            }
            total_count += stored_count;
        }
    }

    /// Requests the first missing certificates in `range` from `peer`. Returns the last index that it has answered
    /// for, or `None` if none is missing.
    pub async fn copy_certificates(
        self: &Arc<Self>,
        peer: NodeId,
        range: RangeInclusive<u64>,
    ) -> Result<Option<u64>, String> {
        let indexes = Vec::from_iter(self.store.certificates.iter_gaps(range).flatten().take(MAX_LOG_ENTRIES));
        if indexes.is_empty() {
            return Ok(None);
        }
        let response = self.fetch_entries(peer, &indexes, false).await?;
        let last_index = response.last().map(|&(index, _)| index);
        let store_response = move |transfer: &Self| {
            for (index, LogEntry { certificate, .. }) in response {
                if let Some(certificate) = certificate.filter(|_| !transfer.store.certificates.contains_index(index))
                    && let Some(hash) = transfer.find_committed_hash(index)?
                {
                    transfer.store_certificate(index, hash, &certificate)?;
                }
            }
            Ok(last_index)
        };
        self.write_durably(store_response).await.map_err(|error| error.to_string())
    }

    /// Stores the committed entries and the certificates that an earlier release has cut from the archives, and
    /// deletes its copy once no entry is missing.
    pub async fn restore_truncated_values(self: &Arc<Self>) -> io::Result<()> {
        let store_values = |transfer: &Self| {
            let store = &transfer.store;
            let Some((mut entries, finalizations)) = store.read_truncated_values()? else {
                return Ok(false);
            };
            let mut certificates =
                BTreeMap::from_iter(finalizations.iter().map(|value| (value.get_digest(), encode_finalization(value))));
            // Each entry authenticates its predecessor.
            entries.sort_by_key(|entry| Reverse(entry.block.header.log_index));
            for entry in entries {
                let (index, certificate) = (entry.block.header.log_index, certificates.remove(&entry.get_digest()));
                transfer.store_entry(index, LogEntry { block: Some(entry.block), certificate })?;
            }
            for (digest, certificate) in certificates {
                if let Some(entry) = store.entries.find_value(&digest)? {
                    transfer.store_certificate(
                        entry.block.header.log_index,
                        Hash::from_slice(&digest),
                        &certificate,
                    )?;
                }
            }
            Ok(store.check_entries().is_ok())
        };
        if self.write_durably(store_values).await? {
            self.write_durably(|transfer| transfer.store.remove_truncated_values()).await?;
        }
        Ok(())
    }

    /// Returns the hash of entry `index`, if the store has that entry, its successor or its certificate.
    fn find_committed_hash(&self, index: u64) -> io::Result<Option<Hash>> {
        let EntryStore { entries, certificates, .. } = &*self.store;
        if let Some(finalization) = certificates.read_value(index)? {
            Ok(Some(Hash::from_slice(&finalization.proposal.payload)))
        } else if let Some(entry) = entries.read_value(index)? {
            Ok(Some(entry.block.header.compute_hash()))
        } else {
            Ok(entries.read_value(index + 1)?.map(|successor| successor.block.header.log_parent_hash))
        }
    }

    /// Stores `certificate` if it commits `hash`, the hash of a header whose log index is `index`.
    pub fn store_certificate(&self, index: u64, hash: Hash, certificate: &[u8]) -> io::Result<()> {
        let epochs = self.handovers.epochs();
        if !self.store.certificates.contains_index(index)
            && epochs.verify_certificate(hash, certificate).is_ok_and(|epoch| epoch == epochs.find_epoch(index).number)
            && let Some(finalization) = decode_finalization(hash, certificate, epochs)
        {
            self.store.certificates.insert_value(index, &finalization)?;
        }
        Ok(())
    }

    /// Stores `entry` and returns `true`, if it is provably the committed entry `index`.
    fn store_entry(&self, index: u64, entry: LogEntry) -> io::Result<bool> {
        let Some(block) = entry.block.filter(|block| block.header.log_index == index) else { return Ok(false) };
        if let Some(certificate) = entry.certificate {
            self.store_certificate(index, block.header.compute_hash(), &certificate)?;
        }
        self.find_committed_hash(index)?.map_or(Ok(false), |hash| self.store_block(block, hash))
    }

    /// Stores `block` and returns `true`, if it is the entry whose header has `committed_hash`.
    pub fn store_block(&self, block: Arc<Block>, committed_hash: Hash) -> io::Result<bool> {
        if block.header.compute_hash() != committed_hash || block.body.compute_hash() != block.header.body_hash {
            return Ok(false);
        }
        self.store.entries.insert_value(block.header.log_index, Entry::from_block(block).inner()).map(|()| true)
    }
}
