//! The Ethereum methods that a node answers.

use std::collections::BTreeMap;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{Address, B256, Bytes, U64, U128, U256};
use alloy_rpc_types_eth::{
    FeeHistory, Filter, FilterChanges, Header, Index, Log, SyncStatus, TransactionReceipt, TransactionRequest,
};
use jsonrpsee::core::{RpcResult, SubscriptionResult};
use jsonrpsee::proc_macros::rpc;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::block_cache::BlockJson;
use super::fill::FilledTransaction;
use super::format::Transaction;
use super::logs::{LogCursor, LogPage};

/// State or block overrides.
pub(super) type Overrides = serde_json::Map<String, serde_json::Value>;

/// Storage keys or values, by account.
pub(super) type StorageLists<T> = BTreeMap<Address, Vec<T>>;

/// The last two repeat the `interlane_` subscriptions, for libraries that can only call `eth_subscribe`.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum SubscriptionKind {
    NewHeads,
    Logs,
    TransactionReceipts,
    InterlaneOutcomes,
    InterlaneMessage,
}

#[rpc(server)]
pub trait EthApi {
    #[method(name = "web3_clientVersion")]
    fn get_client_version(&self) -> RpcResult<&'static str>;
    #[method(name = "web3_sha3")]
    fn compute_keccak(&self, data: Bytes) -> RpcResult<B256>;
    #[method(name = "net_version")]
    fn get_network_version(&self) -> RpcResult<String>;
    #[method(name = "net_listening")]
    fn is_listening(&self) -> RpcResult<bool>;
    #[method(name = "eth_chainId")]
    fn get_chain_id(&self) -> RpcResult<U64>;
    #[method(name = "eth_accounts")]
    fn list_accounts(&self) -> RpcResult<Vec<Address>>;
    #[method(name = "eth_coinbase")]
    fn get_fee_account(&self) -> RpcResult<Address>;
    #[method(name = "eth_syncing")]
    fn get_sync_status(&self) -> RpcResult<SyncStatus>;
    #[method(name = "eth_gasPrice")]
    fn get_gas_price(&self) -> RpcResult<U64>;
    #[method(name = "eth_baseFee")]
    fn get_base_fee(&self) -> RpcResult<U64>;
    #[method(name = "eth_maxPriorityFeePerGas")]
    fn get_priority_fee(&self) -> RpcResult<U64>;
    #[method(name = "eth_feeHistory")]
    async fn get_fee_history(
        &self,
        count: U64,
        newest: BlockNumberOrTag,
        percentiles: Option<Vec<f64>>,
    ) -> RpcResult<FeeHistory>;

    #[method(name = "eth_blockNumber")]
    async fn get_block_number(&self) -> RpcResult<U64>;
    #[method(name = "eth_getBlockByNumber", aliases = ["eth_getBlockByHash"])]
    async fn get_block(&self, block: BlockId, has_full_transactions: Option<bool>) -> RpcResult<Option<BlockJson>>;
    #[method(name = "eth_getHeaderByNumber", aliases = ["eth_getHeaderByHash"])]
    async fn get_header(&self, block: BlockId) -> RpcResult<Option<Header>>;
    #[method(name = "eth_getBlockTransactionCountByNumber", aliases = ["eth_getBlockTransactionCountByHash"])]
    async fn count_block_transactions(&self, block: BlockId) -> RpcResult<Option<U64>>;
    #[method(name = "eth_getUncleCountByBlockNumber", aliases = ["eth_getUncleCountByBlockHash"])]
    async fn count_uncles(&self, block: BlockId) -> RpcResult<Option<U64>>;
    #[method(name = "eth_getBlockReceipts")]
    async fn get_block_receipts(&self, block: BlockId) -> RpcResult<Option<Vec<TransactionReceipt>>>;
    #[method(name = "eth_getTransactionByBlockNumberAndIndex", aliases = ["eth_getTransactionByBlockHashAndIndex"])]
    async fn get_transaction_by_index(&self, block: BlockId, index: Index) -> RpcResult<Option<Transaction>>;
    #[method(name = "eth_getTransactionByHash")]
    async fn get_transaction(&self, hash: B256) -> RpcResult<Option<Transaction>>;
    #[method(name = "eth_getTransactionReceipt")]
    async fn get_receipt(&self, hash: B256) -> RpcResult<Option<Box<RawValue>>>;

    #[method(name = "eth_getBalance")]
    async fn get_balance(&self, address: Address, block: Option<BlockId>) -> RpcResult<U128>;
    #[method(name = "eth_getTransactionCount")]
    async fn get_nonce(&self, address: Address, block: Option<BlockId>) -> RpcResult<U64>;
    #[method(name = "eth_getCode")]
    async fn get_code(&self, address: Address, block: Option<BlockId>) -> RpcResult<Bytes>;
    #[method(name = "eth_getStorageAt")]
    async fn get_storage(&self, address: Address, slot: U256, block: Option<BlockId>) -> RpcResult<B256>;
    #[method(name = "eth_getStorageValues")]
    async fn get_storage_values(
        &self,
        keys: StorageLists<U256>,
        block: Option<BlockId>,
    ) -> RpcResult<StorageLists<B256>>;
    #[method(name = "eth_call")]
    async fn simulate_call(
        &self,
        request: TransactionRequest,
        block: Option<BlockId>,
        state_overrides: Option<Overrides>,
        block_overrides: Option<Overrides>,
    ) -> RpcResult<Bytes>;
    #[method(name = "eth_estimateGas")]
    async fn estimate_gas(
        &self,
        request: TransactionRequest,
        block: Option<BlockId>,
        state_overrides: Option<Overrides>,
        block_overrides: Option<Overrides>,
    ) -> RpcResult<U64>;

    #[method(name = "eth_fillTransaction")]
    async fn fill_transaction(&self, request: TransactionRequest) -> RpcResult<FilledTransaction>;
    #[method(name = "eth_sendRawTransaction")]
    async fn send_transaction(&self, transaction: Bytes) -> RpcResult<B256>;
    #[method(name = "eth_sendRawTransactionSync")]
    async fn send_transaction_and_wait(
        &self,
        transaction: Bytes,
        timeout_ms: Option<serde_json::Value>,
    ) -> RpcResult<Box<RawValue>>;

    #[method(name = "eth_getLogs")]
    async fn get_logs(&self, filter: Filter) -> RpcResult<Vec<Log>>;
    #[method(name = "interlane_getLogPage")]
    async fn get_log_page(&self, filter: Filter, cursor: Option<LogCursor>) -> RpcResult<LogPage>;
    #[method(name = "eth_newFilter")]
    async fn install_log_filter(&self, filter: Filter) -> RpcResult<U128>;
    #[method(name = "eth_newBlockFilter")]
    fn install_block_filter(&self) -> RpcResult<U128>;
    #[method(name = "eth_getFilterChanges")]
    async fn get_filter_changes(&self, id: U128) -> RpcResult<FilterChanges>;
    #[method(name = "eth_getFilterLogs")]
    async fn get_filter_logs(&self, id: U128) -> RpcResult<Vec<Log>>;
    #[method(name = "eth_uninstallFilter")]
    async fn uninstall_filter(&self, id: U128) -> RpcResult<bool>;

    #[subscription(name = "eth_subscribe" => "eth_subscription", unsubscribe = "eth_unsubscribe", item = (), with_extensions)]
    async fn subscribe(&self, kind: SubscriptionKind, argument: Option<serde_json::Value>) -> SubscriptionResult;
}
