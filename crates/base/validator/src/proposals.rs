//! Proposes blocks to the log, and judges the proposals of other validators.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use interlane_consensus::{Ancestry, Application};
use interlane_primitives::{Block, Hashable};
use interlane_settlement::SettlementError;

use crate::branch::Branch;
use crate::paid_items::find_unserved_chain;
use crate::validator::Validator;

/// How often a delayed vote checks whether the wall clock has stepped.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The validator as the log's application. The log starts first, and the validator abstains until this is set.
#[derive(Default)]
pub(crate) struct ProposalHandler(pub OnceLock<Arc<Validator>>);

impl Application for ProposalHandler {
    fn propose(&self, ancestry: Ancestry) -> BoxFuture<'_, Option<Arc<Block>>> {
        Box::pin(async { self.0.get()?.propose_block(ancestry).await })
    }

    fn verify(&self, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        Box::pin(async {
            if let Some(validator) = self.0.get()
                && let Some(is_valid) = validator.verify_block(ancestry).await
            {
                return is_valid;
            }
            // `false` would vote to skip the view of a proposal that may be valid. The log drops this when the view ends.
            std::future::pending().await
        })
    }
}

impl Validator {
    async fn propose_block(&self, ancestry: Ancestry) -> Option<Arc<Block>> {
        let runtime = self.runtime();
        let parent = self.apply_ancestry(ancestry).await?.ok()?;
        let earliest_ms = parent.settlement.get_next_interval_ms();
        let lead_ms = earliest_ms.saturating_sub(self.clock.lock().read_time_ms());
        let is_far_ahead = lead_ms > self.genesis.parameters.max_clock_skew_ms;
        let slowdown = if is_far_ahead { self.get_slowdown() } else { Duration::ZERO };
        // The second bound keeps the log going when this clock is behind the parent's timestamp.
        let delay = Duration::from_millis(lead_ms)
            .min(parent.applied_at + self.genesis.parameters.block_time() + slowdown - runtime.now());
        if !delay.is_zero() {
            runtime.sleep(delay).await;
        }
        let started_at = runtime.now();
        let timestamp_ms = self.clock.lock().read_time_ms().max(earliest_ms);
        if self.clock.lock().is_unconfirmed_jump(&parent, timestamp_ms) {
            // Views would otherwise end as fast as the network carries their votes.
            runtime.sleep(self.genesis.parameters.block_time()).await;
            return None;
        }
        let (key, min_signal_height) = (self.network.key(), self.get_min_proposed_signal_height());
        let transition =
            self.pools.build_block(&parent, timestamp_ms, started_at, min_signal_height, key, &self.signatures);
        if let Err(SettlementError::UnsupportedRules(unsupported)) = transition {
            self.request_upgrade(unsupported);
        }
        let (branch, block) = self.extend_branch(&parent, transition.ok()?);
        self.insert_proposal(branch);
        metrics::histogram!("interlane_base_build_seconds").record(runtime.now() - started_at);
        Some(Arc::new(block))
    }

    /// Returns `None` if the validator cannot tell.
    async fn verify_block(&self, mut ancestry: Ancestry) -> Option<bool> {
        self.wait_until_caught_up().await;
        let (block, parent) = (ancestry.next().await?, ancestry.next().await?);
        // A check cannot be interrupted, so a large one would also take the following views.
        if !self.pools.budget.covers_body(&block.body, self.get_head().settlement.registry()) {
            metrics::counter!("interlane_base_invalid_proposals_total").increment(1);
            tracing::warn!(log_index = block.header.log_index, "a proposal exceeds the work budget of a block");
            return Some(false);
        }
        let ancestry = futures::stream::iter([block.clone(), parent.clone()]).chain(ancestry);
        let Ok(branch) = self.apply_ancestry(ancestry.boxed()).await? else { return Some(false) };
        if !check_paid_items(&branch, &block, &parent) || !self.check_signal_ages(&block) {
            return Some(false);
        }
        let parent = self.apply_ancestry(futures::stream::iter([parent]).boxed()).await?.ok()?;
        Some(self.wait_for_timestamp(block.header.timestamp_ms, &parent).await)
    }

    async fn wait_until_caught_up(&self) {
        loop {
            let head_changed = self.head_signal.notified();
            if !self.is_catching_up() {
                return;
            }
            head_changed.await;
        }
    }

