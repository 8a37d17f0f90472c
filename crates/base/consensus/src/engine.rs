//! Configures and starts the library's actors: block broadcast, marshal and simplex.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use commonware_broadcast::buffered;
use commonware_consensus::marshal::standard::{Inline, Standard};
use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::{Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, FixedEpocher, ViewDelta};
use commonware_consensus::{marshal, simplex};
use commonware_cryptography::certificate::{ConstantProvider, Scheme as _};
use commonware_cryptography::{Digested, Digestible, Sha256, Signer};
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_utils::ordered::Set;
use commonware_utils::{NZU64, NZUsize, NonZeroDuration};
use interlane_network::Network;
use parking_lot::Mutex;

use crate::adapter::{
    BlobStore, Channel, Context, JOURNAL_PARTITION, MARSHAL_PARTITION_PREFIX, MarshalArchive, Transport,
};
use crate::application::ApplicationAdapter;
use crate::certificate::Scheme;
use crate::entry::Entry;
use crate::peer_exit::watch_peer_exits;
use crate::progress::{ActivityReporter, EntryReporter, Progress};
use crate::received_votes::ReceivedVotes;
use crate::rejoin::{JournalSummary, RejoinGuard, StopDelay, VotingStart};
use crate::store::EntryStore;
use crate::view_timeouts::ViewTimeouts;
use crate::vote_mark::VoteMark;
use crate::{Application, Config, LogError, MAX_CERTIFICATE_DISTANCE};

pub(crate) const REPLAY_BUFFER_BYTES: NonZeroUsize = NZUsize!(1024 * 1024);
pub(crate) const WRITE_BUFFER_BYTES: NonZeroUsize = NZUsize!(16 * 1024);
const MAILBOX_CAPACITY: NonZeroUsize = NZUsize!(1024);
/// Views below the newest finalization whose votes are kept.
const VIEW_RETENTION: ViewDelta = ViewDelta::new(16);
/// Views below an acknowledged entry whose candidate blocks are kept. The committed ones are in the archive by then,
/// and consensus pauses whenever the cache is written anew (`journal/decisions/log-storage.md`).
const BLOCK_CACHE_RETENTION: ViewDelta = ViewDelta::new(1);
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Bounds a request for an entry to a peer that keeps sending. One that is idle fails after the fetch timeout.
const MAX_BACKFILL_DURATION: Duration = Duration::from_secs(30);

pub(crate) type Marshal = marshal::core::Mailbox<Scheme, Standard<Entry>>;

/// What the actors share.
struct Engine {
    config: Config,
    network: Network,
    context: Context,
    scheme: Scheme,
    transport: Transport,
    view_timeouts: Arc<Mutex<ViewTimeouts>>,
    page_cache: CacheRef,
    genesis: Digested<Entry>,
    /// The validator set is fixed, so there is one endless consensus epoch.
    epocher: FixedEpocher,
    progress: Arc<Progress>,
}

/// Starts marshal at once, and simplex as soon as the rejoin guard allows.
pub(crate) async fn start_engine(
    network: &Network,
    config: Config,
    application: Arc<dyn Application>,
    progress: Arc<Progress>,
    store: Arc<EntryStore>,
) -> Result<Marshal, LogError> {
    let runtime = network.runtime();
    let keys = config.validators.iter().map(|&id| id.to_public_key().ok_or(LogError::InvalidValidatorKey(id)));
    let validators = Set::from_iter_dedup(keys.collect::<Result<Vec<_>, _>>()?);
    let private_key = network.key().as_private_key().clone();
    let scheme = Scheme::signer(network.network_id().0.as_slice(), validators.clone(), private_key)
        .ok_or(LogError::NotValidator(network.node_id()))?;
    let vote_mark = Arc::new(VoteMark::open(runtime, network.network_id(), network.node_id())?);
    let context = Context::new(runtime.clone(), BlobStore::open(runtime)?);
    let stop_delay = Arc::new(StopDelay::new(runtime, store.clone(), config.genesis_block.header.timestamp_ms));
    let leaders = validators.iter().map(Into::into).collect();
    let view_timeouts = ViewTimeouts::new(
        config.clone(),
        context.clone(),
        progress.clone(),
        stop_delay.clone(),
        leaders,
        network.node_id(),
    );
    let view_timeouts = Arc::new(Mutex::new(view_timeouts));
    let received_votes =
        ReceivedVotes::serve_peers(network, context.blobs(), &config.validators, view_timeouts.clone())?;
    let engine = Engine {
        network: network.clone(),
        context: context.clone(),
        scheme: scheme.clone(),
        transport: Transport::new(network, validators, vote_mark.clone(), received_votes, view_timeouts.clone()),
        view_timeouts,
        page_cache: CacheRef::new(page_size(1024), NZUsize!(1024)),
        genesis: Entry::from_block(config.genesis_block.clone()),
        epocher: FixedEpocher::new(NZU64!(u64::MAX)),
        progress: progress.clone(),
        config,
    };
    let followers = engine.config.followers.clone();
    let guard = RejoinGuard { context, network: network.clone(), scheme, vote_mark, progress, stop_delay, followers };
    let journal = guard.read_journal(engine.page_cache.clone()).await?;
    let marshal = engine.start_marshal(store).await;
    runtime.spawn(Box::pin(engine.run_simplex(guard, journal, marshal.clone(), application)));
    Ok(marshal)
}

