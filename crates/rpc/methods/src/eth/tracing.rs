//! The methods that trace executed blocks, or simulate more than one call.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use alloy_eips::BlockId;
use alloy_primitives::B256;
use alloy_rpc_types_eth::{AccessListResult, TransactionRequest};
use interlane_execution::{BlockHeader, CallBlock, CallRequest, ChainBlock, Simulator};
use interlane_primitives::{Hash, Header};
use interlane_rpc_types::{ErrorCode, Hop, Route};
use interlane_tracing::{
    BlockSimulation, GethTracer, Limits, TraceError, convert_overrides, parse_simulation, parse_trace_options,
};
use jsonrpsee::core::{RpcResult, async_trait};
use jsonrpsee::proc_macros::rpc;
use jsonrpsee::types::ErrorObjectOwned;
use jsonrpsee::types::error::OVERSIZED_RESPONSE_CODE;
use quick_cache::sync::Cache;
use serde::Serialize;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use super::api::Overrides;
use super::calls::convert_request;
use super::states::find_past_state;
use crate::caller::Caller;
use crate::chain::{Chain, JobClass};
use crate::error::{Result, RpcError};
use crate::view::View;

/// From a request's arrival, with its wait for a thread. It is go-ethereum's default for one transaction.
const TRACE_TIMEOUT: Duration = Duration::from_secs(5);

/// By hash. A scanner traces consecutive blocks of several chains, which share their anchors.
static ANCHORS: LazyLock<Cache<Hash, Arc<Header>>> = LazyLock::new(|| Cache::new(1024));

#[rpc(server)]
pub trait TracingApi {
    #[method(name = "debug_traceTransaction")]
    async fn trace_transaction(&self, hash: B256, options: Option<Value>) -> RpcResult<Box<RawValue>>;
    #[method(name = "debug_traceBlockByNumber", aliases = ["debug_traceBlockByHash"])]
    async fn trace_block(&self, block: BlockId, options: Option<Value>) -> RpcResult<Box<RawValue>>;
    #[method(name = "debug_traceCall")]
    async fn trace_call(
        &self,
        request: TransactionRequest,
        block: Option<BlockId>,
        options: Option<Value>,
    ) -> RpcResult<Box<RawValue>>;
    #[method(name = "eth_createAccessList")]
    async fn create_access_list(
        &self,
        request: TransactionRequest,
        block: Option<BlockId>,
        state_overrides: Option<Overrides>,
    ) -> RpcResult<AccessListResult>;
    #[method(name = "eth_simulateV1")]
    async fn simulate_blocks(&self, payload: Value, block: Option<BlockId>) -> RpcResult<Box<RawValue>>;
    #[method(name = "interlane_traceHop")]
    async fn trace_hop(&self, hash: B256) -> RpcResult<Option<Hop>>;
    #[method(name = "interlane_simulateRoute")]
    async fn simulate_route(&self, request: TransactionRequest, state_overrides: Option<Overrides>)
    -> RpcResult<Route>;
}

/// An element of the answer of `debug_traceBlockByNumber`.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ReceiptTrace {
    tx_hash: Hash,
    result: Box<RawValue>,
}

impl From<TraceError> for RpcError {
    fn from(error: TraceError) -> Self {
        let code = match error {
            TraceError::Call(error) => return error.into(),
            TraceError::InvalidParameters(_) => ErrorCode::InvalidParameters as i32,
            TraceError::Timeout(_) => ErrorCode::Overloaded as i32,
            TraceError::TooLarge(_) => OVERSIZED_RESPONSE_CODE,
            TraceError::Simulation { code, .. } => code,
            TraceError::Replay(_) => ErrorCode::InvalidInput as i32,
        };
        Self(ErrorObjectOwned::owned(code, error.to_string(), None::<()>))
    }
}

impl Chain {
    pub(super) fn create_limits(&self) -> Limits {
        let start = Caller::find_current().map_or_else(Instant::now, |caller| caller.received_at.into());
        Limits { start, timeout: TRACE_TIMEOUT, max_bytes: self.config().max_response_bytes as usize }
    }

    fn create_tracer(&self, options: Option<Value>) -> Result<GethTracer> {
        Ok(GethTracer::new(parse_trace_options(options)?, self.create_limits())?)
    }

    /// Like [`Self::query`], on the threads for traces, so that no wallet's query waits for `job`.
    pub(super) async fn run_trace_job<T: Send + 'static>(
        &self,
        limits: Limits,
        job: impl FnOnce(&View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (_permit, chain) = (self.reserve_query()?, self.clone());
        let run_job = move || limits.check_deadline().map_err(RpcError::from).and_then(|()| job(&chain.get_view()?));
        self.run_job(JobClass::Trace, run_job).await
    }

