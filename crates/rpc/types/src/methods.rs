//! The methods of the `interlane_` namespace. Each concerns the chain of the URL that it is sent to.

use alloy_primitives::Bytes;
use interlane_primitives::{Address, ChainId, Handover, Hash, Height, MessageId, QueueKind};
use jsonrpsee::core::{RpcResult, SubscriptionResult};
use jsonrpsee::proc_macros::rpc;

use crate::{
    AssetSupply, BalanceProof, BalancesProof, BlockOutcomes, ChainProof, ChannelCounters, ChannelProof, DeliveryProof,
    Encoded, MessagePage, MessageStatus, NodeStatus, OutcomeFilter, OutcomeOptions, OutcomeProof, PageRequest,
    PaymentOutcome, QueueSuffix, RegistryProof, SendResult, StateProofs, SubmittedDelivery, SuffixProof,
    TransactionProof, TransactionStatus,
};

#[rpc(client, server, namespace = "interlane")]
pub trait InterlaneApi {
    /// Returns the node's progress, even while it is not ready.
    #[method(name = "getNodeStatus")]
    async fn get_node_status(&self) -> RpcResult<NodeStatus>;

    /// Returns the counters of every channel that the chain has used.
    #[method(name = "getChannels")]
    async fn get_channels(&self) -> RpcResult<Vec<ChannelCounters>>;

    /// Returns the chain's supply of every asset.
    #[method(name = "getSupply")]
    async fn get_supply(&self) -> RpcResult<Vec<AssetSupply>>;

    /// Returns the status of a message that this chain sent or consumed.
    #[method(name = "getMessageStatus")]
    async fn get_message_status(&self, id: MessageId) -> RpcResult<Option<MessageStatus>>;

    /// Returns the status of the finalized message with `nonce` from this chain to `destination`.
    #[method(name = "getMessageByNonce")]
    async fn get_message_by_nonce(&self, destination: ChainId, nonce: u64) -> RpcResult<Option<MessageStatus>>;

    /// Sends signed transactions, and returns one result for each.
    ///
    /// Unlike `eth_sendRawTransaction`, it lets a saturated node queue them unchecked. Their result is then
    /// [`crate::ErrorCode::TransactionUnconfirmed`] without data.
    #[method(name = "sendRawTransactions")]
    async fn send_raw_transactions(&self, transactions: Vec<Bytes>) -> RpcResult<Vec<SendResult>>;

    /// Returns the status of a signed transaction, or null if the node does not know it.
    #[method(name = "getTransactionStatus")]
    async fn get_transaction_status(&self, hash: Hash) -> RpcResult<Option<TransactionStatus>>;

    /// Returns the messages that a finalized or speculative transaction sent, or null if it has not executed. A dropped
    /// one gets [`crate::ErrorCode::TransactionDropped`].
    #[method(name = "getMessagesByTransaction")]
    async fn get_messages_by_transaction(&self, hash: Hash) -> RpcResult<Option<Vec<MessageStatus>>>;

    /// Waits until a transaction is finalized and each of its messages has executed or is paid back, or for a timeout.
    #[method(name = "waitForOutcome")]
    async fn wait_for_outcome(&self, hash: Hash, options: Option<OutcomeOptions>) -> RpcResult<PaymentOutcome>;

    /// Returns the finalized messages that `wallet` sent from this chain or was sent on it.
    #[method(name = "getMessagesByWallet")]
    async fn get_messages_by_wallet(&self, wallet: Address, page: Option<PageRequest>) -> RpcResult<MessagePage>;

    /// Proves the chain's newest finalized commitment.
    #[method(name = "getChainProof")]
    async fn get_chain_proof(&self) -> RpcResult<Encoded<ChainProof>>;

    /// Proves the newest finalized registry, which includes chains and assets added after the genesis.
    #[method(name = "getRegistryProof")]
    async fn get_registry_proof(&self) -> RpcResult<Encoded<RegistryProof>>;

    /// Like `getRegistryProof`, for the finalized base block `height`.
    #[method(name = "getRegistryProofAt")]
    async fn get_registry_proof_at(&self, height: Height) -> RpcResult<Encoded<RegistryProof>>;

