//! Starts the actors that span all epochs, block broadcast and marshal, and then runs one epoch after another.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use commonware_broadcast::buffered;
use commonware_consensus::marshal::standard::Standard;
use commonware_consensus::simplex::types::Activity;
use commonware_consensus::types::ViewDelta;
use commonware_consensus::{Epochable, Reporter, marshal};
use commonware_cryptography::Signer;
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_utils::{NZU64, NZUsize, NonZeroDuration};
use interlane_handovers::Handovers;
use interlane_network::Network;
use interlane_primitives::{Handover, Hashable, ValidatorEpoch, codec};
use interlane_runtime::ExitRequest;

use crate::adapter::{BlobStore, Context, MARSHAL_PARTITION_PREFIX, MarshalArchive, Transport, VoteQueue};
use crate::boundaries::ProvenEpochs;
use crate::certificate::{Scheme, decode_finalization};
use crate::entry::Entry;
use crate::epoch_engine::EpochEngine;
use crate::progress::{ConsensusProgress, EntryReporter};
use crate::rejoin::StopDelay;
use crate::transfer::EntryTransfer;
use crate::vote_mark::VoteMark;
use crate::{Application, Config, LogError, MAX_CERTIFICATE_DISTANCE};

pub(crate) const REPLAY_BUFFER_BYTES: NonZeroUsize = NZUsize!(1024 * 1024);
pub(crate) const WRITE_BUFFER_BYTES: NonZeroUsize = NZUsize!(16 * 1024);
pub(crate) const MAILBOX_CAPACITY: NonZeroUsize = NZUsize!(1024);
/// Views below an acknowledged entry whose candidate blocks are kept. The committed ones are in the archive by then,
/// and consensus pauses whenever the cache is written anew (`journal/decisions/log-storage.md`).
const BLOCK_CACHE_RETENTION: ViewDelta = ViewDelta::new(1);
const HANDOVERS_PARTITION_SUFFIX: &str = "handovers";
pub(crate) const FETCH_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Bounds a request for an entry to a peer that keeps sending. One that is idle fails after the fetch timeout.
const MAX_BACKFILL_DURATION: Duration = Duration::from_secs(30);

pub(crate) type Marshal = marshal::core::Mailbox<Scheme, Standard<Entry>>;

/// What the epochs share.
pub(crate) struct Engine {
    pub config: Config,
    pub network: Network,
    pub application: Arc<dyn Application>,
    pub handovers: Handovers,
    pub transfer: Arc<EntryTransfer>,
    pub transport: Transport,
    pub vote_mark: Arc<VoteMark>,
    pub vote_queue: VoteQueue,
    pub stop_delay: Arc<StopDelay>,
    pub page_cache: CacheRef,
    pub progress: Arc<ConsensusProgress>,
    blobs: BlobStore,
}

/// Starts marshal at once, and simplex as soon as the rejoin guard allows.
pub(crate) async fn start_engine(
    config: Config,
    application: Arc<dyn Application>,
    transfer: Arc<EntryTransfer>,
) -> Result<Marshal, LogError> {
    let EntryTransfer { network, handovers, peers, store, progress } = &*transfer;
    let (runtime, blobs) = (network.runtime(), BlobStore::open(network.runtime())?);
    read_journaled_handovers(&blobs, handovers)?;
    let epoch = handovers.epochs().get_newest();
    journal_handovers(&blobs, handovers, epoch.number)?;
    peers.set_validators(&epoch, &[]);
    let vote_mark = Arc::new(VoteMark::open(runtime, network.network_id(), network.node_id())?);
    let vote_queue = VoteQueue::start(runtime, blobs.clone(), vote_mark.clone());
    let engine = Arc::new(Engine {
        network: network.clone(),
        application,
        handovers: handovers.clone(),
        transfer: transfer.clone(),
        transport: Transport::new(network, peers.clone(), vote_queue.clone(), progress.clone()),
        vote_mark,
        vote_queue,
        stop_delay: Arc::new(StopDelay::new(runtime, store.clone(), config.genesis_block.header.timestamp_ms)),
        page_cache: CacheRef::new(page_size(1024), NZUsize!(1024)),
        progress: progress.clone(),
        blobs,
        config,
    });
    engine.blobs.remove_journals(|number| number < epoch.number);
    let context = engine.create_context();
    let epoch_engine = EpochEngine::open(&engine, context.clone(), epoch.clone()).await?;
    let marshal = engine.start_marshal().await;
    runtime.spawn(Box::pin(engine.run_epochs(epoch, context, epoch_engine, marshal.clone())));
    Ok(marshal)
}