impl Engine {
    fn get_fetch_timeout(&self) -> NonZeroDuration {
        NonZeroDuration::new_panic(self.config.timeout_margin * 3 + FETCH_RETRY_DELAY)
    }

    async fn start_marshal(&self, store: Arc<EntryStore>) -> Marshal {
        let context = || self.context.clone();
        let public_key = self.network.key().as_private_key().public_key();
        let runtime = self.network.runtime();
        let keeps_all_entries = self.config.keeps_all_entries;
        let archive = MarshalArchive { runtime: runtime.clone(), store: store.clone(), keeps_all_entries };
        let marshal_config = marshal::Config {
            provider: ConstantProvider::new(self.scheme.clone()),
            epocher: self.epocher.clone(),
            start: marshal::Start::Genesis(self.genesis.clone()),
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
                mailbox.set_floor(finalization);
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
        broadcast.start(self.transport.open_channel(Channel::Block));

        let backfill_config = marshal::resolver::p2p::Config {
            public_key,
            peer_provider: self.transport.clone(),
            blocker: self.transport.clone(),
            mailbox_size: MAILBOX_CAPACITY,
            fetch_timeout: NonZeroDuration::new_panic(self.get_fetch_timeout().get() + MAX_BACKFILL_DURATION),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            priority_requests: false,
            priority_responses: false,
        };
        let backfill_channel = self.transport.open_channel(Channel::Backfill);
        self.network.runtime().spawn(self.transport.clone().expire_backfill_requests(self.get_fetch_timeout().get()));
        let backfill = marshal::resolver::p2p::init(context(), backfill_config, backfill_channel);
        actor.start(EntryReporter(self.progress.clone(), store), buffer, backfill);
        mailbox
    }

    async fn run_simplex(
        self,
        guard: RejoinGuard,
        journal: JournalSummary,
        mut marshal: Marshal,
        application: Arc<dyn Application>,
    ) {
        // A peer may vote as soon as it has this node's answer, so the channels are opened first.
        let [mut votes, mut certificates, resolver] = [Channel::Vote, Channel::Certificate, Channel::Resolver]
            .map(|channel| self.transport.open_channel(channel));
        let mut floor = Floor::Genesis(self.genesis.digest());
        match guard.wait_for_voting_start(&journal, &mut certificates.1, &mut marshal).await {
            VotingStart::FromJournal => {}
            VotingStart::AfterFinalization(finalization) => floor = Floor::Finalized(finalization),
            VotingStart::AfterView(view) => votes.0.min_vote_view = view + 1,
        }

        let Config { block_time, timeout_margin, .. } = self.config;
        let certification_timeout = self.config.get_certification_timeout();
        let fetch_timeout = self.get_fetch_timeout();
        // The library requires a skip timeout above the certification timeout.
        let skip_timeout = certification_timeout + Duration::from_millis(1);
        let validators = self.scheme.participants().iter().map(Into::into).collect();
        watch_peer_exits(&self.network, &self.context, &self.progress, validators, skip_timeout);
        let adapter =
            ApplicationAdapter { application, first_proposal_at: self.network.runtime().now() + timeout_margin };
        let inline = Inline::new(self.context.clone(), adapter, marshal, self.epocher);
        let simplex_config = simplex::Config {
            scheme: self.scheme,
            elector: RoundRobin::<Sha256>::default(),
            blocker: self.transport,
            automaton: inline.clone(),
            relay: inline.clone(),
            reporter: ActivityReporter {
                progress: self.progress.clone(),
                view_timeouts: self.view_timeouts,
                inner: inline,
            },
            track_historical_votes: true,
            strategy: Sequential,
            partition: JOURNAL_PARTITION.into(),
            mailbox_size: MAILBOX_CAPACITY,
            epoch: Epoch::zero(),
            floor,
            replay_buffer: REPLAY_BUFFER_BYTES,
            write_buffer: WRITE_BUFFER_BYTES,
            page_cache: self.page_cache,
            leader_timeout: block_time + timeout_margin,
            certification_timeout,
            timeout_retry: timeout_margin,
            view_retention: VIEW_RETENTION,
            skip: SkipPolicy::Enabled { timeout: skip_timeout, budget: SkipBudget::Participants },
            fetch_timeout,
            fetch_retry_delay: FETCH_RETRY_DELAY,
            forward: ForwardPolicy::Disabled,
        };
        let task = simplex::Engine::new(self.context, simplex_config).start(votes, certificates, resolver);
        self.progress.is_voting.store(true, Ordering::Relaxed);
        let result = task.await;
        self.progress.is_voting.store(false, Ordering::Relaxed);
        tracing::error!(?result, "consensus stopped");
    }
}
