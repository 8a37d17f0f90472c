//! The cursors of log filters that have delivered logs from a past `fromBlock`, on disk.
//!
//! After "filter not found", viem before 2.58 installs such a filter again with its first `fromBlock`, and would get
//! those logs twice. So the filter outlives a restart and its expiry (`journal/WRONG-29-repeated-logs.md`).

use std::io;

use alloy_primitives::{U128, keccak256};
use alloy_rpc_types_eth::Filter;
use interlane_primitives::ChainId;
use interlane_runtime::Directory;
use serde::{Deserialize, Serialize};

use super::logs::LogCursor;

/// Beyond this, the files with the lowest ids are deleted, which are those of the oldest filters.
const MAX_FILE_COUNT: usize = 4_096;
const CHECKSUM_LENGTH: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) struct StoredFilter {
    pub filter: Filter,
    pub cursor: LogCursor,
}

/// One file for each filter, of all chains. Every method blocks on the disk.
pub(crate) struct FilterFiles(Directory);

fn format_name(chain: ChainId, id: U128) -> String {
    format!("{id:032x}-{chain}.v1")
}

impl FilterFiles {
    pub fn new(directory: Directory) -> Self {
        Self(directory.without_damage_reports())
    }

    /// A damaged file counts as missing.
    pub(super) fn read_filter(&self, chain: ChainId, id: U128) -> Option<StoredFilter> {
        let contents = self.0.read_file(&format_name(chain, id)).ok()??;
        let (checksum, json) = contents.split_at_checked(CHECKSUM_LENGTH)?;
        (keccak256(json) == checksum).then(|| serde_json::from_slice(json).ok())?
    }

    pub(super) fn write_filter(&self, chain: ChainId, id: U128, stored: &StoredFilter) -> io::Result<()> {
        let (name, json) = (format_name(chain, id), serde_json::to_vec(stored)?);
        if !self.0.contains_entry(&name)? {
            self.0.list_files()?.iter().rev().skip(MAX_FILE_COUNT - 1).try_for_each(|old| self.0.remove_file(old))?;
        }
        self.0.write_file(&name, &[keccak256(&json).as_slice(), &json].concat())
    }

    /// Returns whether the filter had a file.
    pub(super) fn remove_filter(&self, chain: ChainId, id: U128) -> io::Result<bool> {
        let name = format_name(chain, id);
        Ok(self.0.contains_entry(&name)? && self.0.remove_file(&name).map(|()| true)?)
    }
}
