//! The `interlane_` namespace. [`InterlaneApiServer`] documents each method.

mod outbox_index;
mod outcomes;
mod payment;
mod proofs;
mod remote;
mod statements;
mod status;
mod transactions;

use alloy_primitives::Bytes;
use alloy_sol_types::SolCall;
use interlane_execution::Transaction;
use interlane_execution::abi::IGateway;
use interlane_primitives::{
    Address, AssetIndex, AssetSpec, AssetTotals, ChainId, Delivery, Handover, Hash, Height, MessageId, QueueKind, codec,
};
use interlane_rollup::HeaderAge;
use interlane_rpc_types::{
    AssetSupply, BalanceProof, BalancesProof, ChainProof, ChannelCounters, ChannelProof, DeliveryProof, Encoded,
    ErrorCode, InterlaneApiServer, MessagePage, MessageStatus, NodeStatus, OutcomeFilter, OutcomeOptions, OutcomeProof,
    PageRequest, PaymentOutcome, QueueSuffix, RegistryProof, SendResult, StateProofs, Status, SubmittedDelivery,
    SuffixProof, TransactionProof, TransactionStatus,
};
use jsonrpsee::core::{RpcResult, SubscriptionResult, async_trait};
use jsonrpsee::{Extensions, PendingSubscriptionSink};
use serde_json::json;
use tokio::sync::SemaphorePermit;

pub(crate) use self::outbox_index::OutboxIndex;
pub(crate) use self::remote::RemoteChannel;
pub use self::remote::serve_outcome_proofs;
pub(crate) use self::status::{describe_finalized_step, describe_message};
use crate::caller::Caller;
use crate::chain::{Chain, JobClass};
use crate::error::{Result, RpcError};
use crate::subscription::{Blocks, Start, StepBuilder, stream_blocks};

/// Anyone can make the node pass on unchecked deliveries, over the connections that its attestations use.
pub(crate) const MAX_FORWARDED_DELIVERY_BYTES: usize = 4 << 20;
/// Counted for a smaller delivery.
const MIN_DELIVERY_BYTES: usize = 16 << 10;

impl Chain {
    /// Waits until `delivery` fits [`MAX_FORWARDED_DELIVERY_BYTES`]. Its request stays in the memory budget meanwhile.
    async fn reserve_delivery(&self, delivery: &Delivery) -> SemaphorePermit<'_> {
        let byte_count = codec::get_encoded_length(delivery).clamp(MIN_DELIVERY_BYTES, MAX_FORWARDED_DELIVERY_BYTES);
        self.node().delivery_bytes.acquire_many(byte_count as u32).await.expect("the semaphore is never closed")
    }
}

/// Sends `status`, and ends the subscription if it is terminal.
fn add_status(step: &mut StepBuilder, status: &MessageStatus) -> Result<()> {
    step.is_last = status.status.is_terminal();
    step.add_items([status])
}

#[async_trait]
impl InterlaneApiServer for Chain {
    async fn get_node_status(&self) -> RpcResult<NodeStatus> {
        let handle = self.get_handle()?;
        let (readiness, finalized_block) = (handle.check_ready(), *handle.subscribe_finalized().borrow());
        let pending_blocks = handle.list_pending_blocks();
        Ok(NodeStatus {
            network_id: self.node().rollup.base_client().light_client().network_id(),
            chain_id: self.id(),
            is_ready: readiness.is_ok(),
            not_ready_reason: readiness.err().map(|reason| reason.to_string()),
            earliest_block: handle.get_history().map_or(1, |history| history.get_earliest_number()),
            finalized_block,
            pending_block: pending_blocks.last().map_or(finalized_block, |block| block.header.number),
            oldest_pending_timestamp_ms: pending_blocks.first().map(|block| block.header.timestamp_ms),
            has_pooled_transactions: handle.has_pooled_transactions(),
            transaction_count: handle.get_history().map_or(0, |history| history.get_appended_transaction_count()),
            base: self.node().get_base_progress(),
        })
    }

    async fn get_channels(&self) -> RpcResult<Vec<ChannelCounters>> {
        let view = self.get_view()?;
        let counters = view.state.channels().iter_records().map(|(_, record)| ChannelCounters {
            peer: record.peer,
            sent_messages: record.messages.leaf_count,
            sent_returns: record.returns.leaf_count,
            consumed_messages: record.consumed_messages,
            consumed_returns: record.consumed_returns,
        });
        Ok(counters.collect())
    }

