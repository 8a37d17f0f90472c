//! The newest snapshot of each rollup from each of its verifiers. Methods that change or read files block on the disk.
//!
//! Chunks are files named by their chain and hash, so equal snapshots share them. A descriptor is written after all of
//! its chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use interlane_primitives::{ChainId, ChainSpec, Hash, Height, NetworkId, NodeId, Signed};
use interlane_runtime::Directory;
use interlane_wire::storage::SnapshotDescriptor;
use parking_lot::Mutex;
use tracing::warn;

use crate::batch_store::{decode_stored, encode_stored};
use crate::corruption::{Corruption, count_corrupt_read};

/// Lists the chain and the signer of each descriptor.
const MANIFEST_NAME: &str = "descriptors.v1";

/// A position up to which a correct snapshot replaces a rollup's input. The default is the genesis.
#[derive(Clone, Copy, Default)]
pub(crate) struct Coverage {
    pub base_height: Height,
    pub block_number: u64,
}

impl Coverage {
    /// Returns the highest height and block number that the `descriptors` of `threshold` verifiers reach. Each is ranked
    /// by itself, so that no verifier can lower one by overstating the other.
    pub fn from_descriptors(spec: &ChainSpec, descriptors: &[Signed<SnapshotDescriptor>]) -> Self {
        Self {
            base_height: find_threshold_value(spec, descriptors, |descriptor| descriptor.base_height).unwrap_or(0),
            block_number: find_threshold_value(spec, descriptors, |descriptor| descriptor.block_number).unwrap_or(0),
        }
    }
}

/// Returns the highest result of `get_value` that the `descriptors` of a threshold of the verifiers of `spec` reach, of
/// which at least one is correct. It is `None` if fewer verifiers have a descriptor.
pub fn find_threshold_value<'a>(
    spec: &ChainSpec,
    descriptors: impl IntoIterator<Item = &'a Signed<SnapshotDescriptor>>,
    get_value: fn(&SnapshotDescriptor) -> u64,
) -> Option<u64> {
    let mut maximums = BTreeMap::new();
    for Signed { value, signature } in
        descriptors.into_iter().filter(|descriptor| spec.verifiers.contains(&descriptor.signature.signer))
    {
        let maximum = maximums.entry(signature.signer).or_default();
        *maximum = get_value(value).max(*maximum);
    }
    let mut values = Vec::from_iter(maximums.into_values());
    values.sort_unstable();
    values.into_iter().nth_back(usize::from(spec.threshold) - 1)
}

pub(crate) struct SnapshotStore {
    directory: Directory,
    complete: Mutex<BTreeMap<ChainId, BTreeMap<NodeId, Signed<SnapshotDescriptor>>>>,
    /// The chunk hashes of each verifier's unfinished upload. The lock also serializes all changes to the files.
    offered: Mutex<BTreeMap<ChainId, BTreeMap<NodeId, Vec<Hash>>>>,
}

impl SnapshotStore {
    /// Loads the descriptors. A corrupt one counts as absent, so that repair copies it from the rest of the group.
    pub fn open(directory: Directory, network_id: NetworkId) -> io::Result<Self> {
        let store = Self { directory, complete: Mutex::default(), offered: Mutex::default() };
        for name in store.directory.list_files()? {
            match decode_stored::<Signed<SnapshotDescriptor>>(
                &read_intact_file(&store.directory, &name)?.unwrap_or_default(),
            ) {
                Ok(descriptor) if descriptor.verify(&network_id).is_ok() => store.insert_complete(descriptor),
                _ => {
                    warn!(name, "ignoring a corrupt snapshot descriptor");
                    count_corrupt_read();
                }
            }
        }
        Ok(store)
    }

    /// Returns the descriptors and chunks that were stored and no longer are.
    pub fn list_lost_files(&self) -> io::Result<BTreeSet<Corruption>> {
        let (held, mut lost) = (self.list_descriptor_keys(), BTreeSet::new());
        let listed: Option<BTreeSet<(ChainId, NodeId)>> = self.directory.read_manifest(MANIFEST_NAME)?;
        match listed {
            Some(listed) => lost.extend(listed.difference(&held).map(|&(chain, _)| Corruption::Descriptor(chain))),
            None => self.directory.write_manifest(MANIFEST_NAME, &held)?,
        }
        for chain in BTreeSet::from_iter(held.iter().map(|&(chain, _)| chain)) {
            let stored = self.list_stored_chunks(chain)?;
            let hashes = self.list_descriptors(chain).into_iter().flat_map(|descriptor| descriptor.value.chunk_hashes);
            lost.extend(hashes.filter(|hash| !stored.contains(hash)).map(|hash| Corruption::Chunk(chain, hash)));
        }
        Ok(lost)
    }

    fn list_descriptor_keys(&self) -> BTreeSet<(ChainId, NodeId)> {
        let complete = self.complete.lock();
        complete.iter().flat_map(|(&chain, signers)| signers.keys().map(move |&signer| (chain, signer))).collect()
    }

