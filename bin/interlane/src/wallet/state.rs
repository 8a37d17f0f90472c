//! What the wallet commands keep between runs: the payments in flight, and the latencies of endpoints.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use interlane_client::{Client, LatencySample, SignedTransaction};
use interlane_primitives::{AssetSpec, Hash, NetworkId};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::output::print_diagnostic;

const RECORD_VERSION: u32 = 1;
const RECORD_EXTENSION: &str = "json";
/// Of an empty file beside a record, which `cancel` creates.
const CANCELLATION_EXTENSION: &str = "cancelled";
const LATENCY_FILE_NAME: &str = "latencies.v1.json";

/// What a command has asked for.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RecordedRequest {
    /// Equal for commands that ask for the same payment.
    pub request_hash: Hash,
    pub description: String,
    /// Lets a repeated command resolve its symbol without the ledger. Earlier releases did not record it.
    pub asset: Option<AssetSpec>,
}

/// A payment whose outcome the user has not been shown.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PaymentRecord {
    version: u32,
    network_id: NetworkId,
    #[serde(flatten)]
    pub request: RecordedRequest,
    pub signed_at_ms: u64,
    pub transaction: SignedTransaction,
    /// The payment's earlier transactions, which lost their nonces.
    #[serde(default)]
    replaced_hashes: Vec<Hash>,
    #[serde(skip)]
    pub holder: Option<Holder>,
}

impl PaymentRecord {
    /// Returns whether a command has printed `hash` for this payment.
    pub fn has_hash(&self, hash: Hash) -> bool {
        self.transaction.hash == hash || self.replaced_hashes.contains(&hash)
    }
}

/// The running command whose exit 0 will stand for a payment. `resume`, `cancel` and `status` hold no record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holder {
    /// The command that signed it, with an exclusive lock on the record's file.
    Signer,
    /// A repetition of that command, with a shared lock.
    Repetition,
}

/// A record's file, locked for as long as this process follows the payment. Dropping it keeps the file.
pub struct LockedRecord {
    pub record: PaymentRecord,
    _lock: File,
}

/// The payment records of one network. It locks their directory until it is dropped, so never keep it across a wait.
pub struct PaymentStore {
    network_id: NetworkId,
    path: PathBuf,
    directory: File,
}

impl PaymentStore {
    pub fn open(client: &Client) -> Result<Self> {
        let path = get_state_directory()?.join("payments");
        let lock_directory = || -> io::Result<File> {
            create_private_directory(&path)?;
            let directory = File::open(&path)?;
            directory.lock()?;
            Ok(directory)
        };
        let directory = lock_directory().with_context(|| {
            format!("cannot open the payment records in {}, which XDG_STATE_HOME selects", path.display())
        })?;
        Ok(Self { network_id: client.network().genesis.compute_network_id(), path, directory })
    }

    /// Writes a record that survives a power loss. It takes the place of `replaced`, whose transaction can never
    /// execute, unless a `cancel` command has been run for that.
    pub fn create_record(
        &self,
        request: RecordedRequest,
        transaction: SignedTransaction,
        replaced: Option<&PaymentRecord>,
    ) -> Result<LockedRecord> {
        let mut replaced_hashes = Vec::new();
        if let Some(replaced) = replaced {
            let hash = replaced.transaction.hash;
            ensure!(!self.get_path(hash, CANCELLATION_EXTENSION).try_exists()?, "payment {hash} was cancelled");
            self.delete_files(hash)?;
            replaced_hashes = [&replaced.replaced_hashes[..], &[hash]].concat();
        }
        let path = self.get_path(transaction.hash, RECORD_EXTENSION);
        let record = PaymentRecord {
            version: RECORD_VERSION,
            network_id: self.network_id,
            request,
            signed_at_ms: interlane_launcher::get_unix_time_ms(),
            transaction,
            replaced_hashes,
            holder: Some(Holder::Signer),
        };
        let write_file = || -> io::Result<File> {
            let file = write_temporary_file(&self.path, &record)?;
            file.as_file().lock()?;
            file.as_file().sync_all()?;
            let file = file.persist(&path)?;
            self.directory.sync_all()?;
            Ok(file)
        };
        let lock = write_file().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(LockedRecord { record, _lock: lock })
    }

