//! Finds the values that keys had after one block.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use interlane_execution::PastValues;
use interlane_primitives::{ChainId, Hash};
use parking_lot::Mutex;

use super::page::Key;
use super::run::Run;
use super::{UnsyncedBlock, compute_fingerprint};
use crate::error::{HistoryError, Result};

/// Distinct keys that one reader may look up. Each can take a few disk reads in every run.
pub const MAX_PAST_READS: usize = 10_000;

pub(super) enum Source {
    Run(Arc<Run>),
    Block(Arc<UnsyncedBlock>),
}

#[derive(Default)]
struct Lookups {
    values: HashMap<Hash, Option<Hash>>,
    error: Option<HistoryError>,
}

/// What the blocks between an old state and a newer one have overwritten. Its lookups block on the disk.
pub struct PastReader {
    chain: ChainId,
    fingerprint_seed: u64,
    /// Each with the block numbers to take from it. Together they are consecutive.
    sources: Vec<(RangeInclusive<u64>, Source)>,
    lookups: Mutex<Lookups>,
}

impl PastReader {
    pub(super) fn new(chain: ChainId, fingerprint_seed: u64, sources: Vec<(RangeInclusive<u64>, Source)>) -> Self {
        Self { chain, fingerprint_seed, sources, lookups: Mutex::default() }
    }

    /// Fails if any lookup has failed. Whatever was computed from the reader is then invalid.
    pub fn check_lookups(&self) -> Result<()> {
        match &self.lookups.lock().error {
            None => Ok(()),
            Some(HistoryError::TooManyPastReads) => Err(HistoryError::TooManyPastReads),
            Some(error) => Err(HistoryError::Corrupt(error.to_string())),
        }
    }

    fn search_sources(&self, key: &Hash) -> Result<Option<Hash>> {
        let fingerprint = compute_fingerprint(self.fingerprint_seed, self.chain, key);
        let to_key = |number: &u64| fingerprint | Key::from(*number);
        let search_source = |(numbers, source): &(RangeInclusive<u64>, Source)| match source {
            Source::Run(run) => run.find_first(to_key(numbers.start())..=to_key(numbers.end())).transpose(),
            Source::Block(block) => block.find_value(key).map(Ok),
        };
        self.sources.iter().find_map(search_source).transpose()
    }
}

impl PastValues for PastReader {
    fn find_value(&self, key: &Hash) -> Option<Hash> {
        let Lookups { values, error } = &mut *self.lookups.lock();
        if error.is_some() {
            return Some(Hash::ZERO);
        } else if let Some(&value) = values.get(key) {
            return value;
        }
        let is_allowed = values.len() < MAX_PAST_READS;
        match if is_allowed { self.search_sources(key) } else { Err(HistoryError::TooManyPastReads) } {
            Ok(value) => *values.entry(*key).or_insert(value),
            Err(cause) => {
                *error = Some(cause);
                Some(Hash::ZERO)
            }
        }
    }
}
