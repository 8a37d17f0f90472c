//! What consensus has reported so far.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use commonware_actor::Feedback;
use commonware_consensus::marshal::Update;
use commonware_consensus::simplex::types::{Activity, Attributable};
use commonware_consensus::types::Round;
use commonware_consensus::{Epochable, Heightable, Reporter, Viewable};
use commonware_cryptography::sha256::Digest;
use commonware_utils::Acknowledgement;
use commonware_utils::acknowledgement::Exact;
use interlane_primitives::{Header, NodeId};
use interlane_runtime::Watch;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::adapter::VoteQueue;
use crate::certificate::{Certificate, Scheme};
use crate::entry::Entry;
use crate::leader_schedule::LeaderSchedule;
use crate::store::EntryStore;
use crate::view_timeouts::ViewTimeouts;
use crate::vote_mark::{VoteId, VoteKind};

/// Marshal stops for a sync after each run of acknowledgements, so they are released together. It caches the
/// blocks until then.
const ACKNOWLEDGEMENT_BATCH_SIZE: usize = 4;

#[derive(Default)]
pub(crate) struct ConsensusProgress {
    /// The highest index that is known to be committed. It is also signalled whenever an entry has been stored.
    pub tip_index: Watch<u64>,
    /// Marshal has been told that the entries up to this index are processed, and prunes none above it.
    pub acknowledged_index: AtomicU64,
    /// The epoch and view of the newest finalization that marshal has reported as the tip.
    pub finalized_round: Watch<Round>,
    /// The index of the newest entry that ends its epoch, among those that marshal has stored since the start.
    epoch_end_index: AtomicU64,
    /// Signalled when that entry becomes the tip.
    pub epoch_end_signal: Notify,
    /// The last sender of a message whose epoch this node has not entered.
    pub later_epoch_peer: Watch<Option<NodeId>>,
    /// Whether the key is known to have voted in no epoch after the one that this process is in.
    pub are_later_epochs_unused: AtomicBool,
    pub is_voting: AtomicBool,
    /// Whether the operator has forced a rejoin at this start.
    pub is_forced: AtomicBool,
    acknowledgements: Mutex<Vec<Exact>>,
}

impl ConsensusProgress {
    pub fn is_epoch_end(&self, index: u64) -> bool {
        self.epoch_end_index.load(Ordering::Relaxed) == index
    }

    pub fn observe_stored_header(&self, header: &Header) {
        if header.decode_next_epoch().is_some() {
            self.epoch_end_index.fetch_max(header.log_index, Ordering::Relaxed);
        }
    }
}

/// What the node knows of the views of one epoch.
pub(crate) struct EpochProgress {
    pub schedule: LeaderSchedule,
    /// The highest view that a certificate has ended.
    ended_view: AtomicU64,
    pub highest_certificate: Mutex<Option<Certificate>>,
}

impl EpochProgress {
    pub fn new(schedule: LeaderSchedule) -> Self {
        Self { schedule, ended_view: AtomicU64::default(), highest_certificate: Mutex::default() }
    }

    /// Returns the view after the highest one that is certified, or skipped with the rest of its term.
    pub fn get_current_view(&self) -> u64 {
        self.ended_view.load(Ordering::Relaxed) + 1
    }

    /// Keeps `certificate`, which has been verified, if it has the highest view so far.
    pub fn observe_certificate(&self, certificate: Certificate) {
        let ended_view = match &certificate {
            Certificate::Nullification(value) => self.schedule.get_term_end(value.view().get()),
            _ => certificate.view().get(),
        };
        self.ended_view.fetch_max(ended_view, Ordering::Relaxed);
        let mut highest = self.highest_certificate.lock();
        if highest.as_ref().is_none_or(|highest| highest.view() < certificate.view()) {
            metrics::gauge!("interlane_log_certified_view").set(certificate.view().get() as f64);
            *highest = Some(certificate);
        }
    }
}

