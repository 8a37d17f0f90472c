//! The client's steps of a run, which are the same for a local and for a remote network.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use interlane_follower::LightClient;
use interlane_primitives::{ChainIndex, Hashable};
use interlane_rpc_types::{InterlaneApiClient, NetworkFile};

use crate::clock::{RunClock, read_unix_time_ms};
use crate::cluster::genesis::build_allocation;
use crate::load::endpoints::{ChainEndpoints, connect_websocket};
use crate::load::history::HistoryPlan;
use crate::load::read_replicas::group_replica_urls;
use crate::load::wallet::WalletProcesses;
use crate::record::ClientRecord;
use crate::signing::{SignedSchedule, Signer};
use crate::wallets::Wallets;
use crate::workload::{Protocol, Workload};

const READINESS_TIMEOUT: Duration = Duration::from_secs(300);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A workload bound to one network.
pub struct Scenario<'a> {
    pub workload: &'a Workload,
    pub signer: Signer<'a>,
    /// By chain index.
    pub chains: Vec<Arc<ChainEndpoints>>,
    pub history: HistoryPlan,
    /// Present if the clients are wallets.
    pub wallet_processes: Option<WalletProcesses>,
}

impl<'a> Scenario<'a> {
    /// Checks that `network` starts from the wallets of `workload`. Clients reach each endpoint by `translate_url`.
    pub fn new(
        workload: &'a Workload,
        network: &'a NetworkFile,
        wallets: &'a Wallets,
        replica_urls: &[String],
        translate_url: impl Fn(&str) -> String,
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
        let chains = (0..).zip(network.iter_chains()).map(|(index, entry)| {
            let urls = Vec::from_iter(entry.rpc_urls.iter().map(|url| translate_url(url)));
            Arc::new(ChainEndpoints::new(ChainIndex(index), entry.chain_id, &urls))
        });
        let rollups = Vec::from_iter(network.rollups.iter().map(|rollup| rollup.chain_id));
        Ok(Self {
            workload,
            signer: Signer { network, wallets },
            chains: chains.collect(),
            history: HistoryPlan::generate(workload)?,
            wallet_processes: (workload.client.protocol == Protocol::Wallet)
                .then(|| WalletProcesses::start(group_replica_urls(replica_urls, &rollups)?))
                .transpose()?,
        })
    }

    /// Waits until every replica that the wallets use is ready.
    pub async fn wait_for_replicas(&self) -> Result<()> {
        let Some(processes) = &self.wallet_processes else { return Ok(()) };
        for url in processes.replica_urls.values().flatten() {
            wait_for_endpoint(url).await?;
        }
        Ok(())
    }

    /// Returns how long before the warm-up [`Self::apply_load`] must be called.
    pub fn estimate_lead_time(&self, schedule: &mut SignedSchedule) -> Duration {
        let indexing_time = Duration::from_nanos(400 * schedule.operations.len() as u64);
        schedule.estimate_message_signing_time(&self.signer) * 2 + indexing_time + Duration::from_secs(1)
    }

    /// Returns the Unix time at which a warm-up ends that starts after `lead_time`.
    pub fn choose_origin_unix_ms(&self, lead_time: Duration) -> u64 {
        read_unix_time_ms() + (lead_time + Duration::from_secs_f64(self.workload.warmup_s)).as_millis() as u64
    }

    /// Sends `schedule`, and the history's queries if `has_history_queries`, and waits for the outcomes.
    pub async fn apply_load(
        &self,
        mut schedule: SignedSchedule,
        clock: RunClock,
        has_history_queries: bool,
    ) -> Result<ClientRecord> {
        schedule.sign_messages(&self.signer, clock.origin_unix_ms);
        let history = if has_history_queries { self.history.clone() } else { HistoryPlan::default() };
        let light_client = LightClient::new(&self.signer.network.genesis)?;
        let queries =
            tokio::spawn(history.run_queries(self.workload.clone(), self.chains.clone(), light_client, clock));
        let mut record = crate::load::apply_load(self, schedule, clock).await?;
        record.merge(queries.await?);
        Ok(record)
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
