//! The interface of a running node, for RPC servers and monitoring.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use interlane_execution::{ChainBlock, ChainState, Transaction};
use interlane_follower::{BaseBlock, BaseClient};
use interlane_history::ChainHistory;
use interlane_network::Network;
use interlane_primitives::{
    Address, BlockRef, Bytes, ChainId, ChainIndex, ChainRecord, ChainSpec, Delivery, FinalityProof, Genesis, Hash,
    Height, Inclusion, NodeId, Registry,
};
use interlane_wire::Refusal;
use interlane_wire::sequencer::SequencerUpdate;
use tokio::sync::{broadcast, watch};

use crate::chain::ChainTracker;
use crate::node::{ChainServices, Node};
use crate::pool::ChainPool;
use crate::{AdmissionError, DroppedTransaction, FeeQuote, HeaderAge, NotReady, ProvedState, deliveries};

/// A running rollup node. Clones are cheap.
#[derive(Clone)]
pub struct RollupHandle(pub(crate) Arc<Node>);

impl RollupHandle {
    /// Returns the hosted chain with `id`.
    pub fn get_chain(&self, id: ChainId) -> Option<ChainHandle> {
        self.0.get_chain(id)
    }

    /// Returns the hosted chains, by increasing id. The set follows the registry.
    pub fn list_chains(&self) -> Vec<ChainHandle> {
        self.0.list_chains()
    }

    /// Checks that the node follows the base layer's head, and that every hosted chain is ready and executes
    /// its inputs in time. A node that passes can replace a failed peer.
    pub fn check_ready(&self) -> Result<(), NotReady> {
        self.0.context.base.check_feed()?;
        self.list_chains().iter().try_for_each(|handle| handle.tracker().check_operational())
    }

    /// Returns the newest base block that the node has seen.
    pub fn get_base_head(&self) -> Arc<BaseBlock> {
        self.0.context.base.get_head()
    }

    /// Returns the newest finalized base block that the node has seen.
    pub fn get_base_finalized(&self) -> Arc<BaseBlock> {
        self.0.context.base.get_finalized()
    }

    /// Returns the finalized registry.
    pub fn get_registry(&self) -> Arc<Registry> {
        self.0.context.get_registry()
    }

    /// Returns the network's genesis.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.0.context.config.genesis
    }

    /// Keeps each finalized state for `retention` after the next one, from now on. Only the first call has an effect.
    pub fn set_state_retention(&self, retention: Duration) {
        self.0.context.state_retention.get_or_init(|| retention);
    }

    /// Returns the node's client of the base validators.
    pub fn base_client(&self) -> &BaseClient {
        &self.0.context.base_client
    }

    /// Returns whether the node hosts the chain of `spec`, or will once `registry` is finalized.
    pub fn is_assigned(&self, registry: &Registry, spec: &ChainSpec) -> bool {
        self.0.context.is_assigned(registry, spec)
    }

    /// Receives each later update of the sequencers, with its sender.
    pub fn subscribe_sequencer_updates(&self) -> broadcast::Receiver<(NodeId, Arc<SequencerUpdate>)> {
        self.0.context.sequencer_updates.subscribe()
    }

    /// Returns how often submitted transactions have not been ordered in time.
    pub fn count_submission_timeouts(&self) -> u64 {
        self.0.submissions.timeout_count.load(Ordering::Relaxed)
    }

    /// Like [`ChainHandle::force_delivery`]. The node need not host the delivery's consumer.
    pub async fn force_delivery(&self, delivery: Arc<Delivery>) -> Result<(), Refusal> {
        deliveries::force_delivery(&self.0.context, delivery).await
    }

    /// Returns the node's endpoint.
    pub fn network(&self) -> &Network {
        &self.0.context.network
    }
}

/// One hosted chain, as a facade of its services. Clones are cheap.
#[derive(Clone)]
pub struct ChainHandle {
    node: Arc<Node>,
    services: Arc<ChainServices>,
}

impl ChainHandle {
    pub(crate) fn new(node: Arc<Node>, services: Arc<ChainServices>) -> Self {
        Self { node, services }
    }

    pub(crate) fn services(&self) -> &ChainServices {
        &self.services
    }

    pub(crate) fn tracker(&self) -> &Arc<ChainTracker> {
        &self.services.tracker
    }

    pub(crate) fn pool(&self) -> &ChainPool {
        &self.services.pool
    }