    /// Waits until base block `height` is finalized, and proves the trie's `keys` there. Returns null after 3 s.
    #[method(name = "getStateProofs")]
    async fn get_state_proofs(&self, height: Height, keys: Vec<Hash>) -> RpcResult<Option<Encoded<StateProofs>>>;

    /// Proves the first of `suffixes` of this chain's queues, up to about 1 MiB. Only the last result can be incomplete.
    #[method(name = "getSuffixProofs")]
    async fn get_suffix_proofs(&self, suffixes: Vec<QueueSuffix>) -> RpcResult<Encoded<Vec<SuffixProof>>>;

    /// Returns up to 64 handovers between validator sets, from the one that starts validator epoch `first_epoch`.
    #[method(name = "getHandovers")]
    async fn get_handovers(&self, first_epoch: u64) -> RpcResult<Vec<Encoded<Handover>>>;

    /// Proves up to `count` entries, from index `start`, of this chain's queue of `kind` towards `consumer`.
    #[method(name = "getDeliveryProof")]
    async fn get_delivery_proof(
        &self,
        consumer: ChainId,
        kind: QueueKind,
        start: u64,
        count: u64,
    ) -> RpcResult<Encoded<DeliveryProof>>;

    /// Proves this chain's counters towards `peer`, or returns null if it has none.
    #[method(name = "getChannelProof")]
    async fn get_channel_proof(&self, peer: ChainId) -> RpcResult<Option<Encoded<ChannelProof>>>;

    /// Proves the outcome of the message with `nonce` from `source` to this chain, or returns null if it has none.
    #[method(name = "getOutcomeProof")]
    async fn get_outcome_proof(&self, source: ChainId, nonce: u64) -> RpcResult<Option<Encoded<OutcomeProof>>>;

    /// Proves the finalized balance of `wallet` in the asset at the address `asset`, which is zero for the native one.
    #[method(name = "getBalanceProof")]
    async fn get_balance_proof(&self, wallet: Address, asset: Address) -> RpcResult<Encoded<BalanceProof>>;

    /// Proves the finalized balances of `wallet` in each of `assets`, under one state root.
    #[method(name = "getBalancesProof")]
    async fn get_balances_proof(&self, wallet: Address, assets: Vec<Address>) -> RpcResult<Encoded<BalancesProof>>;

    /// Proves the receipt of a finalized transaction, or returns null if there is none.
    #[method(name = "getTransactionProof")]
    async fn get_transaction_proof(&self, hash: Hash) -> RpcResult<Option<Encoded<TransactionProof>>>;

    /// Checks a delivery to this chain and passes it to the chain's batcher.
    #[method(name = "submitDelivery")]
    async fn submit_delivery(&self, delivery: Encoded<SubmittedDelivery>) -> RpcResult<()>;

    /// Posts a delivery on the base layer, which bypasses the sequencers. Its consumer may be any chain.
    #[method(name = "forceDelivery")]
    async fn force_delivery(&self, delivery: Encoded<SubmittedDelivery>) -> RpcResult<()>;

    /// Returns the data of the gateway call, on the base ledger, that forces the signed `transaction` into this chain.
    #[method(name = "encodeForcedTransaction")]
    async fn encode_forced_transaction(&self, transaction: Bytes) -> RpcResult<Bytes>;

    /// Streams finalized blocks in order, without gaps. Each item holds the blocks that are new since the last one.
    #[subscription(
        name = "subscribeOutcomes" => "outcomes",
        unsubscribe = "unsubscribeOutcomes",
        item = Vec<BlockOutcomes>,
        with_extensions
    )]
    async fn subscribe_outcomes(&self, filter: Option<OutcomeFilter>) -> SubscriptionResult;

    /// Streams the status of one message: at once if this chain knows it, then after each step on this chain.
    #[subscription(
        name = "subscribeMessage" => "message",
        unsubscribe = "unsubscribeMessage",
        item = MessageStatus,
        with_extensions
    )]
    async fn subscribe_message(&self, id: MessageId) -> SubscriptionResult;
}
