//! The interface of a running node, for RPC servers and monitoring.

use std::sync::Arc;

use interlane_execution::{ChainBlock, ChainState, Transaction};
use interlane_follower::{BaseBlock, BaseClient};
use interlane_history::ChainHistory;
use interlane_mempool::{ChainPool, Mempool};
use interlane_network::Network;
use interlane_primitives::{
    Address, BlockRef, Bytes, ChainId, ChainIndex, ChainRecord, ChainSpec, Delivery, FinalityProof, Genesis, Hash,
    Height, Inclusion, NodeId, Registry,
};
use interlane_wire::RequestError;
use interlane_wire::sequencer::SequencerUpdate;
use tokio::sync::{broadcast, watch};

use super::{ChainServices, Node};
use crate::tracker::ChainTracker;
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
    /// its inputs in time. A node that passes can replace a failed peer, also one that loses its disk.
    pub fn check_ready(&self) -> Result<(), NotReady> {
        self.0.context.base.check_feed()?;
        self.list_chains().iter().try_for_each(|handle| {
            handle.tracker().check_operational()?;
            handle.tracker().check_history_copy()
        })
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

    /// Returns the memory that [`crate::Config::state_memory_bytes`] limits.
    pub fn count_state_memory_bytes(&self) -> u64 {
        self.0.context.states.count_memory_bytes()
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
        self.0.mempool.count_submission_timeouts()
    }

    /// Returns the pending transactions of all hosted chains.
    pub fn mempool(&self) -> &Arc<Mempool> {
        &self.0.mempool
    }

    /// Like [`ChainHandle::force_delivery`]. The node need not host the delivery's consumer.
    pub async fn force_delivery(&self, delivery: Arc<Delivery>) -> Result<(), RequestError> {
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
    pub(crate) node: Arc<Node>,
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

    /// Returns the chain's pending transactions.
    pub fn pool(&self) -> &Arc<ChainPool> {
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
        self.pool().has_released()
    }

    /// Watches the number of the finalized block.
    pub fn subscribe_finalized(&self) -> watch::Receiver<u64> {
        self.tracker().subscribe_finalized()
    }

    /// Returns the nonce that follows the pending state and the admitted transactions of `sender`.
    pub fn get_pending_nonce(&self, sender: Address) -> Result<u64, NotReady> {
        self.pool().get_pending_nonce(sender)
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
        self.pool().quote_fees()
    }

    /// Returns a transaction that this node has admitted and whose nonce is not finalized.
    pub fn get_pool_transaction(&self, hash: &Hash) -> Option<Arc<Transaction>> {
        self.pool().get_transaction(hash)
    }

    /// Returns a transaction that this node will not submit again. It may still have executed through another node.
    pub fn find_dropped_transaction(&self, hash: &Hash) -> Option<DroppedTransaction> {
        self.pool().find_dropped(hash)
    }

    /// Like [`Self::find_dropped_transaction`], for a transaction whose nonce a finalized block has used. The pool
    /// can still hold that, because it is pruned after finality is published.
    pub fn find_superseded_transaction(&self, hash: &Hash) -> Option<DroppedTransaction> {
        self.pool().find_superseded(hash)
    }

    /// Admits signed transactions, and returns the hash or the refusal of each.
    ///
    /// The node resubmits an admitted transaction until its nonce is finalized, but does not store it on disk.
    pub async fn submit_transactions(&self, transactions: Vec<Bytes>) -> Vec<Result<Hash, AdmissionError>> {
        self.pool().submit_transactions(transactions).await
    }

    /// Asks for a block without transactions, unless the chain has one on its way or has just been asked.
    pub fn request_empty_block(&self) {
        self.pool().request_empty_block();
    }

    /// Returns a finalized state that is not older than [`Self::get_finalized_state`], under a header of `age`.
    ///
    /// It asks a validator only if the chain's record is unchanged since an older header, and caches the answer.
    pub async fn get_proved_state(&self, age: HeaderAge) -> Result<ProvedState, RequestError> {
        self.services.proofs.get_proved_state(age).await
    }

    /// Returns the chain's proved record in the newest finalized block, or in the one at `height` if that changed it.
    pub async fn fetch_record(
        &self,
        height: Option<Height>,
    ) -> Result<(BlockRef, Inclusion<ChainRecord>, FinalityProof), RequestError> {
        self.services.proofs.fetch_record(height).await
    }

    /// Waits until base block `height` is finalized, and returns the chain's record and committed state there.
    ///
    /// A node keeps no older trie, so it refuses once a later record is finalized.
    pub async fn wait_for_state_at(&self, height: Height) -> Result<(ChainRecord, ChainState), RequestError> {
        self.services.proofs.wait_for_state_at(height).await
    }

    /// Returns the proof of the finalized base block `height` and its registry, from a validator.
    pub async fn fetch_registry_at(&self, height: Height) -> Result<(FinalityProof, Arc<Registry>), RequestError> {
        self.services.proofs.fetch_registry_at(height).await
    }

    /// Sends a delivery for this chain to the first batcher that takes it. For the ledger it is forced.
    pub async fn submit_delivery(&self, delivery: Arc<Delivery>) -> Result<(), RequestError> {
        deliveries::submit_delivery(&self.node.context, self.tracker(), delivery).await
    }

    /// Posts a delivery to every validator, bypassing the sequencers. It succeeds once one has taken it.
    pub async fn force_delivery(&self, delivery: Arc<Delivery>) -> Result<(), RequestError> {
        deliveries::force_delivery(&self.node.context, delivery).await
    }
}
