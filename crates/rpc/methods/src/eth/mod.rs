//! The `eth_`, `net_` and `web3_` namespaces, and tracing.

mod acknowledgements;
mod api;
mod block_cache;
mod blocks;
mod calls;
mod executable;
mod fees;
mod fill;
mod filter_cursor;
mod filter_files;
mod filters;
mod format;
mod logs;
mod nonce_reads;
mod receipts;
mod routes;
mod sending;
mod signing_window;
mod states;
mod streams;
mod tracing;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{Address, B256, Bytes, U64, U128, U256, keccak256};
use alloy_rpc_types_eth::{
    FeeHistory, Filter, FilterChanges, Header, Index, Log, SyncInfo, SyncStatus, TransactionReceipt, TransactionRequest,
};
use interlane_execution::{ChainBlock, ChainState};
use interlane_rollup::NotReady;
use interlane_rpc_types::ErrorCode;
use jsonrpsee::core::{RpcResult, SubscriptionResult, async_trait};
use jsonrpsee::{Extensions, PendingSubscriptionSink};
use serde_json::value::RawValue;

pub(crate) use self::acknowledgements::Acknowledgements;
pub use self::api::EthApiServer;
use self::api::{Overrides, StorageLists, SubscriptionKind};
pub(crate) use self::block_cache::BlockCache;
use self::block_cache::BlockJson;
pub use self::executable::ExecutableApiServer;
use self::fill::FilledTransaction;
pub use self::filter_files::FilterFiles;
pub(crate) use self::filters::Filters;
use self::format::{
    Transaction, format_receipt, format_signed_transaction, format_transaction, iter_receipt_positions,
};
use self::logs::{LogCursor, LogPage};
pub(crate) use self::nonce_reads::NonceReads;
pub(crate) use self::receipts::ReceiptLocation;
pub use self::routes::serve_simulations;
pub(crate) use self::signing_window::SigningWindow;
pub use self::tracing::TracingApiServer;
use crate::caller::Caller;
use crate::chain::Chain;
use crate::error::{Result, RpcError};
use crate::size::{estimate_receipt_bytes, reserve_block_response};
use crate::view::View;

impl Chain {
    /// Returns what `read` makes of the block with `id`, or `None` if there is no such block.
    async fn read_block<T: Send + 'static>(
        &self,
        id: BlockId,
        read: impl FnOnce(&ChainBlock) -> Option<T> + Send + 'static,
    ) -> RpcResult<Option<T>> {
        Ok(self.query(move |view| Ok(view.find_block(id)?.and_then(|block| read(&block)))).await?)
    }

    /// Returns the logs that `scan` finds, if they fit the memory budget.
    async fn query_logs(&self, scan: impl FnOnce(&View) -> Result<LogPage> + Send + 'static) -> RpcResult<LogPage> {
        let caller = Caller::get_current();
        let reserve_page = move |page: LogPage| caller.reserve_response(page.byte_count).map(|()| page);
        Ok(self.query(move |view| reserve_page(scan(view)?)).await?)
    }
}

fn wrap_json(json: String) -> Box<RawValue> {
    RawValue::from_string(json).expect("serde_json has written `json`")
}

