//! The workload's history: payments that are finalized before the run, and proof queries and replays of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{U256, address};
use alloy_sol_types::SolCall;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use interlane_channel::ProvenDelivery;
use interlane_execution::UnsignedTransaction;
use interlane_execution::gas::{QUEUE_GAS, compute_message_gas, compute_send_gas};
use interlane_follower::LightClient;
use interlane_primitives::{Address, ChainIndex, Delivery, Hash, QueueId, QueueKind, Registry};
use interlane_rpc_types::{DeliveryProof, Encoded, InterlaneApiClient, SubmittedDelivery};
use jsonrpsee::core::client::ClientT;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use tokio::task::JoinSet;

use super::endpoints::ChainEndpoints;
use crate::clock::{RunClock, to_microseconds};
use crate::contract::{get_contract_address, sendPaymentsCall};
use crate::record::{ClientTotals, RecordChunk};
use crate::schedule::arrival::iter_arrivals;
use crate::schedule::derive_generator;
use crate::schedule::sampler::RouteSampler;
use crate::signing::{Signer, build_call};
use crate::wallets::ReservedWallet;
use crate::workload::{Arrival, Workload};

/// Receives one unit of the native asset with each payment of the history.
pub const HISTORY_RECIPIENT: Address = address!("0x0000000000000000000000000000000001d01d00");
const PAYMENTS_PER_TRANSACTION: u64 = 200;
/// The gateway's charge, and the contract's call with value.
const PAYMENT_GAS: u64 = compute_send_gas(0, 0) + 16_000;
/// What a payment adds to the load of its source, where the contract's computation counts twice.
const SOURCE_LOAD_GAS: u64 = QUEUE_GAS + 21_000;
/// Transactions of one source whose payments are not all executed.
const MAX_UNSETTLED_TRANSACTIONS: usize = 600;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The number of old payments by source and destination.
#[derive(Clone, Debug, Default)]
pub struct HistoryPlan(pub BTreeMap<(ChainIndex, ChainIndex), u64>);

impl HistoryPlan {
    /// Draws the route of every payment.
    pub fn generate(workload: &Workload) -> Result<Self> {
        let mut plan = Self::default();
        let Some(history) = &workload.history else { return Ok(plan) };
        let generator = &mut derive_generator(workload.seed, "history", "routes");
        let routes =
            RouteSampler::new(workload, &history.source, &history.destination, generator).context("history")?;
        for _ in 0..history.message_count {
            *plan.0.entry(routes.draw_route(0.0, generator).context("history")?).or_default() += 1;
        }
        Ok(plan)
    }

    /// Sends the payments along the ordinary message path, and waits until all are executed and finalized.
    pub async fn preload(&self, chains: &[Arc<ChainEndpoints>], signer: &Signer<'_>) -> Result<()> {
        let routes: Vec<_> =
            self.0.iter().map(|(&(source, destination), &count)| (source, destination, count)).collect();
        let sources = routes.chunk_by(|left, right| left.0 == right.0);
        let duration = self.compute_duration(&signer.network.genesis.registry);
        try_join_all(sources.map(|routes| preload_source(routes, duration, chains, signer))).await.map(drop)
    }

    /// Returns the shortest time in which the payments exceed no chain's gas target, and so leave its price unchanged.
    fn compute_duration(&self, registry: &Registry) -> Duration {
        let mut chain_gas = BTreeMap::<ChainIndex, u64>::new();
        for (&(source, destination), &count) in &self.0 {
            *chain_gas.entry(source).or_default() += count * SOURCE_LOAD_GAS;
            *chain_gas.entry(destination).or_default() += count * compute_message_gas(0, 0);
        }
        let compute_seconds = |(chain, gas): (ChainIndex, u64)| {
            let fees = registry.rules.get_fee_parameters(registry.chains[usize::from(chain.0)].id);
            Duration::from_secs_f64(gas as f64 / fees.target_gas_per_second as f64)
        };
        chain_gas.into_iter().map(compute_seconds).max().unwrap_or_default()
    }

