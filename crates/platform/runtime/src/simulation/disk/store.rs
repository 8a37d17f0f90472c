//! The key-value store of a simulated disk.

use std::io;
use std::ops::{Bound, RangeBounds};
use std::path::Path;

use bytes::Bytes;

use super::{DATA_DIRECTORY, Disk};
use crate::{Entries, WriteBatch};

/// The number of unsynced store versions that a power loss chooses from.
const MAX_UNSYNCED_VERSION_COUNT: usize = 8;

impl Disk {
    pub fn commit(&self, batch: WriteBatch) -> io::Result<()> {
        self.check_free_space(Path::new(DATA_DIRECTORY))?;
        let image = &mut *self.0.lock();
        image.usage.max_commit_length = image.usage.max_commit_length.max(batch.len());
        for (keyspace, writes) in batch.writes {
            let entries = image.keyspaces.entry(keyspace.name().to_owned()).or_default();
            for (key, value) in writes {
                assert!(!key.is_empty(), "key in keyspace {} is empty", keyspace.name());
                match value {
                    Some(value) => entries.insert(Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)),
                    None => entries.remove(&key[..]),
                };
            }
        }
        if image.unsynced_versions.len() < MAX_UNSYNCED_VERSION_COUNT {
            image.unsynced_versions.push(image.keyspaces.clone());
        }
        Ok(())
    }

    pub fn contains_keyspace(&self, name: &str) -> bool {
        self.0.lock().keyspaces.contains_key(name)
    }

    pub fn remove_keyspace(&self, name: &str) -> io::Result<()> {
        self.check_free_space(Path::new(DATA_DIRECTORY))?;
        self.0.lock().keyspaces.remove(name);
        self.sync_store();
        Ok(())
    }

    pub fn sync_store(&self) {
        let image = &mut *self.0.lock();
        image.synced_keyspaces = image.keyspaces.clone();
        image.unsynced_versions.clear();
    }

    pub fn get_value(&self, keyspace: &str, key: &[u8]) -> Option<Bytes> {
        self.0.lock().keyspaces.get(keyspace)?.get(key).cloned()
    }

    pub fn scan_range(&self, keyspace: &str, bounds: (Bound<&[u8]>, Bound<&[u8]>)) -> Entries {
        let entries = self.0.lock().keyspaces.get(keyspace).cloned().unwrap_or_default();
        let entries: Vec<_> = entries
            .range::<_, [u8]>((bounds.0, Bound::Unbounded))
            .take_while(|(key, _)| RangeBounds::<[u8]>::contains(&bounds, &key[..]))
            .map(|(key, value)| Ok((key.clone(), value.clone())))
            .collect();
        let disk = self.clone();
        Box::new(entries.into_iter().inspect(move |_| disk.0.lock().usage.operation_count += 1))
    }
}
