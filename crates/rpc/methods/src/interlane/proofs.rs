//! Builds the proofs that light clients and relayers ask for.

use std::ops::Range;
use std::time::Duration;

use interlane_channel::{DeliveryError, OutboxStore, build_delivery, prove_releases};
use interlane_execution::{BlockHeader, ChainState, ReceiptProof, derive_balance_key};
use interlane_history::{ChainHistory, EarlierEntries, HistoryError, OutboxProof};
use interlane_primitives::{
    Address, AssetIndex, ChainId, ChainIndex, ChannelRecord, Hash, Hashable, Height, QueueEntries, QueueId, QueueKind,
    codec,
};
use interlane_rollup::{HeaderAge, ProvedState};
use interlane_rpc_types::{
    BalancesProof, ChainProof, ChannelProof, DeliveryProof, ErrorCode, OutcomeProof, RegistryProof, TransactionProof,
};
use jsonrpsee::core::RpcResult;

use crate::chain::{Chain, JobClass};
use crate::error::{Result, RpcError};
use crate::view::View;

/// A receipt at most this many blocks old is proved against the newest commitment.
const RECENT_RECEIPT_BLOCKS: u64 = 64;
/// Headers between a receipt's block and the commitment that proves it.
const MAX_DESCENDANTS: u64 = 8192;
const FINALIZATION_TIMEOUT: Duration = Duration::from_secs(1);

/// A finalized state with the proof of its commitment.
pub(super) struct Prover<'a> {
    view: &'a View,
    state: ChainState,
    proof: ChainProof,
}

/// Assets in one request for balance proofs.
const MAX_PROVED_ASSETS: usize = 1024;

impl Chain {
    /// Returns the newest finalized state with the proof of its commitment.
    pub(super) async fn get_proved_state(&self, age: HeaderAge) -> Result<(ChainState, ChainProof)> {
        let ProvedState { state, chain, finality, .. } = self.get_handle()?.get_proved_state(age).await?;
        // A validator can prove a block just before this node has added it to its history.
        let number = state.header().number;
        let describe_timeout =
            |_| RpcError::new(ErrorCode::NotReady, format!("this node has not finalized block {number}"));
        self.node()
            .runtime
            .timeout(FINALIZATION_TIMEOUT, self.wait_for_block(number))
            .await
            .map_err(describe_timeout)??;
        Ok((state, ChainProof { finality: (*finality).clone(), chain }))
    }

    /// Runs `build` on a query thread.
    pub(super) async fn prove<T: Send + 'static>(
        &self,
        age: HeaderAge,
        build: impl FnOnce(Prover) -> Result<T> + Send + 'static,
    ) -> RpcResult<T> {
        let _permit = self.reserve_query()?;
        let (state, proof) = self.get_proved_state(age).await?;
        let view = self.get_view()?;
        Ok(self.run_job(JobClass::Query, move || build(Prover { view: &view, state, proof })).await?)
    }

    pub(super) async fn prove_registry(&self) -> Result<RegistryProof> {
        let (ChainProof { finality, .. }, registry) =
            (self.get_proved_state(HeaderAge::Newest).await?.1, self.node().get_registry());
        if registry.compute_hash() != finality.headers[0].registry_hash {
            return Err(RpcError::new(ErrorCode::NotReady, "the registry has just changed; retry"));
        }
        Ok(RegistryProof { finality, registry: (*registry).clone() })
    }
}