    /// Gives `replay` a simulator at the start of the finalized block with `header`.
    async fn replay_block<T: Send + 'static>(
        &self,
        header: BlockHeader,
        limits: Limits,
        replay: impl FnOnce(&mut Simulator) -> interlane_tracing::Result<T> + Send + 'static,
    ) -> Result<T> {
        let describe_genesis = || RpcError::new(ErrorCode::InvalidInput, "genesis is not traceable");
        let parent_number = header.number.checked_sub(1).ok_or_else(describe_genesis)?;
        // Before the anchor, which the validators may have pruned too.
        let parent = self.query(move |view| find_past_state(view, parent_number)).await?;
        let fetch_anchor = async {
            let headers = self.node().rollup.base_client().fetch_headers(header.anchor, 1).await;
            headers.map(|mut headers| Arc::new(headers.remove(0))).map_err(|error| {
                RpcError::new(
                    ErrorCode::NotReady,
                    format!("cannot fetch the anchor of block {}: {error}", header.number),
                )
            })
        };
        let anchor = ANCHORS.get_or_insert_async(&header.anchor.hash, fetch_anchor).await?;
        self.run_trace_job(limits, move |view| {
            let registry = view.node.get_registry();
            Ok(parent.read_blocking(|state| replay(&mut state.start_replay(&header, &anchor, &registry)?))??)
        })
        .await
    }

    async fn find_traced_receipt(&self, hash: Hash) -> Result<Option<(Arc<ChainBlock>, usize)>> {
        self.query(move |view| view.confirm_lookup(hash, view.find_receipt(hash)?)).await
    }

    async fn find_traced_block(&self, id: BlockId) -> Result<Arc<ChainBlock>> {
        if id.is_pending() {
            return Err(RpcError::new(ErrorCode::InvalidParameters, "the pending block is not traceable"));
        }
        let block = self.query(move |view| view.find_block(id)).await?;
        block.ok_or_else(|| RpcError::new(ErrorCode::NotFound, "block not found"))
    }
}

/// Counts `response` in the memory budget.
fn reserve_response(response: Result<Box<RawValue>>) -> RpcResult<Box<RawValue>> {
    Ok(response.and_then(|json| Caller::get_current().reserve_response(json.get().len()).map(|()| json))?)
}

#[async_trait]
impl TracingApiServer for Chain {
    async fn trace_transaction(&self, hash: B256, options: Option<Value>) -> RpcResult<Box<RawValue>> {
        let mut tracer = self.create_tracer(options)?;
        let describe_absence = || RpcError::new(ErrorCode::NotFound, format!("transaction {hash} not found"));
        let (block, index) = self.find_traced_receipt(hash).await?.ok_or_else(describe_absence)?;
        let trace = self.replay_block(block.header, tracer.limits(), move |simulator| {
            tracer.limits().replay_receipts(simulator, &block.receipts[..index])?;
            tracer.trace_receipt(simulator, &block, index)
        });
        reserve_response(trace.await)
    }

    async fn trace_block(&self, block: BlockId, options: Option<Value>) -> RpcResult<Box<RawValue>> {
        let mut tracer = self.create_tracer(options)?;
        let block = self.find_traced_block(block).await?;
        let traces = self.replay_block(block.header, tracer.limits(), move |simulator| {
            let traces = block.receipts.iter().enumerate().map(|(index, receipt)| {
                Ok(ReceiptTrace { tx_hash: receipt.hash, result: tracer.trace_receipt(simulator, &block, index)? })
            });
            Ok(to_raw_value(&traces.collect::<interlane_tracing::Result<Vec<_>>>()?))
        });
        reserve_response(traces.await.and_then(|json| Ok(json?)))
    }

