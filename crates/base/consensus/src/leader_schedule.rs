//! Which validator proposes in each view of an epoch, and how far above its certificates a validator can vote.
//!
//! With terms of one view, a validator votes only on a certified parent, so a view takes a round trip between quorums.
//! Within a longer term it votes ahead. See `journal/decisions/leader-terms.md`.

use std::num::NonZeroU32;
use std::time::Duration;

use commonware_consensus::simplex::elector::{self, Elector, Scheduled, Terms};
use commonware_consensus::types::{Round, TermLength, ViewDelta};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::Participant;
use commonware_utils::ordered::Set;
use interlane_primitives::{ValidatorEpoch, get_proposer_index};

use crate::certificate::Scheme;

/// The fewest views of a term in which a validator may vote above its highest notarization.
const MIN_OPTIMISTIC_VIEW_COUNT: u64 = 4;
/// The views at the start of a term whose proposals can wait for a certificate of an earlier term.
const OPENING_VIEW_COUNT: u64 = 2;

/// Validators are named by their signer indexes. All validators of an epoch derive the same leaders and margins.
#[derive(Clone, Copy)]
pub(crate) struct LeaderSchedule {
    epoch_number: u64,
    validator_count: u64,
    terms: Terms,
    round_trip: Duration,
}

impl LeaderSchedule {
    /// A term ends if one of its views has no finalization after `stall_timeout`.
    pub fn new(epoch: &ValidatorEpoch, block_time: Duration, stall_timeout: Duration) -> Self {
        let round_trip = Duration::from_millis(epoch.parameters.round_trip_ms.into());
        // A term's first proposal waits for its parent's notarization, and so has its own only after two round trips.
        let view_count =
            ((2 * round_trip).div_duration_f64(block_time).ceil() as u64 + 1).max(MIN_OPTIMISTIC_VIEW_COUNT);
        let terms = match NonZeroU32::new(epoch.parameters.term_length).filter(|length| length.get() > 1) {
            Some(length) => {
                let lookahead = ViewDelta::new(view_count.min(length.get().into()));
                Terms::stable(TermLength::new(length), stall_timeout, lookahead)
            }
            None => Terms::rotating(),
        };
        Self { epoch_number: epoch.number, validator_count: epoch.validators.len() as u64, terms, round_trip }
    }

    pub fn get_validator_count(&self) -> usize {
        self.validator_count as usize
    }

    pub fn get_term_length(&self) -> u64 {
        self.terms.length().get()
    }

    pub fn get_leader_index(&self, view: u64) -> usize {
        get_proposer_index(self.epoch_number, self.validator_count, self.get_term_length(), view)
    }

    /// Returns the last view that a nullification of `view` skips.
    pub fn get_term_end(&self, view: u64) -> u64 {
        view.checked_next_multiple_of(self.get_term_length()).unwrap_or(u64::MAX)
    }

    pub fn is_term_start(&self, view: u64) -> bool {
        view.saturating_sub(1).is_multiple_of(self.get_term_length())
    }

    /// Returns whether a late proposal in `view` may be due to the previous term, and not to its own leader.
    pub fn is_term_opening(&self, view: u64) -> bool {
        self.get_term_length() > 1 && view.saturating_sub(1) % self.get_term_length() < OPENING_VIEW_COUNT
    }

    /// Returns the time that the log loses by skipping a term across regions. It is absent without terms or regions.
    pub fn find_skip_cost(&self) -> Option<Duration> {
        (self.get_term_length() > 1 && !self.round_trip.is_zero()).then_some(self.round_trip)
    }

    /// Returns the distance from a leader's previous proposal, for a view that does not open a term.
    pub fn count_views_since_last_turn(&self) -> u32 {
        if self.get_term_length() > 1 { 1 } else { self.validator_count as u32 }
    }

    /// Returns how far above its current view a validator may vote. The next leader votes one view further than others.
    pub fn get_vote_lookahead(&self) -> u64 {
        1 + self.terms.optimistic_views().get()
    }

    /// Returns how far a lost vote can be above the highest certificate of a quorum of peers.
    ///
    /// A validator's view is at most one term above its highest certificate, and it votes up to the lookahead above
    /// that view. One correct signer of that certificate is in the quorum, and the same bound applies to its vote.
    pub fn get_rejoin_margin(&self) -> u64 {
        2 * (self.get_term_length() + self.get_vote_lookahead())
    }
}

impl elector::Config<Scheme> for LeaderSchedule {
    type Elector = Self;

    fn build(self, _participants: &Set<PublicKey>) -> Self {
        self
    }
}

impl Elector<Scheme> for LeaderSchedule {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        self.terms
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        Participant::from_usize(self.get_leader_index(round.view().get()))
    }
}