/// Copies the handovers that the key directory lacks to the journal of `epoch`. They become durable before the first
/// vote in it, and before the removal of any earlier journal. A sync of the growing file could take a second.
fn journal_handovers(blobs: &BlobStore, handovers: &Handovers, epoch: u64) -> io::Result<()> {
    let unstored = handovers.list_unstored_handovers();
    if unstored.is_empty() {
        return Ok(());
    }
    let (file, bytes) = (blobs.open_journal_file(epoch, HANDOVERS_PARTITION_SUFFIX, &[])?, codec::encode(&unstored));
    file.write_at(0, &bytes).and_then(|()| file.set_length(bytes.len() as u64))
}

fn read_journaled_handovers(blobs: &BlobStore, handovers: &Handovers) -> io::Result<()> {
    for epoch in blobs.list_journal_epochs().into_iter().filter(|&epoch| epoch > 0) {
        let file = blobs.open_journal_file(epoch, HANDOVERS_PARTITION_SUFFIX, &[])?;
        let journaled: Vec<Handover> =
            codec::decode(&file.read_at(0, file.get_length()? as usize)?).unwrap_or_default();
        // If the key directory has lost their predecessors, the peers supply all of them.
        journaled.iter().try_for_each(|handover| handovers.add_handover(handover)).ok();
    }
    Ok(())
}

impl Engine {
    /// Returns the handover that starts `epoch`, unless that is the epoch of the genesis.
    pub fn find_handover(&self, epoch: &ValidatorEpoch) -> Option<Handover> {
        self.handovers.epochs().list_handovers(epoch.number, usize::from(epoch.number > 0)).pop()
    }

    fn create_context(&self) -> Context {
        Context::new(self.network.runtime().clone(), self.blobs.clone(), self.vote_queue.clone())
    }

    async fn start_marshal(&self) -> Marshal {
        let (context, store) = (self.create_context(), self.transfer.store.clone());
        let context = || context.clone();
        let epochs = ProvenEpochs::new(self.network.network_id(), self.handovers.epochs().clone());
        let public_key = self.network.key().as_private_key().public_key();
        let runtime = self.network.runtime();
        let keeps_all_entries = self.config.keeps_all_entries;
        let archive = MarshalArchive {
            runtime: runtime.clone(),
            store: store.clone(),
            blobs: self.blobs.clone(),
            progress: self.progress.clone(),
            keeps_all_entries,
            scheduled_sync: Arc::default(),
        };
        let marshal_config = marshal::Config {
            provider: epochs.clone(),
            epocher: epochs,
            start: marshal::Start::Genesis(Entry::from_block(self.config.genesis_block.clone())),
            partition_prefix: MARSHAL_PARTITION_PREFIX.into(),
            mailbox_size: MAILBOX_CAPACITY,
            view_retention: BLOCK_CACHE_RETENTION,
            prunable_items_per_section: NZU64!(16),
            page_cache: self.page_cache.clone(),
            replay_buffer: REPLAY_BUFFER_BYTES,
            key_write_buffer: WRITE_BUFFER_BYTES,
            value_write_buffer: WRITE_BUFFER_BYTES,
            block_codec_config: (),
            max_repair: NZUsize!(64),
            max_pending_acks: NZUsize!(64),
            strategy: Sequential,
        };
        let (actor, mailbox, floor) =
            marshal::core::Actor::init(context(), archive.clone(), archive, marshal_config).await;
        let processed_index = floor.processed().map_or(0, |processed| processed.height().get());
        store.raise_synced_index(processed_index);
        self.progress.tip_index.send_replace(processed_index);
        store.verify_newest_values();
        runtime.spawn(store.clone().scan_values(runtime.clone()));
        // After losing its own files, marshal would wait for the pruned entries, and fill no later gap.
        let pruned_index = store.get_pruned_index();
        if processed_index < pruned_index {
            let indexes = (pruned_index + 1..).take(1 + MAX_CERTIFICATE_DISTANCE as usize);
            let mut indexes = indexes.filter(|&index| store.entries.contains_index(index));
            if let Some(finalization) = indexes.find_map(|index| store.certificates.read_value(index).ok()?) {
                let (mailbox, epoch) = (mailbox.clone(), finalization.epoch().get());
                self.transfer.run_in_epoch(epoch, move || mailbox.set_floor(finalization));
            }
        }

        let broadcast_config = buffered::Config {
            public_key: public_key.clone(),
            mailbox_size: MAILBOX_CAPACITY,
            deque_size: 8,
            priority: false,
            codec_config: (),
            peer_provider: self.transport.clone(),
            strategy: Sequential,
        };
        let (broadcast, buffer) = buffered::Engine::new(context(), broadcast_config);
        broadcast.start(self.transport.open_block_channel());

        let fetch_timeout = self.config.adapt_to_epoch(&self.handovers.epochs().get_newest()).get_fetch_timeout().get();
        let backfill_config = marshal::resolver::p2p::Config {
            public_key,
            peer_provider: self.transport.clone(),
            blocker: self.transport.clone(),
            mailbox_size: MAILBOX_CAPACITY,
            fetch_timeout: NonZeroDuration::new_panic(fetch_timeout + MAX_BACKFILL_DURATION),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            priority_requests: false,
            priority_responses: false,
        };
        let backfill_channel = self.transport.open_backfill_channel();
        self.network.runtime().spawn(self.transport.clone().expire_backfill_requests(fetch_timeout));
        let backfill = marshal::resolver::p2p::init(context(), backfill_config, backfill_channel);
        actor.start(EntryReporter(self.progress.clone(), store), buffer, backfill);
        mailbox
    }

