//! Decides whether a backup takes over from a relayer that delivers everything, but late.
//!
//! The cause may equally be distance or load, which a second relayer only adds to. So the backup relays for a short
//! trial, and goes on only if deliveries became faster. See `journal/decisions/slow-nodes.md`.

use interlane_primitives::{Height, Parameters};

/// The delay of a late delivery, and the gain that a trial must show.
const MIN_DELAY_MS: u64 = 40;
const MIN_GAIN_MS: u64 = 30;
/// Late deliveries in a row that start a trial.
const LATE_DELIVERY_COUNT: u64 = 3;
/// Finality waits from the start of a trial until its deliveries count, and until it is judged.
const SETTLING_WAITS: u64 = 2;
const TRIAL_WAITS: u64 = 5;
/// Finality waits until the next trial. After a successful one, the takeover lasts that long.
const COOLDOWN_WAITS: u64 = 480;
/// The same after a timely delivery, which shows that the cause of the last trial has passed.
const TIMELY_COOLDOWN_WAITS: u64 = 20;

/// The number of deliveries and the sum of their delays.
#[derive(Clone, Copy, Default)]
struct Delays {
    count: u64,
    sum_ms: u64,
}

impl Delays {
    fn add_delay(self, delay_ms: u64) -> Self {
        Self { count: self.count + 1, sum_ms: self.sum_ms + delay_ms }
    }

    fn get_mean_ms(self) -> u64 {
        self.sum_ms / self.count.max(1)
    }
}

/// The timeliness of one producer's deliveries.
#[derive(Default)]
pub(crate) struct Lateness {
    cooldown_end_height: Height,
    before_trial: Delays,
    /// The height at which the running trial started, and its deliveries.
    trial: Option<(Height, Delays)>,
}

impl Lateness {
    /// Records a delivery that took `delay_blocks` after its header's finality, of which the first is unavoidable.
    /// Returns the height until which the backup should relay, if that changes.
    pub fn record_delay(&mut self, delay_blocks: u64, head_height: Height, parameters: &Parameters) -> Option<Height> {
        let (delay_ms, wait_blocks) =
            (delay_blocks.saturating_sub(1) * parameters.block_time_ms, parameters.finality_depth + 1);
        let Some((start_height, delays)) = &mut self.trial else {
            let is_late = delay_ms >= MIN_DELAY_MS && head_height >= self.cooldown_end_height;
            self.before_trial = if is_late { self.before_trial.add_delay(delay_ms) } else { Delays::default() };
            self.trial = (self.before_trial.count >= LATE_DELIVERY_COUNT).then_some((head_height, Delays::default()));
            if delay_ms == 0 {
                self.cooldown_end_height =
                    self.cooldown_end_height.min(head_height + TIMELY_COOLDOWN_WAITS * wait_blocks);
            }
            return self.trial.map(|_| head_height + (TRIAL_WAITS + SETTLING_WAITS) * wait_blocks);
        };
        if head_height >= *start_height + SETTLING_WAITS * wait_blocks {
            *delays = delays.add_delay(delay_ms);
        }
        if head_height < *start_height + TRIAL_WAITS * wait_blocks {
            return None;
        }
        let has_lowered_delay = delays.get_mean_ms() + MIN_GAIN_MS <= self.before_trial.get_mean_ms();
        *self = Self { cooldown_end_height: head_height + COOLDOWN_WAITS * wait_blocks, ..Self::default() };
        has_lowered_delay.then_some(self.cooldown_end_height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the blocks out of 2,000 in which the backup relays, if deliveries take these delays without and with it.
    fn count_relayed_blocks(delay_alone: u64, delay_with_backup: u64) -> usize {
        let (mut lateness, mut end_height) = (Lateness::default(), 0);
        let mut is_relaying = |height| {
            let delay_blocks = if height < end_height { delay_with_backup } else { delay_alone };
            end_height = lateness.record_delay(delay_blocks, height, &Parameters::default()).unwrap_or(end_height);
            height < end_height
        };
        (0..2000).filter(|&height| is_relaying(height)).count()
    }

    #[test]
    fn backup_keeps_relaying_only_if_that_shortens_the_delay() {
        assert_eq!(count_relayed_blocks(1, 1), 0);
        assert_eq!(count_relayed_blocks(5, 5), 35);
        assert_eq!(count_relayed_blocks(5, 1), 1998);
    }
}
