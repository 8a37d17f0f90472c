//! Proofs of a chain's state and outbox under a base header.

mod outbox;

use std::sync::Arc;

use interlane_execution::ChainState;
use interlane_follower::VerificationError;
use interlane_history::{HistoryError, OutboxProof};
use interlane_primitives::{BlockRef, ChainRecord, FinalityProof, Hash, Height, Inclusion, Registry};
use interlane_wire::RequestError;
use interlane_wire::base::{ChainFilter, Checkpoint, GetCheckpoint};
use parking_lot::Mutex;

use self::outbox::CommittedOutbox;
use crate::context::NodeContext;
use crate::timing::MAX_CHAIN_LAG;
use crate::tracker::{BaseRecord, ChainTracker};

/// A finalized state, with everything that a light client needs to check it.
#[derive(Clone, Debug)]
pub struct ProvedState {
    pub state: ChainState,
    /// The chain's record under `header`, whose commitment is to `state`.
    pub chain: Inclusion<ChainRecord>,
    pub header: BlockRef,
    pub finality: Arc<FinalityProof>,
}

/// How old the base header of a [`ProvedState`] may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeaderAge {
    /// Recent enough to relay against, which suffices for facts that never change.
    Recent,
    /// The newest finalized header. Light clients refuse a balance under an older header than one they have seen.
    Newest,
}

/// Builds the proofs of one chain.
pub(crate) struct ProofService {
    node: Arc<NodeContext>,
    chain: Arc<ChainTracker>,
    proved_state: tokio::sync::Mutex<Option<ProvedState>>,
    /// The outbox root of the last proof that a checkpoint has stored.
    stored_outbox_root: Mutex<Option<Hash>>,
}

impl ProofService {
    pub fn new(node: Arc<NodeContext>, chain: Arc<ChainTracker>) -> Self {
        Self { node, chain, proved_state: Default::default(), stored_outbox_root: Mutex::default() }
    }

    /// See [`crate::ChainHandle::get_proved_state`].
    pub async fn get_proved_state(&self, age: HeaderAge) -> Result<ProvedState, RequestError> {
        let min_height = if age == HeaderAge::Newest { self.node.base.get_finalized().header.height } else { 0 };
        let number = self.chain.get_finalized_state()?.header().number;
        let mut cached = self.proved_state.lock().await;
        let is_current = |proved: &ProvedState| {
            proved.state.header().number >= number
                && proved.header.height >= min_height
                && self.is_recent(proved.header)
        };
        *cached = cached
            .take()
            .filter(is_current)
            .or_else(|| self.prove_from_feed(|record| self.is_recent(record.header)).filter(is_current));
        if let Some(proved) = &*cached {
            return Ok(proved.clone());
        }
        let fetch = async {
            loop {
                // A validator can be behind this node, or ahead of its execution.
                let (header, chain, finality) = self.fetch_record(None).await?;
                let state = self.chain.read_progress().find_committed_state(&chain.record.commitment).cloned();
                match state.map(|state| ProvedState { state, chain, header, finality: finality.into() }) {
                    Some(proved) if is_current(&proved) => return Ok::<_, RequestError>(proved),
                    _ => self.node.runtime.sleep(std::time::Duration::from_millis(2)).await,
                }
            }
        };
        let proved = self.node.runtime.timeout(MAX_CHAIN_LAG, fetch).await;
        let proved =
            proved.map_err(|_| RequestError::Unavailable("no validator proved the finalized state".into()))??;
        Ok(cached.insert(proved).clone())
    }

    /// Proves the finalized record under the header that last changed it, with what the base feed has delivered, if
    /// `is_usable` accepts that record.
    fn prove_from_feed(&self, is_usable: impl FnOnce(&BaseRecord) -> bool) -> Option<ProvedState> {
        let (state, record) = {
            let progress = self.chain.read_progress();
            let record = progress.get_finalized_record()?;
            (progress.find_committed_state(&record.chain.record.commitment)?.clone(), record.clone())
        };
        let head = self.node.base.get_head();
        if !is_usable(&record) || record.header.height > head.header.finalized.height {
            return None;
        }
        let BaseRecord { header, chain, .. } = record;
        let get_header = |height| self.node.headers.get_header(height).map(|(_, header)| (*header).clone());
        let headers = (header.height..=head.header.finalized.height).map(get_header).chain([Some(head.header.clone())]);
        let finality =
            FinalityProof { certificate: head.certificate.clone()?, headers: headers.collect::<Option<_>>()? };
        Some(ProvedState { state, chain, header, finality: finality.into() })
    }

    /// Returns a proof of the finalized outbox, unless that has not changed since [`Self::store_outbox_proof`]. The history
    /// has its block.
    pub fn prove_changed_outbox(&self) -> Option<OutboxProof> {
        let latest_number = self.chain.get_history().ok()?.get_latest_number();
        let ProvedState { state, chain, finality, .. } = self.prove_from_feed(|record| {
            let commitment = &record.chain.record.commitment;
            commitment.block_number <= latest_number && *self.stored_outbox_root.lock() != Some(commitment.outbox_root)
        })?;
        let channels = state.channels().iter_records().filter_map(|(peer, _)| state.channels().prove_record(peer));
        Some(OutboxProof { finality: Arc::unwrap_or_clone(finality), chain, channels: channels.collect() })
    }

    /// Stores a result of [`Self::prove_changed_outbox`] from before the last sync. It blocks on the disk.
    pub fn store_outbox_proof(&self, proof: &OutboxProof) -> Result<(), HistoryError> {
        self.chain.get_history().map_or(Ok(()), |history| history.store_outbox_proof(proof))?;
        *self.stored_outbox_root.lock() = Some(proof.chain.record.commitment.outbox_root);
        Ok(())
    }