    fn list_stored_chunks(&self, chain: ChainId) -> io::Result<BTreeSet<Hash>> {
        Ok(self.open_chunk_directory(chain)?.list_files()?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// Returns whether a stored snapshot of `chain` has the chunk with `hash`.
    pub fn needs_chunk(&self, chain: ChainId, hash: Hash) -> bool {
        let complete = self.complete.lock();
        complete.get(&chain).into_iter().flat_map(BTreeMap::values).any(|held| held.value.chunk_hashes.contains(&hash))
    }

    fn insert_complete(&self, descriptor: Signed<SnapshotDescriptor>) {
        self.complete.lock().entry(descriptor.value.chain).or_default().insert(descriptor.signature.signer, descriptor);
    }

    fn open_chunk_directory(&self, chain: ChainId) -> io::Result<Directory> {
        self.directory.open_subdirectory(&chain.to_string())
    }

    pub fn list_descriptors(&self, chain: ChainId) -> Vec<Signed<SnapshotDescriptor>> {
        self.complete.lock().get(&chain).into_iter().flat_map(BTreeMap::values).cloned().collect()
    }

    /// Returns whether the store holds a snapshot from the same verifier that is at least as new as `descriptor`.
    pub fn is_superseded(&self, descriptor: &Signed<SnapshotDescriptor>) -> bool {
        let get_position = |descriptor: &SnapshotDescriptor| (descriptor.block_number, descriptor.base_height);
        let complete = self.complete.lock();
        let held = complete.get(&descriptor.value.chain).and_then(|signers| signers.get(&descriptor.signature.signer));
        held.is_some_and(|held| get_position(&held.value) >= get_position(&descriptor.value))
    }

    /// Returns the coverage of the stored snapshots of the chain `spec`.
    pub fn get_coverage(&self, spec: &ChainSpec) -> Coverage {
        Coverage::from_descriptors(spec, &self.list_descriptors(spec.id))
    }

    /// Returns the missing chunks of an authenticated `descriptor` of the chain `spec`. With none missing, it stores
    /// the descriptor.
    pub fn offer_snapshot(&self, spec: &ChainSpec, descriptor: Signed<SnapshotDescriptor>) -> io::Result<Vec<Hash>> {
        let (chain, signer) = (descriptor.value.chain, descriptor.signature.signer);
        let mut offered = self.offered.lock();
        if self.is_superseded(&descriptor) {
            return Ok(Vec::new());
        }
        let chunk_directory = self.open_chunk_directory(chain)?;
        let mut stored = self.list_stored_chunks(chain)?;
        let chunk_hashes = &descriptor.value.chunk_hashes;
        let missing: Vec<_> = chunk_hashes.iter().copied().filter(|hash| !stored.contains(hash)).collect();
        let offers = offered.entry(chain).or_default();
        offers.insert(signer, chunk_hashes.clone());
        if missing.is_empty() {
            self.directory.write_file(&format_descriptor_name(chain, signer), &encode_stored(&descriptor))?;
            let previous_keys = self.list_descriptor_keys();
            self.insert_complete(descriptor);
            offers.retain(|other, _| *other != signer && spec.verifiers.contains(other));
            self.remove_retired_descriptors(spec)?;
            let keys = self.list_descriptor_keys();
            if keys != previous_keys {
                self.directory.write_manifest(MANIFEST_NAME, &keys)?;
            }
        }

        let complete = self.list_descriptors(chain);
        for hash in complete.iter().map(|descriptor| &descriptor.value.chunk_hashes).chain(offers.values()).flatten() {
            stored.remove(hash);
        }
        stored.iter().try_for_each(|unreferenced| chunk_directory.remove_file(&unreferenced.to_string()))?;
        Ok(missing)
    }

    /// Removes the descriptors of former verifiers once the current ones cover their blocks.
    fn remove_retired_descriptors(&self, spec: &ChainSpec) -> io::Result<()> {
        let coverage = self.get_coverage(spec);
        for Signed { value, signature } in self.list_descriptors(spec.id) {
            let is_covered = value.block_number <= coverage.block_number && value.base_height <= coverage.base_height;
            if is_covered && !spec.verifiers.contains(&signature.signer) {
                self.directory.remove_file(&format_descriptor_name(spec.id, signature.signer))?;
                self.complete.lock().entry(spec.id).or_default().remove(&signature.signer);
            }
        }
        Ok(())
    }

    /// Stores a chunk of the snapshot that `signer` has offered.
    pub fn write_chunk(&self, chain: ChainId, signer: NodeId, chunk: &[u8]) -> io::Result<()> {
        let hash = SnapshotDescriptor::hash_chunk(chunk);
        let offered = self.offered.lock();
        if !offered.get(&chain).and_then(|offers| offers.get(&signer)).is_some_and(|hashes| hashes.contains(&hash)) {
            let message = format!("chunk {hash} is not in a snapshot of chain {chain} that {signer} has offered");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        self.open_chunk_directory(chain)?.write_file(&hash.to_string(), chunk)
    }

    /// Returns the chunk with `hash`. An altered file counts as absent. A needed chunk that is absent causes a call of
    /// `report_corruption`.
    pub fn read_chunk(
        &self,
        chain: ChainId,
        hash: Hash,
        report_corruption: impl FnOnce(),
    ) -> io::Result<Option<Vec<u8>>> {
        let chunk = read_intact_file(&self.open_chunk_directory(chain)?, &hash.to_string())?;
        let chunk = chunk.filter(|chunk| SnapshotDescriptor::hash_chunk(chunk) == hash);
        if chunk.is_none() && self.needs_chunk(chain, hash) {
            report_corruption();
        }
        Ok(chunk)
    }

    /// Overwrites the file of `chunk`. The next offer deletes it if no snapshot refers to it any more.
    pub fn replace_chunk(&self, chain: ChainId, chunk: &[u8]) -> io::Result<()> {
        self.open_chunk_directory(chain)?.write_file(&SnapshotDescriptor::hash_chunk(chunk).to_string(), chunk)
    }
}

fn format_descriptor_name(chain: ChainId, signer: NodeId) -> String {
    format!("{chain}-{signer}")
}

/// A file that the device cannot read counts as absent.
fn read_intact_file(directory: &Directory, name: &str) -> io::Result<Option<Vec<u8>>> {
    match directory.read_file(name) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result,
    }
}
