//! The interface of a running node, for RPC servers and monitoring.

use std::sync::Arc;

use interlane_execution::{ChainBlock, ChainState, Transaction};
use interlane_follower::{BaseBlock, BaseClient};
use interlane_history::ChainHistory;
use interlane_network::Network;
use interlane_primitives::{Address, ChainId, ChainIndex, Genesis, Hash, Registry};
use tokio::sync::watch;

use crate::NotReady;
use crate::chain::Chain;
use crate::node::Node;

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

    /// Checks that the node follows the base layer's head, and that every hosted chain is ready.
    pub fn check_ready(&self) -> Result<(), NotReady> {
        self.0.check_base_feed()?;
        self.list_chains().iter().try_for_each(ChainHandle::check_ready)
    }

    /// Returns the newest base block that the node has seen.
    pub fn get_base_head(&self) -> Arc<BaseBlock> {
        self.0.base.read().head.clone()
    }

    /// Returns the newest finalized base block that the node has seen.
    pub fn get_base_finalized(&self) -> Arc<BaseBlock> {
        self.0.base.read().finalized.clone()
    }

    /// Returns the finalized registry.
    pub fn get_registry(&self) -> Arc<Registry> {
        self.0.get_registry()
    }

    /// Returns the network's genesis.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.0.config.genesis
    }

    /// Returns the node's client of the base validators.
    pub fn base_client(&self) -> &BaseClient {
        &self.0.base_client
    }

    /// Returns the node's endpoint.
    pub fn network(&self) -> &Network {
        &self.0.network
    }
}

/// One hosted chain. Clones are cheap.
#[derive(Clone)]
pub struct ChainHandle {
    pub(crate) node: Arc<Node>,
    pub(crate) chain: Arc<Chain>,
}

impl ChainHandle {
    /// Returns the chain's id.
    pub fn id(&self) -> ChainId {
        self.chain.id
    }

    /// Returns the chain's index in the registry.
    pub fn index(&self) -> ChainIndex {
        self.chain.index
    }

    /// Returns the node that hosts the chain.
    pub fn get_node(&self) -> RollupHandle {
        RollupHandle(self.node.clone())
    }

    /// Checks that the chain has caught up, and is at most one second behind a base feed that is itself current.
    pub fn check_ready(&self) -> Result<(), NotReady> {
        self.node.check_base_feed()?;
        self.chain.progress.read().check_ready(self.id(), self.node.runtime.now())
    }

    /// Returns the finalized blocks and outbox entries. They always reach the finalized state.
    pub fn get_history(&self) -> Result<&ChainHistory, NotReady> {
        self.chain.history.get().ok_or(NotReady::Loading { chain: self.id() })
    }

    /// Returns the state of the newest finalized commitment, if the chain is ready.
    pub fn get_finalized_state(&self) -> Result<ChainState, NotReady> {
        self.check_ready()?;
        let progress = self.chain.progress.read();
        progress.finalized.as_ref().map(|block| block.state.clone()).ok_or(NotReady::Loading { chain: self.id() })
    }

    /// Returns the revocable state after the newest executed block, if the chain is ready.
    pub fn get_pending_state(&self) -> Result<ChainState, NotReady> {
        self.check_ready()?;
        self.chain.get_tip_state().ok_or(NotReady::Loading { chain: self.id() })
    }

    /// Returns the revocable blocks after the finalized state, oldest first.
    pub fn list_pending_blocks(&self) -> Vec<Arc<ChainBlock>> {
        self.chain.progress.read().pending.iter().map(|pending| pending.executed.block.clone()).collect()
    }

    /// Watches the number of the finalized block.
    pub fn subscribe_finalized(&self) -> watch::Receiver<u64> {
        self.chain.finalized_number.subscribe()
    }

    /// Returns the nonce that follows the pending state and the admitted transactions of `sender`.
    pub fn get_pending_nonce(&self, sender: Address) -> Result<u64, NotReady> {
        let pool_nonce = self.chain.mempool.lock().get_next_nonce(&sender);
        Ok(self.get_pending_state()?.get_account(sender).nonce.max(pool_nonce.unwrap_or(0)))
    }

    /// Returns a transaction that this node has admitted and whose nonce is not finalized.
    pub fn get_pool_transaction(&self, hash: &Hash) -> Option<Arc<Transaction>> {
        self.chain.mempool.lock().get_transaction(hash).cloned()
    }
}