    /// Sends the workload's proof queries and replays during the measured load.
    pub async fn run_queries(
        self,
        workload: Workload,
        chains: Vec<Arc<ChainEndpoints>>,
        light_client: LightClient,
        clock: RunClock,
    ) -> (RecordChunk, ClientTotals) {
        let (mut record, mut totals) = (RecordChunk::default(), ClientTotals::default());
        let (Some(history), Ok(route_indexes)) = (&workload.history, WeightedIndex::new(self.0.values())) else {
            return (record, totals);
        };
        let routes = Vec::from_iter(self.0);
        let generator = &mut derive_generator(workload.seed, "history", "queries");
        let rate = history.proof_queries_per_s + history.replays_per_s;
        let arrival = Arrival::Poisson { rate_tps: vec![[0.0, rate], [workload.duration_s, rate]] };
        let times_s = iter_arrivals(&arrival, workload.duration_s, generator);

        // These are other clients than the senders, so they do not wait behind the senders' batches.
        let chains = Vec::from_iter(
            chains.iter().map(|chain| Arc::new(chain.clone_disconnected(std::net::Ipv4Addr::LOCALHOST))),
        );
        let light_client = Arc::new(light_client);
        let (mut queries, mut replays) = (JoinSet::new(), JoinSet::new());
        for time_s in times_s {
            let ((source, destination), count) = routes[generator.sample(&route_indexes)];
            let [source, destination] = [source, destination].map(|chain| chains[usize::from(chain.0)].clone());
            let queue =
                QueueId { producer: source.chain_id, consumer: destination.chain_id, kind: QueueKind::Messages };
            let proof = fetch_verified_delivery(source, queue, generator.random_range(0..count), light_client.clone());
            clock.sleep_until(time_s).await;
            if generator.random_bool(history.proof_queries_per_s / rate) {
                queries.spawn(async move {
                    let result = proof.await.inspect_err(|error| tracing::debug!(%error, "proof query failed"));
                    (to_microseconds(time_s), result.is_ok().then(|| clock.read_time_us()))
                });
            } else {
                replays.spawn(async move {
                    let Ok(delivery) = &proof.await else { return "replays_without_proof" };
                    let result = destination.call(|client| async move {
                        client.submit_delivery(Encoded(SubmittedDelivery(Delivery::clone(delivery)))).await
                    });
                    if result.await.is_ok() { "replays_acknowledged" } else { "replays_refused" }
                });
            }
        }
        record.proof_queries = queries.join_all().await;
        replays.join_all().await.into_iter().for_each(|counter_name| totals.counters.add(counter_name, 1));
        (record, totals)
    }
}

/// Fetches the proof of one message, and checks it from the genesis.
async fn fetch_verified_delivery(
    source: Arc<ChainEndpoints>,
    queue: QueueId,
    nonce: u64,
    light_client: Arc<LightClient>,
) -> Result<Arc<Delivery>> {
    let Encoded(DeliveryProof { finality, delivery }) = source
        .call(|client| async move { client.get_delivery_proof(queue.consumer, queue.kind, nonce, 1).await })
        .await?;
    ensure!(
        (delivery.queue(), delivery.start, delivery.entries.len()) == (queue, nonce, 1),
        "the proof is not of entry {nonce} of the {queue}"
    );
    let header = match light_client.verify_finality(&finality) {
        Err(error) if error.is_unknown_epoch() => {
            let first_epoch = light_client.epochs().get_newest().number + 1;
            for Encoded(handover) in
                source.call(|client| async move { client.get_handovers(first_epoch).await }).await?
            {
                light_client.epochs().add_handover(&handover)?;
            }
            light_client.verify_finality(&finality)?
        }
        result => result?,
    };
    let proven = ProvenDelivery::new(light_client.network_id(), Arc::new(delivery))?;
    proven.check_header(header.block().hash, header.header().chains_root)?;
    Ok(proven.delivery().clone())
}

