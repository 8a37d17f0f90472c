//! Traces a route across chains, and simulates a send before it is signed. Nothing here is proved.

use alloy_primitives::U256;
use interlane_execution::abi::DEFAULT_MESSAGE_GAS;
use interlane_execution::compute_return_hash;
use interlane_primitives::limits::MAX_MESSAGE_GAS;
use interlane_primitives::{Address, ChainId, Hash};
use interlane_rpc_types::{Hop, HopKind, HopStatus, Route};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde_json::json;

use crate::{Client, ClientError, SendRequest, TransactionRequest};

/// A trace reads at most this many hops on its way to the transaction, and as many from there.
const MAX_TRACED_HOPS: usize = 256;
/// What a chosen gas limit adds to a quarter of the simulated need: one storage slot that others have cleared meanwhile.
const MARGIN_GAS: u64 = 20_000;

async fn fetch_hop(rpc: HttpClient, hash: Hash) -> Result<Option<Hop>, ClientError> {
    Ok(rpc.request("interlane_traceHop", [hash]).await?)
}

/// Returns the deliveries of the send's own message in those of `routes` that know its result.
fn list_deliveries(routes: &[Route]) -> Vec<&Hop> {
    routes.iter().filter_map(|route| route.hops.get(1)).filter(|hop| hop.status != HopStatus::Unknown).collect()
}

impl Client {
    /// Returns the whole route of the transaction, message or return with `hash`, or `None` if it is not finalized.
    ///
    /// If an earlier hop is unavailable, the route starts after it.
    pub async fn trace_route(&self, hash: Hash) -> Result<Option<Route>, ClientError> {
        let first_hop = match self.search_chains(|chain| self.trace_hop(chain, hash), |_| true).await {
            Ok(Some(hop)) => Some(hop),
            // A message in flight has no receipt of its own.
            result => {
                match self.find_messages(hash).await.ok().flatten().and_then(|messages| messages.into_iter().next()) {
                    Some(message) => self.trace_sending_hop(message.source, message.id).await?,
                    None => result?,
                }
            }
        };
        let Some(mut root) = first_hop else { return Ok(None) };
        for _ in 0..MAX_TRACED_HOPS {
            let Some(message) = &root.message else { break };
            let Ok(Some(parent)) = self.trace_sending_hop(message.source, message.id).await else { break };
            root = parent;
        }
        let (mut hops, mut index) = (vec![Hop { parent: None, ..root }], 0);
        while index < hops.len() {
            for child in hops[index].list_children(index) {
                hops.push(match hops.len() < MAX_TRACED_HOPS {
                    true => self.complete_hop(child).await,
                    false => Hop { error: Some(format!("a trace has at most {MAX_TRACED_HOPS} hops")), ..child },
                });
            }
            index += 1;
        }
        Ok(Some(Route { hops }))
    }

    async fn trace_hop(&self, chain: ChainId, hash: Hash) -> Result<Option<Hop>, ClientError> {
        self.get_endpoints(chain)?.find_response(|rpc| fetch_hop(rpc, hash)).await
    }

    /// Returns the hop that has sent message `id`.
    async fn trace_sending_hop(&self, source: ChainId, id: Hash) -> Result<Option<Hop>, ClientError> {
        // Only the source's step is needed, so an outage of the destination is not waited for.
        let status = self.get_endpoints(source)?.find_response(|rpc| async move {
            Ok(interlane_rpc_types::InterlaneApiClient::get_message_status(&rpc, id)
                .await?
                .and_then(|status| status.queued))
        });
        let Some(step) = status.await? else { return Ok(None) };
        self.trace_hop(source, step.transaction_hash).await
    }

    /// Adds the result to `hop`, which is from [`Hop::list_children`].
    async fn complete_hop(&self, hop: Hop) -> Hop {
        let id = hop.message.as_ref().expect("a child has a message").id;
        match self.trace_hop(hop.chain_id, if hop.kind == HopKind::Return { compute_return_hash(id) } else { id }).await
        {
            Ok(Some(traced)) => {
                Hop { parent: hop.parent, chain_id: hop.chain_id, kind: hop.kind, message: hop.message, ..traced }
            }
            Ok(None) => Hop { error: Some("it is not finalized yet".into()), ..hop },
            Err(error) => Hop { error: Some(error.to_string()), ..hop },
        }
    }

    /// Returns what `request` of `sender` and all its messages would do now, as one node reports it.
    pub async fn simulate_route(&self, sender: Address, request: &TransactionRequest) -> Result<Route, ClientError> {
        Ok(self.fetch_routes(sender, request, 1).await?.remove(0))
    }

    async fn fetch_routes(
        &self,
        sender: Address,
        request: &TransactionRequest,
        count: usize,
    ) -> Result<Vec<Route>, ClientError> {
        let call =
            &json!({ "from": sender, "to": request.to, "value": U256::from(request.value), "input": request.input });
        let fetch_route = |rpc: HttpClient| async move { Ok(rpc.request("interlane_simulateRoute", [call]).await?) };
        self.get_endpoints(request.chain)?.fetch_responses(count, fetch_route).await
    }

    /// Returns `request` with the gas limit that its call needs, unless it has one. It fails with
    /// [`ClientError::WouldFail`] if the call would, unless `request` allows that.
    ///
    /// It takes the more favorable of two nodes' simulations. If there is none, as during an outage of the destination,
    /// `request` stays as it is.
    pub async fn plan_send(&self, sender: Address, request: &SendRequest) -> Result<SendRequest, ClientError> {
        let is_decided = request.gas_limit.is_some() && request.allows_failure;
        if is_decided || request.gas_limit.unwrap_or(request.payload.len() as u64) == 0 {
            return Ok(request.clone());
        }
        let routes = self.fetch_routes(sender, &self.build_send(request), 2).await.unwrap_or_default();
        let deliveries = list_deliveries(&routes);
        let required_gas =
            deliveries.iter().filter_map(|hop| hop.required_gas).max().map(|gas| gas.min(MAX_MESSAGE_GAS));
        let chosen_gas = required_gas.map(|gas| MAX_MESSAGE_GAS.min(gas + gas / 4 + MARGIN_GAS));
        let would_succeed = (request.gas_limit.is_none() && chosen_gas.is_some())
            || deliveries.iter().any(|hop| hop.status == HopStatus::Succeeded);
        match deliveries.first() {
            Some(&hop) if !would_succeed && !request.allows_failure => {
                Err(ClientError::WouldFail(Box::new(hop.clone())))
            }
            _ => Ok(SendRequest {
                gas_limit: request.gas_limit.or(chosen_gas).or(Some(DEFAULT_MESSAGE_GAS)),
                ..request.clone()
            }),
        }
    }
}
