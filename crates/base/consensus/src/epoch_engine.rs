//! What a node does during one validator epoch: it runs simplex if it is a member, and otherwise only follows.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use commonware_consensus::marshal::standard::Inline;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::sha256::Digest;
use commonware_parallel::Sequential;
use futures::future::join;
use interlane_primitives::{Hashable, NodeId, ValidatorEpoch};
use parking_lot::Mutex;

use crate::adapter::{Context, Inbox, Outbound, VoteObservers, format_journal_partition};
use crate::application::ApplicationAdapter;
use crate::boundaries::{TentativeEnd, collect_keys};
use crate::certificate::Scheme;
use crate::engine::{Engine, FETCH_RETRY_DELAY, MAILBOX_CAPACITY, Marshal, REPLAY_BUFFER_BYTES, WRITE_BUFFER_BYTES};
use crate::leader_schedule::LeaderSchedule;
use crate::peer_exit::watch_peer_exits;
use crate::progress::{ActivityReporter, EpochProgress};
use crate::received_votes::ReceivedVotes;
use crate::rejoin::{JournalSummary, RejoinGuard, VotingStart};
use crate::view_timeouts::ViewTimeouts;
use crate::{Config, LogError};

/// Views below the newest finalization whose votes are kept.
const VIEW_RETENTION: ViewDelta = ViewDelta::new(16);

/// What only a member of the epoch has.
struct Member {
    config: Config,
    /// By signer index.
    validators: Arc<[NodeId]>,
    view_timeouts: Arc<Mutex<ViewTimeouts>>,
    /// Absent if the key is known not to have voted in the epoch.
    journal: Option<JournalSummary>,
}

pub(crate) struct EpochEngine {
    guard: RejoinGuard,
    member: Option<Member>,
    /// Votes, certificates and resolver messages.
    channels: [(Outbound, Inbox); 3],
}

impl EpochEngine {
    /// Reads the journal of `epoch` and opens its channels. `context` is that of the epoch's tasks alone.
    pub async fn open(engine: &Arc<Engine>, context: Context, epoch: Arc<ValidatorEpoch>) -> Result<Self, LogError> {
        let (network, keys) = (&engine.network, collect_keys(&epoch)?);
        let (network_id, private_key) = (network.network_id(), network.key().as_private_key().clone());
        let signer = Scheme::signer(network_id.0.as_slice(), keys.clone(), private_key);
        let is_member = signer.is_some();
        let config = engine.config.adapt_to_epoch(&epoch);
        let stall_timeout = config.get_certification_timeout() + config.timeout_margin;
        let guard = RejoinGuard {
            engine: engine.clone(),
            context: context.clone(),
            scheme: signer.unwrap_or_else(|| Scheme::verifier(network_id.0.as_slice(), keys.clone())),
            progress: Arc::new(EpochProgress::new(LeaderSchedule::new(&epoch, config.block_time, stall_timeout))),
            epoch: epoch.clone(),
        };
        let is_unused = engine.progress.are_later_epochs_unused.load(Ordering::Relaxed);
        engine.progress.is_voting.store(is_member && is_unused, Ordering::Relaxed);
        guard.refuse_peers();
        if !is_member {
            let channels = engine.transport.open_epoch_channels(&epoch, &keys, None, &config);
            return Ok(Self { guard, member: None, channels });
        }
        let validators = Arc::<[_]>::from_iter(keys.iter().map(NodeId::from));
        let view_timeouts = Arc::new(Mutex::new(ViewTimeouts::new(
            config.clone(),
            context.clone(),
            guard.progress.clone(),
            engine.stop_delay.clone(),
            validators.to_vec(),
            network.node_id(),
        )));
        let received_votes = ReceivedVotes::serve_peers(network, &context, &epoch, view_timeouts.clone())?;
        // A peer may vote as soon as it has this node's answer, so the channels are opened at once.
        let observers = VoteObservers { received_votes, view_timeouts: view_timeouts.clone() };
        let channels = engine.transport.open_epoch_channels(&epoch, &keys, Some(observers), &config);
        let journal = if is_unused { None } else { Some(guard.read_journal().await?) };
        Ok(Self { guard, member: Some(Member { config, validators, view_timeouts, journal }), channels })
    }

