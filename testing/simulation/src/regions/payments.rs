//! Clients that send each payment to a node of their own region, and see its outcome there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use interlane_execution::abi::IGateway;
use interlane_execution::{AccountGroup, Allocation, Origin, UnsignedTransaction, Wallet};
use interlane_primitives::{Address, AssetIndex, ChainId, GATEWAY_ADDRESS, Hash, Height};
use interlane_rollup::ChainHandle;
use interlane_runtime::Runtime;
use parking_lot::Mutex;
use rand::prelude::*;

use crate::cluster::Cluster;

const WALLET_COUNT: usize = 256;
const PAYMENTS_PER_SECOND: f64 = 60.0;
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);

/// A payment's execution on one chain.
#[derive(Clone, Copy)]
pub struct Execution {
    pub slot_timestamp_ms: u64,
    pub commit_height: Height,
    /// When the client's node had finalized it.
    pub seen_ms: u64,
}

#[derive(Clone, Copy)]
pub struct Timeline {
    pub region: usize,
    pub sent_ms: u64,
    pub source: Option<Execution>,
    pub destination: Option<Execution>,
}

/// By recipient, which no other payment has.
type Timelines = Arc<Mutex<BTreeMap<Address, Timeline>>>;

pub struct Payments {
    rng: StdRng,
    wallets: Vec<Wallet>,
    sent_counts: BTreeMap<ChainId, usize>,
    timelines: Timelines,
}

impl Payments {
    pub fn new(seed: u64) -> anyhow::Result<Self> {
        let mut rng = StdRng::seed_from_u64(!seed);
        let wallets =
            (0..WALLET_COUNT).map(|_| Wallet::from_private_key(Hash::new(rng.random()))).collect::<Result<_, _>>()?;
        Ok(Self { rng, wallets, sent_counts: BTreeMap::new(), timelines: Arc::default() })
    }

    pub fn create_allocation(&self) -> Allocation {
        let addresses = self.wallets.iter().map(Wallet::address).collect();
        Allocation {
            groups: vec![AccountGroup::new(addresses, vec![(AssetIndex::NATIVE, 1 << 60)])],
            ..Allocation::default()
        }
    }

    pub fn watch_chains(&self, cluster: &Cluster) {
        let runtime = cluster.simulation.runtime();
        for (chain, &region) in itertools::iproduct!(cluster.list_rollups(), &cluster.client_regions) {
            let endpoint = cluster.get_endpoint(chain, region);
            runtime.spawn(record_executions(runtime.clone(), endpoint, region, self.timelines.clone()));
        }
    }

    /// Sends payments at random times for `duration`.
    pub async fn send_payments(&mut self, cluster: &Cluster, duration: Duration) {
        let runtime = cluster.simulation.runtime();
        let end = runtime.now() + duration;
        while runtime.now() < end {
            self.send_payment(cluster);
            runtime.sleep(Duration::from_secs_f64(-(1.0 - self.rng.random::<f64>()).ln() / PAYMENTS_PER_SECOND)).await;
        }
    }

    fn send_payment(&mut self, cluster: &Cluster) {
        let mut rollups = cluster.list_rollups();
        rollups.shuffle(&mut self.rng);
        let (source, destination, recipient) = (rollups[0], rollups[1], Address::new(self.rng.random()));
        let sent_count = self.sent_counts.entry(source).or_default();
        let (wallet_index, nonce) = (*sent_count % WALLET_COUNT, (*sent_count / WALLET_COUNT) as u64);
        *sent_count += 1;
        let call = IGateway::sendCall {
            destination: destination.0,
            recipient,
            asset: Address::ZERO,
            amount: U256::from(1),
            deadlineMs: 0,
            gasLimit: 0,
            payload: Default::default(),
        };
        let raw = self.wallets[wallet_index].sign_transaction(UnsignedTransaction {
            chain: source,
            nonce,
            gas_limit: 200_000,
            to: Some(GATEWAY_ADDRESS),
            value: U256::from(1),
            input: call.abi_encode().into(),
            ..Default::default()
        });
        let region = cluster.client_regions[wallet_index % cluster.client_regions.len()];
        let timeline = Timeline { region, sent_ms: cluster.get_time_ms(), source: None, destination: None };
        self.timelines.lock().insert(recipient, timeline);
        let (endpoint, runtime) = (cluster.get_endpoint(source, region), cluster.simulation.runtime().clone());
        cluster.simulation.runtime().spawn(async move {
            while endpoint.submit_transactions(vec![raw.clone()]).await[0].is_err() {
                runtime.sleep(RETRY_INTERVAL).await;
            }
        });
    }

    /// Panics unless every payment is executed in time.
    pub async fn wait_for_timelines(&self, cluster: &Cluster) -> Vec<Timeline> {
        let is_complete = |timeline: &Timeline| timeline.source.is_some() && timeline.destination.is_some();
        cluster.simulation.wait_until(DRAIN_TIMEOUT, || self.timelines.lock().values().all(is_complete)).await;
        self.timelines.lock().values().copied().collect()
    }
}

async fn record_executions(runtime: Runtime, endpoint: ChainHandle, region: usize, timelines: Timelines) {
    let (mut finalized, mut last_number) = (endpoint.subscribe_finalized(), 0);
    while finalized.changed().await.is_ok() {
        let Ok(history) = endpoint.get_history() else { continue };
        let (latest_number, mut commit_height) = (history.get_latest_number(), 0);
        // A block without a commitment is covered by the next one.
        for number in (std::mem::replace(&mut last_number, latest_number) + 1..=latest_number).rev() {
            let (Ok(Some(header)), Ok(Some(block))) = (history.get_header(number), history.get_block(number)) else {
                panic!("finalized block {number} of chain {} is unreadable", endpoint.id());
            };
            commit_height = header.commitment.map_or(commit_height, |commitment| commitment.base_height);
            let (slot_timestamp_ms, seen_ms) = (block.header.timestamp_ms, runtime.get_unix_time_ms());
            let execution = Some(Execution { slot_timestamp_ms, commit_height, seen_ms });
            for receipt in &block.receipts {
                let (message, is_delivery) = match (&receipt.origin, receipt.sent_messages.first()) {
                    (Origin::Message { message, .. }, _) => (&**message, true),
                    (_, Some(sent)) => (&sent.message, false),
                    _ => continue,
                };
                let mut timelines = timelines.lock();
                if let Some(timeline) = timelines.get_mut(&message.recipient).filter(|value| value.region == region) {
                    *if is_delivery { &mut timeline.destination } else { &mut timeline.source } = execution;
                }
            }
        }
    }
}