impl Prover<'_> {
    fn find_peer_index(&self, peer: ChainId) -> Result<ChainIndex> {
        let index = self.view.node.get_registry().find_chain(peer).map(|(index, _)| index);
        index.ok_or_else(|| RpcError::new(ErrorCode::InvalidInput, format!("unknown chain {peer}")))
    }

    pub(super) fn prove_channel(self, peer: ChainId) -> Result<Option<ChannelProof>> {
        let channel = self.state.channels().prove_record(self.find_peer_index(peer)?);
        Ok(channel.map(|channel| ChannelProof { chain: self.proof, channel }))
    }

    pub(super) fn prove_range(self, consumer: ChainId, kind: QueueKind, range: Range<u64>) -> Result<DeliveryProof> {
        let (history, opening) = (&self.view.history, self.state.open_flow_hash());
        let queue = QueueId { producer: history.chain_id(), consumer, kind };
        if range.start < history.get_queue_indexes(queue).start
            && let Some((entries, proof)) =
                find_earlier_entries(history, queue, |record| range.start < record.get_head(kind).leaf_count)?
        {
            return prove_entries(&entries, proof, kind, range);
        }
        let Some(channel) = self.prove_channel(consumer)? else {
            let message = format!("chain {} has no finalized {kind} for chain {consumer}", history.chain_id());
            return Err(RpcError::new(ErrorCode::NotFound, message));
        };
        let mut proof = prove_entries(&**history, channel, kind, range)?;
        match prove_releases(&**history, &mut proof.delivery, opening) {
            // A snapshot omits the nodes of consumed entries, and a client needs no release to see that they were queued.
            Ok(()) | Err(HistoryError::Delivery(DeliveryError::ReleaseProof(_))) => Ok(proof),
            Err(error) => Err(error.into()),
        }
    }

    pub(super) fn prove_outcome(self, source: ChainId, nonce: u64) -> Result<Option<OutcomeProof>> {
        let record = self.state.channels().get_record(self.find_peer_index(source)?).copied().unwrap_or_default();
        if nonce >= record.consumed_messages {
            return Ok(None);
        } else if record.returns.leaf_count == 0 {
            return Ok(self.prove_channel(source)?.map(|proof| OutcomeProof::NoReturns(Box::new(proof))));
        }
        let (history, kind) = (&self.view.history, QueueKind::Returns);
        let queue = QueueId { producer: history.chain_id(), consumer: source, kind };
        let first_index = history.get_queue_indexes(queue).start;
        let range = find_enclosing_returns(&**history, queue, first_index..record.returns.leaf_count, nonce)?;
        if range.start < first_index
            && let Some((entries, proof)) =
                find_earlier_entries(history, queue, |record| nonce < record.consumed_messages)?
        {
            return Ok(Some(match proof.channel.record.returns.leaf_count {
                0 => OutcomeProof::NoReturns(Box::new(proof)),
                leaf_count => {
                    let range = find_enclosing_returns(&entries, queue, entries.indexes.start..leaf_count, nonce)?;
                    OutcomeProof::Returns(Box::new(prove_entries(&entries, proof, kind, range)?))
                }
            }));
        }
        Ok(Some(OutcomeProof::Returns(Box::new(self.prove_range(source, kind, range)?))))
    }

    pub(super) fn prove_balances(self, wallet: Address, assets: &[Address]) -> Result<BalancesProof> {
        if assets.len() > MAX_PROVED_ASSETS {
            let message = format!("the request has {} assets, maximum {MAX_PROVED_ASSETS}", assets.len());
            return Err(RpcError::new(ErrorCode::InvalidParameters, message));
        }
        let registry = self.view.node.get_registry();
        let prove_balance = |asset: &Address| {
            let index = registry.assets.iter().position(|spec| spec.address == *asset);
            let index =
                index.ok_or_else(|| RpcError::new(ErrorCode::InvalidInput, format!("unknown asset {asset}")))?;
            Ok(codec::encode(&self.state.prove(&derive_balance_key(AssetIndex(index as u16), wallet))).into())
        };
        Ok(BalancesProof { state_proofs: assets.iter().map(prove_balance).collect::<Result<_>>()?, chain: self.proof })
    }
}

/// Returns the oldest range of `queue` below a gap whose channel record `is_covering` accepts, with that record's proof.
fn find_earlier_entries(
    history: &ChainHistory,
    queue: QueueId,
    is_covering: impl Fn(&ChannelRecord) -> bool,
) -> Result<Option<(EarlierEntries<'_>, ChannelProof)>> {
    let mut ranges = history.list_earlier_entries(queue)?.into_iter();
    Ok(ranges.find_map(|(entries, OutboxProof { finality, chain, mut channels })| {
        let channel = channels.pop().filter(|channel| is_covering(&channel.record))?;
        Some((entries, ChannelProof { chain: ChainProof { finality, chain }, channel }))
    }))
}

