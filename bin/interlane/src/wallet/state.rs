//! What the wallet commands keep between runs: the payments in flight, and the latencies of endpoints.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use interlane_client::{Client, LatencySample, SignedTransaction};
use interlane_primitives::{Hash, NetworkId};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::output::print_diagnostic;

const RECORD_VERSION: u32 = 1;
const LATENCY_FILE_NAME: &str = "latencies.v1.json";

/// A payment whose outcome the user has not been shown.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PaymentRecord {
    version: u32,
    network_id: NetworkId,
    /// Equal for commands that ask for the same payment.
    pub request_hash: Hash,
    pub description: String,
    pub signed_at_ms: u64,
    pub transaction: SignedTransaction,
}

/// A record's file, locked for as long as this process follows the payment. Dropping it keeps the file.
pub struct LockedRecord {
    pub record: PaymentRecord,
    path: PathBuf,
    _lock: File,
}

impl LockedRecord {
    /// Deletes the record, once its outcome has been shown.
    pub fn delete(self) {
        if let Err(error) = std::fs::remove_file(&self.path) {
            print_diagnostic(format!("warning: cannot delete {}: {error}", self.path.display()));
        }
    }
}

/// The payment records of one network.
pub struct PaymentStore {
    network_id: NetworkId,
}

impl PaymentStore {
    pub fn new(client: &Client) -> Self {
        Self { network_id: client.network().genesis.compute_network_id() }
    }

    /// Writes a record that survives a power loss.
    pub fn create_record(
        &self,
        request_hash: Hash,
        description: String,
        transaction: SignedTransaction,
    ) -> Result<LockedRecord> {
        let (network_id, signed_at_ms) = (self.network_id, interlane_node::get_unix_time_ms());
        let directory = get_state_directory()?.join("payments");
        let path = directory.join(format!("{}.json", transaction.hash));
        let record =
            PaymentRecord { version: RECORD_VERSION, network_id, request_hash, description, signed_at_ms, transaction };
        let write_file = || -> io::Result<File> {
            let file = write_temporary_file(&directory, &record)?;
            file.as_file().lock()?;
            file.as_file().sync_all()?;
            let file = file.persist(&path)?;
            File::open(&directory)?.sync_all()?;
            Ok(file)
        };
        let lock = write_file().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(LockedRecord { record, path, _lock: lock })
    }

    /// Locks one record that `is_selected` accepts, and lists the others. It skips those of running commands.
    pub fn select_record(
        &self,
        is_selected: impl Fn(&PaymentRecord) -> bool,
    ) -> (Option<LockedRecord>, Vec<PaymentRecord>) {
        let (mut selected, mut others) = (None, Vec::new());
        let mut scan_directory = || -> Result<()> {
            let directory = get_state_directory()?.join("payments");
            if !directory.exists() {
                return Ok(());
            }
            // Without it, a concurrent scan's brief lock on a record would look like a running command.
            let directory_lock = File::open(&directory)?;
            directory_lock.lock()?;
            for entry in directory.read_dir()? {
                let path = entry?.path();
                match self.lock_record(&path) {
                    Ok(None) => {}
                    Ok(Some(locked)) if selected.is_none() && is_selected(&locked.record) => selected = Some(locked),
                    Ok(Some(locked)) => others.push(locked.record),
                    Err(error) => print_diagnostic(format!("warning: cannot read {}: {error}", path.display())),
                }
            }
            Ok(())
        };
        if let Err(error) = scan_directory() {
            print_diagnostic(format!("warning: cannot list the unresolved payments: {error:#}"));
        }
        others.sort_by_key(|record| record.signed_at_ms);
        (selected, others)
    }

    /// Deletes the record of the transaction with `hash`, unless a running command holds it.
    pub fn delete_record(&self, hash: Hash) {
        if let (Some(locked), _) = self.select_record(|record| record.transaction.hash == hash) {
            locked.delete();
        }
    }

    /// Returns `None` unless `path` is a record of this network that no running command holds.
    fn lock_record(&self, path: &Path) -> Result<Option<LockedRecord>> {
        let file = match File::open(path) {
            _ if path.extension().is_none_or(|extension| extension != "json") => return Ok(None),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match file.try_lock() {
            Err(std::fs::TryLockError::WouldBlock) => return Ok(None),
            result => result?,
        }
        // A command deletes its record before it releases the lock.
        if !path.exists() {
            return Ok(None);
        }
        let record: PaymentRecord = serde_json::from_reader(io::BufReader::new(&file))?;
        ensure!(record.version == RECORD_VERSION, "version {}, expected {RECORD_VERSION}", record.version);
        let SignedTransaction { chain, first_block, ref raw, .. } = record.transaction;
        let decoded = SignedTransaction { first_block, ..SignedTransaction::decode(chain, raw.clone())? };
        ensure!(decoded == record.transaction, "the signed bytes do not match the hash, sender and nonce");
        Ok((record.network_id == self.network_id).then(|| LockedRecord { record, path: path.into(), _lock: file }))
    }
}

/// A client that starts from the latencies of earlier commands, and stores its own when it is dropped.
pub struct PersistentClient(Client);

impl PersistentClient {
    pub fn new(client: Client) -> Self {
        client.import_latencies(&read_latencies().unwrap_or_default());
        Self(client)
    }

    fn write_latencies(&self) -> Result<()> {
        let (directory, mut samples) = (get_state_directory()?, read_latencies().unwrap_or_default());
        samples.extend(self.0.export_latencies());
        samples.retain(|_, sample| sample.is_current());
        write_temporary_file(&directory, &samples)?.persist(directory.join(LATENCY_FILE_NAME))?;
        Ok(())
    }
}

impl std::ops::Deref for PersistentClient {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.0
    }
}

impl Drop for PersistentClient {
    fn drop(&mut self) {
        // Without the file, the next command only measures again.
        let _ = self.write_latencies();
    }
}

fn read_latencies() -> Result<BTreeMap<Hash, LatencySample>> {
    Ok(serde_json::from_slice(&std::fs::read(get_state_directory()?.join(LATENCY_FILE_NAME))?)?)
}

/// Follows the XDG base directory specification.
fn get_state_directory() -> Result<PathBuf> {
    let configured = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let parent = configured.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    Ok(parent.context("neither XDG_STATE_HOME nor HOME is set")?.join("interlane"))
}

/// Only the owner can read the file, and `directory` if this creates it.
fn write_temporary_file(directory: &Path, value: &impl Serialize) -> io::Result<NamedTempFile> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(&serde_json::to_vec(value)?)?;
    Ok(file)
}