    /// Returns the chain's id.
    pub fn id(&self) -> ChainId {
        self.tracker().id()
    }

    /// Returns the chain's index in the registry.
    pub fn index(&self) -> ChainIndex {
        self.tracker().index()
    }

    /// Returns the node that hosts the chain.
    pub fn get_node(&self) -> RollupHandle {
        RollupHandle(self.node.clone())
    }

    /// Checks that the chain has caught up, and is at most one second behind a base feed that is itself current.
    pub fn check_ready(&self) -> Result<(), NotReady> {
        self.tracker().check_ready()
    }

    /// Returns the finalized blocks and outbox entries. They always reach the finalized state.
    pub fn get_history(&self) -> Result<&ChainHistory, NotReady> {
        self.tracker().get_history()
    }

    /// Returns the state of the newest finalized commitment, if the chain is ready.
    pub fn get_finalized_state(&self) -> Result<ChainState, NotReady> {
        self.tracker().get_finalized_state()
    }

    /// Returns the state after the finalized block `number`, within [`RollupHandle::set_state_retention`].
    ///
    /// It can take milliseconds.
    pub fn find_recent_state(&self, number: u64) -> Option<ChainState> {
        let (newest, past) = self.tracker().lock_recent_states().find_path(number)?;
        Some(newest.rewind(&past))
    }

    /// Returns the lowest number for which [`Self::find_recent_state`] has a state.
    pub fn get_oldest_state_number(&self) -> Option<u64> {
        self.tracker().lock_recent_states().get_oldest_number()
    }

    /// Returns the revocable state after the newest executed block, if the chain is ready.
    pub fn get_pending_state(&self) -> Result<ChainState, NotReady> {
        self.tracker().get_pending_state()
    }

    /// Returns the revocable blocks after the finalized state, oldest first.
    pub fn list_pending_blocks(&self) -> Vec<Arc<ChainBlock>> {
        self.tracker().read_progress().pending().iter().map(|pending| pending.executed.block.clone()).collect()
    }

    /// Returns whether the pool has unfinalized transactions, apart from those behind a nonce gap.
    pub fn has_pooled_transactions(&self) -> bool {
        self.pool().lock().has_ungapped_transactions()
    }

    /// Watches the number of the finalized block.
    pub fn subscribe_finalized(&self) -> watch::Receiver<u64> {
        self.tracker().subscribe_finalized()
    }

    /// Returns the nonce that follows the pending state and the admitted transactions of `sender`.
    pub fn get_pending_nonce(&self, sender: Address) -> Result<u64, NotReady> {
        let read_state_nonce = || self.get_pending_state().map(|state| state.get_account(sender).nonce);
        let mut state_nonce = read_state_nonce()?;
        loop {
            let nonce = self.pool().lock().get_pending_nonce(&sender, state_nonce);
            // A transaction that was finalized between the two reads is in neither result.
            if std::mem::replace(&mut state_nonce, read_state_nonce()?) >= state_nonce {
                return Ok(nonce);
            }
        }
    }

    /// Like [`Self::get_pending_nonce`], once the node has executed every ordered transaction. A wallet signs with it.
    pub async fn wait_for_pending_nonce(&self, sender: Address) -> Result<u64, NotReady> {
        self.wait_for_ordered_inputs().await?;
        self.get_pending_nonce(sender)
    }

    /// Waits briefly until the node has executed the inputs that are on the base layer now.
    pub async fn wait_for_ordered_inputs(&self) -> Result<(), NotReady> {
        self.tracker().wait_for_ordered_inputs().await
    }

    /// Returns the gas prices for a transaction that is sent now.
    pub fn quote_fees(&self) -> Result<FeeQuote, NotReady> {
        self.check_ready()?;
        let queued_gas = self.pool().lock().get_queued_gas();
        Ok(self.tracker().get_price().compute_quote(queued_gas))
    }

    /// Returns a transaction that this node has admitted and whose nonce is not finalized.
    pub fn get_pool_transaction(&self, hash: &Hash) -> Option<Arc<Transaction>> {
        self.pool().lock().get_transaction(hash).cloned()
    }

    /// Returns whether the pool holds the transaction with `hash`. If so, no call that is still admitting it withdraws it.
    pub fn acknowledge_transaction(&self, hash: &Hash) -> bool {
        self.pool().lock().acknowledge_transaction(hash)
    }

