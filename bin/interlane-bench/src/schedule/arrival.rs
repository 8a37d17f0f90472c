//! Send times of the arrival processes.

use itertools::Itertools;
use rand::Rng;
use rand_distr::Exp1;

use super::Generator;
use crate::workload::Arrival;

/// Returns the send times in `0..duration_s`, in seconds and in order. `generator` moves past all their draws.
pub fn iter_arrivals(
    arrival: &Arrival,
    duration_s: f64,
    generator: &mut Generator,
) -> Box<dyn Iterator<Item = f64> + Send> {
    let (rate_tps, bursts) = match *arrival {
        Arrival::Poisson { ref rate_tps } => (rate_tps, None),
        Arrival::Mmpp { ref rate_tps, mean_burst_ms, mean_gap_ms, burst_multiplier } => {
            let burst_share = mean_burst_ms / (mean_burst_ms + mean_gap_ms);
            let gap_factor = 1.0 / (burst_share * burst_multiplier + 1.0 - burst_share);
            let mut phases = [(mean_gap_ms, gap_factor), (mean_burst_ms, gap_factor * burst_multiplier)];
            phases.rotate_left(generator.random_bool(burst_share).into());
            (rate_tps, Some(phases))
        }
        Arrival::Periodic { batch_size, spread_ms, interval_s, start_s, end_s } => {
            let spacing_s = spread_ms / 1000.0 / f64::from(batch_size);
            // The batches of one lane do not overlap.
            let lane_count = ((spread_ms / 1000.0).min(end_s - start_s) / interval_s) as usize + 1;
            let iter_lane = move |first_index: usize| {
                (first_index..)
                    .step_by(lane_count)
                    .map(move |batch_index| start_s + batch_index as f64 * interval_s)
                    .take_while(move |&batch_time_s| batch_time_s < end_s)
                    .flat_map(move |time_s| (0..batch_size).map(move |index| time_s + f64::from(index) * spacing_s))
                    .take_while(move |&time_s| time_s < duration_s)
            };
            return Box::new((0..lane_count).map(iter_lane).kmerge());
        }
    };
    let arrivals = RandomArrivals {
        points: rate_tps.clone(),
        bursts,
        duration_s,
        generator: generator.clone(),
        phase_s: [0.0; 2],
        factor: 1.0,
        segment_index: rate_tps.len(),
        time_s: 0.0,
    };
    let mut finished = arrivals.clone();
    finished.by_ref().for_each(drop);
    *generator = finished.generator;
    Box::new(arrivals)
}

/// Returns the process that runs for `warmup_s` at the time-0 rate of `arrival`.
pub fn derive_warmup(arrival: &Arrival, warmup_s: f64) -> Arrival {
    let mut warmup = arrival.clone();
    match &mut warmup {
        Arrival::Poisson { rate_tps } | Arrival::Mmpp { rate_tps, .. } => {
            let rate = rate_tps.iter().rfind(|[time_s, _]| *time_s == 0.0).map_or(0.0, |[_, rate]| *rate);
            *rate_tps = vec![[0.0, rate], [warmup_s, rate]];
        }
        Arrival::Periodic { start_s, end_s, .. } => *end_s = if *start_s == 0.0 { warmup_s } else { 0.0 },
    }
    warmup
}

/// Samples a piecewise linear rate, times the phase's factor, by thinning a process at each segment's peak rate.
#[derive(Clone)]
struct RandomArrivals {
    points: Vec<[f64; 2]>,
    /// The mean length in milliseconds and the factor of the next two phases. Without them there is one phase.
    bursts: Option<[(f64, f64); 2]>,
    duration_s: f64,
    generator: Generator,
    /// The start and the end of the current phase.
    phase_s: [f64; 2],
    factor: f64,
    segment_index: usize,
    time_s: f64,
}

impl RandomArrivals {
    /// Returns `None` after the last phase.
    fn start_next_phase(&mut self) -> Option<()> {
        let from_s = Some(self.phase_s[1]).filter(|&time_s| time_s < self.duration_s)?;
        let mut to_s = self.duration_s;
        if let Some(phases) = &mut self.bursts {
            to_s = to_s.min(from_s + self.generator.sample::<f64, _>(Exp1) * phases[0].0 / 1000.0);
            self.factor = phases[0].1;
            phases.reverse();
        }
        (self.phase_s, self.segment_index, self.time_s) = ([from_s, to_s], 0, from_s);
        Some(())
    }
}

impl Iterator for RandomArrivals {
    type Item = f64;

    fn next(&mut self) -> Option<f64> {
        loop {
            let Some(&[[start_s, start_rate], [end_s, end_rate], ..]) = self.points.get(self.segment_index..) else {
                self.start_next_phase()?;
                continue;
            };
            let peak_rate = start_rate.max(end_rate);
            if peak_rate > 0.0 {
                let gap_s = self.generator.sample::<f64, _>(Exp1) / (peak_rate * self.factor);
                self.time_s = self.time_s.max(start_s) + gap_s;
            }
            if peak_rate == 0.0 || self.time_s >= end_s.min(self.phase_s[1]) {
                (self.segment_index, self.time_s) = (self.segment_index + 1, self.phase_s[0]);
                continue;
            }
            let rate = start_rate + (end_rate - start_rate) * (self.time_s - start_s) / (end_s - start_s);
            if self.generator.random::<f64>() * peak_rate < rate {
                return Some(self.time_s);
            }
        }
    }
}
