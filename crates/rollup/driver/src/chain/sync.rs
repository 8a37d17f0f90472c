//! Decides how a chain reaches the live feed. Nothing here performs I/O or reads a clock.
//!
//! The driver runs the action that [`select_sync_action`] returns, and passes its outcome to
//! [`SyncState::apply_outcome`]. No action discards executed blocks, except for a newer or a different state.

use std::time::Duration;

use interlane_runtime::Instant;

/// Live execution, which takes one block at a time at normal priority, starts at most this many finalized blocks behind.
pub(super) const MAX_LIVE_BACKLOG: u64 = 16;
/// Batches that stay unreachable for this long are assumed to be lost.
const MISSING_BATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// Time after which an unresponsive peer is skipped. It doubles with each failed replay, for peers that are only slow.
pub(super) const INITIAL_PEER_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SyncState {
    /// The state has just been loaded, or live execution has lost its next input.
    Behind,
    /// A snapshot is expected to be faster than the rest of the replay.
    ReplayTooSlow,
    /// A snapshot has been loaded, or none could shorten a slow replay.
    SnapshotTried,
    /// The replay has executed all that it has read, while the live feed has moved on.
    ReplayFinished,
    ReplayFailed(FailureCause, Failures),
    /// Both the replay and every snapshot source have failed.
    SourcesExhausted(Failures),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FailureCause {
    /// The storage nodes that may hold a batch do not respond.
    UnreachableBatch,
    /// A quorum of the storage group lacks a batch, or the validators did not provide an input.
    MissingData,
}

/// The consecutive failed replays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Failures {
    count: u32,
    first_at: Instant,
}

