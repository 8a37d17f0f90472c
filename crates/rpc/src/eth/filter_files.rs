//! The cursors of log filters, on disk.
//!
//! After "filter not found", viem installs the filter again from an old block. It would then get logs twice, or name a
//! pruned block for good. So a filter outlives a restart and its expiry (`journal/WRONG-29-repeated-logs.md`).

use std::io;

use alloy_primitives::{U128, keccak256};
use alloy_rpc_types_eth::Filter;
use interlane_primitives::{ChainId, codec};
use interlane_runtime::Directory;

use super::logs::LogCursor;

/// Beyond this, the files with the lowest ids are deleted, which are those of the oldest filters.
const MAX_FILE_COUNT: usize = 4_096;
const CHECKSUM_LENGTH: usize = 32;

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
    pub(super) fn read_filter(&self, chain: ChainId, id: U128) -> Option<(LogCursor, Filter)> {
        let contents = self.0.read_file(&format_name(chain, id)).ok()??;
        let (checksum, payload) = contents.split_at_checked(CHECKSUM_LENGTH)?;
        let (cursor, json): (LogCursor, Vec<u8>) =
            (keccak256(payload) == checksum).then(|| codec::decode(payload).ok())??;
        Some((cursor, serde_json::from_slice(&json).ok()?))
    }

    /// Overwrites the file in place, where only its first sector changes. A cursor that has passed no log needs no sync.
    pub(super) fn write_filter(
        &self,
        chain: ChainId,
        id: U128,
        cursor: LogCursor,
        filter: &Filter,
        has_logs: bool,
    ) -> io::Result<()> {
        let (name, payload) = (format_name(chain, id), codec::encode(&(cursor, serde_json::to_vec(filter)?)));
        if !self.0.contains_entry(&name)? {
            self.0.list_files()?.iter().rev().skip(MAX_FILE_COUNT - 1).try_for_each(|old| self.0.remove_file(old))?;
        }
        let (file, contents) = (self.0.open_file(&name)?, [keccak256(&payload).as_slice(), &payload].concat());
        file.write_at(0, &contents)?;
        if has_logs { file.sync() } else { Ok(()) }
    }

    /// Returns whether the filter had a file.
    pub(super) fn remove_filter(&self, chain: ChainId, id: U128) -> io::Result<bool> {
        let name = format_name(chain, id);
        Ok(self.0.contains_entry(&name)? && self.0.remove_file(&name).map(|()| true)?)
    }
}