    /// Returns the state after the first block of `ancestry`. Returns `None` if the log has already committed a later
    /// block or another branch, or if the validator is too far behind to tell.
    async fn apply_ancestry(&self, mut ancestry: Ancestry) -> Option<Result<Arc<Branch>, SettlementError>> {
        let mut unapplied = Vec::new();
        let branch = loop {
            let block = ancestry.next().await.filter(|_| !self.is_catching_up())?;
            let (log_index, hash) = (block.header.log_index, block.header.compute_hash());
            if let Some(branch) = self.proposals.lock().get(&(log_index, hash)) {
                break branch.clone();
            }
            let head = self.get_head();
            if log_index <= head.log_index() {
                // The log may have committed some of these blocks during the walk.
                unapplied.push(block);
                let head_hash = head.settlement.head().hash;
                unapplied.truncate(unapplied.iter().rposition(|block| block.header.compute_hash() == head_hash)?);
                break head;
            }
            unapplied.push(block);
        };
        Some(unapplied.iter().rev().try_fold(branch, |parent, block| {
            let started_at = self.runtime().now();
            self.signatures.verify_body(&block.body);
            let transition = parent.settlement.apply(block, &self.signatures).inspect_err(|error| {
                metrics::counter!("interlane_base_invalid_proposals_total").increment(1);
                tracing::warn!(log_index = block.header.log_index, %error, "invalid proposal");
            });
            let (branch, _) = self.extend_branch(&parent, transition?);
            self.insert_proposal(branch.clone());
            metrics::histogram!("interlane_base_verify_seconds").record(self.runtime().now() - started_at);
            Ok(branch)
        }))
    }

    fn insert_proposal(&self, branch: Arc<Branch>) {
        self.proposals.lock().insert((branch.log_index(), branch.settlement.head().hash), branch);
    }

    /// Returns how much longer a block interval is while block time is ahead of the clocks, which lets them catch up.
    fn get_slowdown(&self) -> Duration {
        self.genesis.parameters.block_time().min(self.config.get_timeout_margin(&self.genesis.parameters) / 2)
    }

    /// Returns the time until the validator may vote for a child of `parent` with `timestamp_ms`.
    fn compute_vote_delay(&self, timestamp_ms: u64, parent: &Branch) -> Duration {
        let parameters = &self.genesis.parameters;
        let latest_ms = self.clock.lock().read_time_ms().saturating_add(parameters.max_clock_skew_ms);
        let delay = Duration::from_millis(timestamp_ms.saturating_sub(latest_ms));
        if timestamp_ms > parent.settlement.get_next_interval_ms() {
            return delay;
        }
        // No timestamp is lower, and at this pace block time gains nothing on any clock.
        delay.min(parent.applied_at + parameters.block_time() + self.get_slowdown() / 2 - self.runtime().now())
    }

    /// Waits until `timestamp_ms` is acceptable. Returns `false` at once if the view would end before that.
    async fn wait_for_timestamp(&self, timestamp_ms: u64, parent: &Branch) -> bool {
        if self.clock.lock().is_unconfirmed_jump(parent, timestamp_ms) {
            return false;
        }
        let mut delay = self.compute_vote_delay(timestamp_ms, parent);
        self.clock.lock().record_proposal(!delay.is_zero());
        while !delay.is_zero() {
            if delay > self.log.get_certification_timeout() {
                metrics::counter!("interlane_base_future_proposals_total").increment(1);
                let lead_ms = delay.as_millis() as u64 + self.genesis.parameters.max_clock_skew_ms;
                tracing::warn!(lead_ms, "the timestamp of a proposal is too far ahead of this clock");
                return false;
            }
            self.runtime().sleep(delay.min(CLOCK_CHECK_INTERVAL)).await;
            delay = self.compute_vote_delay(timestamp_ms, parent);
        }
        true
    }
}

/// `branch` ends in `block`. A chain that `block` itself adds takes no forced items yet.
fn check_paid_items(branch: &Branch, block: &Block, parent: &Block) -> bool {
    let chain_count = block.header.chain_count.min(parent.header.chain_count).into();
    let registry = branch.settlement.registry();
    let version = registry.rules.get_version_at(parent.header.finalized.height);
    let unserved_chain = find_unserved_chain(&block.body.forced, &registry.chains[..chain_count], version);
    if let Some(chain) = unserved_chain {
        metrics::counter!("interlane_base_invalid_proposals_total").increment(1);
        tracing::warn!(log_index = block.header.log_index, %chain, "the forced items of a proposal are not those that it charges for");
    }
    unserved_chain.is_none()
}
