//! The task that acts on the reports in a process's [`DiskHealth`](interlane_runtime::DiskHealth).

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use interlane_consensus::{LOG_DIRECTORY, has_unpruned_log};
use interlane_handovers::Handovers;
use interlane_primitives::get_fault_tolerance;
use interlane_rpc_types::Role;
use interlane_runtime::{Damage, Directory, ExitRequest, ResourceError, Runtime, STORE_DIRECTORY, scan_store};
use interlane_wire::log::HasIntactLog;
use parking_lot::Mutex;
use rand::RngCore;
use tracing::{error, info, warn};

use super::rebuild::{
    RebuildPlan, RebuildStage, finish_log_rebuild, finish_rebuild, remove_rebuilding_copies, remove_rebuilt_copy,
};
use crate::{NodeSetup, Services};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a failed step. Services retry a refused operation at least as often.
const RETRY_DELAY: Duration = Duration::from_secs(1);
const FAILURES_PER_LOG_ENTRY: u64 = 10;
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that the operator has to examine what was set aside.
const REBUILT_COPY_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A node that waits for a peer may never be ready. Damage after it has run this long is no repeat of the last one.
const MAX_UNREADY_REBUILD_DURATION: Duration = Duration::from_secs(3600);
const PROBE_FILE: &str = "probe";
/// With less space than this, the node would soon fail again.
const DATA_PROBE_BYTES: usize = 8 << 20;
const KEY_PROBE_BYTES: usize = 4096;

struct Monitor {
    setup: NodeSetup,
    runtime: Runtime,
    data_directory: Directory,
    services: Arc<OnceLock<Services>>,
    stage: Mutex<RebuildStage>,
    has_seen_store: AtomicBool,
}

/// Starts the monitor. The caller sets the returned cell once the services have started.
pub(crate) fn start_monitor(
    setup: &NodeSetup,
    data_directory: Directory,
    stage: RebuildStage,
) -> Arc<OnceLock<Services>> {
    let (runtime, services) = (setup.network.runtime().clone(), Arc::new(OnceLock::new()));
    let monitor = Arc::new(Monitor {
        setup: setup.clone(),
        runtime: runtime.clone(),
        data_directory,
        services: services.clone(),
        stage: stage.into(),
        has_seen_store: false.into(),
    });
    if setup.role == Role::Base {
        let monitor = monitor.clone();
        setup.network.serve_calls(move |_, HasIntactLog| std::future::ready(Ok(monitor.has_intact_log())));
    }
    runtime.spawn(monitor.run_checks());
    services
}

impl Monitor {
    fn has_retention(&self) -> bool {
        self.setup.settings.base.retention_ms.or(self.setup.settings.retention_ms).is_some()
    }

    fn get_validator(&self) -> Option<&interlane_validator::Handle> {
        self.services.get()?.validator.as_ref()
    }

    /// Returns whether a peer may give up its log for this node's.
    fn has_intact_log(&self) -> bool {
        self.get_validator().is_some_and(|validator| validator.has_intact_log())
            && self.runtime.disk_health().get_damage().is_none()
            && *self.stage.lock() != RebuildStage::Log
    }

    fn has_rebuilt_log(&self) -> bool {
        let health = self.runtime.disk_health();
        health.check_start_scans().is_ok()
            && health.check_reports().is_ok()
            && self.get_validator().is_some_and(|validator| validator.has_rebuilt_log())
    }

    /// Open files outlive their directory, so the node would go on confirming writes that no restart finds.
    fn has_lost_store(&self) -> bool {
        let Ok(has_store) = self.data_directory.contains_entry(STORE_DIRECTORY) else { return false };
        self.has_seen_store.fetch_or(has_store, Ordering::Relaxed) && !has_store
    }

    async fn run_checks(self: Arc<Self>) {
        let mut failure_count = 0;
        let started_at = self.runtime.now();
        let mut copy_expiry = Some(started_at + REBUILT_COPY_LIFETIME);
        while self.runtime.get_exit_request().is_none() {
            self.runtime.sleep(CHECK_INTERVAL).await;
            if self.has_lost_store() {
                error!(directory = %self.data_directory.path().display(), "the store has disappeared; restarting");
                return self.runtime.request_exit(ExitRequest::Restart);
            }
            match self.resolve_reports().await {
                Ok(()) => failure_count = 0,
                Err(cause) => {
                    if failure_count % FAILURES_PER_LOG_ENTRY == 0 {
                        error!(cause, "the node cannot use its disk");
                    }
                    failure_count += 1;
                    self.runtime.sleep(RETRY_DELAY).await;
                }
            }
            let is_ready = || self.services.get().is_some_and(|services| services.get_readiness().is_ok());
            let is_stable = || {
                self.runtime.now() - started_at > MAX_UNREADY_REBUILD_DURATION
                    && self.runtime.disk_health().check_reports().is_ok()
            };
            let stage = *self.stage.lock();
            if stage == RebuildStage::Finished {
                if copy_expiry.take_if(|expiry| self.runtime.now() > *expiry).is_some() {
                    self.access_disk(remove_rebuilt_copy).await.ok();
                }
            } else if is_ready() || (stage == RebuildStage::Services && is_stable()) {
                if self.access_disk(finish_rebuild).await.is_ok() {
                    info!("rebuilt the damaged data");
                    *self.stage.lock() = RebuildStage::Finished;
                    copy_expiry = Some(self.runtime.now() + REBUILT_COPY_LIFETIME);
                }
            } else if stage == RebuildStage::Log
                && self.has_rebuilt_log()
                && self.access_disk(finish_log_rebuild).await.is_ok()
            {
                *self.stage.lock() = RebuildStage::Services;
            }
        }
    }