    /// Runs until the future is dropped and the context is stopped, or until simplex fails.
    pub async fn run(self, mut marshal: Marshal) {
        let Self { guard, member, channels: [mut votes, mut certificates, resolver] } = self;
        let Some(member) = member else {
            return join(guard.follow_log(&mut certificates.1, &mut marshal), guard.clear_later_epochs()).await.0;
        };
        let (engine, runtime) = (&guard.engine, guard.context.runtime());
        let (mut floor, mut first_proposal_at) = (Floor::Genesis(read_parent_digest(&guard)), runtime.now());
        if let Some(journal) = &member.journal {
            match guard.wait_for_voting_start(journal, &mut certificates.1, &mut marshal).await {
                VotingStart::FromJournal => {}
                VotingStart::AfterFinalization(finalization) => floor = Floor::Finalized(finalization),
                VotingStart::AfterView(view) => votes.0.min_vote_view = view + 1,
            }
            first_proposal_at = runtime.now() + member.config.timeout_margin;
        }
        guard.serve_as_voter();

        let Config { block_time, timeout_margin, .. } = member.config;
        let certification_timeout = member.config.get_certification_timeout();
        // The library requires a skip timeout above the certification timeout.
        let skip_timeout = certification_timeout + Duration::from_millis(1);
        let end = TentativeEnd::new(guard.epoch.clone(), engine.progress.clone());
        let adapter =
            ApplicationAdapter { application: engine.application.clone(), first_proposal_at, end: end.clone() };
        let inline = Inline::new(guard.context.clone(), adapter, marshal, end);
        let simplex_config = simplex::Config {
            scheme: guard.scheme.clone(),
            elector: guard.progress.schedule,
            blocker: engine.transport.clone(),
            automaton: inline.clone(),
            relay: inline.clone(),
            reporter: ActivityReporter {
                progress: guard.progress.clone(),
                view_timeouts: member.view_timeouts,
                validators: member.validators.clone(),
                vote_queue: engine.vote_queue.clone(),
                inner: inline,
            },
            track_historical_votes: true,
            strategy: Sequential,
            partition: format_journal_partition(guard.epoch.number),
            mailbox_size: MAILBOX_CAPACITY,
            epoch: Epoch::new(guard.epoch.number),
            floor,
            replay_buffer: REPLAY_BUFFER_BYTES,
            write_buffer: WRITE_BUFFER_BYTES,
            page_cache: engine.page_cache.clone(),
            leader_timeout: block_time + timeout_margin,
            certification_timeout,
            timeout_retry: timeout_margin,
            view_retention: VIEW_RETENTION,
            skip: SkipPolicy::Enabled { timeout: skip_timeout, budget: SkipBudget::Participants },
            fetch_timeout: member.config.get_fetch_timeout(),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            forward: ForwardPolicy::Disabled,
        };
        let task = simplex::Engine::new(guard.context.clone(), simplex_config).start(votes, certificates, resolver);
        engine.progress.is_voting.store(true, Ordering::Relaxed);
        let skip_absent_leader = async {
            // Simplex waits for the first leader of an epoch, because it has not yet seen who is active.
            let first_leader = member.validators[guard.progress.schedule.get_leader_index(1)];
            if member.journal.is_none() && first_leader != engine.network.node_id() {
                runtime.sleep(block_time).await;
                if guard.progress.get_current_view() == 1 && !engine.network.is_connected(first_leader) {
                    guard.context.voter_clock().advance_time(block_time + timeout_margin);
                }
            }
        };
        let exits =
            watch_peer_exits(&engine.network, &guard.context, &guard.progress, &member.validators, skip_timeout);
        tokio::select! {
            biased;
            result = task => tracing::error!(?result, "consensus stopped"),
            _ = async { futures::join!(skip_absent_leader, exits, guard.clear_later_epochs(), std::future::pending::<()>()) } => {}
        }
        engine.progress.is_voting.store(false, Ordering::Relaxed);
    }
}

/// Returns the hash of the entry on which the epoch's first view builds.
fn read_parent_digest(guard: &RejoinGuard) -> Digest {
    let handover = guard.engine.find_handover(&guard.epoch);
    handover
        .as_ref()
        .map_or(&guard.engine.config.genesis_block.header, |handover| &handover.header)
        .compute_hash()
        .0
        .into()
}
