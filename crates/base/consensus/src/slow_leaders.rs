//! Skips the views of a validator that keeps proposing late, or whose votes show that it cannot propose in time.
//!
//! Simplex skips a silent leader at once, but waits for a slow one in each of its views. This node votes to skip such a
//! view on entering it, as if it had timed out, which is always safe. See `journal/decisions/slow-nodes.md`.

use std::cmp::Reverse;
use std::time::Duration;

use interlane_primitives::get_fault_tolerance;
use interlane_runtime::Instant;

use crate::leader_schedule::LeaderSchedule;
use crate::vote_mark::VoteKind;

/// A proposal that follows its predecessor by this much more than the block time is late. While the log loses no block,
/// a round trip to a quorum is allowed on top, for distance.
const MIN_DELAY: Duration = Duration::from_millis(25);
/// Distance alone does not explain this delay, so it always counts.
const MAX_DELAY: Duration = Duration::from_millis(140);
/// A leader is slow if this many of its last four proposals were late.
const MAX_LATE_TURNS: u32 = 2;
const RECENT_TURNS_MASK: u8 = 0b1111;
/// A validator whose newest vote is this many views old is behind.
const MAX_VOTE_LAG: u64 = 4;
/// A term is skipped if its leader has lagged for the blocks of this many terms. One faulty leader cannot cause that by
/// withholding its blocks. See `journal/decisions/lagging-leaders.md`.
const MAX_LAGGING_TERMS: u64 = 2;
/// How long a slow leader is skipped the first time, and when it is still slow afterwards.
const SUSPENSIONS: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(80)];
/// A suspension does not end this soon after the validator was behind.
const RECOVERY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
struct Leader {
    /// One bit for each recent turn, the newest lowest.
    late_turns: u8,
    last_vote_view: u64,
    /// The highest view in which it has voted for a proposal. A vote to nullify shows no knowledge of any block.
    last_support_view: u64,
    /// The consecutive notarizations that `last_support_view` has trailed by more than distance explains.
    lagging_view_count: u64,
    /// When the proposal of its last turn arrived, or that view ended without one.
    last_turn_at: Instant,
    suspended_until: Option<Instant>,
    /// Whether it has had no timely round since its last suspension.
    is_on_probation: bool,
}

/// Judges validators by their signer indexes. It performs no I/O.
pub(crate) struct SlowLeaders {
    schedule: LeaderSchedule,
    block_time: Duration,
    own_index: usize,
    leaders: Vec<Leader>,
    /// The newest view whose turn has been timed, and when it was last seen to advance.
    last_turn: (u64, Instant),
    /// The newest timed view that opens a term, and when its proposal arrived.
    term_opening: (u64, Instant),
    /// The time from this node's last proposal to its notarization.
    round_trip: Duration,
    entered_view: u64,
    skipped_view: Option<u64>,
    notarized_view: u64,
    certified_view: u64,
}

impl SlowLeaders {
    pub fn new(schedule: LeaderSchedule, own_index: usize, block_time: Duration) -> Self {
        let (leaders, last_turn) = (vec![Leader::default(); schedule.get_validator_count()], Default::default());
        Self {
            schedule,
            block_time,
            own_index,
            leaders,
            last_turn,
            term_opening: last_turn,
            round_trip: MAX_DELAY,
            entered_view: 0,
            skipped_view: None,
            notarized_view: 0,
            certified_view: 0,
        }
    }

    fn get_leader_index(&self, view: u64) -> usize {
        self.schedule.get_leader_index(view)
    }

    /// Records a vote of the validator at `index`. The leader's vote for a proposal is how the proposal arrives.
    pub fn record_vote(&mut self, index: usize, view: u64, kind: VoteKind, now: Instant) {
        // A faulty validator must not move the record of turns ahead.
        if view <= self.entered_view + self.schedule.get_vote_lookahead() {
            let last_view = if kind == VoteKind::Nullify { self.schedule.get_term_end(view) } else { view };
            self.leaders[index].last_vote_view = last_view.max(self.leaders[index].last_vote_view);
            if kind != VoteKind::Nullify {
                self.leaders[index].last_support_view = view.max(self.leaders[index].last_support_view);
            }
            if kind == VoteKind::Notarize && index == self.get_leader_index(view) && view == self.last_turn.0 + 1 {
                self.record_turn(view, now);
            }
        }
    }

