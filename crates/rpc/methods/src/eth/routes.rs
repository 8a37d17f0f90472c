//! `interlane_simulateRoute`. A node of each chain simulates that chain's hops (`journal/decisions/route-simulation.md`).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use interlane_channel::validate_content;
use interlane_execution::gas::MAX_TRANSACTION_GAS;
use interlane_execution::{CallRequest, IdentifiedMessage};
use interlane_primitives::{ChainId, Message, ReturnReason};
use interlane_rpc_types::{ErrorCode, Hop, HopKind, HopMessage, HopStatus, Route};
use interlane_tracing::{Limits, RouteEntry, simulate_entry, simulate_transaction};
use interlane_wire::RequestError;
use interlane_wire::rollup::{SimulateEntries, SimulatedEntry, SimulatedHop};

use super::states::{SelectedState, find_past_state};
use crate::chain::{Chain, Node};
use crate::error::{Result, RpcError};
use crate::view::View;

/// Each hop runs the earlier ones of its chain again. Further hops are listed with an unknown status.
const MAX_SIMULATED_HOPS: usize = 32;
/// The wait for the nodes of one chain. A sender goes on without the result, so a destination's outage costs it this.
const REMOTE_TIMEOUT: Duration = Duration::from_secs(2);

/// The hops of a route on one chain, which all start from one state, so that the ids of their messages stay the same.
#[derive(Default)]
struct ChainHops {
    block_number: Option<u64>,
    entries: Vec<SimulatedEntry>,
    /// Why a hop has no result. The later ones would lack its effects.
    error: Option<RpcError>,
}

/// The route's transaction, with its state.
type Source = Arc<(SelectedState, CallRequest)>;

impl Chain {
    pub(super) async fn simulate_hops(&self, state: SelectedState, mut call: CallRequest) -> Result<Route> {
        // With a price, the default is what the sender can pay for.
        call.gas_limit = call.gas_limit.or((call.max_fee_per_gas == 0).then_some(MAX_TRANSACTION_GAS));
        let (limits, source) = (self.create_limits(), Arc::new((state, call)));
        let (first_hop, mut sent) = self.query(simulate_source(source.clone(), limits)).await?;
        let mut hops = vec![Hop { block_number: Some(source.0.header().number), ..first_hop }];
        let finality_wait_ms = self.node().rollup.genesis().parameters.finality_wait().as_millis() as u64;
        let (mut chains, mut queue) = (BTreeMap::<ChainId, ChainHops>::new(), VecDeque::new());
        let (mut index, mut timestamp_ms) = (0, source.1.timestamp_ms);
        loop {
            for (child, message) in hops[index].list_children(index).into_iter().zip(sent) {
                let reason = if hops[index].status == HopStatus::Expired {
                    ReturnReason::Expired
                } else {
                    ReturnReason::Reverted
                };
                let return_reason = (child.kind == HopKind::Return).then_some(reason);
                queue.push_back(SimulatedEntry {
                    timestamp_ms: timestamp_ms + finality_wait_ms,
                    message,
                    return_reason,
                });
                hops.push(Hop { error: Some(format!("a simulation has at most {MAX_SIMULATED_HOPS} hops")), ..child });
            }
            index += 1;
            let Some(entry) = queue.pop_front().filter(|_| index < MAX_SIMULATED_HOPS) else {
                return Ok(Route { hops });
            };
            let (hop, message) = (&mut hops[index], entry.message.clone());
            let chain = chains.entry(hop.chain_id).or_default();
            timestamp_ms = entry.timestamp_ms;
            chain.entries.push(entry);
            let result = match &chain.error {
                Some(error) => Err(error.clone()),
                None => self.simulate_next_hop(hop.chain_id, chain, &source, limits).await,
            };
            sent = match result {
                Ok((result, sent)) => {
                    chain.block_number = result.block_number;
                    // Another node may have answered, so the route's structure is not taken from `result`.
                    let network_id = self.node().rollup.base_client().light_client().network_id();
                    let sent_messages =
                        sent.iter().map(|sent| HopMessage::new(sent.compute_id(network_id), sent)).collect();
                    let &mut Hop { parent, chain_id, kind, .. } = hop;
                    *hop = Hop { parent, chain_id, kind, message: hop.message.take(), sent_messages, ..result };
                    let is_returned =
                        kind == HopKind::Delivery && matches!(hop.status, HopStatus::Reverted | HopStatus::Expired);
                    if is_returned { vec![message] } else { sent }
                }
                Err(error) => {
                    hop.error = Some(chain.error.insert(error).to_string());
                    Vec::new()
                }
            };
        }
    }

    /// Simulates the last entry of `hops`, which are on `chain_id`.
    async fn simulate_next_hop(
        &self,
        chain_id: ChainId,
        hops: &ChainHops,
        source: &Source,
        limits: Limits,
    ) -> Result<(Hop, Vec<Message>)> {
        limits.check_deadline()?;
        let request =
            SimulateEntries { chain: chain_id, block_number: hops.block_number, entries: hops.entries.clone() };
        let source = (chain_id == self.id()).then(|| source.clone());
        match self.node().find_chain(chain_id).filter(|chain| chain.get_view().is_ok()) {
            Some(chain) => {
                chain.wait_for_state(request.block_number.filter(|_| source.is_none())).await;
                chain.query(move |view| simulate_entries(view, request, source, limits)).await
            }
            None if source.is_none() => self.fetch_simulated_hop(&request).await,
            None => Err(RpcError::new(ErrorCode::NotReady, format!("chain {chain_id} is not ready"))),
        }
    }

