//! Which services make up each role. Processes and simulations both start nodes here.

use std::{sync::Arc, time::Duration};

use interlane_archive::ArchiveReader;
use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::Genesis;
use interlane_rollup::RollupHandle;
use interlane_rpc_types::Role;
use interlane_runtime::DiskHealth;

use crate::{AllocationLoader, NodeError, Settings, disk, has_chains};

/// What a node's services are started from.
#[derive(Clone)]
pub struct NodeSetup {
    pub role: Role,
    /// Carries the node's key and runtime. The caller makes it listen.
    pub network: Network,
    pub genesis: Arc<Genesis>,
    pub allocations: AllocationLoader,
    pub settings: Settings,
}

/// The running services of one node.
#[derive(Clone, Default)]
pub struct Services {
    pub validator: Option<interlane_validator::Handle>,
    pub storage: Option<interlane_availability::Handle>,
    pub sequencer: Option<interlane_sequencer::Handle>,
    /// On a validator, it runs the ledger.
    pub rollup: Option<RollupHandle>,
    pub relayer: Option<interlane_relayer::Handle>,
    pub archiver: Option<interlane_archive::Handle>,
    is_verifier: bool,
    disk_health: DiskHealth,
}

impl Services {
    /// Starts the services of `setup.role`, and the monitor of the disk.
    ///
    /// The caller serves the runtime's exit requests. If damaged data or a full disk
    /// prevents the start, the call waits for a restart.
    pub async fn start(setup: &NodeSetup) -> Result<Self, NodeError> {
        let runtime = setup.network.runtime();
        let data_directory = runtime.open_data_directory().map_err(NodeError::for_component("the node"))?;
        let preparation = disk::prepare_data_directory(&data_directory, setup.role);
        let rebuild_stage = *preparation.as_ref().unwrap_or(&disk::RebuildStage::Log);
        let monitored_services = disk::start_monitor(setup, data_directory, rebuild_stage);
        let health = runtime.disk_health();
        wait_if_repairable(health, preparation).await?;
        if health.get_damage().is_some() {
            return std::future::pending().await;
        }
        let services = wait_if_repairable(health, Self::start_role(setup).await).await?;
        interlane_runtime::start_store_scan(runtime);
        Ok(monitored_services.get_or_init(|| services).clone())
    }

    async fn start_role(setup: &NodeSetup) -> Result<Self, NodeError> {
        let NodeSetup { role, network, genesis, mut settings, .. } = setup.clone();
        settings.base.retention_ms = settings.base.retention_ms.or(settings.retention_ms);
        settings.storage.retention_ms = settings.storage.retention_ms.or(settings.retention_ms);
        let mut services = Self {
            is_verifier: role == Role::Verifier,
            disk_health: network.runtime().disk_health().clone(),
            ..Self::default()
        };
        if role == Role::Base {
            let validator = interlane_validator::start(&network, genesis.clone(), settings.base).await;
            services.validator = Some(validator.map_err(NodeError::for_component("the validator"))?);
        }
        // It is idle until the registry names the key in a storage group.
        if matches!(role, Role::Base | Role::Storage) {
            let storage = interlane_availability::start(&network, genesis.clone(), settings.storage);
            services.storage = Some(storage.map_err(NodeError::for_component("the batch storage"))?);
        }
        if role == Role::Sequencer {
            let sequencer = interlane_sequencer::start(&network, genesis.clone(), settings.sequencer);
            services.sequencer = Some(sequencer.map_err(NodeError::for_component("the sequencer"))?);
        }
        if has_chains(role) {
            services.rollup = Some(start_chains(setup)?);
        }
        if let (Some(validator), Some(rollup)) = (&services.validator, services.rollup.clone()) {
            validator.start_readiness_signals(move || check_chains_ready(&rollup, false).is_ok());
        }
        if role == Role::Archiver {
            let archiver = interlane_archive::start(&network, &genesis, settings.archive);
            services.archiver = Some(archiver.map_err(NodeError::for_component("the archiver"))?);
        }
        if role == Role::Relayer {
            let relayer = interlane_relayer::start(&network, genesis, settings.relayer);
            services.relayer = Some(relayer.map_err(NodeError::for_component("the relayer"))?);
        }
        Ok(services)
    }