    /// Records a verified certificate of `view`.
    pub fn record_certificate(&mut self, view: u64, has_proposal: bool, now: Instant) {
        if has_proposal {
            if view > self.notarized_view {
                self.notarized_view = view;
                self.count_lagging_views();
            }
            // The others did not skip the view, so this node's opinion was not theirs.
            if self.skipped_view.take_if(|skipped| *skipped == view).is_some() {
                let index = self.get_leader_index(view);
                self.leaders[index].suspended_until = None;
                self.leaders[index].late_turns = 0;
            }
        }
        if view > self.last_turn.0 {
            self.record_turn(view, now);
        } else if view == self.last_turn.0 && view > self.certified_view {
            // A proposal that reached too few validators in time is its leader's delay, and not the next one's.
            if !has_proposal && self.skipped_view != Some(view) {
                let index = self.get_leader_index(view);
                self.leaders[index].late_turns |= 1;
            }
            if has_proposal && self.get_leader_index(view) == self.own_index {
                self.round_trip = now - self.last_turn.1;
            }
            self.last_turn.1 = now;
        }
        let ended_view = if has_proposal { view } else { self.schedule.get_term_end(view) };
        self.last_turn.0 = ended_view.max(self.last_turn.0);
        self.certified_view = ended_view.max(self.certified_view);
    }

    /// Counts `notarized_view` for each validator. Without a skip cost, turns recur soon enough to be judged themselves.
    fn count_lagging_views(&mut self) {
        let Some(round_trip) = self.schedule.find_skip_cost() else { return };
        // A timely vote follows the proposal by at most a round trip. A skip costs as much, so only a longer lag is worse.
        let max_lag = round_trip.div_duration_f64(self.block_time).ceil() as u64;
        for leader in &mut self.leaders {
            let is_lagging = leader.last_support_view + max_lag < self.notarized_view;
            leader.lagging_view_count = if is_lagging { leader.lagging_view_count + 1 } else { 0 };
        }
    }

    /// Returns whether `view` starts the term of a leader that is too far behind to propose before the timeout.
    ///
    /// The previous term must be complete. So this skips no two terms in a row, and only the leader of that term can
    /// have kept a correct successor behind, which could also end this term by equivocating.
    fn has_lagging_leader(&self, view: u64) -> bool {
        let lagging_view_count = self.leaders[self.get_leader_index(view)].lagging_view_count;
        self.schedule.is_term_start(view)
            && self.notarized_view + 1 == view
            && lagging_view_count >= MAX_LAGGING_TERMS * self.schedule.get_term_length()
    }

    fn record_turn(&mut self, view: u64, now: Instant) {
        let (previous_view, previous_at) = std::mem::replace(&mut self.last_turn, (view, now));
        let index = self.get_leader_index(view);
        let round_length = self.schedule.count_views_since_last_turn();
        let leader = &mut self.leaders[index];
        let round_time = now - std::mem::replace(&mut leader.last_turn_at, now);
        if self.schedule.is_term_opening(view) {
            self.term_opening = (view, now);
        }
        // A validator that has never voted is still starting.
        let is_judged = self.skipped_view != Some(view) && !self.schedule.is_term_opening(view);
        if view == previous_view + 1 && is_judged && leader.last_vote_view > 0 {
            let has_lost_block = round_time > self.block_time * round_length + self.block_time / 2;
            let allowed_delay =
                MAX_DELAY.min(MIN_DELAY + if has_lost_block { Duration::ZERO } else { self.round_trip });
            let is_late = match (self.schedule.find_skip_cost(), self.term_opening) {
                // A skip pays only if the term as a whole loses more.
                (Some(skip_cost), (opening_view, opened_at)) => {
                    self.schedule.get_term_end(opening_view) >= view
                        && now - opened_at > self.block_time * (view - opening_view) as u32 + MIN_DELAY + skip_cost
                }
                (None, _) => now - previous_at > self.block_time + allowed_delay,
            };
            leader.late_turns = (leader.late_turns << 1 | u8::from(is_late)) & RECENT_TURNS_MASK;
            leader.is_on_probation &= leader.late_turns != 0;
        }
    }