    /// Returns a transaction that this node will not submit again. It may still have executed through another node.
    pub fn find_dropped_transaction(&self, hash: &Hash) -> Option<DroppedTransaction> {
        self.pool().lock().find_dropped(self.id(), hash)
    }

    /// Like [`Self::find_dropped_transaction`], for a transaction whose nonce a finalized block has used. The pool
    /// can still hold that, because it is pruned after finality is published.
    pub fn find_superseded_transaction(&self, hash: &Hash) -> Option<DroppedTransaction> {
        self.pool().lock().find_superseded(self.id(), hash)
    }

    /// Admits signed transactions, and returns the hash or the refusal of each.
    ///
    /// The node resubmits an admitted transaction until its nonce is finalized, but does not store it on disk.
    pub async fn submit_transactions(&self, transactions: Vec<Bytes>) -> Vec<Result<Hash, AdmissionError>> {
        self.services.admission.submit_transactions(transactions, true).await
    }

    /// Like [`Self::submit_transactions`], but refuses a transaction that would have to wait for a lower nonce.
    pub async fn submit_next_transaction(&self, transaction: Bytes) -> Result<Hash, AdmissionError> {
        self.services.admission.submit_transactions(vec![transaction], false).await.remove(0)
    }

    /// Pools `transaction`, which a block after the finalized block `finalized_number` has executed, so that the node
    /// submits it again after a rollback. Another transaction with its nonce stays in its place.
    pub fn pool_executed_transaction(&self, transaction: Arc<Transaction>, finalized_number: u64) {
        self.services.admission.pool_executed(transaction, finalized_number);
    }

    /// Records a drop of the transaction with `hash`, which an earlier process had admitted.
    pub fn record_dropped_transaction(&self, hash: &Hash, record: DroppedTransaction) {
        self.pool().lock().record_drop(self.id(), hash, record);
    }

    /// Waits briefly for [`Self::wait_for_ordering`] of the admitted transactions among `results`, and returns whether
    /// it has completed. An overloaded chain does not wait, nor do refusals that open a nonce gap.
    ///
    /// If the chain stops meanwhile, its pool is lost, and each hash becomes [`AdmissionError::Interrupted`].
    pub async fn wait_for_execution(&self, results: &mut [Result<Hash, AdmissionError>]) -> bool {
        self.services.admission.wait_for_execution(results).await
    }

    /// Waits until inputs on the base layer have used the nonces of the pooled transactions among `hashes`. They are then
    /// on the storage group, and outlive this node and its batcher. A preview does not count.
    pub async fn wait_for_ordering(&self, hashes: &[Hash]) {
        self.services.admission.wait_for_ordering(hashes).await;
    }

    /// Waits briefly for [`Self::wait_for_ordering`] of the transaction with `hash`, unless the chain is overloaded.
    pub async fn wait_for_prompt_ordering(&self, hash: Hash) {
        self.services.admission.wait_for_prompt_ordering(hash).await;
    }

    /// Asks for a block without transactions, unless the chain has one on its way or has just been asked.
    pub fn request_empty_block(&self) {
        crate::empty_blocks::submit_filler(&self.node, self);
    }

    /// Returns a finalized state that is not older than [`Self::get_finalized_state`], under a header of `age`.
    ///
    /// It asks a validator only if the chain's record is unchanged since an older header, and caches the answer.
    pub async fn get_proved_state(&self, age: HeaderAge) -> Result<ProvedState, Refusal> {
        self.services.proofs.get_proved_state(age).await
    }

    /// Returns the chain's proved record in the newest finalized block, or in the one at `height` if that changed it.
    pub async fn fetch_record(
        &self,
        height: Option<Height>,
    ) -> Result<(BlockRef, Inclusion<ChainRecord>, FinalityProof), Refusal> {
        self.services.proofs.fetch_record(height).await
    }

    /// Sends a delivery for this chain to the first batcher that takes it. For the ledger it is forced.
    pub async fn submit_delivery(&self, delivery: Arc<Delivery>) -> Result<(), Refusal> {
        deliveries::submit_delivery(&self.node.context, self.tracker(), delivery).await
    }

    /// Posts a delivery to every validator, bypassing the sequencers. It succeeds once one has taken it.
    pub async fn force_delivery(&self, delivery: Arc<Delivery>) -> Result<(), Refusal> {
        deliveries::force_delivery(&self.node.context, delivery).await
    }
}
