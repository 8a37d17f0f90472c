//! Drives an audit: three consecutive pages are replayed, prepared and fetched at once, while a checkpoint is written.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use interlane_archive::{ArchiveReader, Location, Origin, SourceError, find_network_start};
use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::{ChainId, Genesis, Header, Height};
use interlane_runtime::Instant;
use interlane_wire::base::ChainFilter;
use metrics::{counter, gauge};

use crate::checkpoint::AuditStore;
use crate::origin::load_origin;
use crate::preparation::PreparedPage;
use crate::replay::StateSource;
use crate::source::HistorySource;
use crate::{AllocationLoader, AuditError, AuditedHeight, LogPage, Replayer};

/// It bounds the changes that only memory holds, and the work that a restart repeats.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
/// The pause between two requests for the newest finalized height.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Where a new audit on disk starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AuditStart {
    /// At the start of its archives or, without any, at the floor. That is the genesis until the floor has moved.
    #[default]
    Oldest,
    /// At the genesis, even below the floor, where only nodes that keep more can supply the log.
    Genesis,
    /// At the network's snapshots, even if it has pruned nothing.
    Snapshots,
}

/// Where an audit reads the log, and where it keeps its states.
#[derive(Clone, Debug, Default)]
pub struct AuditConfig {
    /// Read before the network.
    pub archives: Vec<Location>,
    /// Whether only `archives` are read.
    pub is_offline: bool,
    pub start: AuditStart,
    /// The memory for the chains' states. With it, the audit is kept in the runtime's data directory, and continues from
    /// what that holds. Without it, all states are in memory, and the audit starts at the genesis.
    pub state_memory_bytes: Option<usize>,
    /// Whether a read from the archives or the network is repeated until it succeeds, also during [`Auditor::open`].
    pub retries_forever: bool,
}

/// An audit that has found no violation up to its replayer's height. It can advance any number of times.
pub struct Auditor {
    network: Network,
    client: BaseClient,
    config: AuditConfig,
    archive: Option<ArchiveReader>,
    source: HistorySource,
    replayer: Replayer,
    checkpoints: Option<Checkpoints>,
}

struct Checkpoints {
    store: Arc<AuditStore>,
    /// Of the newest checkpoint, which may still be in `write`.
    height: Height,
    started_at: Instant,
    write: Option<BoxFuture<'static, io::Result<()>>>,
}

impl Auditor {
    /// Starts at the genesis, in memory.
    pub async fn new(
        network: &Network,
        genesis: &Genesis,
        load_allocation: AllocationLoader,
    ) -> Result<Self, AuditError> {
        Self::open(network, genesis, load_allocation, AuditConfig::default()).await
    }

    /// Continues the stored audit, if `config` keeps one, or else starts one.
    pub async fn open(
        network: &Network,
        genesis: &Genesis,
        load_allocation: AllocationLoader,
        config: AuditConfig,
    ) -> Result<Self, AuditError> {
        let (runtime, client) = (network.runtime(), BaseClient::new(network, genesis)?);
        let archive = ArchiveReader::open(network, client.light_client(), &config.archives)?;
        let (job_runtime, light_client) = (runtime.clone(), client.light_client().clone());
        let (replayer, checkpoints) = match config.state_memory_bytes {
            None => {
                let states = StateSource::Memory(load_allocation);
                (runtime.run_blocking(move || Replayer::from_genesis(&light_client, states)).await?, None)
            }
            Some(memory_bytes) => {
                let open_store = move || {
                    let store =
                        AuditStore::open(&job_runtime, light_client.network_id(), memory_bytes, load_allocation)?;
                    Ok::<_, AuditError>((store.read_checkpoint(&light_client)?, store))
                };
                let (stored, store) = runtime.run_blocking(open_store).await?;
                let height = stored.as_ref().map_or(0, Replayer::height);
                let replayer = match stored {
                    Some(replayer) => replayer,
                    None => start_replayer(network, &client, archive.as_ref(), &config, store.clone()).await?,
                };
                (replayer, Some(Checkpoints { store, height, started_at: runtime.now(), write: None }))
            }
        };
        Ok(Self {
            source: HistorySource::new(
                network,
                &client,
                archive.clone(),
                config.is_offline,
                replayer.base.state.clone(),
            ),
            checkpoints,
            network: network.clone(),
            client,
            config,
            archive,
            replayer,
        })
    }