    /// Runs `epoch_engine`, which is that of `epoch` with `context`, and then the newest epoch after each handover.
    async fn run_epochs(
        self: Arc<Self>,
        mut epoch: Arc<ValidatorEpoch>,
        mut context: Context,
        mut epoch_engine: EpochEngine,
        marshal: Marshal,
    ) {
        let runtime = self.network.runtime();
        loop {
            metrics::gauge!("interlane_log_validator_epoch").set(epoch.number as f64);
            let run_epoch = async {
                futures::join!(self.fetch_previous_entries(&epoch, marshal.clone()), epoch_engine.run(marshal.clone()));
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.handovers.wait_for_later_epoch(epoch.number) => {}
                () = run_epoch => {}
            }
            let previous = std::mem::replace(&mut epoch, self.handovers.epochs().get_newest());
            self.transfer.peers.set_validators(&epoch, &previous.validators);
            self.report_handover(&previous, &epoch);
            let (stopping, blobs) = (std::mem::replace(&mut context, self.create_context()), self.blobs.clone());
            let stopped = runtime.spawn(async move { stopping.stop_tasks().await });
            let open_epoch = async {
                journal_handovers(&blobs, &self.handovers, epoch.number)?;
                EpochEngine::open(&self, context.clone(), epoch.clone()).await
            };
            epoch_engine = match open_epoch.await {
                Ok(epoch_engine) => epoch_engine,
                Err(error) => return runtime.request_exit(ExitRequest::Error(error.to_string())),
            };
            runtime.spawn(async move {
                stopped.await.ok();
                blobs.remove_journals(|number| number == previous.number);
            });
        }
    }

    /// Has marshal fetch the entries up to the start of `epoch`. Until one follows them, the previous validators are
    /// asked too.
    async fn fetch_previous_entries(&self, epoch: &ValidatorEpoch, mut marshal: Marshal) {
        let Some(Handover { header, certificate }) = self.find_handover(epoch) else { return };
        let (epochs, tip_index) = (self.handovers.epochs(), &self.progress.tip_index);
        if *tip_index.borrow() < epoch.first_log_index {
            self.transfer.peers.set_validators(epoch, &epochs.find_epoch(header.log_index).validators);
            if let Some(finalization) = decode_finalization(header.compute_hash(), &certificate, epochs) {
                marshal.report(Activity::Finalization(finalization));
            }
            tip_index.wait_until(|&index| index >= epoch.first_log_index).await;
        }
        self.transfer.peers.set_validators(epoch, &[]);
    }

    fn report_handover(&self, previous: &ValidatorEpoch, epoch: &ValidatorEpoch) {
        let ValidatorEpoch { number, first_log_index, .. } = *epoch;
        let [was_member, is_member] = [previous, epoch].map(|epoch| epoch.validators.contains(&self.network.node_id()));
        if was_member && !is_member {
            tracing::warn!(
                epoch = number,
                first_log_index,
                "the key has been removed from the validators, and no longer votes"
            );
        } else {
            tracing::info!(epoch = number, first_log_index, is_member, "new validator epoch");
        }
    }
}
