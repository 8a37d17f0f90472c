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

use crate::Config;
use crate::batch_store::{decode_stored, encode_stored};
use crate::corruption::{Corruption, count_corrupt_read};
use crate::older_snapshots::OlderSnapshots;

/// Lists the chain and the signer of each descriptor.
const MANIFEST_NAME: &str = "descriptors.v1";
/// A snapshot may have twice the chunks of a correct verifier's, and this many more. They exceed the changes that start
/// an upload.
pub const EXTRA_CHUNK_COUNT: u64 = 96;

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

/// Returns how many chunks a snapshot may have beside the `descriptors` of the verifiers of `spec`.
pub fn find_max_chunk_count<'a>(
    spec: &ChainSpec,
    descriptors: impl IntoIterator<Item = &'a Signed<SnapshotDescriptor>>,
) -> u64 {
    let chunk_count = find_threshold_value(spec, descriptors, |descriptor| descriptor.chunk_hashes.len() as u64);
    2 * chunk_count.unwrap_or(0) + EXTRA_CHUNK_COUNT
}

/// Returns how many files the chunks of `descriptor` take.
pub fn count_distinct_chunks(descriptor: &SnapshotDescriptor) -> u64 {
    BTreeSet::from_iter(&descriptor.chunk_hashes).len() as u64
}

/// At most one descriptor for each chain and signer.
type Descriptors = BTreeMap<ChainId, BTreeMap<NodeId, Signed<SnapshotDescriptor>>>;

/// When an offer whose chunks are all stored replaces its signer's previous snapshot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Acceptance {
    Immediate,
    /// Once every verifier has a snapshot of the same block, so that one key that is not stolen suffices.
    Unanimous,
}

pub(crate) struct SnapshotStore {
    directory: Directory,
    pub older: OlderSnapshots,
    complete: Mutex<Descriptors>,
    /// Each verifier's upload that has not taken effect. The lock also serializes all changes to the files.
    offered: Mutex<Descriptors>,
    /// Each verifier's last offer, even if it was refused for its size.
    proposed: Mutex<Descriptors>,
    /// The base height at which a signer was first seen not to be a verifier.
    retirement_heights: Mutex<BTreeMap<(ChainId, NodeId), Height>>,
}

