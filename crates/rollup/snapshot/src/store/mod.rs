//! A storage node's snapshots. It verifies each part without executing anything, and stores whatever they share once.

mod chain;
mod codes;
mod consumption;
mod files;
mod pull;
mod transfer;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use interlane_network::Network;
use interlane_primitives::{Bytes, ChainId, Hash, Height, NodeId, SnapshotId};
use interlane_runtime::{Directory, Scan};
use interlane_wire::RequestError;
use interlane_wire::snapshot::{GetManifest, GetSnapshotPart, ManifestResponse, ManifestSelector};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::chain::ChainSnapshots;
use self::consumption::Consumers;
pub use self::pull::{ChainTarget, Target};
use crate::sources::Pacer;
use crate::{MAX_CHUNK_ENTRIES, SnapshotError, SnapshotProvider};

/// It has a subdirectory for each chain.
const DIRECTORY_NAME: &str = "certified-snapshots";
/// Lists those subdirectories, so that a start needs no registry.
const CHAINS_MANIFEST_NAME: &str = "chains.v1";
/// Of all chains together. Each takes a core, and about 40 MB.
const MAX_CONCURRENT_CHUNKS: usize = 6;

/// The settings of a [`SnapshotStore`].
#[derive(Clone, Copy, Debug)]
pub struct StoreConfig {
    /// It determines the manifests' hashes, so all nodes of a network must agree on it.
    pub max_chunk_entries: usize,
    /// The rate of all transfers to this node together.
    pub bytes_per_second: u64,
}

impl Default for StoreConfig {
    fn default() -> Self {
        // An unpaced transfer fills the link that votes and batches also use (`journal/decisions/retention.md`).
        Self { max_chunk_entries: MAX_CHUNK_ENTRIES, bytes_per_second: 25_000_000 }
    }
}

/// The snapshots of all chains of a storage node. It has no task of its own.
pub struct SnapshotStore {
    network: Network,
    directory: Directory,
    max_chunk_entries: usize,
    chains: Mutex<BTreeMap<ChainId, Arc<ChainSnapshots>>>,
    /// Held while a chain is added.
    creation_lock: tokio::sync::Mutex<()>,
    consumers: Consumers,
    pacer: Arc<Pacer>,
    chunk_permits: Arc<Semaphore>,
}

fn open_chain(network: &Network, directory: &Directory, chain: ChainId) -> io::Result<Arc<ChainSnapshots>> {
    let keyspace = network.runtime().open_store()?.open_keyspace(codes::KEYSPACE_NAME)?;
    Ok(Arc::new(ChainSnapshots::open(
        directory.open_subdirectory(&chain.to_string())?,
        keyspace,
        network.network_id(),
        chain,
    )?))
}

