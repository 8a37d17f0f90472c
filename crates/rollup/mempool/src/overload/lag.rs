//! Detects a saturated chain by the delay of its commitments, and lowers what a node with a backlog sends to it.
//!
//! The measured capacity is the speed of one execution thread. Chains that share a machine cannot all have that speed,
//! and it omits hashing and the other nodes. The delay of commitments covers all of these.

use std::time::Duration;

use interlane_runtime::Instant;

use crate::ChainLoad;

/// A commitment is late after this, one block time and 1.5 times the recent minimum, which the network's distances set.
const TOLERATED_DELAY: Duration = Duration::from_millis(50);
/// The minimum covers one to two such periods.
const BASELINE_PERIOD: Duration = Duration::from_secs(10);
/// Observations that are further apart do not show when a commitment arrived.
const MAX_OBSERVATION_INTERVAL: Duration = Duration::from_millis(50);
/// The share of the capacity halves in this time while commitments are just late, and faster the later they are.
const SHARE_HALF_LIFE: Duration = Duration::from_millis(400);
/// Otherwise it grows from 0 to 1 in this time.
const SHARE_RECOVERY_DURATION: Duration = Duration::from_secs(4);
const MIN_SHARE: f64 = 0.03;
/// A chain counts as saturated for this long after a late commitment. It exceeds one cycle of the controller.
const SATURATION_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct LagController {
    /// The share of the measured capacity that is withheld, from 0 to `1 - MIN_SHARE`.
    reduction: f64,
    saturated_until: Instant,
    /// The last observation.
    observed: (Instant, ChainLoad),
    /// The shortest delay of a commitment in the current period and in the one before.
    min_delays: [Option<Duration>; 2],
    period_started_at: Instant,
}

impl LagController {
    pub fn record_load(&mut self, load: ChainLoad, has_backlog: bool, block_time: Duration, now: Instant) {
        let (observed_at, previous) = std::mem::replace(&mut self.observed, (now, load));
        let elapsed = now - observed_at;
        if load.completed_number > previous.completed_number && elapsed <= MAX_OBSERVATION_INTERVAL {
            self.record_delay(previous.commit_lag, now);
        }
        let baseline = self.min_delays.into_iter().flatten().min().unwrap_or_default();
        let lateness = load.commit_lag.div_duration_f64(baseline * 3 / 2 + block_time + TOLERATED_DELAY);
        let is_late = lateness > 1.0;
        if is_late {
            self.saturated_until = now + SATURATION_LIFETIME;
        }
        let share = if is_late && has_backlog {
            let half_life_count = elapsed.min(MAX_OBSERVATION_INTERVAL).div_duration_f64(SHARE_HALF_LIFE);
            (1.0 - self.reduction) * (-half_life_count * lateness).exp2()
        } else {
            1.0 - self.reduction + elapsed.div_duration_f64(SHARE_RECOVERY_DURATION)
        };
        self.reduction = 1.0 - share.clamp(MIN_SHARE, 1.0);
    }

    fn record_delay(&mut self, delay: Duration, now: Instant) {
        if now > self.period_started_at + BASELINE_PERIOD {
            (self.min_delays, self.period_started_at) = ([None, self.min_delays[0]], now);
        }
        self.min_delays[0] = Some(self.min_delays[0].map_or(delay, |known| known.min(delay)));
    }

    pub fn get_observation_time(&self) -> Instant {
        self.observed.0
    }

    /// Returns the work per second that the chain can take.
    pub fn get_capacity(&self) -> f64 {
        self.observed.1.work_per_second * (1.0 - self.reduction)
    }

    pub fn is_saturated(&self, now: Instant) -> bool {
        now < self.saturated_until
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_millis(5);

    /// Sends an endless backlog for 60 s to a chain that has `actual_share` of its measured capacity, and whose
    /// commitments travel for `network_delay`. Returns its utilization and its longest lag after the first 10 s.
    fn run_backlog(actual_share: f64, network_delay: Duration) -> (f64, Duration) {
        let (mut controller, mut inputs) = (LagController::default(), VecDeque::<(Instant, Instant)>::new());
        let (mut idle_at, mut busy, mut max_lag, mut completed_number) = (Instant::default(), 0.0, Duration::ZERO, 0);
        for step in 0..12_000 {
            let now = Instant::default() + STEP * step;
            while inputs.pop_front_if(|(_, committed_at)| *committed_at <= now).is_some() {
                completed_number += 1;
            }
            let commit_lag = inputs.front().map_or(Duration::ZERO, |&(arrival, _)| now - arrival);
            let load = ChainLoad { work_per_second: 1.0, commit_lag, completed_number, ..ChainLoad::default() };
            controller.record_load(load, true, Duration::from_millis(50), now);
            // The send window holds 300 ms of the assumed capacity.
            if (idle_at - now).as_secs_f64() * actual_share < 0.3 * controller.get_capacity() {
                let duration = STEP.mul_f64(controller.get_capacity() / actual_share);
                idle_at = idle_at.max(now) + duration;
                inputs.push_back((now, idle_at + network_delay));
            }
            if step >= 2_000 {
                (busy, max_lag) = (
                    busy + f64::from(idle_at > now) * (idle_at - now).min(STEP).as_secs_f64(),
                    max_lag.max(commit_lag),
                );
            }
        }
        (busy / 50.0, max_lag)
    }

    #[test]
    fn a_chain_with_a_fifth_of_its_measured_capacity_stays_busy_with_a_short_lag() {
        let (utilization, max_lag) = run_backlog(0.2, Duration::ZERO);
        assert!(utilization > 0.85 && max_lag < Duration::from_millis(300), "{utilization}, {max_lag:?}");
    }

    #[test]
    fn the_distance_between_regions_does_not_lower_the_capacity() {
        let (utilization, _) = run_backlog(1.0, Duration::from_millis(300));
        assert!(utilization > 0.95, "{utilization}");
    }
}
