//! Applies the log's committed entries to the chain, in order.

use std::sync::Arc;
use std::time::Duration;

use interlane_consensus::CommittedEntry;
use interlane_primitives::{Block, Hashable, Header, UnsupportedRules, codec};
use interlane_runtime::ExitRequest;
use interlane_settlement::{SettlementError, list_extended_notices};

use crate::archiver::ArchiveWrite;
use crate::chain::CommittedBlock;
use crate::signatures::CheckedByQuorum;
use crate::validator::{MAX_UNAPPLIED_ENTRIES, Validator};

/// How long a committed entry may be missing before the validator asks whether its peers have pruned it.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs until the process stops, or until the log commits an entry that breaks the settlement rules.
pub(crate) async fn apply_log(validator: Arc<Validator>) {
    let mut used_peers = Default::default();
    loop {
        let log_index = validator.get_head().log_index() + 1;
        let Ok(entry) = validator.runtime().timeout(BACKFILL_TIMEOUT, validator.log.wait_for_entry(log_index)).await
        else {
            if validator.log.get_tip_index() >= log_index {
                let wait_duration = validator.runtime().now() - validator.get_head().applied_at;
                validator.import_snapshot_if_pruned(log_index, wait_duration, &mut used_peers).await;
            }
            continue;
        };
        match validator.commit_entry(entry) {
            Ok(finalized) => {
                for block in finalized {
                    validator.archive_writes.send(ArchiveWrite::Append(block)).await.ok();
                }
            }
            Err(SettlementError::UnsupportedRules(unsupported)) => return validator.request_upgrade(unsupported),
            // More than f validators are faulty. The entry stays in the log, so a restart halts here again.
            Err(error) => {
                metrics::gauge!("interlane_base_halted").set(1.0);
                tracing::error!(log_index, %error, "the log committed an invalid block; halting");
                let reason = format!("log entry {log_index} is invalid: {error}");
                validator.progress.lock().halt_reason = Some(reason);
                return;
            }
        }
    }
}

impl Validator {
    /// Stops the process, because the next block follows rules that it lacks.
    pub fn request_upgrade(&self, unsupported: UnsupportedRules) {
        self.progress.lock().halt_reason = Some(unsupported.to_string());
        self.runtime().request_exit(ExitRequest::Error(unsupported.to_string()));
    }

    /// Makes `entry` the head, and returns the blocks that it finalizes.
    fn commit_entry(&self, entry: CommittedEntry) -> Result<Vec<Arc<CommittedBlock>>, SettlementError> {
        let CommittedEntry { block, certificate } = entry;
        let (parent, log_index) = (self.get_head(), block.header.log_index);
        let proposal = self.proposals.lock().get(&(log_index, block.header.compute_hash())).cloned();
        let is_live = proposal.is_some();
        let head = match proposal {
            Some(branch) => branch,
            None => self.extend_branch(&parent, parent.settlement.apply(&block, &CheckedByQuorum)?).0,
        };

        // The pools are pruned under the lock: a branch forgets its posted items once it sees them finalized.
        let mut chain = self.chain.write();
        let finalized = chain.append_entry(head.clone(), certificate);
        chain.evict_blocks(self.archive.get_archived_height());
        if block.header.parent_hash != parent.settlement.head().hash {
            self.pools.forced.lock().deliveries.retain_headers(|header| header.height < block.header.height);
        }
        if !finalized.is_empty() {
            self.pools.remove_finalized(&chain.finalized, &finalized, &head);
        }
        drop(chain);

        if block.header.registry_hash != parent.settlement.header().registry_hash {
            self.log.set_candidates(&self.list_candidates());
        }
        // A candidate judges no proposals, but the log has proved to it that its tip is from after the start.
        let is_followed = !self.is_member() && self.log.is_ready_for_handover() && !self.is_catching_up();

        let now = self.runtime().now();
        let mut progress = self.progress.lock();
        progress.live_entry_count += u64::from(is_live || is_followed);
        let commit_interval = now - std::mem::replace(&mut progress.last_commit_at, now);
        // After a restart, the first entries can be old ones that were applied as the ancestors of a proposal.
        if is_live && progress.live_entry_count > MAX_UNAPPLIED_ENTRIES && !finalized.is_empty() {
            progress.finalization_times.record_block(&head.settlement, head.applied_at);
        }
        drop(progress);
        if is_live && let Some(epoch) = parent.settlement.header().decode_next_epoch() {
            let block_interval_ms = block.header.timestamp_ms - parent.settlement.header().timestamp_ms;
            let commit_interval_ms = commit_interval.as_millis() as u64;
            tracing::info!(epoch = epoch.number, block_interval_ms, commit_interval_ms, "first block after a handover");
        }
        self.clock.lock().observe_committed_block(block.header.timestamp_ms);
        self.head_signal.notify_waiters();
        self.evict_invalid_change();
        self.proposals.lock().retain(|&(index, _), _| index > log_index);
        for registry in finalized.iter().filter_map(|block| block.registry.as_ref()) {
            self.client.learn_addresses(registry);
        }
        if is_live && head.has_new_registry && block.header.parent_hash == parent.settlement.head().hash {
            for (chain, due_height) in list_extended_notices(parent.settlement.registry(), head.settlement.registry()) {
                tracing::warn!(
                    %chain,
                    due_height,
                    "new verifiers are postponed while their rollup does not commit; start its verifiers, or freeze it and set them"
                );
            }
        }
        if is_live {
            metrics::histogram!("interlane_base_consensus_seconds").record(now - head.applied_at);
            let arrival_ms = self.runtime().get_unix_time_ms() as f64 - (now - head.applied_at).as_millis() as f64;
            metrics::gauge!("interlane_base_clock_offset_seconds")
                .set((arrival_ms - block.header.timestamp_ms as f64) / 1000.0);
            self.record_block_metrics(parent.settlement.header(), &block, &finalized);
        }
        Ok(finalized)
    }

    fn record_block_metrics(&self, previous: &Header, block: &Block, finalized: &[Arc<CommittedBlock>]) {
        let header = &block.header;
        let get_age = |earlier: &Header| Duration::from_millis(header.timestamp_ms - earlier.timestamp_ms);
        metrics::gauge!("interlane_base_head_height").set(header.height as f64);
        metrics::gauge!("interlane_base_finalized_height").set(header.finalized.height as f64);
        metrics::gauge!("interlane_base_epoch_number").set(header.epoch.number as f64);
        metrics::counter!("interlane_base_log_bytes_total").increment(codec::get_encoded_length(block) as u64);
        metrics::histogram!("interlane_base_block_interval_seconds").record(get_age(previous));
        for block in finalized {
            metrics::histogram!("interlane_stage_seconds", "stage" => "finality").record(get_age(&block.header));
        }
        if header.height <= previous.height {
            metrics::counter!("interlane_base_reorgs_total").increment(1);
            tracing::warn!(height = header.height, depth = previous.height + 1 - header.height, "reorg");
        }
        if header.epoch.id != previous.epoch.id {
            tracing::info!(number = header.epoch.number, leader = %header.epoch.leader, "new sequencer epoch");
        }
    }
}