    /// Succeeds if every service has caught up and does its job. The error says what one of them is waiting for.
    pub fn get_readiness(&self) -> Result<(), String> {
        let scan_result = self.disk_health.check_start_scans();
        self.disk_health.check_reports()?;
        let results = [
            self.validator.as_ref().map(|handle| handle.get_readiness()),
            self.storage.as_ref().filter(|_| self.validator.is_none()).map(|handle| handle.check_membership()),
            self.storage.as_ref().map(|handle| handle.get_readiness()),
            self.sequencer.as_ref().map(|handle| handle.get_readiness()),
            self.rollup.as_ref().map(|handle| check_chains_ready(handle, self.is_verifier)),
            self.relayer.as_ref().map(|handle| handle.get_readiness()),
            self.archiver.as_ref().map(|handle| handle.get_readiness()),
        ];
        results.into_iter().flatten().chain([scan_result]).collect()
    }
}

/// Returns `result`, that of a step of the start, unless it has failed for a full disk or damaged data. The monitor of the
/// disk then restarts the node.
pub(crate) async fn wait_if_repairable<T>(health: &DiskHealth, result: Result<T, NodeError>) -> Result<T, NodeError> {
    let Err(error) = result else { return result };
    if health.get_resource_error().is_some_and(|error| error.is_disk_full()) {
        health.report_fatal_write_error(error);
    } else if health.get_damage().is_none() {
        return Err(error);
    }
    std::future::pending().await
}

/// Longer than any replay.
const ARCHIVE_MAX_REPLAY_DURATION: Duration = Duration::from_secs(1 << 32);

/// Why an operator that has caught up is not ready.
pub(crate) const NO_CHAIN_REASON: &str = "the registry assigns no chain";

/// A new verifier runs before the registry names it, and its readiness then says that the change can be submitted.
fn check_chains_ready(rollup: &RollupHandle, is_verifier: bool) -> Result<(), String> {
    rollup.check_ready().map_err(|reason| reason.to_string())?;
    if !is_verifier && rollup.list_chains().is_empty() {
        let node_id = rollup.network().node_id();
        return Err(format!("{NO_CHAIN_REASON} to key {node_id}; `interlane replica` needs no registration"));
    }
    Ok(())
}

fn start_chains(setup: &NodeSetup) -> Result<RollupHandle, NodeError> {
    let NodeSetup {
        role,
        network,
        genesis,
        allocations,
        settings: Settings { retention_ms, rollup, replica, rpc, archive, .. },
    } = setup.clone();
    let replica = (role == Role::Replica).then_some(replica);
    if let Some(upstream) = replica.as_ref().and_then(|replica| replica.upstreams.first()) {
        interlane_replica::connect_upstream(&network, upstream);
    }
    let base_client = BaseClient::new(&network, &genesis).map_err(NodeError::Genesis)?;
    let mut config =
        interlane_rollup::Config::new(genesis, Arc::new(move |chain| allocations(chain.genesis.allocation_hash)));
    config.retention = rollup.retention_ms.or(retention_ms).map(Duration::from_millis);
    config.pool_capacity_bytes = rollup.pool_capacity_bytes.unwrap_or(config.pool_capacity_bytes);
    config.deferred_capacity_bytes = rollup.deferred_capacity_bytes.unwrap_or(config.deferred_capacity_bytes);
    config.state_memory_bytes = rollup.state_memory_bytes.unwrap_or(config.state_memory_bytes);
    config.checkpoint_interval =
        rollup.checkpoint_interval_ms.map_or(config.checkpoint_interval, Duration::from_millis);
    if rollup.snapshot_interval_ms.is_some() {
        tracing::warn!("rollup.snapshot_interval_ms has no effect: the registry's history policy sets the interval");
    }
    config.max_replay_duration = rollup.max_replay_ms.map_or(config.max_replay_duration, Duration::from_millis);
    config.state_retention = Duration::from_millis(rpc.state_retention_ms);
    if rollup.keep_all_states {
        // A snapshot would skip the states of its blocks.
        (config.state_retention, config.max_replay_duration) = (Duration::MAX, ARCHIVE_MAX_REPLAY_DURATION);
    }
    if replica.is_some() {
        config.archive = ArchiveReader::open(&network, base_client.light_client(), &archive.sources)
            .map_err(NodeError::for_component("the replica"))?;
    }
    config.replicated_chains = replica.as_ref().map(|replica| replica.chains.clone());
    let handle = interlane_rollup::start(&network, base_client, config)
        .map_err(NodeError::for_component("the node's chains"))?;
    if let Some(replica) = &replica {
        interlane_replica::start(&handle, replica);
    }
    Ok(handle)
}
