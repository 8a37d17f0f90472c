//! The node that writes an archive. It keeps its progress in the archive's manifest, and has no data of its own.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use interlane_follower::{BaseClient, VerificationError};
use interlane_network::Network;
use interlane_primitives::{Bytes, Genesis, Height};
use interlane_runtime::{Runtime, SCAN_INTERVAL};
use metrics::{counter, gauge};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use crate::manifest::MANIFEST_NAME;
use crate::segment::get_segment_name;
use crate::storage::ObjectStorage;
use crate::{ArchiveError, ArchiveReader, Location, LocationError, MAX_SEGMENT_BLOCKS, Manifest, export, scan, signal};

pub(crate) const RETRY_DELAY: Duration = Duration::from_secs(1);
const METRICS_INTERVAL: Duration = Duration::from_secs(1);
/// An archiver is ready while it trails by at most this, plus two segments.
const MAX_READY_LAG: Duration = Duration::from_secs(60);

/// The settings of an archiver, and the archives that other nodes read.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The archive that an archiver writes.
    pub location: Option<Location>,
    /// Other archives, which are only read. An archiver copies from them what its own lacks.
    pub sources: Vec<Location>,
    /// How fast an archiver reads its archive again, to find lost or altered segments.
    pub scan_bytes_per_second: std::num::NonZeroU64,
    /// The pause after each pass of that scan.
    pub scan_interval_ms: u64,
    /// Starts a new archive at snapshots, where it would wait for a silent node that may hold what the others have pruned.
    /// It is off because the archive then lacks all earlier history. Turn it on only if that node is permanently lost
    /// (`journal/decisions/archive.md`).
    pub skips_genesis: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            location: None,
            sources: Vec::new(),
            scan_bytes_per_second: 8_000_000.try_into().expect("it is not zero"),
            scan_interval_ms: SCAN_INTERVAL.as_millis() as u64,
            skips_genesis: false,
        }
    }
}

/// Why an archiver could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("archive.location is not set")]
    NoLocation,
    #[error(transparent)]
    Location(#[from] LocationError),
    #[error("invalid genesis: {0}")]
    Genesis(String),
}

#[derive(Default)]
pub(crate) struct Status {
    /// The last one that was written. Absent until the archive has answered.
    manifest: Option<Manifest>,
    /// Of the newest archived block.
    pub timestamp_ms: u64,
    /// Why the last step of the export failed.
    pub export_error: Option<String>,
    /// Why the scan cannot pass a segment.
    pub scan_error: Option<String>,
}

pub(crate) struct Archiver {
    pub network: Network,
    pub client: BaseClient,
    pub config: Config,
    pub storage: ObjectStorage,
    /// Reads only `storage`.
    pub own_reader: ArchiveReader,
    /// Reads `storage`, and then the sources.
    pub reader: ArchiveReader,
    pub status: Mutex<Status>,
    manifest_lock: tokio::sync::Mutex<()>,
}

/// A handle of a running archiver, which runs until the process stops.
#[derive(Clone)]
pub struct Handle(Arc<Archiver>);

impl Handle {
    /// Returns the height up to which every block and batch has been read back, and none is known to be lost since.
    pub fn get_complete_height(&self) -> Option<Height> {
        self.0.get_complete_height()
    }

    /// Succeeds if the archive is intact, and reaches the recent blocks.
    pub fn get_readiness(&self) -> Result<(), String> {
        let (lag, block_time) = (self.0.get_lag(), self.0.client.light_client().parameters().block_time());
        let status = self.0.status.lock();
        if let Some(error) = status.scan_error.as_ref().or(status.export_error.as_ref()) {
            return Err(error.clone());
        }
        let manifest = status.manifest.as_ref().ok_or("the archive's manifest has not been read")?;
        match manifest.damaged_height {
            Some(height) => Err(format!("the archive is damaged at height {height}")),
            None if lag > MAX_READY_LAG + 2 * MAX_SEGMENT_BLOCKS as u32 * block_time => {
                Err(format!("the archive ends at height {}, {} s ago", manifest.last_height, lag.as_secs()))
            }
            None => Ok(()),
        }
    }
}