    /// Returns whether to skip `view`, which the node has entered. Only the first call for a view can return `true`.
    pub fn enter_view(&mut self, view: u64, now: Instant) -> bool {
        if view <= self.entered_view {
            return false;
        }
        self.entered_view = view;
        let (index, own_index) = (self.get_leader_index(view), self.own_index);
        let is_behind =
            |index: usize, leader: &Leader| index != own_index && leader.last_vote_view + MAX_VOTE_LAG < view;
        for (index, leader) in self.leaders.iter_mut().enumerate() {
            let min_end = if is_behind(index, leader) { now + RECOVERY_DELAY } else { now };
            leader.suspended_until = leader.suspended_until.filter(|&end| now < end).map(|end| end.max(min_end));
        }
        let is_impaired = |index: usize, leader: &Leader| {
            is_behind(index, leader) || leader.late_turns.count_ones() >= MAX_LATE_TURNS
        };
        let (impaired, mut others): (Vec<_>, Vec<_>) = (0..self.leaders.len())
            .filter(|&other| other != index)
            .partition(|&other| is_impaired(other, &self.leaders[other]));
        // With more impaired validators the network itself is slow, or needs this leader.
        let spare_count = get_fault_tolerance(self.leaders.len()).saturating_sub(impaired.len());
        let is_log_advancing = self.notarized_view + self.leaders.len() as u64 * self.schedule.get_term_length() > view;
        if index == own_index || spare_count == 0 || !is_log_advancing {
            return false;
        }
        let leader = &mut self.leaders[index];
        let late_count = leader.late_turns.count_ones();
        if leader.suspended_until.is_none() && late_count + u32::from(is_behind(index, leader)) >= MAX_LATE_TURNS {
            leader.suspended_until = Some(now + SUSPENSIONS[usize::from(leader.is_on_probation)]);
            // One late proposal after the suspension renews it.
            (leader.late_turns, leader.is_on_probation) = (1, true);
            // At most f are skipped. The evidence against the others is older, so they get a new trial.
            others.sort_by_key(|&other| Reverse(self.leaders[other].suspended_until));
            others.into_iter().skip(spare_count - 1).for_each(|other| self.leaders[other].suspended_until = None);
        }
        // Within a term the votes for a proposal precede its view. A skip would then only withhold the votes to finalize.
        let is_too_late = !self.schedule.is_term_start(view) && view <= self.last_turn.0;
        let is_suspended = self.leaders[index].suspended_until.is_some();
        let should_skip = (is_suspended && !is_too_late) || self.has_lagging_leader(view);
        self.skipped_view = should_skip.then_some(view).or(self.skipped_view);
        should_skip
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_TIME: Duration = Duration::from_millis(50);

    fn create_judge() -> SlowLeaders {
        let epoch =
            interlane_primitives::ValidatorEpoch { validators: vec![Default::default(); 4], ..Default::default() };
        SlowLeaders::new(LeaderSchedule::new(&epoch, BLOCK_TIME, Duration::MAX), 0, BLOCK_TIME)
    }

    /// Runs views 1 to 4,000 as validator 0, and returns those that it skips. `get_delay_ms` gives how late each view's
    /// proposal is, and `is_voting` whether a validator votes.
    fn list_skipped_views(get_delay_ms: impl Fn(u64) -> u64, is_voting: impl Fn(usize) -> bool) -> Vec<u64> {
        let (mut judge, mut now) = (create_judge(), Instant::default());
        let mut run_view = |view: u64| {
            let is_skipped = judge.enter_view(view, now);
            let has_proposal = !is_skipped && is_voting(view as usize % 4);
            now += if has_proposal { BLOCK_TIME + Duration::from_millis(get_delay_ms(view)) } else { Duration::ZERO };
            (0..4).filter(|&index| is_voting(index)).for_each(|index| {
                judge.record_vote(index, view, if has_proposal { VoteKind::Notarize } else { VoteKind::Nullify }, now)
            });
            judge.record_certificate(view, has_proposal, now);
            is_skipped
        };
        (1..=4000).filter(|&view| run_view(view)).collect()
    }

    #[test]
    fn slow_leader_is_skipped_except_for_rare_trials() {
        let skipped = list_skipped_views(|view| if view % 4 == 1 { 100 } else { 0 }, |_| true);
        assert!(skipped.iter().all(|view| view % 4 == 1));
        assert!((990..1000).contains(&skipped.len()), "{} views were skipped", skipped.len());
    }

    #[test]
    fn leader_that_delays_a_block_without_losing_one_is_skipped() {
        let (mut judge, mut now) = (create_judge(), Instant::default());
        let first_skipped = (1..100).find(|&view| {
            let is_skipped = judge.enter_view(view, now);
            now = now.max(Instant::default() + BLOCK_TIME * (view as u32 + u32::from(view % 4 == 1)));
            (0..4).for_each(|index| judge.record_vote(index, view, VoteKind::Notarize, now));
            judge.record_certificate(view, true, now);
            is_skipped
        });
        assert_eq!(first_skipped, Some(13));
    }

    #[test]
    fn across_regions_a_leader_is_skipped_only_if_its_term_loses_more_than_a_skip() {
        let parameters = interlane_primitives::ConsensusParameters::for_round_trip(140, 50);
        let validators = vec![Default::default(); 4];
        let epoch = interlane_primitives::ValidatorEpoch { validators, parameters, ..Default::default() };
        let schedule = LeaderSchedule::new(&epoch, BLOCK_TIME, Duration::MAX);
        let find_first_skip = |get_delay_ms: fn(u64) -> u64| {
            let (mut judge, mut now) = (SlowLeaders::new(schedule, 0, BLOCK_TIME), Instant::default());
            (1..200).find(|&view| {
                let is_skipped = judge.enter_view(view, now);
                let delay_ms = if schedule.get_leader_index(view) == 2 { get_delay_ms(view % 8) } else { 0 };
                now += BLOCK_TIME + Duration::from_millis(delay_ms);
                (0..4).for_each(|index| judge.record_vote(index, view, VoteKind::Notarize, now));
                judge.record_certificate(view, true, now);
                is_skipped
            })
        };
        assert_eq!(find_first_skip(|position| if [3, 4].contains(&position) { 75 } else { 0 }), None);
        assert_eq!(find_first_skip(|_| 75), Some(15));
    }

    #[test]
    fn within_a_term_a_view_is_not_skipped_once_its_proposal_has_arrived() {
        let parameters = interlane_primitives::ConsensusParameters::for_round_trip(140, 50);
        let validators = vec![Default::default(); 4];
        let epoch = interlane_primitives::ValidatorEpoch { validators, parameters, ..Default::default() };
        let schedule = LeaderSchedule::new(&epoch, BLOCK_TIME, Duration::MAX);
        let (mut judge, mut now) = (SlowLeaders::new(schedule, 0, BLOCK_TIME), Instant::default());
        let first_skipped = (1..200).find(|&view| {
            now += BLOCK_TIME + Duration::from_millis(if schedule.get_leader_index(view) == 2 { 75 } else { 0 });
            (0..4).for_each(|index| judge.record_vote(index, view, VoteKind::Notarize, now));
            let is_skipped = judge.enter_view(view, now);
            judge.record_certificate(view, true, now);
            is_skipped
        });
        assert_eq!(first_skipped, Some(41), "the start of the slow leader's next term");
    }

    /// Runs views 1 to 400 of seven validators as validator 0, with terms of 8 views across regions, and returns the
    /// views that it skips. `get_lag` gives by how many views the votes of a validator trail a view.
    fn list_skipped_terms(get_lag: impl Fn(usize, u64) -> u64) -> Vec<u64> {
        let parameters = interlane_primitives::ConsensusParameters::for_round_trip(140, 50);
        let validators = vec![Default::default(); 7];
        let epoch = interlane_primitives::ValidatorEpoch { validators, parameters, ..Default::default() };
        let schedule = LeaderSchedule::new(&epoch, BLOCK_TIME, Duration::MAX);
        let (mut judge, mut now) = (SlowLeaders::new(schedule, 0, BLOCK_TIME), Instant::default());
        let (mut view, mut skipped_views) = (1, Vec::new());
        while view <= 400 {
            let is_skipped = judge.enter_view(view, now);
            now += BLOCK_TIME;
            for index in 0..7 {
                let (lag, kind) = (get_lag(index, view), VoteKind::Finalize);
                judge.record_vote(index, view.saturating_sub(lag), kind, now);
                if is_skipped && lag == 0 {
                    judge.record_vote(index, view, VoteKind::Nullify, now);
                }
            }
            judge.record_certificate(view, !is_skipped, now);
            skipped_views.extend(is_skipped.then_some(view));
            view = 1 + if is_skipped { schedule.get_term_end(view) } else { view };
        }
        skipped_views
    }

    #[test]
    fn a_lagging_validator_is_skipped_from_its_first_term_until_it_catches_up() {
        // Validator 3 starts a term at view 17, and after every 56 views.
        for lag in [4, u64::MAX] {
            let get_lag = |index, view| if index == 3 && (100..230).contains(&view) { lag } else { 0 };
            assert_eq!(list_skipped_terms(get_lag), [129, 185], "lag {lag}");
        }
    }

    #[test]
    fn distance_and_a_lag_of_one_term_cause_no_skip() {
        assert_eq!(list_skipped_terms(|index, _| if index == 3 { 3 } else { 0 }), [0; 0]);
        // The leader of views 121 to 128 withholds its blocks from its successor.
        let get_lag = |index, view| if index == 3 && (121..=128).contains(&view) { u64::MAX } else { 0 };
        assert_eq!(list_skipped_terms(get_lag), [0; 0]);
    }

    #[test]
    fn lags_skip_no_two_terms_in_a_row_and_none_of_over_f_validators() {
        let list_skips = |lagging: &[usize]| {
            list_skipped_terms(|index, view| if lagging.contains(&index) && (100..150).contains(&view) { 9 } else { 0 })
        };
        assert_eq!(list_skips(&[3, 5]), [129, 145]);
        assert!(!list_skips(&[3, 4]).contains(&137));
        assert_eq!(list_skips(&[1, 3, 5]), [0; 0]);
    }

    #[test]
    fn recovered_leader_leads_again() {
        let skipped = list_skipped_views(|view| if view % 4 == 1 && view < 100 { 100 } else { 0 }, |_| true);
        assert!((400..600).contains(skipped.last().unwrap()));
    }

    #[test]
    fn suspension_of_a_recovered_leader_does_not_protect_a_slow_one() {
        let skipped = list_skipped_views(|view| if view % 4 == 1 + u64::from(view >= 100) { 100 } else { 0 }, |_| true);
        assert!(skipped.contains(&114) && !skipped.contains(&117));
    }

    #[test]
    fn nobody_is_skipped_for_single_pauses_or_a_slow_network_or_beside_a_dead_validator() {
        assert!(list_skipped_views(|view| if view % 101 == 0 { 145 } else { 0 }, |_| true).is_empty());
        assert!(list_skipped_views(|_| 100, |_| true).len() <= 1);
        assert!(list_skipped_views(|view| if view % 4 == 1 { 145 } else { 0 }, |index| index != 2).is_empty());
    }
}