/// Proves the first entries of `range` without their releases.
fn prove_entries(
    store: &impl OutboxStore<Error = HistoryError>,
    ChannelProof { chain: ChainProof { finality, chain }, channel }: ChannelProof,
    kind: QueueKind,
    range: Range<u64>,
) -> Result<DeliveryProof> {
    let delivery = build_delivery(store, finality.headers[0].compute_ref(), chain, channel, kind, range)?;
    Ok(DeliveryProof { finality, delivery })
}

/// Returns the index of the return of `nonce`, or else those of the returns on either side of it. `indexes` are those of
/// `store`, up to the queue's head.
fn find_enclosing_returns(
    store: &impl OutboxStore<Error = HistoryError>,
    queue: QueueId,
    indexes: Range<u64>,
    nonce: u64,
) -> Result<Range<u64>> {
    let (mut low, mut high) = (indexes.start.min(indexes.end), indexes.end);
    while low < high {
        let index = low.midpoint(high);
        let entry = match store.read_entries(queue, index..index + 1, usize::MAX)? {
            QueueEntries::Returns(mut returns) => returns.pop(),
            QueueEntries::Messages(_) => None,
        };
        let entry = entry.ok_or_else(|| HistoryError::Corrupt(format!("entry {index} of {queue} is missing")))?;
        match entry.nonce.cmp(&nonce) {
            std::cmp::Ordering::Less => low = index + 1,
            std::cmp::Ordering::Equal => return Ok(index..index + 1),
            std::cmp::Ordering::Greater => high = index,
        }
    }
    Ok(low.saturating_sub(1)..indexes.end.min(low + 1))
}

/// Returns the height of the base block that first committed to block `number` or a descendant.
fn find_commitment_height(view: &View, number: u64) -> Result<Option<Height>> {
    for number in number..=view.number().min(number + MAX_DESCENDANTS) {
        let commitment = view.history.get_header(number)?.and_then(|stored| stored.commitment);
        if let Some(commitment) = commitment.filter(|commitment| commitment.base_height > 0) {
            return Ok(Some(commitment.base_height));
        }
    }
    Ok(None)
}

fn read_descendants(view: &View, number: u64, committed_number: u64) -> Result<Vec<BlockHeader>> {
    if !(number..=number + MAX_DESCENDANTS).contains(&committed_number) {
        let message = format!("no validator serves the commitment of block {number}");
        return Err(RpcError::new(ErrorCode::PrunedHistory, message));
    }
    let stored = (number + 1..=committed_number).filter_map(|number| view.history.get_header(number).transpose());
    stored.map(|stored| Ok(stored?.header)).collect()
}

/// Proves the receipt with `hash`. For an old block it fetches the commitment's proof from the base validators.
pub(super) async fn prove_transaction(chain: &Chain, hash: Hash) -> Result<Option<TransactionProof>> {
    let locate_receipt = move |view: &View| {
        let Some((block, index)) = view.confirm_lookup(hash, view.find_receipt(hash)?)? else { return Ok(None) };
        let is_recent = view.number() - block.header.number <= RECENT_RECEIPT_BLOCKS;
        let height = if is_recent { None } else { find_commitment_height(view, block.header.number)? };
        Ok(Some((block, index, height)))
    };
    let Some((block, index, height)) = chain.query(locate_receipt).await? else { return Ok(None) };
    let proof = if let Some(height) = height
        && let Ok(_permit) = chain.reserve_query()
        && let Ok((_, record, finality)) = chain.get_handle()?.fetch_record(Some(height)).await
    {
        ChainProof { finality, chain: record }
    } else {
        chain.get_proved_state(HeaderAge::Recent).await?.1
    };
    let build_proof = move |view: &View| {
        let descendants = read_descendants(view, block.header.number, proof.chain.record.commitment.block_number)?;
        let receipt_proof = ReceiptProof::new(block.header, &block.receipts, index, descendants)
            .map_err(|error| RpcError::new(ErrorCode::Internal, error))?;
        Ok(Some(TransactionProof { chain: proof, receipt_proof: codec::encode(&receipt_proof).into() }))
    };
    chain.query(build_proof).await
}