    async fn trace_call(
        &self,
        request: TransactionRequest,
        block: Option<BlockId>,
        options: Option<Value>,
    ) -> RpcResult<Box<RawValue>> {
        let (mut options, id) =
            (parse_trace_options(options).map_err(RpcError::from)?, block.unwrap_or(BlockId::latest()));
        let overrides = convert_overrides(options.state_overrides.take(), options.block_overrides.take());
        let (overrides, index) = (overrides.map_err(RpcError::from)?.map(Arc::new), options.tx_index.take());
        let mut tracer = GethTracer::new(options, self.create_limits()).map_err(RpcError::from)?;
        let Some(index) = index else {
            let (state, call) = self.prepare_call(&request, id, [None, None]).await?;
            let trace = self.run_trace_job(tracer.limits(), move |view| {
                let (call, registry) = (CallRequest { overrides, ..call }, view.node.get_registry());
                Ok(state.read_blocking(|state| {
                    tracer.trace_call(&mut state.start_simulation(&call, &registry)?, &call)
                })??)
            });
            return reserve_response(trace.await);
        };
        let (call, block) = (convert_request(&request, self.id())?, self.find_traced_block(id).await?);
        let trace = self.replay_block(block.header, tracer.limits(), move |simulator| {
            let describe_excess =
                || TraceError::InvalidParameters(format!("txIndex is {index}, maximum {}", block.receipts.len()));
            tracer
                .limits()
                .replay_receipts(simulator, block.receipts.get(..index as usize).ok_or_else(describe_excess)?)?;
            simulator.enable_calls();
            overrides.iter().try_for_each(|overrides| simulator.apply_overrides(overrides))?;
            tracer.trace_call(simulator, &call)
        });
        reserve_response(trace.await)
    }

    async fn create_access_list(
        &self,
        request: TransactionRequest,
        block: Option<BlockId>,
        state_overrides: Option<Overrides>,
    ) -> RpcResult<AccessListResult> {
        let (limits, id) = (self.create_limits(), block.unwrap_or(BlockId::pending()));
        let (state, call) = self.prepare_call(&request, id, [state_overrides, None]).await?;
        let create_list = move |view: &View| {
            let registry = view.node.get_registry();
            Ok(state.read_blocking(|state| interlane_tracing::create_access_list(state, call, &registry, limits))??)
        };
        Ok(self.run_trace_job(limits, create_list).await?)
    }

    async fn simulate_blocks(&self, payload: Value, block: Option<BlockId>) -> RpcResult<Box<RawValue>> {
        let (limits, chain_id, id) = (self.create_limits(), self.id(), block.unwrap_or(BlockId::latest()));
        let payload = parse_simulation(payload).map_err(RpcError::from)?;
        if payload.block_state_calls.is_empty() {
            return Err(ErrorCode::InvalidParameters.with_message("blockStateCalls is empty"));
        }
        let (state, mut environment) = self.prepare_call(&TransactionRequest::default(), id, [None, None]).await?;
        environment.block = CallBlock::Next;
        if super::calls::is_newest_block(id) {
            environment.timestamp_ms = self.node().get_base_progress().head_timestamp_ms;
        }
        let blocks = self.run_trace_job(limits, move |view| {
            let blocks = payload.block_state_calls.into_iter().map(|block| {
                let overrides = convert_overrides(block.state_overrides, block.block_overrides)?.unwrap_or_default();
                let calls = block.calls.into_iter().map(|call| Ok((convert_request(&call, chain_id)?, call.nonce)));
                Ok((overrides, calls.collect::<Result<_>>()?))
            });
            let simulation = BlockSimulation {
                blocks: blocks.collect::<Result<_>>()?,
                traces_transfers: payload.trace_transfers,
                has_validation: payload.validation,
                has_full_transactions: payload.return_full_transactions,
            };
            let blocks = state.read_blocking(|state| {
                let simulator = state.start_simulation(&environment, &view.node.get_registry())?;
                interlane_tracing::simulate_blocks(state, simulator, simulation, limits)
            });
            Ok(to_raw_value(&blocks??)?)
        });
        reserve_response(blocks.await)
    }

    async fn trace_hop(&self, hash: B256) -> RpcResult<Option<Hop>> {
        let limits = self.create_limits();
        let Some((block, index)) = self.find_traced_receipt(hash).await? else { return Ok(None) };
        let (header, receipt) = (block.header, &block.receipts[index]);
        let summary = interlane_tracing::describe_receipt(header.chain, header.base_fee(), receipt);
        let replay = move |simulator: &mut _| interlane_tracing::trace_hop(simulator, &block, index, limits);
        let hop = self.replay_block(header, limits, replay).await;
        let hop = hop.unwrap_or_else(|error| Hop { error: Some(error.to_string()), ..summary });
        Ok(Some(Hop { block_number: Some(header.number), ..hop }))
    }

    async fn simulate_route(
        &self,
        request: TransactionRequest,
        state_overrides: Option<Overrides>,
    ) -> RpcResult<Route> {
        let (state, call) = self.prepare_call(&request, BlockId::pending(), [state_overrides, None]).await?;
        Ok(self.simulate_hops(state, call).await?)
    }
}
