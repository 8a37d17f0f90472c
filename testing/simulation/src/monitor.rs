//! The safety checks that run during the faults: the audit, and a comparison of it with what nodes report as final.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use interlane_audit::AuditedHeight;
use interlane_primitives::{ChainId, ChainRecord, Hash, Header, InputContent, Parameters, Registry};
use interlane_rollup::NotReady;

use crate::cluster::{Cluster, Host};

/// How long after a block's finalization a ready node may still answer from an older state.
const MAX_STALENESS: Duration = Duration::from_secs(5);

/// What is known to be final.
#[derive(Default)]
pub struct Monitor {
    /// The last audited header.
    pub header: Header,
    /// The hashes of all audited receipts.
    pub receipt_hashes: BTreeSet<Hash>,
    /// The digests of all audited batches.
    pub batch_digests: Vec<Hash>,
    /// The registry at the last audited header.
    pub registry: Arc<Registry>,
    /// The newest validator epoch that an audited header names as the next. A reorg can drop such a header.
    pub last_handover_epoch: u64,
    /// The record of each chain that has changed, at the last audited header.
    pub records: BTreeMap<ChainId, ChainRecord>,
    /// Blocks that were committed when their inputs had left the window that rollup nodes keep in memory.
    pub late_block_count: u64,
    /// For each chain, the Unix time at which each block from number 1 was audited.
    audit_times_ms: BTreeMap<ChainId, Vec<u64>>,
    /// The first claim about each block, by chain and number. The base layer has no chain id.
    claims: BTreeMap<(Option<ChainId>, u64), (Hash, Host)>,
}

impl Monitor {
    /// Records a height that has passed the audit.
    pub fn record_height(
        &mut self,
        audited: &AuditedHeight,
        parameters: &Parameters,
        unix_time_ms: u64,
    ) -> anyhow::Result<()> {
        self.header = audited.base.header.clone();
        self.record_claim("the audit", None, self.header.height, audited.base.hash)?;
        self.registry = audited.base.registry.clone();
        self.last_handover_epoch = self.header.decode_next_epoch().map_or(self.last_handover_epoch, |next| next.number);
        self.records.extend(
            audited.base.chains.iter().map(|update| (update.chain.record.commitment.chain, update.chain.record)),
        );
        for input in audited.base.chains.iter().flat_map(|update| &update.inputs) {
            if let InputContent::Batches(batches) = &input.content {
                self.batch_digests.extend(batches.iter().map(|batch| batch.digest));
            }
        }
        for block in &audited.blocks {
            let latest_input_height = block.header.anchor.height + parameters.max_anchor_lag;
            self.late_block_count += u64::from(self.header.height > latest_input_height + parameters.proof_window);
            self.record_claim("the audit", Some(block.header.chain), block.header.number, block.hash)?;
            self.audit_times_ms.entry(block.header.chain).or_default().push(unix_time_ms);
            self.receipt_hashes.extend(block.receipts.iter().map(|receipt| receipt.hash));
        }
        Ok(())
    }

    /// P6: no node contradicts what is final, answers from a stale state, or has halted a chain.
    pub fn check_nodes(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        self.check_validator_epoch(cluster)?;
        let stale_before_ms = cluster.simulation.runtime().get_unix_time_ms() - MAX_STALENESS.as_millis() as u64;
        for (host, handle) in cluster.list_chain_handles() {
            let (chain, base) = (handle.id(), handle.get_node().get_base_finalized());
            self.record_claim(host, None, base.header.height, base.hash)?;
            let state = match handle.get_finalized_state() {
                Ok(state) => state,
                Err(error @ NotReady::Halted { .. }) => bail!("{host}: {error}"),
                Err(_) => continue,
            };
            let number = state.header().number;
            self.record_claim(host, Some(chain), number, state.block_hash())?;
            let next_time_ms = self.audit_times_ms.get(&chain).and_then(|times_ms| times_ms.get(number as usize));
            let is_current = next_time_ms.is_none_or(|&time_ms| time_ms >= stale_before_ms);
            ensure!(is_current, "{host} answers from the stale block {number} of chain {chain}");
        }
        Ok(())
    }

    /// The audited registry names the validators that consensus has for the audited log entry.
    fn check_validator_epoch(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let (log_index, actual) = (self.header.log_index, self.registry.rules.membership.epoch);
        for (host, process) in &cluster.processes {
            if let Some(validator) = process.services.get().and_then(|services| services.validator.as_ref()) {
                let epoch = validator.get_epoch();
                ensure!(
                    log_index < epoch.first_log_index || actual >= epoch.number,
                    "log entry {log_index} is in validator epoch {} for {host}, and in {actual} for its registry",
                    epoch.number
                );
            }
        }
        Ok(())
    }

    /// Checks that every running node has reached the audited state of each of its chains.
    pub fn check_converged(&self, cluster: &Cluster) -> anyhow::Result<()> {
        for (host, handle) in cluster.list_chain_handles() {
            let (chain, actual) = (handle.id(), handle.get_finalized_state()?.header().number);
            let expected = self.audit_times_ms.get(&chain).map_or(0, Vec::len) as u64;
            ensure!(
                actual == expected,
                "finalized block of chain {chain} on {host}: expected {expected}, actual {actual}"
            );
        }
        Ok(())
    }

    /// Checks that every running node has each block that was audited at or after `min_time_ms`, as the audit has it.
    pub fn check_history(&self, cluster: &Cluster, min_time_ms: u64) -> anyhow::Result<()> {
        for (host, handle) in cluster.list_chain_handles() {
            let (chain, history) = (handle.id(), handle.get_history()?);
            let times_ms = self.audit_times_ms.get(&chain).map_or(&[][..], Vec::as_slice);
            let first_number = times_ms.partition_point(|&time_ms| time_ms < min_time_ms) as u64 + 1;
            for number in first_number..=handle.get_finalized_state()?.header().number.min(times_ms.len() as u64) {
                let actual = history.get_block(number)?.map(|block| block.hash);
                let expected = self.claims.get(&(Some(chain), number)).map(|&(hash, _)| hash);
                ensure!(
                    actual == expected,
                    "block {number} of chain {chain} on {host}: expected {expected:?}, actual {actual:?}"
                );
            }
        }
        Ok(())
    }

    fn record_claim(&mut self, host: Host, chain: Option<ChainId>, number: u64, hash: Hash) -> anyhow::Result<()> {
        let (first_hash, first_host) = *self.claims.entry((chain, number)).or_insert((hash, host));
        ensure!(
            hash == first_hash,
            "final block {number} of {chain:?} is {first_hash} for {first_host}, and {hash} for {host}"
        );
        Ok(())
    }
}
