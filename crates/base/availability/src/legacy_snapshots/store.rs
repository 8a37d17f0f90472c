//! The files of the snapshots of earlier releases. Methods that change or read them block on the disk.
//!
//! Chunks are named by their chain and hash, so snapshots share them. A descriptor is written after all of its chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use interlane_primitives::{ChainId, ChainSpec, Hash, Height, NetworkId, NodeId, Signed};
use interlane_runtime::{Directory, Runtime};
use interlane_wire::storage::SnapshotDescriptor;
use parking_lot::Mutex;
use tracing::warn;

use crate::batch_store::{decode_stored, encode_stored};
use crate::corruption::{Corruption, count_corrupt_read};

const DIRECTORY_NAME: &str = "stored-snapshots";
/// Inside it, the descriptors of [`Series::Older`].
const OLDER_DIRECTORY_NAME: &str = "older";
/// Lists the chain and the signer of each newest descriptor.
const MANIFEST_NAME: &str = "descriptors.v1";
/// A snapshot may have twice the chunks of a correct verifier's, and this many more.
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
fn find_threshold_value<'a>(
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

/// Why an earlier release has kept a snapshot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Series {
    /// It is its verifier's last.
    Newest,
    /// It starts a replay of the retained history.
    Older,
}

/// By chain and series, and by the name of the file.
type Descriptors = BTreeMap<(ChainId, Series), BTreeMap<String, Signed<SnapshotDescriptor>>>;

pub(crate) struct LegacySnapshots {
    /// The parent of [`DIRECTORY_NAME`], which a network without such snapshots never creates.
    data_directory: Directory,
    descriptors: Mutex<Descriptors>,
}

fn format_file_name(series: Series, Signed { value, signature }: &Signed<SnapshotDescriptor>) -> String {
    match series {
        Series::Newest => format!("{}-{}", value.chain, signature.signer),
        Series::Older => format!("{}-{}-{}", value.chain, value.base_height, signature.signer),
    }
}

impl LegacySnapshots {
    /// Loads the descriptors, and returns what was stored and no longer is. A corrupt descriptor counts as absent, so that repair
    /// copies it from the rest of the group.
    pub fn open(runtime: &Runtime, network_id: NetworkId) -> io::Result<(Self, BTreeSet<Corruption>)> {
        let store = Self {
            data_directory: runtime.open_data_directory()?.without_damage_reports(),
            descriptors: Mutex::default(),
        };
        if !store.data_directory.contains_entry(DIRECTORY_NAME)? {
            return Ok((store, BTreeSet::new()));
        }
        let has_older = store.open_directory(Series::Newest)?.contains_entry(OLDER_DIRECTORY_NAME)?;
        for series in [Series::Newest].into_iter().chain(has_older.then_some(Series::Older)) {
            let directory = store.open_directory(series)?;
            for name in directory.list_files()? {
                match decode_stored::<Signed<SnapshotDescriptor>>(
                    &directory.read_replaceable_file(&name)?.unwrap_or_default(),
                ) {
                    Ok(descriptor) if descriptor.verify(&network_id).is_ok() => {
                        store.insert_descriptor(series, descriptor)
                    }
                    _ => {
                        warn!(name, "ignoring a corrupt snapshot descriptor");
                        count_corrupt_read();
                    }
                }
            }
        }
        store.list_lost_files().map(|lost| (store, lost))
    }

    fn open_directory(&self, series: Series) -> io::Result<Directory> {
        let directory = self.data_directory.open_subdirectory(DIRECTORY_NAME)?;
        if series == Series::Older { directory.open_subdirectory(OLDER_DIRECTORY_NAME) } else { Ok(directory) }
    }

    fn open_chunk_directory(&self, chain: ChainId) -> io::Result<Directory> {
        self.open_directory(Series::Newest)?.open_subdirectory(&chain.to_string())
    }

    fn insert_descriptor(&self, series: Series, descriptor: Signed<SnapshotDescriptor>) {
        let (key, name) = ((descriptor.value.chain, series), format_file_name(series, &descriptor));
        self.descriptors.lock().entry(key).or_default().insert(name, descriptor);
    }

    fn list_lost_files(&self) -> io::Result<BTreeSet<Corruption>> {
        let (held, directory, mut lost) = (self.list_signers(), self.open_directory(Series::Newest)?, BTreeSet::new());
        match directory.read_manifest::<BTreeSet<(ChainId, NodeId)>>(MANIFEST_NAME)? {
            Some(listed) => lost.extend(listed.difference(&held).map(|&(chain, _)| Corruption::Descriptor(chain))),
            None => directory.write_manifest(MANIFEST_NAME, &held)?,
        }
        for chain in BTreeSet::from_iter(held.iter().map(|&(chain, _)| chain)) {
            let stored = self.list_stored_chunks(chain)?;
            let hashes =
                self.list_descriptors(chain, Series::Newest).into_iter().flat_map(|held| held.value.chunk_hashes);
            lost.extend(hashes.filter(|hash| !stored.contains(hash)).map(|hash| Corruption::Chunk(chain, hash)));
        }
        Ok(lost)
    }