    async fn get_supply(&self) -> RpcResult<Vec<AssetSupply>> {
        let (view, registry) = (self.get_view()?, self.node().get_registry());
        let describe_asset = |(index, spec): (u16, &AssetSpec)| {
            let asset = AssetIndex(index);
            // The ledger issues an added asset in its first block whose anchor counts it.
            let is_issued = spec.issued_amount == 0 || index < view.state.header().asset_count;
            let issued = if is_issued { registry.get_issued_amount(view.handle.index(), asset) } else { 0 };
            let totals = view.state.get_totals(asset);
            let AssetTotals { sent, received, returned, .. } = totals;
            let mints = spec.issuer_keys.as_ref().map(|_| view.state.get_mint_totals(asset)).unwrap_or_default();
            let supply = totals.compute_supply(mints.adjust_supply(issued));
            AssetSupply { asset, issued, minted: mints.minted, burned: mints.burned, sent, received, returned, supply }
        };
        Ok((0..=u16::MAX).zip(&registry.assets).map(describe_asset).collect())
    }

    async fn send_raw_transactions(&self, transactions: Vec<Bytes>) -> RpcResult<Vec<SendResult>> {
        Ok(self.submit_list(transactions).await?)
    }

    async fn get_message_status(&self, id: MessageId) -> RpcResult<Option<MessageStatus>> {
        Ok(self.query_in_memory(move |view| view.get_message_status(id)).await?)
    }

    async fn get_message_by_nonce(&self, destination: ChainId, nonce: u64) -> RpcResult<Option<MessageStatus>> {
        Ok(self.query(move |view| view.find_status_by_nonce(destination, nonce)).await?)
    }

    async fn get_transaction_status(&self, hash: Hash) -> RpcResult<Option<TransactionStatus>> {
        Ok(self.query_in_memory(move |view| view.get_transaction_status(hash)).await?)
    }

    async fn get_messages_by_transaction(&self, hash: Hash) -> RpcResult<Option<Vec<MessageStatus>>> {
        Ok(self.query_in_memory(move |view| view.get_messages_by_transaction(hash)).await?)
    }

    async fn wait_for_outcome(&self, hash: Hash, options: Option<OutcomeOptions>) -> RpcResult<PaymentOutcome> {
        Ok(self.wait_for_payment(hash, options.unwrap_or_default()).await?)
    }

    async fn get_messages_by_wallet(&self, wallet: Address, page: Option<PageRequest>) -> RpcResult<MessagePage> {
        Ok(self.query(move |view| view.find_statuses_by_wallet(wallet, page.unwrap_or_default())).await?)
    }

    async fn get_chain_proof(&self) -> RpcResult<Encoded<ChainProof>> {
        Ok(Encoded(self.get_proved_state(HeaderAge::Newest).await?.1))
    }

    async fn get_registry_proof(&self) -> RpcResult<Encoded<RegistryProof>> {
        Ok(Encoded(self.prove_registry().await?))
    }

    async fn get_registry_proof_at(&self, height: Height) -> RpcResult<Encoded<RegistryProof>> {
        Ok(Encoded(self.prove_registry_at(height).await?))
    }

    async fn get_state_proofs(&self, height: Height, keys: Vec<Hash>) -> RpcResult<Option<Encoded<StateProofs>>> {
        Ok(self.prove_state_at(height, keys).await?.map(Encoded))
    }

    async fn get_suffix_proofs(&self, suffixes: Vec<QueueSuffix>) -> RpcResult<Encoded<Vec<SuffixProof>>> {
        Ok(Encoded(self.query(move |view| statements::prove_suffixes(&view.history, &suffixes)).await?))
    }

    async fn get_handovers(&self, first_epoch: u64) -> RpcResult<Vec<Encoded<Handover>>> {
        let handovers = self.node().verifier.epochs().list_handovers(first_epoch, interlane_wire::log::MAX_HANDOVERS);
        Ok(handovers.into_iter().map(Encoded).collect())
    }

    async fn get_delivery_proof(
        &self,
        consumer: ChainId,
        kind: QueueKind,
        start: u64,
        count: u64,
    ) -> RpcResult<Encoded<DeliveryProof>> {
        self.prove(HeaderAge::Recent, move |prover| {
            prover.prove_range(consumer, kind, start..start.saturating_add(count))
        })
        .await
        .map(Encoded)
    }

    async fn get_channel_proof(&self, peer: ChainId) -> RpcResult<Option<Encoded<ChannelProof>>> {
        Ok(self.prove(HeaderAge::Newest, move |prover| prover.prove_channel(peer)).await?.map(Encoded))
    }

    async fn get_outcome_proof(&self, source: ChainId, nonce: u64) -> RpcResult<Option<Encoded<OutcomeProof>>> {
        Ok(self.prove(HeaderAge::Recent, move |prover| prover.prove_outcome(source, nonce)).await?.map(Encoded))
    }