    /// Audits only the other chains and their channels with each other, because the verifiers of `chain` have lied.
    pub fn exclude_chain(&mut self, chain: ChainId) {
        self.replayer.checker.excluded_chains.insert(chain);
    }

    /// Returns the audited state, and through it the report.
    pub fn replayer(&self) -> &Replayer {
        &self.replayer
    }

    /// Returns the network's newest finalized height or, for an offline audit, the last one that an archive states.
    pub fn fetch_finalized_height(&self) -> impl Future<Output = Result<Height, AuditError>> + use<> {
        let (client, archive) = (self.client.clone(), self.archive.clone().filter(|_| self.config.is_offline));
        async move {
            if let Some(archive) = archive {
                let heights = archive.read_manifests().await.into_iter().map(|result| Ok(result?.value.last_height));
                return heights.max_by_key(|result| result.as_ref().ok().copied()).expect("a reader has a location");
            }
            let state = client.fetch_confirmed_state(&ChainFilter::Only(Default::default())).await;
            Ok(state.map_err(SourceError::from)?.header.block().height)
        }
    }

    /// Audits up to `target_height`, waiting until it is finalized. `observe` sees each height once it has passed.
    pub async fn advance_to(
        mut self,
        target_height: Height,
        mut observe: impl FnMut(AuditedHeight),
    ) -> Result<Self, AuditError> {
        let (runtime, network_id) = (self.network.runtime().clone(), self.network.network_id());
        let prepare = |page: Result<LogPage, AuditError>| {
            runtime.compute(move || Ok::<_, AuditError>(PreparedPage::new(network_id, page?)))
        };
        let retries_forever = self.config.retries_forever;
        let fetch_page = async |source: &mut HistorySource| loop {
            match source.fetch_page(target_height).await {
                Err(error) if retries_forever => tracing::warn!(%error, "cannot read the next blocks; retrying"),
                result => break result,
            }
            runtime.sleep(RETRY_DELAY).await;
        };
        let first_page = fetch_page(&mut self.source).await?;
        let (page, mut next_page) = futures::join!(prepare(Ok(first_page)), fetch_page(&mut self.source));
        let (mut page, mut passed_heights) = (page?, Vec::new());
        while !page.blocks.is_empty() {
            let (mut replayer, has_failed) = (self.replayer, next_page.is_err());
            let replay = runtime.compute(move || (replayer.replay_prepared_page(&page), replayer));
            let observe_and_fetch = async {
                passed_heights.into_iter().for_each(&mut observe);
                if has_failed { Ok(LogPage::default()) } else { fetch_page(&mut self.source).await }
            };
            let ((heights, replayer), prepared, fetched) =
                futures::join!(replay, prepare(next_page), observe_and_fetch);
            (passed_heights, self.replayer, page, next_page) = (heights?, replayer, prepared?, fetched);
            if self.checkpoints.as_ref().is_some_and(|last| runtime.now() >= last.started_at + CHECKPOINT_INTERVAL) {
                self.start_checkpoint().await?;
            }
        }
        passed_heights.into_iter().for_each(observe);
        Ok(self)
    }

