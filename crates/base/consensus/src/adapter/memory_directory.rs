//! Small, short-lived files that are held in memory and made durable through one [`WriteAheadLog`].
//!
//! A sync of any file makes every earlier change to the directory durable, and a crash loses only a suffix of the
//! changes. Creating or removing a file therefore needs no sync of its own.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use interlane_runtime::{Directory, File};
use parking_lot::Mutex;

use super::write_ahead_log::WriteAheadLog;

/// Shared with open handles, which can still read a removed file.
type Contents = Arc<Mutex<Vec<u8>>>;

/// An image or record of the log is a concatenation of file names, each followed by one of these.
#[derive(BorshSerialize, BorshDeserialize)]
enum Change {
    Write { offset: u64, bytes: Vec<u8> },
    SetLength(u64),
    Remove,
}

#[derive(Default)]
struct State {
    files: BTreeMap<String, Contents>,
    /// The encoded changes since the last sync.
    unsynced_changes: Vec<u8>,
    /// Whether a sync has begun since the last call of [`MemoryDirectory::take_recent_sync`].
    has_recent_sync: bool,
}

impl State {
    fn record_change(&mut self, name: &str, change: Change) -> io::Result<()> {
        (name, &change).serialize(&mut self.unsynced_changes)?;
        self.apply_change(name.to_owned(), change);
        Ok(())
    }

    fn apply_change(&mut self, name: String, change: Change) {
        match change {
            Change::Write { offset, bytes } => {
                let mut contents = self.files.entry(name).or_default().lock();
                let range = offset as usize..offset as usize + bytes.len();
                let length = range.end.max(contents.len());
                contents.resize(length, 0);
                contents[range].copy_from_slice(&bytes);
            }
            Change::SetLength(length) => self.files.entry(name).or_default().lock().resize(length as usize, 0),
            Change::Remove => drop(self.files.remove(&name)),
        }
    }

    fn encode_image(&self) -> io::Result<Vec<u8>> {
        let mut image = Vec::new();
        for (name, contents) in &self.files {
            (name, Change::Write { offset: 0, bytes: contents.lock().clone() }).serialize(&mut image)?;
        }
        Ok(image)
    }
}

pub(super) struct MemoryDirectory {
    /// Held during a sync, and taken before `state`. Syncs that wait here are then written together.
    log: Mutex<WriteAheadLog>,
    state: Mutex<State>,
}

impl MemoryDirectory {
    /// Recovers the files from the log `name` in `directory`. `salt` must be random.
    pub fn open(directory: &Directory, name: &str, salt: u64) -> io::Result<Arc<Self>> {
        let (log, payloads) = WriteAheadLog::open(directory, name, salt)?;
        let mut state = State::default();
        for mut remaining in payloads.iter().map(Bytes::as_ref) {
            while !remaining.is_empty() {
                let (name, change) = BorshDeserialize::deserialize(&mut remaining)?;
                state.apply_change(name, change);
            }
        }
        Ok(Arc::new(Self { log: Mutex::new(log), state: Mutex::new(state) }))
    }

    pub fn list_files(&self) -> Vec<String> {
        self.state.lock().files.keys().cloned().collect()
    }

    /// Opens the file `name`, creating it if it is missing.
    pub fn open_file(self: &Arc<Self>, name: String) -> io::Result<Arc<dyn File>> {
        let mut state = self.state.lock();
        if !state.files.contains_key(&name) {
            state.record_change(&name, Change::SetLength(0))?;
        }
        Ok(Arc::new(MemoryFile { directory: self.clone(), contents: state.files[&name].clone(), name }))
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        self.state.lock().record_change(name, Change::Remove)
    }

    /// Returns whether a sync has begun since the previous call.
    pub fn take_recent_sync(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_recent_sync)
    }

    /// Makes every change durable. It blocks on the disk.
    pub fn sync(&self) -> io::Result<()> {
        let mut log = self.log.lock();
        let mut state = self.state.lock();
        state.has_recent_sync = true;
        let state_bytes = state.files.values().map(|contents| contents.lock().len() as u64).sum();
        let image = log.needs_image(state_bytes).then(|| state.encode_image()).transpose()?;
        let changes = std::mem::take(&mut state.unsynced_changes);
        drop(state);
        match image {
            Some(image) => log.write_image(&image),
            None if changes.is_empty() => Ok(()),
            None => log.append_record(&changes),
        }
    }
}

struct MemoryFile {
    directory: Arc<MemoryDirectory>,
    name: String,
    contents: Contents,
}

impl MemoryFile {
    fn record_change(&self, change: Change) -> io::Result<()> {
        let mut state = self.directory.state.lock();
        if !state.files.get(&self.name).is_some_and(|contents| Arc::ptr_eq(contents, &self.contents)) {
            return Err(io::Error::new(io::ErrorKind::NotFound, format!("file {} has been removed", self.name)));
        }
        state.record_change(&self.name, change)
    }
}

impl File for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.contents.lock().len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let contents = self.contents.lock();
        let bytes = contents.get(offset as usize..).and_then(|rest| rest.get(..length));
        bytes.map(Bytes::copy_from_slice).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.record_change(Change::Write { offset, bytes: bytes.to_vec() })
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.record_change(Change::SetLength(length))
    }

    fn sync(&self) -> io::Result<()> {
        self.directory.sync()
    }
}
