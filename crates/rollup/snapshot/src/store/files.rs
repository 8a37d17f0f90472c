//! The content of one chain's snapshots, in files that are named by their hash. So the snapshots share whatever is equal.
//!
//! A state chunk is stored whole, or as the changes to another chunk, its *parent*. The names hold the whole index:
//!
//! | File | Content |
//! |---|---|
//! | `HASH.ENTRY_COUNT.LENGTH.chunk` | A state chunk |
//! | `HASH.ENTRY_COUNT.LENGTH.PARENT.chunk` | The changes that turn the chunk `PARENT` into this one |
//! | `HASH.0.LENGTH.blob` | The content of a queue chunk, or a page of receipts |

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use interlane_primitives::{Bytes, Hash, hash_value};
use interlane_runtime::{Directory, decode_with_checksum, encode_with_checksum};
use interlane_state_store::{Entry, apply_changes, compute_changes, decode_entries, merge_changes};
use parking_lot::Mutex;

use crate::parts::encode_state_entries;

const CHUNK_SUFFIX: &str = "chunk";
const BLOB_SUFFIX: &str = "blob";
/// New changes absorb those of their parent unless these are this many times as large, and replace a whole chunk on the same
/// condition. So a chunk has logarithmically many ancestors, which add at most half of its size.
const MIN_SIZE_RATIO: usize = 3;

#[derive(Clone)]
struct FileEntry {
    name: String,
    entry_count: usize,
    length: usize,
    parent: Option<Hash>,
}

/// Methods that read or write a file block on the disk. Only one caller at a time may delete unused files, and none may write then.
pub(super) struct ContentFiles {
    directory: Directory,
    index: Mutex<BTreeMap<Hash, FileEntry>>,
}

fn parse_name(name: &str) -> Option<(Hash, FileEntry)> {
    let (hash, entry_count, length, parent) = match name.split('.').collect::<Vec<_>>()[..] {
        [hash, entry_count, length, CHUNK_SUFFIX | BLOB_SUFFIX] => (hash, entry_count, length, None),
        [hash, entry_count, length, parent, CHUNK_SUFFIX] => (hash, entry_count, length, Some(parent.parse().ok()?)),
        _ => return None,
    };
    let (entry_count, length) = (entry_count.parse().ok()?, length.parse().ok()?);
    Some((hash.parse().ok()?, FileEntry { name: name.into(), entry_count, length, parent }))
}

impl ContentFiles {
    /// Indexes those of `file_names` in `directory` that are its own.
    pub fn new(directory: Directory, file_names: &[String]) -> Self {
        Self { directory, index: Mutex::new(file_names.iter().filter_map(|name| parse_name(name)).collect()) }
    }

    /// Returns the file of `hash` and then its ancestors, if all exist.
    fn list_lineage(&self, hash: Hash) -> Option<Vec<(Hash, FileEntry)>> {
        let (index, mut lineage, mut next) = (self.index.lock(), Vec::new(), Some(hash));
        while let Some(hash) = next {
            let file = index.get(&hash).filter(|_| lineage.len() < index.len())?;
            lineage.push((hash, file.clone()));
            next = file.parent;
        }
        Some(lineage)
    }

    /// Returns the number of entries of the chunk `hash`, or 0 for a blob, if its files exist.
    pub fn count_entries(&self, hash: Hash) -> Option<usize> {
        if hash.is_zero() { Some(0) } else { Some(self.list_lineage(hash)?[0].1.entry_count) }
    }

    pub fn count_bytes(&self) -> u64 {
        self.index.lock().values().map(|file| file.length as u64).sum()
    }

    /// Returns the lowest hash of a file that is above `cursor`.
    pub fn find_next_hash(&self, cursor: Hash) -> Option<Hash> {
        self.index.lock().range(cursor..).map(|(hash, _)| *hash).find(|hash| *hash > cursor)
    }

    /// Returns the content of the one file of `hash`. A damaged file is deleted, so that it is fetched again.
    pub fn read_file(&self, hash: Hash) -> io::Result<Bytes> {
        let name =
            self.index.lock().get(&hash).map(|file| file.name.clone()).ok_or_else(|| describe_missing_file(hash))?;
        let stored = self.directory.read_replaceable_file(&name)?;
        match stored.and_then(|bytes| decode_with_checksum::<(Hash, Bytes)>(&bytes)) {
            Some((stored_hash, content)) if stored_hash == hash => Ok(content),
            // The file may have been deleted as unused since the look-up.
            _ if self.index.lock().get(&hash).is_none_or(|file| file.name != name) => Err(describe_missing_file(hash)),
            _ => {
                metrics::counter!("interlane_storage_corrupt_reads_total").increment(1);
                tracing::warn!(directory = %self.directory.path().display(), name, "deleting a corrupt file of a snapshot");
                self.remove_file(hash)?;
                Err(self.directory.report_damage(&name, "wrong checksum"))
            }
        }
    }