    /// Waits for the finality of block `number`, because a speculative state is readable only while it is the newest.
    async fn wait_for_state(&self, number: Option<u64>) {
        if let Some(number) = number {
            tokio::time::timeout(REMOTE_TIMEOUT, self.wait_for_block(number)).await.ok();
        }
    }

    async fn fetch_simulated_hop(&self, request: &SimulateEntries) -> Result<(Hop, Vec<Message>)> {
        let (_permit, rollup) = (self.reserve_waiting_call()?, &self.node().rollup);
        let fetch_hop = |peer| async move {
            let response =
                rollup.network().call(peer, request, REMOTE_TIMEOUT).await.map_err(|error| error.to_string())?;
            Ok((serde_json::from_str(&response.json).map_err(|error| error.to_string())?, response.sent_messages))
        };
        let (peers, should_give_up) = (rollup.shuffle_chain_nodes(request.chain), |_: &[&String], count| count == 0);
        let hedged = rollup.network().hedge_requests::<SimulateEntries, _, _, _>(peers, fetch_hop, should_give_up);
        tokio::time::timeout(REMOTE_TIMEOUT, hedged).await.unwrap_or(Err(Vec::new())).map_err(|errors| {
            let cause = errors.first().map_or(String::new(), |error| format!(": {error}"));
            RpcError::new(
                ErrorCode::NotReady,
                format!("no node of chain {} has simulated the hop{cause}", request.chain),
            )
        })
    }
}

fn simulate_source(source: Source, limits: Limits) -> impl FnOnce(&View) -> Result<(Hop, Vec<Message>)> {
    move |view| {
        let registry = view.node.get_registry();
        let (hop, sent) =
            source.0.read_blocking(|state| simulate_transaction(state, &source.1, &registry, limits))??;
        Ok((hop, list_messages(sent)))
    }
}

fn list_messages(sent: Vec<IdentifiedMessage>) -> Vec<Message> {
    sent.into_iter().map(|sent| sent.message).collect()
}

/// Answers `request`. On the route's first chain, its entries follow `source`.
fn simulate_entries(
    view: &View,
    request: SimulateEntries,
    source: Option<Source>,
    limits: Limits,
) -> Result<(Hop, Vec<Message>)> {
    if !(1..=MAX_SIMULATED_HOPS).contains(&request.entries.len()) {
        let message = format!("{} entries, expected 1 to {MAX_SIMULATED_HOPS}", request.entries.len());
        return Err(RpcError::new(ErrorCode::InvalidInput, message));
    }
    let network_id = view.state.channels().network_id();
    let entries = request.entries.into_iter().map(|SimulatedEntry { timestamp_ms, message, return_reason }| {
        validate_content(&message, 0).map_err(|error| RpcError::new(ErrorCode::InvalidInput, error))?;
        Ok(RouteEntry { timestamp_ms, id: message.compute_id(network_id), message, return_reason })
    });
    let entries = entries.collect::<Result<Vec<_>>>()?;
    let (state, call) = match (source.as_deref(), request.block_number) {
        (Some(source), _) => source.clone(),
        (None, number) => {
            let drain_times_ms = view.node.rollup.get_base_finalized().header.rules.drain_times_ms[..].into();
            let pending = view.handle.get_pending_state()?;
            let state = match number.filter(|&number| number != pending.header().number) {
                None => SelectedState::Current(pending),
                Some(number) if number == view.number() => SelectedState::Current(view.state.clone()),
                Some(number) if number < view.number() => find_past_state(view, number)?,
                Some(number) => {
                    return Err(RpcError::new(ErrorCode::NotReady, format!("block {number} is not finalized")));
                }
            };
            (state, CallRequest { drain_times_ms, ..CallRequest::default() })
        }
    };
    let registry = view.node.get_registry();
    let (hop, sent) =
        state.read_blocking(|state| simulate_entry(state, &call, source.is_some(), &entries, &registry, limits))??;
    Ok((Hop { block_number: Some(state.header().number), ..hop }, list_messages(sent)))
}

/// Answers other nodes' [`SimulateEntries`], on the threads of heavy clients.
pub fn serve_simulations(node: &Arc<Node>) {
    let server = node.clone();
    node.rollup.network().serve_calls(move |_, request: SimulateEntries| {
        let chain = server.find_chain(request.chain);
        let response = server.runtime.spawn(async move {
            let chain = chain.ok_or_else(|| RpcError::new(ErrorCode::NotReady, "the node does not host the chain"))?;
            chain.wait_for_state(request.block_number).await;
            let limits = Limits { timeout: REMOTE_TIMEOUT, ..chain.create_limits() };
            let (hop, sent_messages) =
                chain.run_trace_job(limits, move |view| simulate_entries(view, request, None, limits)).await?;
            Ok::<_, RpcError>(SimulatedHop { json: serde_json::to_string(&hop)?, sent_messages })
        });
        async move {
            let response = response.await.map_err(|_| RequestError::Unavailable("the node is stopping".into()))?;
            response.map_err(|error| RequestError::Unavailable(error.to_string()))
        }
    });
}
