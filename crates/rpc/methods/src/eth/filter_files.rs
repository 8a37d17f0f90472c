//! The cursors of log filters, on disk.
//!
//! After "filter not found", viem installs the filter again from an old block. It would then get logs twice, or name a
//! pruned block for good. So a filter outlives a restart and its expiry (`journal/bugs/WRONG-29-repeated-logs.md`).

use std::collections::BTreeMap;
use std::io;

use alloy_primitives::{U128, keccak256};
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{ChainId, codec};
use interlane_runtime::Directory;
use parking_lot::Mutex;

use super::logs::LogCursor;

/// Beyond this, each new file replaces the one that [`select_evicted_file`] returns.
const MAX_FILE_COUNT: usize = 4_096;
const CHECKSUM_LENGTH: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StoredFilter {
    pub usage: FilterUsage,
    pub cursor: LogCursor,
    pub first_new_number: u64,
    pub json: Vec<u8>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct FilterUsage {
    pub chain: ChainId,
    /// Whether its client has asked for changes or logs.
    pub was_read: bool,
    pub used_at_ms: u64,
}

/// One file for each filter, of all chains. Every method blocks on the disk.
pub struct FilterFiles {
    directory: Directory,
    /// By file name. The first write reads them.
    usages: Mutex<Option<BTreeMap<String, FilterUsage>>>,
}

fn format_name(chain: ChainId, id: U128) -> String {
    format!("{id:032x}-{chain}.v1")
}

fn decode_filter(contents: &[u8]) -> Option<StoredFilter> {
    let (checksum, payload) = contents.split_at_checked(CHECKSUM_LENGTH)?;
    (keccak256(payload) == checksum).then(|| codec::decode(payload).ok())?
}

/// Returns the least recently used file of the largest group of one chain's read or unread filters.
///
/// ethers does not poll on an idle chain, so by age alone its filter would go before newer, abandoned ones.
fn select_evicted_file(usages: &BTreeMap<String, FilterUsage>) -> Option<String> {
    let mut groups = BTreeMap::new();
    for (name, usage) in usages {
        let (count, oldest) = groups.entry((usage.chain, usage.was_read)).or_insert((0_usize, (u64::MAX, name)));
        (*count, *oldest) = (*count + 1, (usage.used_at_ms, name).min(*oldest));
    }
    groups.into_values().max().map(|(_, (_, name))| name.clone())
}

impl FilterFiles {
    pub fn new(directory: Directory) -> Self {
        Self { directory: directory.without_damage_reports(), usages: Mutex::default() }
    }

    /// A damaged file counts as missing.
    pub(super) fn read_filter(&self, chain: ChainId, id: U128) -> Option<StoredFilter> {
        decode_filter(&self.directory.read_file(&format_name(chain, id)).ok()??)
    }

    /// Also deletes the damaged files.
    fn read_usages(&self) -> io::Result<BTreeMap<String, FilterUsage>> {
        let mut usages = BTreeMap::new();
        for name in self.directory.list_files()? {
            match self.directory.read_replaceable_file(&name)?.and_then(|bytes| decode_filter(&bytes)) {
                Some(StoredFilter { usage, .. }) => _ = usages.insert(name, usage),
                None => self.directory.remove_file(&name)?,
            }
        }
        Ok(usages)
    }

    /// Returns the file that must make room for `name`, if any.
    fn record_usage(&self, name: &str, usage: FilterUsage) -> io::Result<Option<String>> {
        let mut usages = self.usages.lock();
        let usages = match &mut *usages {
            Some(usages) => usages,
            usages => usages.insert(self.read_usages()?),
        };
        let is_full = usages.len() >= MAX_FILE_COUNT && !usages.contains_key(name);
        let evicted = is_full.then(|| select_evicted_file(usages)).flatten();
        if let Some(evicted) = &evicted {
            usages.remove(evicted);
        }
        usages.insert(name.to_owned(), usage);
        Ok(evicted)
    }

    /// Overwrites the file in place, where only its first sector changes. A cursor that has passed no log needs no sync.
    pub(super) fn write_filter(&self, id: U128, filter: &StoredFilter, has_logs: bool) -> io::Result<()> {
        let name = format_name(filter.usage.chain, id);
        self.record_usage(&name, filter.usage)?.iter().try_for_each(|evicted| self.directory.remove_file(evicted))?;
        let (file, payload) = (self.directory.open_file(&name)?, codec::encode(filter));
        file.write_at(0, &[keccak256(&payload).as_slice(), &payload].concat())?;
        if has_logs { file.sync() } else { Ok(()) }
    }

    /// Returns whether the filter had a file.
    pub(super) fn remove_filter(&self, chain: ChainId, id: U128) -> io::Result<bool> {
        let name = format_name(chain, id);
        if let Some(usages) = &mut *self.usages.lock() {
            usages.remove(&name);
        }
        Ok(self.directory.contains_entry(&name)? && self.directory.remove_file(&name).map(|()| true)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_recently_used_file_of_the_largest_group_is_evicted() {
        for (chain, was_read, expected) in [(1, false, "d"), (2, true, "d"), (1, true, "b")] {
            let files = [("a", 1, true, 9), ("b", 1, true, 1)];
            let others = [("c", 7), ("d", 5), ("e", 6)].map(|(name, used_at_ms)| (name, chain, was_read, used_at_ms));
            let usages = files.into_iter().chain(others).map(|(name, chain, was_read, used_at_ms)| {
                (name.to_owned(), FilterUsage { chain: ChainId(chain), was_read, used_at_ms })
            });
            assert_eq!(select_evicted_file(&usages.collect()).as_deref(), Some(expected));
        }
    }
}