/// Sends the payments of `routes`, which share a source, evenly over `duration` and within a window of unsettled transactions.
async fn preload_source(
    routes: &[(ChainIndex, ChainIndex, u64)],
    duration: Duration,
    chains: &[Arc<ChainEndpoints>],
    signer: &Signer<'_>,
) -> Result<()> {
    let source = &chains[usize::from(routes[0].0.0)];
    let wallet_index = signer.wallets.layout.get_reserved_index(ReservedWallet::History);
    let total_count: u64 = routes.iter().map(|route| route.2).sum();
    let mut sends = Vec::new();
    for &(_, destination, route_count) in routes {
        for start in (0..route_count).step_by(PAYMENTS_PER_TRANSACTION as usize) {
            let delay = duration.mul_f64(start as f64 / route_count as f64);
            sends.push((delay, destination, PAYMENTS_PER_TRANSACTION.min(route_count - start)));
        }
    }
    sends.sort_unstable();
    // Each transaction with the number of payments up to and including it.
    let mut transactions = Vec::new();
    let mut payment_count = 0;
    for &(_, destination, count) in &sends {
        let input = sendPaymentsCall { destination: signer.get_chain_id(destination).0, recipient: HISTORY_RECIPIENT };
        let call =
            build_call(get_contract_address(0), U256::from(count), input.abi_encode(), (count + 1) * PAYMENT_GAS);
        let call = UnsignedTransaction { chain: source.chain_id, nonce: transactions.len() as u64, ..call };
        payment_count += count;
        transactions.push((signer.sign_transaction(source.chain, wallet_index, call).bytes, payment_count));
    }

    let stall_timeout = Duration::from_secs(60) + signer.network.genesis.parameters.finality_wait() * 10;
    let (mut sent_count, mut executed_count) = (0, 0);
    let (mut last_advance, mut last_progress_line) = (Instant::now(), Instant::now());
    let (start_time, mut last_refusal) = (Instant::now(), None);
    while executed_count < total_count {
        let settled_count = transactions.partition_point(|&(_, payment_count)| payment_count <= executed_count);
        let due_count = sends.partition_point(|&(delay, ..)| delay <= start_time.elapsed());
        let end = due_count.min(settled_count + MAX_UNSETTLED_TRANSACTIONS);
        for (transaction, _) in transactions.iter().take(end).skip(sent_count) {
            match source
                .call(|client| async move { client.request::<Hash, _>("eth_sendRawTransaction", [transaction]).await })
                .await
            {
                Err(jsonrpsee::core::ClientError::Call(error)) if super::is_repeat_refusal(&error) => {}
                Err(error) => {
                    last_refusal = Some(error.to_string());
                    break;
                }
                Ok(_) => {}
            }
            sent_count += 1;
        }
        tokio::time::sleep(POLL_INTERVAL).await;

        let counters = routes
            .iter()
            .map(|route| chains[usize::from(route.1.0)].call(|client| async move { client.get_channels().await }));
        let counters = try_join_all(counters).await.unwrap_or_default().into_iter().flatten();
        let count: u64 =
            counters.filter(|channel| channel.peer == source.chain_id).map(|channel| channel.consumed_messages).sum();
        if count > executed_count || settled_count == due_count {
            (executed_count, last_advance) = (count.max(executed_count), Instant::now());
        }
        ensure!(
            last_advance.elapsed() < stall_timeout,
            "the history of chain {} stopped at {executed_count} of {total_count} payments; last refusal: {last_refusal:?}",
            source.chain_id
        );
        if last_progress_line.elapsed() >= PROGRESS_INTERVAL {
            eprintln!("history of chain {}: {executed_count} of {total_count} payments executed", source.chain_id);
            last_progress_line = Instant::now();
        }
    }
    Ok(())
}
