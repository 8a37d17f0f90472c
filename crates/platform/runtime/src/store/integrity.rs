//! Detects the losses that fjall accepts in silence.
//!
//! When it opens a database, fjall deletes a keyspace whose `current` file is missing, trusts a version file without
//! checking it, and truncates a journal at its first malformed entry. So the files are checked first, every batch
//! gets a number that is committed with it, and the newest synced number is kept outside the database.

use std::{
    collections::BTreeSet,
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use fjall::{KeyspaceCreateOptions, OwnedWriteBatch};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Damage, decode_with_checksum, encode_with_checksum, file_system::sync_parent};

/// The suffixes are the versions of the stored formats.
const KEYSPACE_NAME: &str = "integrity-v1";
const SYNC_MARK_FILE: &str = "synced-v1";
/// Precedes the id of a removed keyspace in the name of an empty file.
const REMOVAL_MARK_PREFIX: &str = "removed-keyspace-";
/// The number of the newest batch.
const LATEST_KEY: &[u8] = b"l";
/// A batch's number modulo [`RECORDED_BATCH_COUNT`] to that number.
const BATCH_PREFIX: &[u8] = b"b";
/// The name of a keyspace that must exist.
const KEYSPACE_PREFIX: &[u8] = b"k";
/// About as many of the smallest batches as the journals hold.
const RECORDED_BATCH_COUNT: u64 = 1 << 18;

/// Why a store cannot be used.
pub(super) enum OpenError {
    Engine(fjall::Error),
    Damaged(Damage),
}

impl<E: Into<fjall::Error>> From<E> for OpenError {
    fn from(error: E) -> Self {
        Self::Engine(error.into())
    }
}

fn describe_damage(path: PathBuf, cause: impl ToString) -> OpenError {
    OpenError::Damaged(Damage { path, cause: cause.to_string() })
}

fn read_required_file(path: PathBuf) -> Result<Vec<u8>, OpenError> {
    fs::read(&path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => describe_damage(path, "the file is missing"),
        _ => error.into(),
    })
}

