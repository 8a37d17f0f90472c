//! Send times of the arrival processes.

use rand::Rng;
use rand_distr::Exp1;

use super::Generator;
use crate::workload::Arrival;

/// Calls `emit` with each send time in `0..duration_s`, in seconds.
pub fn generate_arrivals(arrival: &Arrival, duration_s: f64, generator: &mut Generator, mut emit: impl FnMut(f64)) {
    match *arrival {
        Arrival::Poisson { ref rate_tps } => generate_poisson(rate_tps, 1.0, [0.0, duration_s], generator, &mut emit),
        Arrival::Mmpp { ref rate_tps, mean_burst_ms, mean_gap_ms, burst_multiplier } => {
            let burst_share = mean_burst_ms / (mean_burst_ms + mean_gap_ms);
            let gap_factor = 1.0 / (burst_share * burst_multiplier + 1.0 - burst_share);
            let mut is_burst = generator.random_bool(burst_share);
            let mut from_s = 0.0;
            while from_s < duration_s {
                let (mean_ms, factor) =
                    if is_burst { (mean_burst_ms, gap_factor * burst_multiplier) } else { (mean_gap_ms, gap_factor) };
                let to_s = duration_s.min(from_s + generator.sample::<f64, _>(Exp1) * mean_ms / 1000.0);
                generate_poisson(rate_tps, factor, [from_s, to_s], generator, &mut emit);
                (from_s, is_burst) = (to_s, !is_burst);
            }
        }
        Arrival::Periodic { batch_size, spread_ms, interval_s, start_s, end_s } => {
            let spacing_s = spread_ms / 1000.0 / f64::from(batch_size);
            (0u32..)
                .map(|batch_index| start_s + f64::from(batch_index) * interval_s)
                .take_while(|&batch_time_s| batch_time_s < end_s)
                .flat_map(|batch_time_s| (0..batch_size).map(move |index| batch_time_s + f64::from(index) * spacing_s))
                .filter(|&time_s| time_s < duration_s)
                .for_each(emit);
        }
    }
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

/// Samples a piecewise linear rate, times `factor`, by thinning a process at each segment's peak rate.
fn generate_poisson(
    points: &[[f64; 2]],
    factor: f64,
    [from_s, to_s]: [f64; 2],
    generator: &mut Generator,
    emit: &mut impl FnMut(f64),
) {
    for segment in points.windows(2) {
        let ([start_s, start_rate], [end_s, end_rate]) = (segment[0], segment[1]);
        let peak_rate = start_rate.max(end_rate);
        if peak_rate == 0.0 {
            continue;
        }
        let mut time_s = start_s.max(from_s);
        loop {
            time_s += generator.sample::<f64, _>(Exp1) / (peak_rate * factor);
            if time_s >= end_s.min(to_s) {
                break;
            }
            let rate = start_rate + (end_rate - start_rate) * (time_s - start_s) / (end_s - start_s);
            if generator.random::<f64>() * peak_rate < rate {
                emit(time_s);
            }
        }
    }
}
