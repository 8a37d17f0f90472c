//! Keeps the state chunks of an unfinished download, so that the next one continues it, after a restart too.
//!
//! That one may be of a later block, from another source. It then requests only the changes to each kept chunk.

use std::sync::Arc;

use interlane_merkle::KeyPrefix;
use interlane_primitives::{Bytes, ChainId, Hash};
use interlane_runtime::{Directory, Runtime, decode_with_checksum, encode_with_checksum};
use interlane_state_store::{Entry, decode_entries};
use tracing::debug;

use crate::parts::{encode_state_entries, hash_entries};
use crate::{SnapshotError, Sources};

/// The files of one chain, one for each chunk. They are never synced, and a damaged or missing one is fetched again.
#[derive(Clone)]
pub struct ChunkCache {
    data_directory: Directory,
    name: String,
}

fn format_file_name(prefix: KeyPrefix) -> String {
    format!("{:x}-{}", prefix.first_key(), prefix.depth())
}

impl ChunkCache {
    /// Names the cache of `chain`, without I/O.
    pub fn new(runtime: &Runtime, chain: ChainId) -> std::io::Result<Self> {
        Ok(Self {
            data_directory: runtime.open_data_directory()?.without_damage_reports(),
            name: format!("download-{chain}"),
        })
    }

    /// Deletes the files. It blocks on the disk.
    pub fn clear(&self) -> std::io::Result<()> {
        match self.data_directory.contains_entry(&self.name)? {
            true => self.data_directory.remove_subdirectory(&self.name),
            false => Ok(()),
        }
    }

    /// Returns the number of a block, and its entries with `prefix`.
    fn read_chunk(&self, prefix: KeyPrefix) -> Option<(u64, Vec<Entry>)> {
        let bytes =
            self.data_directory.open_subdirectory(&self.name).ok()?.read_file(&format_file_name(prefix)).ok()??;
        let (block_number, encoded) = decode_with_checksum::<(u64, Bytes)>(&bytes)?;
        Some((
            block_number,
            decode_entries(&encoded).filter(|entries| prefix.select_entries(entries).len() == entries.len())?,
        ))
    }

    fn write_chunk(&self, prefix: KeyPrefix, block_number: u64, entries: &[Entry]) -> std::io::Result<()> {
        let bytes = encode_with_checksum(&(block_number, encode_state_entries(entries)));
        let file = self.data_directory.open_subdirectory(&self.name)?.open_file(&format_file_name(prefix))?;
        file.write_at(0, &bytes).and_then(|()| file.set_length(bytes.len() as u64))
    }

    /// Returns the entries of the chunk with `hash` of block `block_number`, and keeps them.
    pub(crate) async fn fetch_chunk(
        &self,
        sources: &Sources,
        block_number: u64,
        prefix: KeyPrefix,
        hash: Hash,
    ) -> Result<Vec<Entry>, SnapshotError> {
        let (runtime, cache) = (sources.runtime(), self.clone());
        let read_chunk =
            move || cache.read_chunk(prefix).map(|(number, entries)| (hash_entries(prefix, &entries), number, entries));
        let base = match runtime.run_blocking(read_chunk).await {
            Some((kept_hash, _, entries)) if kept_hash == hash => return Ok(entries),
            kept => kept.map(|(_, number, entries)| (number, Arc::new(entries))),
        };
        let (entries, cache) = (sources.fetch_state_chunk(prefix, hash, base).await?, self.clone());
        let write_chunk = move || {
            cache
                .write_chunk(prefix, block_number, &entries)
                .unwrap_or_else(|error| debug!(%error, "cannot keep a chunk"));
            entries
        };
        Ok(runtime.run_blocking(write_chunk).await)
    }
}