/// Where the executed blocks end, relative to the live feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SyncPosition {
    /// The finalized inputs that are not executed, or `None` if the next one has left the feed's window.
    pub live_backlog: Option<u64>,
    /// Whether the node has executed beyond the newest finalized commitment, so that no snapshot is ahead of it.
    pub is_past_commitment: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SyncAction {
    ExecuteLive,
    /// With `checks_speed`, the replay ends once a snapshot is expected to be faster.
    Replay {
        checks_speed: bool,
    },
    /// Pauses, then replays from a height that the validators still have.
    RetryReplay,
    /// With `is_replay_impossible`, the snapshots of earlier releases count even if too few verifiers have left one.
    LoadSnapshot {
        is_replay_impossible: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SyncOutcome {
    LeftWindow,
    ReplayFinished,
    ReplayTooSlow,
    ReplayFailed(FailureCause),
    SnapshotLoaded,
    SnapshotUnavailable,
}

pub(super) fn select_sync_action(state: SyncState, position: SyncPosition, now: Instant) -> SyncAction {
    let is_in_window = position.live_backlog.is_some();
    match state {
        _ if position.live_backlog.is_some_and(|backlog| backlog <= MAX_LIVE_BACKLOG) => SyncAction::ExecuteLive,
        SyncState::ReplayFinished | SyncState::SourcesExhausted(_) if is_in_window => SyncAction::ExecuteLive,
        SyncState::Behind | SyncState::ReplayFinished => SyncAction::Replay { checks_speed: true },
        SyncState::SnapshotTried => SyncAction::Replay { checks_speed: false },
        SyncState::ReplayTooSlow if position.is_past_commitment => SyncAction::Replay { checks_speed: true },
        SyncState::ReplayTooSlow => SyncAction::LoadSnapshot { is_replay_impossible: false },
        SyncState::ReplayFailed(..) if position.is_past_commitment && is_in_window => SyncAction::ExecuteLive,
        SyncState::ReplayFailed(..) if position.is_past_commitment => SyncAction::RetryReplay,
        SyncState::ReplayFailed(cause, failures) => {
            let is_lost = cause == FailureCause::MissingData || now > failures.first_at + MISSING_BATCH_TIMEOUT;
            SyncAction::LoadSnapshot { is_replay_impossible: is_lost && !is_in_window }
        }
        SyncState::SourcesExhausted(_) => SyncAction::RetryReplay,
    }
}

impl SyncState {
    pub fn apply_outcome(self, outcome: SyncOutcome, now: Instant) -> Self {
        match outcome {
            SyncOutcome::LeftWindow => Self::Behind,
            SyncOutcome::ReplayFinished => Self::ReplayFinished,
            SyncOutcome::ReplayTooSlow => Self::ReplayTooSlow,
            SyncOutcome::ReplayFailed(cause) => {
                let Failures { count, first_at } = self.get_failures().unwrap_or(Failures { count: 0, first_at: now });
                Self::ReplayFailed(cause, Failures { count: count.saturating_add(1), first_at })
            }
            SyncOutcome::SnapshotLoaded => Self::SnapshotTried,
            SyncOutcome::SnapshotUnavailable => self.get_failures().map_or(Self::SnapshotTried, Self::SourcesExhausted),
        }
    }

    /// Returns how long the next action waits for a peer that does not respond.
    pub fn get_peer_timeout(self) -> Duration {
        let repeat_count = self.get_failures().map_or(0, |failures| failures.count - 1);
        INITIAL_PEER_TIMEOUT * (1 << repeat_count.min(MAX_TIMEOUT_DOUBLINGS))
    }

    /// Returns whether a replay has failed again after an attempt to load a snapshot.
    pub fn has_failed_repeatedly(self) -> bool {
        self.get_failures().is_some_and(|failures| failures.count > 1)
    }

    fn get_failures(self) -> Option<Failures> {
        match self {
            Self::ReplayFailed(_, failures) | Self::SourcesExhausted(failures) => Some(failures),
            Self::Behind | Self::ReplayTooSlow | Self::SnapshotTried | Self::ReplayFinished => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::FailureCause::{MissingData, UnreachableBatch};
    use super::SyncAction::{ExecuteLive, RetryReplay};
    use super::*;

    const CHECKED_REPLAY: SyncAction = SyncAction::Replay { checks_speed: true };
    const FULL_REPLAY: SyncAction = SyncAction::Replay { checks_speed: false };
    const OPTIONAL_SNAPSHOT: SyncAction = SyncAction::LoadSnapshot { is_replay_impossible: false };
    const REQUIRED_SNAPSHOT: SyncAction = SyncAction::LoadSnapshot { is_replay_impossible: true };

    fn create_instant(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    fn create_failures(count: u32, first_second: u64) -> Failures {
        Failures { count, first_at: create_instant(first_second) }
    }

    #[test]
    fn each_state_and_position_selects_its_action() {
        let (recent, old) = (create_failures(1, 70), create_failures(9, 69));
        // The columns are: in the window, outside it, and the same two past the newest commitment.
        let table = [
            (SyncState::Behind, [CHECKED_REPLAY; 4]),
            (SyncState::ReplayTooSlow, [OPTIONAL_SNAPSHOT, OPTIONAL_SNAPSHOT, CHECKED_REPLAY, CHECKED_REPLAY]),
            (SyncState::SnapshotTried, [FULL_REPLAY; 4]),
            (SyncState::ReplayFinished, [ExecuteLive, CHECKED_REPLAY, ExecuteLive, CHECKED_REPLAY]),
            (
                SyncState::ReplayFailed(MissingData, recent),
                [OPTIONAL_SNAPSHOT, REQUIRED_SNAPSHOT, ExecuteLive, RetryReplay],
            ),
            (
                SyncState::ReplayFailed(UnreachableBatch, recent),
                [OPTIONAL_SNAPSHOT, OPTIONAL_SNAPSHOT, ExecuteLive, RetryReplay],
            ),
            (
                SyncState::ReplayFailed(UnreachableBatch, old),
                [OPTIONAL_SNAPSHOT, REQUIRED_SNAPSHOT, ExecuteLive, RetryReplay],
            ),
            (SyncState::SourcesExhausted(recent), [ExecuteLive, RetryReplay, ExecuteLive, RetryReplay]),
        ];
        for (state, expected) in table {
            let select_action = |(live_backlog, is_past_commitment)| {
                select_sync_action(state, SyncPosition { live_backlog, is_past_commitment }, create_instant(100))
            };
            let (near, far) = (Some(MAX_LIVE_BACKLOG), Some(MAX_LIVE_BACKLOG + 1));
            assert_eq!(
                [(far, false), (None, false), (far, true), (None, true)].map(select_action),
                expected,
                "{state:?}"
            );
            assert_eq!([(near, false), (near, true)].map(select_action), [ExecuteLive; 2], "{state:?}");
        }
    }

    #[test]
    fn failures_accumulate_until_an_action_succeeds() {
        let steps = [
            (SyncOutcome::ReplayTooSlow, SyncState::ReplayTooSlow, 1),
            (SyncOutcome::SnapshotUnavailable, SyncState::SnapshotTried, 1),
            (
                SyncOutcome::ReplayFailed(UnreachableBatch),
                SyncState::ReplayFailed(UnreachableBatch, create_failures(1, 2)),
                1,
            ),
            (SyncOutcome::SnapshotUnavailable, SyncState::SourcesExhausted(create_failures(1, 2)), 1),
            (SyncOutcome::ReplayFailed(MissingData), SyncState::ReplayFailed(MissingData, create_failures(2, 2)), 2),
            (SyncOutcome::ReplayFailed(MissingData), SyncState::ReplayFailed(MissingData, create_failures(3, 2)), 4),
            (SyncOutcome::SnapshotLoaded, SyncState::SnapshotTried, 1),
            (SyncOutcome::ReplayFinished, SyncState::ReplayFinished, 1),
            (SyncOutcome::LeftWindow, SyncState::Behind, 1),
        ];
        let mut state = SyncState::Behind;
        for (second, (outcome, expected, timeout_seconds)) in (0..).zip(steps) {
            state = state.apply_outcome(outcome, create_instant(second));
            assert_eq!((state, state.get_peer_timeout().as_secs()), (expected, timeout_seconds), "step {second}");
        }
        assert_eq!(SyncState::SourcesExhausted(create_failures(u32::MAX, 0)).get_peer_timeout().as_secs(), 16);
    }
}