/// Starts to export the network of `genesis` to `config.location`.
pub fn start(network: &Network, genesis: &Genesis, config: Config) -> Result<Handle, StartError> {
    let runtime = network.runtime();
    let client = BaseClient::new(network, genesis).map_err(|error| StartError::Genesis(error.to_string()))?;
    let locations = std::iter::once(config.location.as_ref().ok_or(StartError::NoLocation)?).chain(&config.sources);
    let storages: Vec<_> =
        locations.map(|location| ObjectStorage::open(runtime, location)).collect::<Result<_, _>>()?;
    let archiver = Arc::new(Archiver {
        network: network.clone(),
        storage: storages[0].clone(),
        own_reader: ArchiveReader::new(network, client.light_client(), storages[..1].to_vec()),
        reader: ArchiveReader::new(network, client.light_client(), storages),
        status: Mutex::new(Status { timestamp_ms: genesis.timestamp_ms, ..Status::default() }),
        manifest_lock: Default::default(),
        client,
        config,
    });
    runtime.spawn(archiver.clone().record_metrics());
    runtime.spawn(signal::signal_progress(archiver.clone()));
    runtime.spawn(archiver.clone().run_tasks());
    Ok(Handle(archiver))
}

impl Archiver {
    pub fn runtime(&self) -> &Runtime {
        self.network.runtime()
    }

    pub fn get_complete_height(&self) -> Option<Height> {
        self.status.lock().manifest.as_ref().map(Manifest::get_complete_height)
    }

    /// Panics before the tasks have started.
    pub fn get_manifest(&self) -> Manifest {
        self.status.lock().manifest.clone().expect("the tasks start with a manifest")
    }

    async fn run_tasks(self: Arc<Self>) {
        while let Err(error) = self.load_manifest().await {
            self.report_export_error(&error).await;
        }
        self.runtime().spawn(scan::scan_segments(self.clone()));
        loop {
            let Err(error) = export::export_segments(&self).await;
            self.report_export_error(&error).await;
        }
    }

    async fn report_export_error(&self, error: &ArchiveError) {
        let text = error.to_string();
        counter!("interlane_archive_errors_total").increment(1);
        if self.status.lock().export_error.replace(text).is_none() {
            warn!(%error, "the export has failed, and is retried");
        }
        self.runtime().sleep(RETRY_DELAY).await;
    }

    /// Continues from this key's own manifest. Without one, every object that exists is verified again.
    async fn load_manifest(&self) -> Result<(), ArchiveError> {
        let own_manifest = match self.own_reader.read_manifest(&self.storage).await {
            Ok(signed) => Some(signed.value).filter(|_| signed.signature.signer == self.network.node_id()),
            Err(error) if error.is_damage() => None,
            Err(error) => return Err(error),
        };
        let (is_new, network_id) = (own_manifest.is_none(), self.network.network_id());
        self.status.lock().manifest = Some(own_manifest.unwrap_or(Manifest { network_id, ..Manifest::default() }));
        if is_new {
            crate::start::start_archive(self).await?;
        }
        info!(last_height = self.get_manifest().last_height, "opened the archive");
        Ok(())
    }

    /// Changes the manifest, in memory at once. After an error the next call writes this change too.
    pub async fn update_manifest(&self, update: impl FnOnce(&mut Manifest)) -> Result<(), ArchiveError> {
        let _guard = self.manifest_lock.lock().await;
        let mut manifest = self.get_manifest();
        update(&mut manifest);
        manifest.handovers = self.client.light_client().epochs().list_handovers(0, usize::MAX);
        self.status.lock().manifest = Some(manifest.clone());
        let signed = self.network.key().sign(self.network.network_id(), manifest);
        self.storage.write_object(MANIFEST_NAME, Manifest::encode(&signed).into()).await
    }

    /// Writes the segment with `heights`, reads it back and verifies it.
    pub async fn store_segment(&self, heights: RangeInclusive<Height>, bytes: Bytes) -> Result<(), ArchiveError> {
        counter!("interlane_archive_written_bytes_total").increment(bytes.len() as u64);
        let (name, expected) = (get_segment_name(*heights.start()), *heights.end());
        self.storage.write_object(&name, bytes).await?;
        // The storage could answer with a valid segment that ends earlier.
        match self.own_reader.read_segment(*heights.start()).await?.segment.get_last_height() {
            actual if actual == expected => Ok(()),
            actual => {
                Err(self.storage.describe_invalid(&name, VerificationError::WrongHeight { expected, actual }.into()))
            }
        }
    }

    fn get_lag(&self) -> Duration {
        Duration::from_millis(self.runtime().get_unix_time_ms().saturating_sub(self.status.lock().timestamp_ms))
    }

    async fn record_metrics(self: Arc<Self>) {
        loop {
            gauge!("interlane_archive_lag_seconds").set(self.get_lag());
            if let Some(manifest) = &self.status.lock().manifest {
                gauge!("interlane_archive_height").set(manifest.last_height as f64);
                gauge!("interlane_archive_scanned_height").set(manifest.scanned_height as f64);
                gauge!("interlane_archive_damaged").set(u8::from(manifest.damaged_height.is_some()));
            }
            self.runtime().sleep(METRICS_INTERVAL).await;
        }
    }
}