    fn list_signers(&self) -> BTreeSet<(ChainId, NodeId)> {
        let descriptors = self.descriptors.lock();
        let newest =
            descriptors.iter().filter(|((_, series), _)| *series == Series::Newest).flat_map(|(_, held)| held.values());
        newest.map(|held| (held.value.chain, held.signature.signer)).collect()
    }

    fn list_stored_chunks(&self, chain: ChainId) -> io::Result<BTreeSet<Hash>> {
        Ok(self.open_chunk_directory(chain)?.list_files()?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    pub fn list_descriptors(&self, chain: ChainId, series: Series) -> Vec<Signed<SnapshotDescriptor>> {
        self.descriptors.lock().get(&(chain, series)).into_iter().flat_map(BTreeMap::values).cloned().collect()
    }

    fn has_chunk(&self, chain: ChainId, series: Series, hash: Hash) -> bool {
        let descriptors = self.descriptors.lock();
        descriptors
            .get(&(chain, series))
            .into_iter()
            .flat_map(BTreeMap::values)
            .any(|held| held.value.chunk_hashes.contains(&hash))
    }

    /// Returns whether a newest snapshot of `chain` has the chunk with `hash`.
    pub fn needs_chunk(&self, chain: ChainId, hash: Hash) -> bool {
        self.has_chunk(chain, Series::Newest, hash)
    }

    /// Returns whether `series` has a snapshot in the place of `descriptor` that is at least as new.
    pub fn is_superseded(&self, series: Series, descriptor: &Signed<SnapshotDescriptor>) -> bool {
        let get_position = |descriptor: &SnapshotDescriptor| (descriptor.block_number, descriptor.base_height);
        let descriptors = self.descriptors.lock();
        let held = descriptors
            .get(&(descriptor.value.chain, series))
            .and_then(|held| held.get(&format_file_name(series, descriptor)));
        held.is_some_and(|held| get_position(&held.value) >= get_position(&descriptor.value))
    }

    /// Returns the coverage of the stored snapshots of the chain `spec`.
    pub fn get_coverage(&self, spec: &ChainSpec) -> Coverage {
        Coverage::from_descriptors(spec, &self.list_descriptors(spec.id, Series::Newest))
    }

    /// Returns the highest position that a stored snapshot of a former verifier claims. Other members may have pruned up to it.
    pub fn get_former_coverage(&self, spec: &ChainSpec) -> Coverage {
        let mut coverage = Coverage::default();
        for Signed { value, signature } in self.list_descriptors(spec.id, Series::Newest) {
            if !spec.verifiers.contains(&signature.signer) {
                coverage.base_height = coverage.base_height.max(value.base_height);
                coverage.block_number = coverage.block_number.max(value.block_number);
            }
        }
        coverage
    }

    /// Deletes the chunks that neither `descriptor` nor a stored snapshot has, and returns those that `descriptor` lacks.
    pub fn prepare_copy(&self, descriptor: &SnapshotDescriptor) -> io::Result<BTreeSet<Hash>> {
        let (chain, needed) = (descriptor.chain, BTreeSet::from_iter(descriptor.chunk_hashes.iter().copied()));
        let (stored, directory) = (self.list_stored_chunks(chain)?, self.open_chunk_directory(chain)?);
        let held = [Series::Newest, Series::Older].map(|series| self.list_descriptors(chain, series)).concat();
        let used = BTreeSet::from_iter(held.into_iter().flat_map(|held| held.value.chunk_hashes));
        (&(&stored - &used) - &needed).iter().try_for_each(|unused| directory.remove_file(&unused.to_string()))?;
        Ok(&needed - &stored)
    }

    pub fn write_chunk(&self, chain: ChainId, chunk: &[u8]) -> io::Result<()> {
        self.open_chunk_directory(chain)?.write_file(&SnapshotDescriptor::hash_chunk(chunk).to_string(), chunk)
    }

    /// Adds `descriptor`, all of whose chunks are stored.
    pub fn write_descriptor(&self, series: Series, descriptor: Signed<SnapshotDescriptor>) -> io::Result<()> {
        self.open_directory(series)?.write_file(&format_file_name(series, &descriptor), &encode_stored(&descriptor))?;
        self.insert_descriptor(series, descriptor);
        self.open_directory(Series::Newest)?.write_manifest(MANIFEST_NAME, &self.list_signers())
    }

    /// Returns the chunk with `hash`. An altered file counts as absent. A needed chunk that is absent causes a call of
    /// `report_corruption`.
    pub fn read_chunk(
        &self,
        chain: ChainId,
        hash: Hash,
        report_corruption: impl FnOnce(),
    ) -> io::Result<Option<Vec<u8>>> {
        let is_needed = self.needs_chunk(chain, hash);
        if !is_needed && !self.has_chunk(chain, Series::Older, hash) {
            return Ok(None);
        }
        let chunk = self.open_chunk_directory(chain)?.read_replaceable_file(&hash.to_string())?;
        let chunk = chunk.filter(|chunk| SnapshotDescriptor::hash_chunk(chunk) == hash);
        if chunk.is_none() && is_needed {
            report_corruption();
        }
        Ok(chunk)
    }

    pub fn delete_all(&self) -> io::Result<()> {
        self.descriptors.lock().clear();
        self.data_directory.remove_subdirectory(DIRECTORY_NAME)
    }
}