    async fn access_disk<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Directory) -> io::Result<T> + Send + 'static,
    ) -> Result<T, String> {
        let directory = self.data_directory.clone();
        self.runtime.run_blocking(move || job(&directory)).await.map_err(|error| error.to_string())
    }

    /// Takes the next step, if there is a report. The error says what the step waits for.
    async fn resolve_reports(&self) -> Result<(), String> {
        let health = self.runtime.disk_health();
        let (resource_error, fatal_write_error) = (health.get_resource_error(), health.get_fatal_write_error());
        // A failed write of one of the store's threads has no known cause.
        if resource_error.is_some() || fatal_write_error.is_some() {
            self.probe_disk(resource_error.as_ref())
                .await
                .map_err(|error| format!("{error}; the node resumes once the operating system grants the resource"))?;
        }
        if fatal_write_error.is_some() && resource_error.is_none() && health.get_damage().is_none() {
            // A compaction that cannot read a table would fail again after each restart.
            scan_store(&self.runtime).await.ok();
        }
        if let Some(damage) = health.get_damage() {
            self.schedule_rebuild(damage).await?;
            self.runtime.request_exit(ExitRequest::Restart);
        } else if let Some(cause) = fatal_write_error {
            warn!(cause, "the disk takes writes again; restarting to reopen the files");
            self.runtime.request_exit(ExitRequest::Restart);
        } else if let Some(error) = resource_error {
            // The refusal may concern only one file, so the services' own retries must succeed too.
            let error_count = health.get_resource_error_count();
            self.runtime.sleep(RETRY_DELAY + CHECK_INTERVAL).await;
            health.clear_resource_error(error_count);
            return health.get_resource_error().map_or(Ok(()), |_| Err(error.to_string()));
        }
        Ok(())
    }

    /// Creates, syncs and removes a file, which takes a descriptor, space and a working device.
    async fn probe_disk(&self, resource_error: Option<&ResourceError>) -> Result<(), String> {
        let key_directory = self.runtime.open_key_directory().map_err(|error| error.to_string())?;
        let is_key_error = resource_error.is_some_and(|error| error.path.parent() == Some(key_directory.path()));
        let mut rng = self.runtime.create_rng();
        let write_probe = move |data_directory: &Directory| {
            let (directory, length) =
                if is_key_error { (&key_directory, KEY_PROBE_BYTES) } else { (data_directory, DATA_PROBE_BYTES) };
            // A file system may compress anything else.
            let mut contents = vec![0; length];
            rng.fill_bytes(&mut contents);
            Ok(directory.write_file(PROBE_FILE, &contents).and_then(|()| directory.remove_file(PROBE_FILE)))
        };
        let result = self.access_disk(write_probe).await?;
        let is_full =
            |error: &io::Error| matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        // The refused write may be larger than the probe.
        if result.as_ref().is_err_and(is_full) || resource_error.is_some_and(ResourceError::is_disk_full) {
            self.remove_damaged_copies().await?;
        }
        result.map_err(|error| error.to_string())
    }

    /// Frees the space of what has been set aside. A log stays until it is rebuilt, or the peers can supply it.
    async fn remove_damaged_copies(&self) -> Result<(), String> {
        let may_have_log = self.setup.role == Role::Base && *self.stage.lock() != RebuildStage::Finished;
        let removes_logs = may_have_log && self.check_peers().await.is_ok();
        self.access_disk(remove_rebuilt_copy).await?;
        self.access_disk(move |directory| remove_rebuilding_copies(directory, removes_logs)).await
    }

    async fn schedule_rebuild(&self, damage: Damage) -> Result<(), String> {
        // The store can be recomputed from the log only if that starts at the genesis.
        let has_pruned_log = self.setup.role == Role::Base && !self.access_disk(has_unpruned_log).await?;
        // Without retention, the entries before a gap may exist nowhere else.
        let plan = RebuildPlan::create(&self.data_directory, &damage, has_pruned_log && self.has_retention());
        if plan.includes_entry(LOG_DIRECTORY) || (has_pruned_log && plan.includes_entry(STORE_DIRECTORY)) {
            self.check_peers().await.map_err(|cause| format!("{damage}; {cause}"))?;
        }
        self.access_disk(move |directory| plan.schedule(directory)).await
    }

    /// Succeeds if the other validators can supply the log. Until then, this one's damaged copy may be the best there is.
    async fn check_peers(&self) -> Result<(), String> {
        let NodeSetup { network, genesis, .. } = &self.setup;
        // Entries are certified, but a snapshot is trusted only if f+1 validators list it.
        let prunes_log = self.has_retention() || !self.access_disk(has_unpruned_log).await?;
        let epoch = Handovers::attach(network, genesis.registry.get_validator_epoch()).epochs().get_newest();
        let expected = if prunes_log { get_fault_tolerance(epoch.validators.len()) + 1 } else { 1 };
        let peers = epoch.validators.iter().filter(|&&peer| peer != network.node_id());
        let responses = join_all(peers.map(|&peer| network.call(peer, &HasIntactLog, PEER_TIMEOUT))).await;
        let actual = responses.iter().filter(|response| matches!(response, Ok(true))).count();
        if actual < expected {
            return Err(format!(
                "too few other validators have an intact log to rebuild from: expected {expected}, actual {actual}; \
                 start them, or restore the data directory from a backup"
            ));
        }
        Ok(())
    }
}