    pub fn read_chunk(&self, hash: Hash) -> io::Result<Vec<Entry>> {
        if hash.is_zero() {
            return Ok(Vec::new());
        }
        let mut lineage = self.list_lineage(hash).ok_or_else(|| describe_missing_file(hash))?;
        let decode =
            |bytes: &[u8]| decode_entries(bytes).ok_or_else(|| io::Error::other(format!("chunk {hash} is malformed")));
        let whole = decode(&self.read_file(lineage.pop().expect("a lineage has its own file").0)?)?;
        let mut changes = Bytes::new();
        for (hash, _) in lineage {
            changes = merge_encoded(&self.read_file(hash)?, &changes);
        }
        Ok(if changes.is_empty() { whole } else { apply_changes(&whole, &decode(&changes)?) })
    }

    /// Durably stores the verified `entries` as the chunk `hash`. `base` is a stored chunk that is similar, with its entries.
    pub fn write_chunk(&self, hash: Hash, entries: &[Entry], base: Option<(Hash, &[Entry])>) -> io::Result<()> {
        if self.count_entries(hash).is_some() {
            return Ok(());
        }
        if let Some((lineage, base_entries)) =
            base.and_then(|(hash, entries)| Some((self.list_lineage(hash)?, entries)))
        {
            let mut changes = encode_state_entries(&compute_changes(base_entries, entries));
            for (ancestor, file) in lineage {
                if file.length >= MIN_SIZE_RATIO * changes.len() {
                    return self.write_file(hash, entries.len(), Some(ancestor), CHUNK_SUFFIX, &changes);
                } else if file.parent.is_some() {
                    changes = merge_encoded(&self.read_file(ancestor)?, &changes);
                }
            }
        }
        self.write_file(hash, entries.len(), None, CHUNK_SUFFIX, &encode_state_entries(entries))
    }

    /// Durably stores `content`, and returns its name.
    pub fn write_blob(&self, content: &[u8]) -> io::Result<Hash> {
        let hash = hash_value("snapshot-blob", content);
        if self.count_entries(hash).is_none() {
            self.write_file(hash, 0, None, BLOB_SUFFIX, content)?;
        }
        Ok(hash)
    }

    /// Deletes every file but those of `used_hashes` and their ancestors.
    pub fn delete_unused_files(&self, used_hashes: impl Iterator<Item = Hash>) -> io::Result<()> {
        let unused = {
            let index = self.index.lock();
            let mut unused = BTreeSet::from_iter(index.keys().copied());
            for mut hash in used_hashes {
                while unused.remove(&hash)
                    && let Some(parent) = index[&hash].parent
                {
                    hash = parent;
                }
            }
            unused
        };
        unused.into_iter().try_for_each(|hash| self.remove_file(hash))
    }

    fn write_file(
        &self,
        hash: Hash,
        entry_count: usize,
        parent: Option<Hash>,
        suffix: &str,
        content: &[u8],
    ) -> io::Result<()> {
        // An earlier file of this hash has lost an ancestor.
        self.remove_file(hash)?;
        let (length, parent_part) = (content.len(), parent.map_or(String::new(), |parent| format!("{parent:x}.")));
        let name = format!("{hash:x}.{entry_count}.{length}.{parent_part}{suffix}");
        self.directory.write_file(&name, &encode_with_checksum(&(hash, content)))?;
        self.index.lock().insert(hash, FileEntry { name, entry_count, length, parent });
        Ok(())
    }

    fn remove_file(&self, hash: Hash) -> io::Result<()> {
        let Some(file) = self.index.lock().remove(&hash) else { return Ok(()) };
        self.directory.remove_file(&file.name)
    }
}

fn merge_encoded(older: &[u8], newer: &[u8]) -> Bytes {
    let mut merged = Vec::with_capacity(older.len() + newer.len());
    merge_changes(older, newer, &mut merged);
    merged.into()
}

fn describe_missing_file(hash: Hash) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("the file {hash} of a snapshot is missing"))
}