    /// Audits every block as it is finalized, and records the audit's metrics. A source that fails is asked again, so this
    /// returns only for a violation or for a local failure.
    pub async fn follow_network(mut self) -> AuditError {
        let record_position = |header: &Header| {
            gauge!("interlane_audit_height").set(header.height as f64);
            gauge!("interlane_audit_block_time_seconds").set(Duration::from_millis(header.timestamp_ms));
        };
        let observe = |audited: AuditedHeight| {
            let receipt_count: usize = audited.blocks.iter().map(|block| block.receipts.len()).sum();
            counter!("interlane_audit_receipts_total").increment(receipt_count as u64);
            record_position(&audited.base.header);
        };
        tracing::info!(height = self.replayer.height(), "following the network");
        record_position(&self.replayer.base.state.header);
        gauge!("interlane_audit_violated").set(0);
        self.config.retries_forever = true;
        loop {
            match self.fetch_finalized_height().await {
                Ok(height) => match self.advance_to(height, observe).await {
                    Ok(auditor) => self = auditor,
                    Err(error) => {
                        gauge!("interlane_audit_violated").set(u8::from(matches!(error, AuditError::Violation(_))));
                        return error;
                    }
                },
                Err(error) => tracing::warn!(%error, "cannot learn the finalized height; retrying"),
            }
            self.network.runtime().sleep(FOLLOW_INTERVAL).await;
        }
    }

    /// Returns once a restart would continue at the replayer's height. It does nothing for an audit in memory.
    pub async fn store_progress(&mut self) -> Result<(), AuditError> {
        self.start_checkpoint().await?;
        self.finish_checkpoint().await
    }

    async fn start_checkpoint(&mut self) -> Result<(), AuditError> {
        self.finish_checkpoint().await?;
        let (runtime, height) = (self.network.runtime(), self.replayer.height());
        if let Some(checkpoints) = self.checkpoints.as_mut().filter(|last| last.height < height) {
            let (store, checkpoint) =
                (checkpoints.store.clone(), runtime.block_in_place(|| self.replayer.take_checkpoint()));
            checkpoints.write = Some(runtime.run_blocking(move || store.write_checkpoint(checkpoint)).boxed());
            (checkpoints.height, checkpoints.started_at) = (height, runtime.now());
        }
        Ok(())
    }

    async fn finish_checkpoint(&mut self) -> Result<(), AuditError> {
        match self.checkpoints.as_mut().and_then(|checkpoints| checkpoints.write.take()) {
            Some(write) => Ok(write.await?),
            None => Ok(()),
        }
    }
}

async fn start_replayer(
    network: &Network,
    client: &BaseClient,
    archive: Option<&ArchiveReader>,
    config: &AuditConfig,
    store: Arc<AuditStore>,
) -> Result<Replayer, AuditError> {
    let runtime = network.runtime();
    loop {
        let (light_client, store) = (client.light_client().clone(), store.clone());
        let result = match find_origin(network, client, archive, config).await {
            Ok(Some(origin)) => load_origin(runtime, &light_client, store, origin).await,
            Ok(None) => {
                runtime.run_blocking(move || Replayer::from_genesis(&light_client, StateSource::Stored(store))).await
            }
            Err(error) => Err(error),
        };
        match result {
            Err(error) if config.retries_forever && error.is_read_failure() => {
                tracing::warn!(%error, "cannot read the audit's first state; retrying");
            }
            result => return result,
        }
        runtime.sleep(RETRY_DELAY).await;
    }
}

/// Returns `None` for the genesis.
async fn find_origin(
    network: &Network,
    client: &BaseClient,
    archive: Option<&ArchiveReader>,
    config: &AuditConfig,
) -> Result<Option<Origin>, AuditError> {
    match (config.start, archive) {
        (AuditStart::Genesis, _) => Ok(None),
        (AuditStart::Oldest, Some(archive)) => match archive.find_start().await {
            Ok(0) => Ok(None),
            Ok(height) => Ok(Some(archive.read_origin(height).await?)),
            // The network takes the archive's position only if that skips nothing.
            Err(_) if !config.is_offline && matches!(find_network_start(network, client, false).await, Ok(0)) => {
                Ok(None)
            }
            Err(error) => Err(error.into()),
        },
        (start, _) => match find_network_start(network, client, start == AuditStart::Snapshots).await? {
            0 => Ok(None),
            height => Ok(Some(Origin::fetch(network, client, height).await?)),
        },
    }
}