impl SnapshotStore {
    /// Opens the store in the data directory. It reads the manifests, and no content.
    pub fn open(network: &Network, config: StoreConfig) -> io::Result<Self> {
        let directory = network.runtime().open_directory(DIRECTORY_NAME)?.without_damage_reports();
        let ids: Vec<ChainId> = directory.read_manifest(CHAINS_MANIFEST_NAME)?.unwrap_or_default();
        let chains = ids.into_iter().map(|chain| Ok((chain, open_chain(network, &directory, chain)?)));
        Ok(Self {
            network: network.clone(),
            chains: Mutex::new(chains.collect::<io::Result<_>>()?),
            directory,
            max_chunk_entries: config.max_chunk_entries,
            creation_lock: Default::default(),
            consumers: Consumers::default(),
            pacer: Arc::new(Pacer::new(network.runtime(), config.bytes_per_second)),
            chunk_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CHUNKS)),
        })
    }

    fn find_chain(&self, chain: ChainId) -> Option<Arc<ChainSnapshots>> {
        self.chains.lock().get(&chain).cloned()
    }

    async fn open_chain(&self, chain: ChainId) -> io::Result<Arc<ChainSnapshots>> {
        let _guard = self.creation_lock.lock().await;
        if let Some(snapshots) = self.find_chain(chain) {
            return Ok(snapshots);
        }
        let (network, directory, ids) =
            (self.network.clone(), self.directory.clone(), [self.list_chains(), vec![chain]].concat());
        let open = move || {
            directory.write_manifest(CHAINS_MANIFEST_NAME, &ids).and_then(|()| open_chain(&network, &directory, chain))
        };
        let snapshots = self.network.runtime().run_blocking(open).await?;
        self.chains.lock().insert(chain, snapshots.clone());
        Ok(snapshots)
    }

    /// Returns the chains that have, or have had, a snapshot here.
    pub fn list_chains(&self) -> Vec<ChainId> {
        self.chains.lock().keys().copied().collect()
    }

    /// Returns whether all of the snapshot `id` of `chain` is durable, and none of it is known to be damaged.
    pub fn holds_snapshot(&self, chain: ChainId, id: &SnapshotId) -> bool {
        self.find_chain(chain).is_some_and(|snapshots| snapshots.holds_snapshot(id))
    }

    /// Returns the held snapshots of `chain` for which the node may signal, oldest first.
    pub fn list_snapshots(&self, chain: ChainId) -> Vec<SnapshotId> {
        self.find_chain(chain).map(|snapshots| snapshots.list_offered()).unwrap_or_default()
    }

    /// Returns the size of the files of all snapshots, without their code.
    pub fn count_bytes(&self) -> u64 {
        self.chains.lock().values().map(|snapshots| snapshots.files.count_bytes()).sum()
    }

    /// Deletes the snapshots of `chain` that are not among `certified`, and cannot join it. It does nothing during a transfer of
    /// that chain.
    ///
    /// Of those that await a certificate it keeps the newest few. Each other one leaves [`Self::list_snapshots`], and stays until
    /// its signals have expired. No signal so far names a height above `signal_height`, and one below `min_signal_height` can add
    /// nothing to `certified`.
    pub async fn retain_snapshots(
        &self,
        chain: ChainId,
        certified: &[SnapshotId],
        signal_height: Height,
        min_signal_height: Height,
    ) -> io::Result<()> {
        let Some(snapshots) = self.find_chain(chain) else { return Ok(()) };
        let Ok(guard) = snapshots.write_lock.clone().try_lock_owned() else { return Ok(()) };
        let obsolete =
            snapshots.list_obsolete(certified, signal_height, min_signal_height, self.network.runtime().now());
        if obsolete.is_empty() {
            return Ok(());
        }
        self.network.runtime().run_blocking(move || snapshots.delete_snapshots(&obsolete).map(|()| drop(guard))).await
    }

    /// Reads every file in turn, forever. A snapshot with a damaged one is no longer held, until it is copied again.
    pub async fn scan_files(&self, mut scan: Scan<(ChainId, Hash)>) {
        loop {
            let cursor = scan.wait_for_step().await;
            let find_next_file = |(&chain, snapshots): (&ChainId, &Arc<ChainSnapshots>)| {
                let last_hash = cursor.filter(|cursor| cursor.0 == chain).map_or(Hash::ZERO, |cursor| cursor.1);
                let hash = snapshots
                    .files
                    .find_next_hash(last_hash)
                    .filter(|_| cursor.is_none_or(|cursor| cursor.0 <= chain))?;
                Some((chain, hash, snapshots.clone()))
            };
            let Some((chain, hash, snapshots)) = self.chains.lock().iter().find_map(find_next_file) else {
                scan.record_step(0, None);
                continue;
            };
            let read_file = move || snapshots.files.read_file(hash).inspect_err(|_| snapshots.update_completeness());
            let content = self.network.runtime().run_blocking(read_file).await;
            scan.record_step(content.map_or(0, |content| content.len()), Some((chain, hash)));
        }
    }

    fn find_manifest(&self, GetManifest { chain, selector }: GetManifest) -> Option<ManifestResponse> {
        let is_selected = |id: &SnapshotId| match selector {
            ManifestSelector::NewestAbove(number) => id.block_number > number,
            ManifestSelector::Hash(hash) => id.manifest_hash == hash,
            ManifestSelector::Block(number) => id.block_number == number,
        };
        match (
            self.find_chain(chain).and_then(|snapshots| snapshots.select_snapshots(is_selected).into_iter().next()),
            selector,
        ) {
            (Some((held, _)), _) => Some(ManifestResponse {
                manifest: held.manifest.manifest().encode(),
                proof: Some(held.record.proof.clone()),
            }),
            (None, ManifestSelector::Block(number)) => {
                Some(ManifestResponse { manifest: self.consumers.find_manifest(chain, number)?, proof: None })
            }
            (None, _) => None,
        }
    }
}

impl SnapshotProvider for SnapshotStore {
    fn is_live(&self) -> bool {
        false
    }

    fn get_manifest(&self, _: NodeId, request: GetManifest) -> BoxFuture<'_, Result<ManifestResponse, RequestError>> {
        let message = format!("no stored snapshot of chain {} matches {:?}", request.chain, request.selector);
        std::future::ready(self.find_manifest(request).ok_or(RequestError::NotFound(message))).boxed()
    }

    fn read_part(
        &self,
        _: NodeId,
        &GetSnapshotPart { chain, block_number, ref part }: &GetSnapshotPart,
    ) -> Result<Bytes, SnapshotError> {
        let snapshots = self
            .find_chain(chain)
            .ok_or_else(|| RequestError::NotFound(format!("no snapshot of chain {chain} is stored")).into());
        let result = snapshots.and_then(|snapshots| {
            let result = snapshots.read_part(block_number, part, self.network.runtime().now());
            if matches!(result, Err(SnapshotError::Io(_))) {
                snapshots.update_completeness();
            }
            result
        });
        result.or_else(|error| self.consumers.find_part(chain, block_number, part).ok_or(error))
    }
}
