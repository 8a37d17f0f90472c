//! The client's steps of a run, which are the same for a local and for a remote network.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use interlane_follower::LightClient;
use interlane_primitives::{ChainIndex, Hashable};
use interlane_rpc_types::{InterlaneApiClient, NetworkFile};
use itertools::izip;
use tokio::sync::watch;

use crate::clock::{RunClock, read_unix_time_ms};
use crate::cluster::genesis::build_allocation;
use crate::links::Links;
use crate::load::endpoints::{ChainEndpoints, connect_websocket};
use crate::load::history::HistoryPlan;
use crate::load::read_replicas::group_replica_urls;
use crate::load::signed_schedule::{MAX_PRESIGNED_COUNT, SignedSchedule};
use crate::load::wallet::WalletProcesses;
use crate::load::zone::{ClientZone, Route};
use crate::record::{ClientTotals, RecordFile};
use crate::schedule::SenderSet;
use crate::signing::Signer;
use crate::wallets::Wallets;
use crate::workload::{Protocol, Workload};

const READINESS_TIMEOUT: Duration = Duration::from_secs(300);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A workload bound to one network.
pub struct Scenario<'a> {
    pub workload: &'a Workload,
    pub signer: Signer<'a>,
    /// By chain index, without delays or partitions.
    pub chains: Vec<Arc<ChainEndpoints>>,
    pub history: HistoryPlan,
    pub zones: Vec<ClientZone>,
    pub record: RecordFile,
    pub wallets: &'a Arc<Wallets>,
}

impl<'a> Scenario<'a> {
    /// Checks that `network` starts from the wallets of `workload`. Without `links`, one zone has all
    /// clients, and they reach every endpoint directly.
    pub fn new(
        workload: &'a Workload,
        network: &'a NetworkFile,
        wallets: &'a Arc<Wallets>,
        replica_urls: &[String],
        links: Option<&Links>,
    ) -> Result<Self> {
        ensure!(
            replica_urls.is_empty() || workload.client.protocol == Protocol::Wallet,
            "--replica needs --set client.protocol=wallet"
        );
        let (expected, actual) = (usize::from(workload.rollups.count), network.rollups.len());
        let specs = &network.genesis.registry.chains;
        ensure!(
            expected == actual && specs.len() == actual + 1,
            "wrong number of rollups in the network: expected {expected}, actual {actual}"
        );
        let (expected, actual) =
            (build_allocation(workload, wallets, ChainIndex::LEDGER).compute_hash(), specs[0].genesis.allocation_hash);
        ensure!(
            expected == actual,
            "the network was prepared for other wallets or another seed: expected allocation {expected}, actual {actual}"
        );
        let rollups = Vec::from_iter(network.rollups.iter().map(|rollup| rollup.chain_id));
        let zone_count = links.map_or(1, |_| workload.count_client_zones());
        let create_zone = |index| {
            let find_route =
                |url: &str| links.map_or_else(|| Route::for_direct_url(url), |links| links.find_route(index, url));
            let mut zone = ClientZone::new(index, network, find_route);
            if workload.client.protocol == Protocol::Wallet {
                let cuts = links.map_or_else(|| watch::Sender::default().subscribe(), Links::subscribe_cuts);
                let replica_urls = group_replica_urls(replica_urls, &rollups)?;
                zone.wallet_processes = Some(WalletProcesses::start(replica_urls, cuts, zone_count)?);
            }
            Ok(zone)
        };
        Ok(Self {
            workload,
            signer: Signer { network, wallets },
            chains: ClientZone::new(0, network, Route::for_direct_url).chains,
            history: HistoryPlan::generate(workload)?,
            zones: (0..zone_count).map(create_zone).collect::<Result<_>>()?,
            record: RecordFile::default(),
            wallets,
        })
    }

    /// Returns the ids of the wallet processes.
    pub fn list_wallet_pids(&self) -> Vec<u32> {
        self.zones.iter().flat_map(|zone| &zone.wallet_processes).flat_map(WalletProcesses::list_pids).collect()
    }

    /// Waits until every replica that the wallets use is ready.
    pub async fn wait_for_replicas(&self) -> Result<()> {
        let Some(processes) = &self.zones[0].wallet_processes else { return Ok(()) };
        for url in processes.replica_urls.values().flatten() {
            wait_for_endpoint(url).await?;
        }
        Ok(())
    }

    /// Returns each zone's schedule of `senders`.
    pub fn sign_schedules(&self, senders: &SenderSet) -> Result<Vec<SignedSchedule>> {
        eprintln!("signing the operations");
        let zones = (0..self.zones.len()).map(|index| senders.select_zone(index, self.zones.len()));
        let presigned_count = MAX_PRESIGNED_COUNT * senders.client_count;
        zones
            .map(|senders| SignedSchedule::sign_local_operations(self.workload, senders, &self.signer, presigned_count))
            .collect()
    }

    /// Returns how long before the warm-up [`Self::apply_load`] must be called.
    pub fn estimate_lead_time(&self, schedules: &mut [SignedSchedule]) -> Duration {
        let signing_times = schedules.iter_mut().map(|schedule| schedule.estimate_message_signing_time(&self.signer));
        signing_times.sum::<Duration>() * 2 + Duration::from_secs(1)
    }

    /// Returns the Unix time at which a warm-up ends that starts after `lead_time`.
    pub fn choose_origin_unix_ms(&self, lead_time: Duration) -> u64 {
        read_unix_time_ms() + (lead_time + Duration::from_secs_f64(self.workload.warmup_s)).as_millis() as u64
    }

    /// Sends `schedules`, and the history's queries if `has_history_queries`, and records the outcomes.
    pub async fn apply_load(
        &self,
        mut schedules: Vec<SignedSchedule>,
        clock: RunClock,
        has_history_queries: bool,
    ) -> Result<ClientTotals> {
        let start_queue = |schedule: &mut SignedSchedule| {
            schedule.start_queue(self.workload, &self.signer, self.wallets, clock.origin_unix_ms)
        };
        let queues = Vec::from_iter(schedules.iter_mut().map(start_queue));
        let history = if has_history_queries { self.history.clone() } else { HistoryPlan::default() };
        let light_client = LightClient::new(&self.signer.network.genesis)?;
        let queries =
            tokio::spawn(history.run_queries(self.workload.clone(), self.zones[0].chains.clone(), light_client, clock));
        let loads = izip!(&self.zones, &schedules, queues)
            .map(|(zone, schedule, queue)| crate::load::apply_load(self, zone, schedule, queue, clock));
        let zone_totals = try_join_all(loads).await?;
        let (queries, mut totals) = queries.await?;
        self.record.append_chunk(&queries)?;
        zone_totals.into_iter().for_each(|other| totals.merge(other));
        Ok(totals)
    }
}

/// Waits until the endpoint is ready, and checks that its chain has no block yet.
pub async fn wait_for_endpoint(url: &str) -> Result<()> {
    let start = Instant::now();
    loop {
        let reason = match async { connect_websocket(url).await?.get_node_status().await }.await {
            Ok(status) if status.is_ready => {
                let block_number = status.finalized_block;
                ensure!(
                    block_number == 0,
                    "{url} is at block {block_number}; a run needs a new network, whose nonces and balances it knows"
                );
                return Ok(());
            }
            Ok(status) => status.not_ready_reason.unwrap_or_default(),
            Err(error) => error.to_string(),
        };
        ensure!(start.elapsed() < READINESS_TIMEOUT, "{url} is not ready after {READINESS_TIMEOUT:?}: {reason}");
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
}