/// Checks the files that describe the existing database at `path`, before fjall acts on them.
pub(super) fn check_files(path: &Path) -> Result<(), OpenError> {
    read_required_file(path.join("version"))?;
    // It holds no data, but fjall does not create it again.
    fs::File::options().append(true).create(true).open(path.join("lock"))?;
    // Keyspace 0 holds the names of the others.
    let mut ids = BTreeSet::from([0]);
    for entry in fs::read_dir(path.join("keyspaces"))? {
        ids.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    for &id in &ids {
        let directory = path.join(format!("keyspaces/{id}"));
        let current_path = directory.join("current");
        let has_tables = fs::read_dir(directory.join("tables")).is_ok_and(|mut tables| tables.next().is_some());
        // The creation of the newest keyspace may have been interrupted.
        if id > 0 && Some(&id) == ids.last() && !has_tables && !current_path.try_exists()? {
            continue;
        }
        // So may the deletion of a removed one, which fjall then finishes.
        if path.join(format!("{REMOVAL_MARK_PREFIX}{id}")).try_exists()? {
            continue;
        }
        let (version, checksum, _checksum_type): (u64, u128, u8) =
            borsh::from_slice(&read_required_file(current_path.clone())?)
                .map_err(|error| describe_damage(current_path, error))?;
        let version_path = directory.join(format!("v{version}"));
        if xxh3_128(&read_required_file(version_path.clone())?) != checksum {
            return Err(describe_damage(version_path, "its checksum differs from the one in the file `current`"));
        }
    }
    Ok(())
}

/// Durably records, in the database at `path`, that the files in `keyspace_path` may disappear.
pub(super) fn mark_removed(path: &Path, keyspace_path: &Path) -> io::Result<()> {
    let id = keyspace_path.file_name().unwrap_or_default().display();
    let mark_path = path.join(format!("{REMOVAL_MARK_PREFIX}{id}"));
    fs::File::create(&mark_path)?;
    sync_parent(&mark_path)
}

/// The numbers of the committed batches, and the names of the keyspaces.
pub(super) struct CommitRecord {
    keyspace: fjall::Keyspace,
    latest_number: AtomicU64,
    sync_mark: fs::File,
}

fn decode_number(value: &[u8]) -> u64 {
    value.try_into().map_or(0, u64::from_be_bytes)
}

impl CommitRecord {
    /// Checks that `engine`, which was opened at `path`, holds all that was synced. A store without a record gets one.
    pub fn open(engine: &fjall::Database, path: &Path) -> Result<Self, OpenError> {
        let mark_path = path.join(SYNC_MARK_FILE);
        let sync_mark = fs::File::options().write(true).create(true).truncate(false).open(&mark_path)?;
        let synced_number: u64 = decode_with_checksum(&fs::read(mark_path)?).unwrap_or(0);
        let keyspace = engine.keyspace(KEYSPACE_NAME, || {
            KeyspaceCreateOptions::default().max_memtable_size(super::MEMTABLE_SIZE_BYTES)
        })?;
        let latest_number = keyspace.get(LATEST_KEY)?.map_or(0, |value| decode_number(&value));
        if latest_number < synced_number {
            let cause = format!("the journal ends early: expected batch {synced_number}, actual {latest_number}");
            return Err(describe_damage(path.to_owned(), cause));
        }
        let (expected, mut actual) = (latest_number.min(RECORDED_BATCH_COUNT), 0);
        for entry in keyspace.prefix(BATCH_PREFIX) {
            let number = decode_number(&entry.value()?);
            if number > latest_number {
                let cause = format!("the journal is out of order: batch {number} precedes batch {latest_number}");
                return Err(describe_damage(path.to_owned(), cause));
            }
            actual += u64::from(number > latest_number - expected);
        }
        if actual != expected {
            let cause = format!("the journal has a gap: expected {expected} recent batches, actual {actual}");
            return Err(describe_damage(path.to_owned(), cause));
        }
        for entry in keyspace.prefix(KEYSPACE_PREFIX) {
            let name = String::from_utf8_lossy(&entry.key()?[KEYSPACE_PREFIX.len()..]).into_owned();
            if !engine.keyspace_exists(&name) {
                return Err(describe_damage(path.join("keyspaces"), format!("keyspace {name} is missing")));
            }
        }
        sync_mark.set_len(encode_with_checksum(&synced_number).len() as u64)?;
        Ok(Self { keyspace, latest_number: latest_number.into(), sync_mark })
    }

    /// Commits `batch` with the next number. The caller excludes other commits.
    pub fn commit_batch(&self, mut batch: OwnedWriteBatch) -> fjall::Result<()> {
        let number = self.get_latest_number() + 1;
        let key = [BATCH_PREFIX, &((number % RECORDED_BATCH_COUNT) as u32).to_be_bytes()].concat();
        batch.insert(&self.keyspace, key, number.to_be_bytes());
        batch.insert(&self.keyspace, LATEST_KEY, number.to_be_bytes());
        batch.commit().inspect(|()| self.latest_number.store(number, Ordering::SeqCst))
    }

    /// Records that the keyspace `name` exists. The caller excludes other commits.
    pub fn add_keyspace(&self, engine: &fjall::Database, name: &str) -> fjall::Result<()> {
        let (key, mut batch) = ([KEYSPACE_PREFIX, name.as_bytes()].concat(), engine.batch());
        if self.keyspace.contains_key(&key)? {
            return Ok(());
        }
        batch.insert(&self.keyspace, key, []);
        self.commit_batch(batch)
    }

    /// Records that the keyspace `name` need not exist. The caller excludes other commits.
    pub fn remove_keyspace(&self, engine: &fjall::Database, name: &str) -> fjall::Result<()> {
        let mut batch = engine.batch();
        batch.remove(&self.keyspace, [KEYSPACE_PREFIX, name.as_bytes()].concat());
        self.commit_batch(batch)
    }

    pub fn get_latest_number(&self) -> u64 {
        self.latest_number.load(Ordering::SeqCst)
    }

    /// Records that the batches up to `number` are durable. The mark is not synced, because an old one is still true.
    pub fn mark_synced(&self, number: u64) -> io::Result<()> {
        self.sync_mark.write_all_at(&encode_with_checksum(&number), 0)
    }
}