    async fn get_balance_proof(&self, wallet: Address, asset: Address) -> RpcResult<Encoded<BalanceProof>> {
        let Encoded(BalancesProof { chain, mut state_proofs }) = self.get_balances_proof(wallet, vec![asset]).await?;
        Ok(Encoded(BalanceProof { chain, state_proof: state_proofs.remove(0) }))
    }

    async fn get_balances_proof(&self, wallet: Address, assets: Vec<Address>) -> RpcResult<Encoded<BalancesProof>> {
        self.prove(HeaderAge::Newest, move |prover| prover.prove_balances(wallet, &assets)).await.map(Encoded)
    }

    async fn get_transaction_proof(&self, hash: Hash) -> RpcResult<Option<Encoded<TransactionProof>>> {
        Ok(proofs::prove_transaction(self, hash).await?.map(Encoded))
    }

    async fn submit_delivery(&self, Encoded(delivery): Encoded<SubmittedDelivery>) -> RpcResult<()> {
        let _permit = self.reserve_delivery(&delivery.0).await;
        Ok(self.get_handle()?.submit_delivery(delivery.0.into()).await.map_err(RpcError::from)?)
    }

    async fn force_delivery(&self, Encoded(delivery): Encoded<SubmittedDelivery>) -> RpcResult<()> {
        let _permit = self.reserve_delivery(&delivery.0).await;
        Ok(self.get_handle()?.force_delivery(delivery.0.into()).await.map_err(RpcError::from)?)
    }

    async fn encode_forced_transaction(&self, transaction: Bytes) -> RpcResult<Bytes> {
        Transaction::recover(transaction.0.clone(), self.id()).map_err(RpcError::from)?;
        Ok(IGateway::forceTransactionCall { chainId: self.id().0, transaction }.abi_encode().into())
    }

    async fn subscribe_outcomes(
        &self,
        pending: PendingSubscriptionSink,
        extensions: &Extensions,
        filter: Option<OutcomeFilter>,
    ) -> SubscriptionResult {
        let OutcomeFilter { from_block, messages_only } = filter.unwrap_or_default();
        let add_items = move |blocks: &Blocks, step: &mut StepBuilder| {
            let item: Vec<_> =
                blocks.iter().filter_map(|(_, block)| outcomes::list_outcomes(block, messages_only)).collect();
            step.add_items((!item.is_empty()).then_some(item))
        };
        let stream = async {
            let (_permit, start) = match (!messages_only).then(|| self.reserve_outcome_stream()).transpose() {
                Ok(permit) => (permit, Start::at_block(self, from_block)),
                Err(error) => (None, Err(error)),
            };
            stream_blocks(self, pending, JobClass::OutcomeStream, start, add_items).await
        };
        Caller::from_extensions(extensions).run_call(stream).await
    }

    async fn subscribe_message(
        &self,
        pending: PendingSubscriptionSink,
        extensions: &Extensions,
        id: MessageId,
    ) -> SubscriptionResult {
        let (caller, mut known) = (Caller::from_extensions(extensions), None);
        let find_status = self.query_in_memory(move |view| {
            // A destination knows no message before its delivery, so this is no error, unlike in a query.
            let (status, earliest_block) = match view.confirm_lookup(id, view.find_status(id)?) {
                Err(error) if error.0.code() == ErrorCode::PrunedHistory as i32 => {
                    (None, Some(view.history.get_earliest_number()))
                }
                result => (result?, None),
            };
            Ok((view.number(), status, earliest_block))
        });
        let start = caller.clone().run_call(find_status).await.and_then(|(number, status, earliest_block)| {
            let mut initial_step = StepBuilder::default();
            initial_step.add_items(
                earliest_block.map(|block| json!({ "id": id, "status": Status::Unknown, "earliestBlock": block })),
            )?;
            known = status;
            known.iter().try_for_each(|status| add_status(&mut initial_step, status))?;
            Ok(Start { next_number: number + 1, initial_step, message_id: Some(id) })
        });
        let add_items = move |blocks: &Blocks, step: &mut StepBuilder| {
            let updates = blocks.iter().filter_map(|(_, block)| status::describe_message(block, id));
            let Some(update) = updates.reduce(MessageStatus::merge) else { return Ok(()) };
            let status = known.take().into_iter().fold(update, MessageStatus::merge);
            add_status(step, known.insert(status))
        };
        caller.run_call(stream_blocks(self, pending, JobClass::OutcomeStream, start, add_items)).await
    }
}