    /// Returns the records, oldest first, and an error for each file that cannot be read.
    pub fn list_records(&self) -> Result<(Vec<PaymentRecord>, Vec<anyhow::Error>)> {
        let (mut records, mut errors) = (Vec::new(), Vec::new());
        for entry in self.path.read_dir()? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == RECORD_EXTENSION) {
                match read_record(&path) {
                    Ok(record) => records.extend((record.network_id == self.network_id).then_some(record)),
                    Err(error) => errors.push(error.context(format!("cannot read {}", path.display()))),
                }
            }
        }
        records.sort_by_key(|record| record.signed_at_ms);
        Ok((records, errors))
    }

    /// Makes this command the [`Holder::Repetition`] of `record`, which has no holder.
    pub fn lock_record(&self, record: PaymentRecord) -> Result<LockedRecord> {
        let file = File::open(self.get_path(record.transaction.hash, RECORD_EXTENSION))?;
        file.lock_shared()?;
        Ok(LockedRecord { record, _lock: file })
    }

    /// Keeps the command that follows the transaction with `hash` from signing its payment again.
    pub fn record_cancellation(&self, hash: Hash) -> Result<()> {
        let path = self.get_path(hash, CANCELLATION_EXTENSION);
        File::create(&path).map(drop).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Deletes the record of the transaction with `hash`, unless a running command holds it.
    pub fn delete_record(&self, hash: Hash) -> Result<()> {
        match File::open(self.get_path(hash, RECORD_EXTENSION)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            file => find_holder(&file?)?.map_or_else(|| self.delete_files(hash), |_| Ok(())),
        }
    }

    /// The deletion is synced, because a record that reappeared would make the next equal command pay nothing.
    fn delete_files(&self, hash: Hash) -> Result<()> {
        for path in [RECORD_EXTENSION, CANCELLATION_EXTENSION].map(|extension| self.get_path(hash, extension)) {
            if path.try_exists()? {
                std::fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(self.directory.sync_all()?)
    }

    fn get_path(&self, hash: Hash, extension: &str) -> PathBuf {
        self.path.join(format!("{hash}.{extension}"))
    }
}

/// Returns the readable records and warns of the others. This suffices for a command that signs no new payment.
pub fn list_readable_records(store: &Result<PaymentStore>) -> Vec<PaymentRecord> {
    let print_warning = |error: &anyhow::Error| print_diagnostic(format!("warning: {error:#}"));
    let store = store.as_ref().map_err(print_warning).ok();
    let (records, errors) =
        store.and_then(|store| store.list_records().inspect_err(print_warning).ok()).unwrap_or_default();
    errors.iter().for_each(print_warning);
    records
}

fn read_record(path: &Path) -> Result<PaymentRecord> {
    let file = File::open(path)?;
    let record: PaymentRecord = serde_json::from_reader(io::BufReader::new(&file))?;
    ensure!(record.version == RECORD_VERSION, "version {}, expected {RECORD_VERSION}", record.version);
    let SignedTransaction { chain, first_block, ref raw, .. } = record.transaction;
    let decoded = SignedTransaction { first_block, ..SignedTransaction::decode(chain, raw.clone())? };
    ensure!(decoded == record.transaction, "the signed bytes do not match the hash, sender and nonce");
    Ok(PaymentRecord { holder: find_holder(&file)?, ..record })
}

/// The caller holds the directory's lock, without which a concurrent call would look like a holder.
fn find_holder(file: &File) -> io::Result<Option<Holder>> {
    let is_acquired = |result| match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    };
    if is_acquired(file.try_lock())? {
        return Ok(None);
    }
    Ok(Some(if is_acquired(file.try_lock_shared())? { Holder::Repetition } else { Holder::Signer }))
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

fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Only the owner can read the file, and `directory` if this creates it.
fn write_temporary_file(directory: &Path, value: &impl Serialize) -> io::Result<NamedTempFile> {
    create_private_directory(directory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(&serde_json::to_vec(value)?)?;
    Ok(file)
}
