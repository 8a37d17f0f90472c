//! Prepares simulated calls.

use alloy_eips::BlockId;
use alloy_rpc_types_eth::TransactionRequest;
use interlane_api::ErrorCode;
use interlane_execution::{CallError, CallRequest, ChainState, TransactionError};
use interlane_primitives::{ChainId, Registry};

use super::api::Overrides;
use crate::chain::Chain;
use crate::error::{Result, RpcError};

impl Chain {
    /// Runs `simulate` for `request` on the state after `block`.
    pub(super) async fn run_simulation<T: Send + 'static>(
        &self,
        request: TransactionRequest,
        block: BlockId,
        overrides: [Option<Overrides>; 2],
        simulate: fn(&ChainState, &CallRequest, &Registry) -> std::result::Result<T, CallError>,
    ) -> Result<T> {
        if overrides.iter().flatten().any(|entries| !entries.is_empty()) {
            return Err(RpcError::new(ErrorCode::InvalidParameters, "state and block overrides are not supported"));
        } else if let Some(actual) = request.chain_id.map(ChainId).filter(|&actual| actual != self.id()) {
            return Err(TransactionError::WrongChain { expected: self.id(), actual }.into());
        } else if request.has_eip4844_fields() || request.authorization_list.is_some() {
            return Err(TransactionError::UnsupportedType(request.preferred_type() as u8).into());
        }
        let input = request.input.try_into_unique_input();
        // An idle chain's newest block can be hours old, so a call under a tag runs at the base layer's time.
        let is_tag = matches!(block, BlockId::Number(tag) if !tag.is_number());
        let call = CallRequest {
            from: request.from.unwrap_or_default(),
            to: request.to.and_then(|kind| kind.into_to()),
            value: request.value.unwrap_or_default(),
            input: input.map_err(|error| RpcError::new(ErrorCode::InvalidParameters, error))?.unwrap_or_default().0,
            gas_limit: request.gas,
            access_list: request.access_list.unwrap_or_default(),
            timestamp_ms: if is_tag { self.node().get_base_progress().head_timestamp_ms } else { 0 },
        };
        let state = self.find_state(Some(block)).await?;
        self.query(move |view| Ok(simulate(&state, &call, &view.node.get_registry())?)).await
    }
}