impl SnapshotStore {
    /// Loads the descriptors. A corrupt one counts as absent, so that repair copies it from the rest of the group.
    pub fn open(directory: Directory, network_id: NetworkId, config: Config, block_time_ms: u64) -> io::Result<Self> {
        let (complete, offered, proposed, retirement_heights) = Default::default();
        let older = OlderSnapshots::open(directory.clone(), network_id, config, block_time_ms)?;
        let store = Self { directory, older, complete, offered, proposed, retirement_heights };
        for name in store.directory.list_files()? {
            if let Some(descriptor) = read_descriptor(&store.directory, &name, network_id)? {
                store.insert_complete(descriptor);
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

    /// Returns the highest position that a stored snapshot of a former verifier claims. Other members may have pruned up
    /// to it, but it permits no deletion.
    pub fn get_former_coverage(&self, spec: &ChainSpec) -> Coverage {
        let mut coverage = Coverage::default();
        for Signed { value, signature } in self.complete.lock().get(&spec.id).into_iter().flat_map(BTreeMap::values) {
            if !spec.verifiers.contains(&signature.signer) {
                coverage.base_height = coverage.base_height.max(value.base_height);
                coverage.block_number = coverage.block_number.max(value.block_number);
            }
        }
        coverage
    }

    /// Records the size of a verifier's offer, and returns how many distinct chunks it may have.
    pub fn record_offer_size(&self, spec: &ChainSpec, descriptor: &Signed<SnapshotDescriptor>) -> u64 {
        let (stored, mut proposed) = (self.list_descriptors(spec.id), self.proposed.lock());
        let proposed = proposed.entry(spec.id).or_default();
        proposed.retain(|signer, _| spec.verifiers.contains(signer));
        proposed.insert(descriptor.signature.signer, descriptor.clone());
        find_max_chunk_count(spec, stored.iter().chain(proposed.values()))
    }

    /// Returns the missing chunks of an authenticated `descriptor` of the chain `spec`. With none missing, it stores
    /// the descriptor as `acceptance` permits. `head_height` is that at which `spec` is valid, if it is known.
    pub fn offer_snapshot(
        &self,
        spec: &ChainSpec,
        descriptor: Signed<SnapshotDescriptor>,
        acceptance: Acceptance,
        head_height: Option<Height>,
    ) -> io::Result<Vec<Hash>> {
        let (chain, signer, block_number) = (spec.id, descriptor.signature.signer, descriptor.value.block_number);
        let mut offered = self.offered.lock();
        if self.is_superseded(&descriptor) {
            return Ok(Vec::new());
        }
        head_height.map(|height| self.older.remove_unselected(chain, height)).transpose()?;
        let chunk_directory = self.open_chunk_directory(chain)?;
        let mut stored = self.list_stored_chunks(chain)?;
        let missing: Vec<_> =
            descriptor.value.chunk_hashes.iter().copied().filter(|hash| !stored.contains(hash)).collect();
        let offers = offered.entry(chain).or_default();
        offers.insert(signer, descriptor.clone());
        if missing.is_empty() {
            let accepted = match acceptance {
                Acceptance::Immediate => vec![descriptor],
                Acceptance::Unanimous => self.list_unanimous_offers(spec, block_number, offers, &stored),
            };
            let previous_keys = self.list_descriptor_keys();
            for descriptor in accepted {
                let signer = descriptor.signature.signer;
                // After an outage and a raise of the retention, the replaced snapshot is the only start before this one.
                let replaced = self.list_descriptors(chain).into_iter().find(|held| held.signature.signer == signer);
                let (head_height, mut readded_height) = (head_height.unwrap_or(0), None);
                if let Some(replaced) = replaced
                    && self.older.add_descriptor(&replaced, head_height, None)?
                {
                    readded_height = Some(replaced.value.base_height);
                }
                // The validators prune past an idle rollup's snapshot, so that one must not exclude this one.
                self.older.add_descriptor(&descriptor, head_height, readded_height)?;
                self.directory.write_file(&format_descriptor_name(chain, signer), &encode_stored(&descriptor))?;
                self.insert_complete(descriptor);
                offers.remove(&signer);
            }
            offers.retain(|signer, _| spec.verifiers.contains(signer));
            for descriptor in self.list_descriptors(chain) {
                if self.is_obsolete(spec, &descriptor, head_height) {
                    self.directory.remove_file(&format_descriptor_name(chain, descriptor.signature.signer))?;
                    self.complete.lock().entry(chain).or_default().remove(&descriptor.signature.signer);
                }
            }
            let keys = self.list_descriptor_keys();
            if keys != previous_keys {
                self.directory.write_manifest(MANIFEST_NAME, &keys)?;
            }
        }

        let complete = [self.list_descriptors(chain), self.older.list_descriptors(chain)].concat();
        for hash in complete.iter().chain(offers.values()).flat_map(|descriptor| &descriptor.value.chunk_hashes) {
            stored.remove(hash);
        }
        stored.iter().try_for_each(|unreferenced| chunk_directory.remove_file(&unreferenced.to_string()))?;
        Ok(missing)
    }

    /// Returns the `offers` of `block_number` whose chunks are all `stored`, if every verifier has such an offer or
    /// already has a snapshot of that block.
    fn list_unanimous_offers(
        &self,
        spec: &ChainSpec,
        block_number: u64,
        offers: &BTreeMap<NodeId, Signed<SnapshotDescriptor>>,
        stored: &BTreeSet<Hash>,
    ) -> Vec<Signed<SnapshotDescriptor>> {
        let is_uploaded = |descriptor: &&Signed<SnapshotDescriptor>| {
            descriptor.value.block_number == block_number
                && descriptor.value.chunk_hashes.iter().all(|hash| stored.contains(hash))
        };
        let (held, mut accepted) = (self.list_descriptors(spec.id), Vec::new());
        for verifier in &spec.verifiers {
            if !held.iter().filter(is_uploaded).any(|descriptor| descriptor.signature.signer == *verifier) {
                let Some(offer) = offers.get(verifier).filter(is_uploaded) else { return Vec::new() };
                accepted.push(offer.clone());
            }
        }
        accepted
    }

    /// Returns whether `descriptor` is of a former verifier, and the current ones' snapshots cover either its position or
    /// all inputs up to its signer's removal. Only the latter ends a false position.
    pub fn is_obsolete(
        &self,
        spec: &ChainSpec,
        Signed { value, signature }: &Signed<SnapshotDescriptor>,
        head_height: Option<Height>,
    ) -> bool {
        let (key, coverage) = ((spec.id, signature.signer), self.get_coverage(spec));
        let mut heights = self.retirement_heights.lock();
        if spec.verifiers.contains(&signature.signer) {
            heights.remove(&key);
            return false;
        }
        let retirement_height = head_height.map(|height| *heights.entry(key).or_insert(height));
        (value.block_number <= coverage.block_number && value.base_height <= coverage.base_height)
            || retirement_height.is_some_and(|height| height <= coverage.base_height)
    }

    /// Stores a chunk of the snapshot that `signer` has offered.
    pub fn write_chunk(&self, chain: ChainId, signer: NodeId, chunk: &[u8]) -> io::Result<()> {
        let hash = SnapshotDescriptor::hash_chunk(chunk);
        let offered = self.offered.lock();
        if !offered
            .get(&chain)
            .and_then(|offers| offers.get(&signer))
            .is_some_and(|offer| offer.value.chunk_hashes.contains(&hash))
        {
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

/// Returns the descriptor in the file `name`, unless it is corrupt.
pub(crate) fn read_descriptor(
    directory: &Directory,
    name: &str,
    network_id: NetworkId,
) -> io::Result<Option<Signed<SnapshotDescriptor>>> {
    match decode_stored::<Signed<SnapshotDescriptor>>(&read_intact_file(directory, name)?.unwrap_or_default()) {
        Ok(descriptor) if descriptor.verify(&network_id).is_ok() => Ok(Some(descriptor)),
        _ => {
            warn!(name, "ignoring a corrupt snapshot descriptor");
            count_corrupt_read();
            Ok(None)
        }
    }
}

/// A file that the device cannot read counts as absent.
fn read_intact_file(directory: &Directory, name: &str) -> io::Result<Option<Vec<u8>>> {
    match directory.read_file(name) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result,
    }
}