    /// Drops the cached proof once it is old. Its state keeps every trie node that later blocks have replaced.
    pub fn expire_proved_state(&self) {
        if let Ok(mut cached) = self.proved_state.try_lock() {
            cached.take_if(|proved| !self.is_recent(proved.header));
        }
    }

    /// Returns the chain's proved record in the newest finalized block, or in the one at `height` if that changed it.
    pub async fn fetch_record(
        &self,
        height: Option<Height>,
    ) -> Result<(BlockRef, Inclusion<ChainRecord>, FinalityProof), RequestError> {
        let light_client = self.node.base_client.light_client();
        let request = GetCheckpoint {
            height,
            chains: ChainFilter::Only([self.chain.index()].into_iter().collect()),
            known_registry_hash: self.node.base.get_finalized().header.registry_hash,
        };
        let verify = |Checkpoint { finality, chains, .. }| {
            let header = light_client.verify_finality(&finality)?;
            let height = header.block().height;
            if let Some(expected) = request.height.filter(|&expected| expected != height) {
                return Err(VerificationError::WrongHeight { expected, actual: height });
            }
            let chain = chains.into_iter().find(|chain| chain.proof.index == self.chain.index());
            let chain = chain.ok_or(VerificationError::WrongChains { height })?;
            header.verify_record(&chain)?;
            Ok((header.block(), chain, finality))
        };
        self.node
            .base_client
            .fetch(&request, verify)
            .await
            .map_err(|error| RequestError::Unavailable(error.to_string()))
    }

    /// See [`crate::ChainHandle::wait_for_state_at`].
    pub async fn wait_for_state_at(&self, height: Height) -> Result<(ChainRecord, ChainState), RequestError> {
        self.chain.check_ready()?;
        let mut candidate = None;
        loop {
            // The record is known a finality wait before it is replaced, so each call sees it several times.
            let finalized_height = self.node.base.get_finalized().header.height;
            {
                let progress = self.chain.read_progress();
                let Some(record) = progress.find_record(height).filter(|record| record.header.height <= height) else {
                    let message = format!("chain {} no longer has its state at height {height}", self.chain.id());
                    return candidate.ok_or(RequestError::Pruned(message));
                };
                let record = record.chain.record;
                candidate = progress.find_committed_state(&record.commitment).map(|state| (record, state.clone()));
            }
            if let Some(state) = candidate.take_if(|_| finalized_height >= height) {
                return Ok(state);
            }
            let block_count = height.saturating_sub(finalized_height).clamp(1, u16::MAX.into()) as u32;
            self.node.runtime.sleep(self.node.parameters.block_time() * block_count / 4).await;
        }
    }

    /// See [`crate::ChainHandle::fetch_registry_at`].
    pub async fn fetch_registry_at(&self, height: Height) -> Result<(FinalityProof, Arc<Registry>), RequestError> {
        let (light_client, chains) = (self.node.base_client.light_client(), ChainFilter::Only(Default::default()));
        let verify = |checkpoint: Checkpoint| {
            let finality = checkpoint.finality.clone();
            Ok((finality, light_client.verify_checkpoint(checkpoint, Some(height), &chains)?.registry))
        };
        let request = light_client.create_checkpoint_request(Some(height), &chains);
        self.node
            .base_client
            .fetch(&request, verify)
            .await
            .map_err(|error| RequestError::Unavailable(error.to_string()))
    }

    /// Returns whether a proof against `header` leaves a relayer nearly all of the proof window.
    fn is_recent(&self, header: BlockRef) -> bool {
        let parameters = self.node.parameters.get_effective(&self.node.base.get_finalized().header);
        // Governors can raise `max_anchor_lag` past `proof_window`, and so can a stall of finality.
        let max_age = (parameters.max_anchor_lag / 2).min(parameters.proof_window / 4);
        header.height + max_age >= self.node.headers.get_newest_height()
    }

    /// Returns the outbox as of `header`, or as of the finalized header if that is newer.
    pub async fn get_committed_outbox(&self, header: Option<BlockRef>) -> Result<CommittedOutbox, RequestError> {
        self.chain.check_ready()?;
        let history = self.chain.get_history()?.clone();
        let height = header.map_or(0, |header| header.height);
        let outbox = self.chain.wait_until(|progress| {
            let record = progress.find_record(height)?;
            let state = progress.find_committed_state(&record.chain.record.commitment)?.clone();
            let pending = progress.pending().iter().filter(|block| !block.executed.outbox.is_empty());
            let pending = pending.take_while(|block| block.number() <= state.header().number).cloned().collect();
            Some(CommittedOutbox {
                state,
                chain: record.chain.clone(),
                header: record.header,
                history: history.clone(),
                pending,
            })
        });
        let outbox = (self.node.runtime.timeout(MAX_CHAIN_LAG, outbox).await).map_err(|_| {
            RequestError::Unavailable(format!("chain {} has not executed its committed block", self.chain.id()))
        })?;
        if self.is_recent(outbox.header) {
            return Ok(outbox);
        }
        // The feed proves a record only in the block that changes it, so that of an idle chain grows old.
        let ProvedState { state, chain, header, .. } = self.get_proved_state(HeaderAge::Recent).await?;
        let pending = self.chain.read_progress().pending().iter().cloned().collect();
        Ok(CommittedOutbox { state, chain, header, history, pending })
    }
}