/// Receives marshal's updates. Readers pull entries by index, so an acknowledgement promises nothing about them.
#[derive(Clone)]
pub(crate) struct EntryReporter(pub Arc<ConsensusProgress>, pub Arc<EntryStore>);

impl Reporter for EntryReporter {
    type Activity = Update<Entry>;

    fn report(&mut self, update: Update<Entry>) -> Feedback {
        let index = match update {
            Update::Tip(round, index, _) => {
                self.0.finalized_round.send_replace(round);
                if self.0.is_epoch_end(index.get()) {
                    self.0.epoch_end_signal.notify_one();
                }
                index.get()
            }
            Update::Block(entry, acknowledgement) => {
                self.1.raise_synced_index(entry.height().get());
                let mut acknowledgements = self.0.acknowledgements.lock();
                acknowledgements.push(acknowledgement);
                if acknowledgements.len() >= ACKNOWLEDGEMENT_BATCH_SIZE {
                    acknowledgements.drain(..).for_each(Exact::acknowledge);
                    self.0.acknowledged_index.store(entry.height().get(), Ordering::Relaxed);
                }
                entry.height().get()
            }
        };
        self.0.tip_index.send_modify(|tip_index| *tip_index = index.max(*tip_index));
        Feedback::Ok
    }
}

/// Observes the activity of simplex on its way to `inner`, which stores certificates and passes them on to other nodes.
#[derive(Clone)]
pub(crate) struct ActivityReporter<R> {
    pub progress: Arc<EpochProgress>,
    pub view_timeouts: Arc<Mutex<ViewTimeouts>>,
    /// By signer index.
    pub validators: Arc<[NodeId]>,
    pub vote_queue: VoteQueue,
    pub inner: R,
}

impl<R> ActivityReporter<R> {
    fn observe_certificate(&self, certificate: Certificate) {
        let VoteId { view, kind } = VoteId::from(&certificate);
        self.progress.observe_certificate(certificate);
        self.view_timeouts.lock().record_certificate(view, kind);
    }
}

impl<R: Reporter<Activity = Activity<Scheme, Digest>>> Reporter for ActivityReporter<R> {
    type Activity = R::Activity;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let kind = match &activity {
            Activity::Notarization(value) => {
                self.observe_certificate(Certificate::Notarization(value.clone()));
                VoteKind::Notarize
            }
            Activity::Finalization(value) => {
                self.observe_certificate(Certificate::Finalization(value.clone()));
                VoteKind::Finalize
            }
            Activity::Nullification(value) => {
                metrics::counter!("interlane_log_skipped_views_total").increment(1);
                self.observe_certificate(Certificate::Nullification(value.clone()));
                VoteKind::Nullify
            }
            Activity::Certification(value) => {
                self.view_timeouts.lock().enter_view(value.view().get() + 1);
                VoteKind::Notarize
            }
            Activity::ConflictingNotarize(votes) => return report_conflict(votes, &self.validators),
            Activity::ConflictingFinalize(votes) => return report_conflict(votes, &self.validators),
            Activity::NullifyFinalize(votes) => return report_conflict(votes, &self.validators),
            Activity::Notarize(_) | Activity::Nullify(_) | Activity::Finalize(_) => return Feedback::Ok,
        };
        let (mut inner, vote) = (self.inner.clone(), VoteId { view: activity.view().get(), kind });
        self.vote_queue.run_after_vote(activity.epoch().get(), vote, move || _ = inner.report(activity));
        Feedback::Ok
    }
}

fn report_conflict(votes: &(impl Epochable + Viewable + Attributable), validators: &[NodeId]) -> Feedback {
    metrics::counter!("interlane_log_conflicting_votes_total").increment(1);
    tracing::error!(
        validator = %validators[votes.signer().get() as usize],
        epoch = votes.epoch().get(),
        view = votes.view().get(),
        "a validator sent conflicting votes"
    );
    Feedback::Ok
}