#[async_trait]
impl EthApiServer for Chain {
    fn get_client_version(&self) -> RpcResult<&'static str> {
        Ok(concat!("interlane/v", env!("CARGO_PKG_VERSION")))
    }

    fn compute_keccak(&self, data: Bytes) -> RpcResult<B256> {
        Ok(keccak256(data))
    }

    fn get_network_version(&self) -> RpcResult<String> {
        Ok(self.id().to_string())
    }

    fn is_listening(&self) -> RpcResult<bool> {
        Ok(true)
    }

    fn get_chain_id(&self) -> RpcResult<U64> {
        Ok(U64::from(self.id().0))
    }

    fn list_accounts(&self) -> RpcResult<Vec<Address>> {
        Ok(Vec::new())
    }

    fn get_fee_account(&self) -> RpcResult<Address> {
        Ok(self.node().get_fee_account(self.id()))
    }

    fn get_sync_status(&self) -> RpcResult<SyncStatus> {
        let handle = self.get_handle()?;
        let current_block = U256::from(*handle.subscribe_finalized().borrow());
        let highest_block = match handle.check_ready() {
            Ok(_) => return Ok(SyncStatus::None),
            Err(NotReady::CatchingUp { expected, .. }) => U256::from(expected),
            Err(_) => current_block,
        };
        Ok(SyncStatus::Info(Box::new(SyncInfo { current_block, highest_block, ..SyncInfo::default() })))
    }

    fn get_gas_price(&self) -> RpcResult<U64> {
        Ok(U64::from(self.quote_fees()?.suggested_fee_cap))
    }

    fn get_base_fee(&self) -> RpcResult<U64> {
        Ok(U64::from(self.quote_fees()?.base_fee))
    }

    fn get_priority_fee(&self) -> RpcResult<U64> {
        let latest_base_fee = self.get_handle()?.get_finalized_state().map_err(RpcError::from)?.header().base_fee();
        Ok(U64::from(fees::suggest_priority_fee(self.quote_fees()?, latest_base_fee)))
    }

    async fn get_fee_history(
        &self,
        count: U64,
        newest: BlockNumberOrTag,
        percentiles: Option<Vec<f64>>,
    ) -> RpcResult<FeeHistory> {
        let percentiles = percentiles.unwrap_or_default();
        Ok(self.query(move |view| fees::build_fee_history(view, count.to(), newest, &percentiles)).await?)
    }

    async fn get_block_number(&self) -> RpcResult<U64> {
        Ok(U64::from(self.read_head_number().await?))
    }

    async fn get_block(&self, block: BlockId, has_full_transactions: Option<bool>) -> RpcResult<Option<BlockJson>> {
        Ok(self.get_block_json(block, has_full_transactions.unwrap_or(false)).await?)
    }

    async fn get_header(&self, block: BlockId) -> RpcResult<Option<Header>> {
        let caller = Caller::get_current();
        let block = self.query(move |view| view.get_formatted_block(block, false, &caller)).await?;
        Ok(block.map(|block| Header { size: None, ..block.header }))
    }

    async fn count_block_transactions(&self, block: BlockId) -> RpcResult<Option<U64>> {
        self.read_block(block, |block| Some(U64::from(block.receipts.len()))).await
    }

    async fn count_uncles(&self, block: BlockId) -> RpcResult<Option<U64>> {
        self.read_block(block, |_| Some(U64::ZERO)).await
    }

    async fn get_block_receipts(&self, block: BlockId) -> RpcResult<Option<Vec<TransactionReceipt>>> {
        let caller = Caller::get_current();
        let list_receipts = move |view: &View| {
            let Some(block) = view.find_block(block)? else { return Ok(None) };
            reserve_block_response(view.config(), &caller, block.receipts.iter().map(estimate_receipt_bytes).sum())?;
            Ok(Some(iter_receipt_positions(&block).map(|position| format_receipt(&block, position)).collect()))
        };
        Ok(self.query(list_receipts).await?)
    }

    async fn get_transaction_by_index(&self, block: BlockId, Index(index): Index) -> RpcResult<Option<Transaction>> {
        self.read_block(block, move |block| (index < block.receipts.len()).then(|| format_transaction(block, index)))
            .await
    }

    async fn get_transaction(&self, hash: B256) -> RpcResult<Option<Transaction>> {
        // Read before the history, so that a transaction that is finalized meanwhile is found in one of the two.
        let pending = self.get_view()?.find_pending_transaction(hash);
        let find_transaction = move |view: &View| match view.find_receipt(hash)? {
            Some((block, index)) => Ok(Some(format_transaction(&block, index))),
            None => {
                // The pool can still hold a transaction whose block a snapshot has skipped.
                let pending = pending.filter(|pending| !view.is_nonce_used(pending.sender, pending.nonce));
                view.confirm_lookup(hash, pending.map(|pending| format_signed_transaction(&pending, None)))
            }
        };
        Ok(self.query(find_transaction).await?)
    }

    async fn get_receipt(&self, hash: B256) -> RpcResult<Option<Box<RawValue>>> {
        Ok(self.get_imminent_receipt(hash).await?.map(wrap_json))
    }

    async fn get_balance(&self, address: Address, block: Option<BlockId>) -> RpcResult<U128> {
        Ok(U128::from(self.read_state_at(block, move |state| state.get_account(address).balance).await?))
    }

    async fn get_nonce(&self, address: Address, block: Option<BlockId>) -> RpcResult<U64> {
        let nonce = match block {
            Some(block) if block.is_pending() => {
                self.wait_for_signing_window(address, signing_window::MAX_NONCE_HOLD).await;
                let result = self.get_handle()?.wait_for_pending_nonce(address).await;
                result.inspect_err(|_| self.signing_window().cancel_payment(address)).map_err(RpcError::from)?
            }
            _ => self.read_state_at(block, move |state| state.get_account(address).nonce).await?,
        };
        self.node().nonce_reads.record_read((self.id(), address, nonce), block.is_some_and(|id| id.is_pending()));
        Ok(U64::from(nonce))
    }

    async fn get_code(&self, address: Address, block: Option<BlockId>) -> RpcResult<Bytes> {
        Ok(self.read_code(address, block).await?)
    }

    async fn get_storage(&self, address: Address, slot: U256, block: Option<BlockId>) -> RpcResult<B256> {
        let registry = self.node().get_registry();
        Ok(self.read_state_at(block, move |state| state.get_emulated_storage(address, slot, &registry)).await?)
    }

    async fn get_storage_values(
        &self,
        keys: StorageLists<U256>,
        block: Option<BlockId>,
    ) -> RpcResult<StorageLists<B256>> {
        match keys.values().map(Vec::len).sum() {
            0 => return Err(ErrorCode::InvalidParameters.with_message("the request has no storage key")),
            key_count => logs::check_value_count(key_count, "storage keys")?,
        }
        let registry = self.node().get_registry();
        let read_all = move |state: &ChainState| {
            let read_slot = state.create_emulated_reader(&registry);
            let read_values = |(address, keys): (Address, Vec<U256>)| {
                (address, keys.into_iter().map(|key| read_slot(address, key)).collect())
            };
            keys.into_iter().map(read_values).collect()
        };
        Ok(self.read_state_at(block, read_all).await?)
    }

    async fn simulate_call(
        &self,
        request: TransactionRequest,
        block: Option<BlockId>,
        state_overrides: Option<Overrides>,
        block_overrides: Option<Overrides>,
    ) -> RpcResult<Bytes> {
        Ok(self.run_call(request, block, [state_overrides, block_overrides]).await?)
    }

    async fn estimate_gas(
        &self,
        request: TransactionRequest,
        block: Option<BlockId>,
        state_overrides: Option<Overrides>,
        block_overrides: Option<Overrides>,
    ) -> RpcResult<U64> {
        Ok(self.run_estimate(&request, block, [state_overrides, block_overrides]).await?)
    }

    async fn fill_transaction(&self, request: TransactionRequest) -> RpcResult<FilledTransaction> {
        Ok(self.fill_request(request.into()).await?)
    }

    async fn send_transaction(&self, transaction: Bytes) -> RpcResult<B256> {
        Ok(self.submit_transaction(transaction.0).await?)
    }

    async fn send_transaction_and_wait(
        &self,
        transaction: Bytes,
        timeout_ms: Option<serde_json::Value>,
    ) -> RpcResult<Box<RawValue>> {
        let timeout = sending::parse_timeout(timeout_ms, self.config().sync_timeout_ms.get());
        Ok(wrap_json(self.submit_and_wait(transaction.0, timeout).await?))
    }

    async fn get_logs(&self, filter: Filter) -> RpcResult<Vec<Log>> {
        Ok(self.query_logs(move |view| logs::find_logs(view, &filter)).await?.logs)
    }

    async fn get_log_page(&self, filter: Filter, cursor: Option<LogCursor>) -> RpcResult<LogPage> {
        self.query_logs(move |view| logs::find_log_page(view, &filter, cursor)).await
    }

    async fn install_log_filter(&self, filter: Filter) -> RpcResult<U128> {
        let id = self.filters().install(&self.get_view()?, Some(filter))?;
        // On an idle chain no poll stores it. If the node is overloaded, the first poll after a block does.
        self.store_filter(id).await.ok();
        Ok(id)
    }

    fn install_block_filter(&self) -> RpcResult<U128> {
        Ok(self.filters().install(&self.get_view()?, None)?)
    }

    async fn get_filter_changes(&self, id: U128) -> RpcResult<FilterChanges> {
        Ok(self.poll_filter(id).await?)
    }

    async fn get_filter_logs(&self, id: U128) -> RpcResult<Vec<Log>> {
        let installed = self.access_filter(id).await?;
        let filter = installed.log_filter.clone();
        let logs =
            self.get_logs(filter.ok_or_else(|| RpcError::new(ErrorCode::InvalidInput, "not a log filter"))?).await?;
        let (chain, caller) = (self.clone(), Caller::get_current());
        let exit_guard = self.node().exit_lock.clone().read_owned().await;
        let skip_old_blocks = move |_: &View| {
            installed.skip_old_blocks(&chain, id, caller.watch_response(), exit_guard);
            Ok(logs)
        };
        Ok(self.query(skip_old_blocks).await?)
    }

    async fn uninstall_filter(&self, id: U128) -> RpcResult<bool> {
        Ok(self.remove_filter(id).await?)
    }

    async fn subscribe(
        &self,
        pending: PendingSubscriptionSink,
        extensions: &Extensions,
        kind: SubscriptionKind,
        argument: Option<serde_json::Value>,
    ) -> SubscriptionResult {
        streams::run_subscription(self, pending, extensions, kind, argument.unwrap_or_default()).await
    }
}
