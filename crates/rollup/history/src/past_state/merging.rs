//! Merges runs in the background, so that their number grows only with the logarithm of the period that they cover.

use std::sync::Arc;

use itertools::Itertools;

use super::page::Entry;
use super::run::{Run, Summary};
use super::{StateHistory, join_spans};
use crate::error::Result;

const RUNS_PER_MERGE: usize = 8;
/// A merge needs free disk space for its output, which this bounds at 512 GiB.
const MAX_INPUT_BYTES: u64 = 64 << 30;
/// A run is deleted whole, so it spans at most this fraction of the retention.
const MAX_SPAN_DIVISOR: u32 = 4;

fn merge_summaries(inputs: &[Arc<Run>]) -> Summary {
    let summaries = || inputs.iter().map(|run| run.summary());
    let first = inputs[0].summary();
    Summary {
        first_id: first.first_id,
        last_id: inputs[inputs.len() - 1].summary().last_id,
        tier: first.tier + 1,
        fingerprint_seed: first.fingerprint_seed,
        oldest_timestamp_ms: summaries().map(|summary| summary.oldest_timestamp_ms).fold(u64::MAX, u64::min),
        newest_timestamp_ms: summaries().map(|summary| summary.newest_timestamp_ms).fold(0, u64::max),
        spans: join_spans(summaries().flat_map(|summary| summary.spans.iter().copied())),
    }
}

impl StateHistory {
    /// Starts a merge for each tier that is full and has none running. A long one thus delays no lower tier.
    pub(super) fn start_merges(&self) {
        let mut contents = self.0.contents.lock();
        let max_span_ms = (self.0.retention / MAX_SPAN_DIVISOR).as_millis();
        let can_merge = |inputs: &&[Arc<Run>]| {
            let summaries = || inputs.iter().map(|run| run.summary());
            let timestamps = summaries().flat_map(|summary| [summary.oldest_timestamp_ms, summary.newest_timestamp_ms]);
            summaries().map(|summary| summary.tier).all_equal()
                && inputs.iter().all(|run| run.length_bytes <= MAX_INPUT_BYTES)
                && timestamps.minmax().into_option().is_some_and(|(min, max)| u128::from(max - min) <= max_span_ms)
        };
        for inputs in contents.runs.windows(RUNS_PER_MERGE).filter(can_merge).map(<[_]>::to_vec).collect_vec() {
            let tier = inputs[0].summary().tier;
            if !contents.merging_tiers.insert(tier) {
                continue;
            }
            let history = self.clone();
            self.0.runtime.spawn(async move {
                let merger = history.clone();
                let result = history.0.runtime.run_blocking(move || merger.merge_runs(&inputs)).await;
                history.0.contents.lock().merging_tiers.remove(&tier);
                match result {
                    Ok(()) => history.start_merges(),
                    Err(error) => tracing::warn!(%error, "a merge of old state failed; the next sync retries it"),
                }
            });
        }
    }

    fn merge_runs(&self, inputs: &[Arc<Run>]) -> Result<()> {
        let get_key = |entry: &Result<Entry>| entry.as_ref().ok().map(|(key, _)| *key);
        let entries =
            inputs.iter().map(|run| run.iter_entries()).kmerge_by(|left, right| get_key(left) < get_key(right));
        // After a restart, blocks that were already written are finalized again.
        let entries = entries.dedup_by(|left, right| left.is_ok() && get_key(left) == get_key(right));
        let merged = Arc::new(Run::create(&self.0.directory, merge_summaries(inputs), entries)?);
        let Summary { first_id, last_id, .. } = *merged.summary();
        self.replace_runs(|run| (first_id..=last_id).contains(&run.first_id), Some(merged))
    }
}
