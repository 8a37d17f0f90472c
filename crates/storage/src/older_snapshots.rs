//! The snapshots that a node keeps after their replacement, if it or the rollup nodes have a retention.
//!
//! A rollup node recomputes the blocks within the retention from a snapshot that precedes them. So the inputs are kept for
//! a margin beyond the retention, and each verifier's first snapshot of every half margin is kept as long as its inputs.

use std::collections::BTreeMap;
use std::io;

use interlane_primitives::{ChainId, Height, NetworkId, NodeId, Signed};
use interlane_runtime::Directory;
use interlane_wire::storage::SnapshotDescriptor;
use parking_lot::Mutex;

use crate::batch_store::encode_stored;
use crate::snapshot_store::read_descriptor;

const DIRECTORY_NAME: &str = "older";
/// The margin is a quarter of the retention, but up to this value it is the whole retention, so that it spans two uploads.
const MIN_MARGIN_MS: u64 = 3_600_000;

/// Returns how many base blocks and their batches are kept, so that a replay can restore the last `retention_ms`.
pub fn count_replayable_blocks(retention_ms: u64, block_time_ms: u64) -> u64 {
    let margin_ms = (retention_ms / 4).max(retention_ms.min(MIN_MARGIN_MS));
    retention_ms.saturating_add(margin_ms).div_ceil(block_time_ms)
}

/// Selects the snapshots to keep by their base heights.
#[derive(Clone, Copy)]
pub(crate) struct ReplayWindow {
    min_height: Height,
    head_height: Height,
    /// One snapshot of each verifier is kept for each multiple of this many heights.
    spacing: u64,
}

impl ReplayWindow {
    pub fn new(retention_ms: u64, block_time_ms: u64, head_height: Height) -> Self {
        let block_count = count_replayable_blocks(retention_ms, block_time_ms);
        let spacing = (block_count - retention_ms.div_ceil(block_time_ms)).div_ceil(2).max(1);
        Self { min_height: head_height.saturating_sub(block_count), head_height, spacing }
    }

    /// A verifier's height can be slightly ahead of this node's. A false one must not add snapshots without a bound.
    fn contains_height(&self, height: Height) -> bool {
        (self.min_height..=self.head_height.saturating_add(self.spacing)).contains(&height)
    }
}

/// The descriptors of the kept snapshots. Their chunks are among those of the newest snapshots.
///
/// Nothing repairs or copies them: every member keeps its own, and no state depends on them.
pub(crate) struct OlderSnapshots {
    /// The parent of [`DIRECTORY_NAME`], which the first descriptor creates, because a node must start on a full disk.
    parent: Directory,
    descriptors: Mutex<BTreeMap<(ChainId, Height, NodeId), Signed<SnapshotDescriptor>>>,
}

fn format_file_name(Signed { value, signature }: &Signed<SnapshotDescriptor>) -> String {
    format!("{}-{}-{}", value.chain, value.base_height, signature.signer)
}

fn build_key(Signed { value, signature }: &Signed<SnapshotDescriptor>) -> (ChainId, Height, NodeId) {
    (value.chain, value.base_height, signature.signer)
}

impl OlderSnapshots {
    pub fn open(parent: Directory, network_id: NetworkId) -> io::Result<Self> {
        let mut descriptors = BTreeMap::new();
        if parent.contains_entry(DIRECTORY_NAME)? {
            let directory = parent.open_subdirectory(DIRECTORY_NAME)?;
            for name in directory.list_files()? {
                match read_descriptor(&directory, &name, network_id)? {
                    Some(descriptor) => drop(descriptors.insert(build_key(&descriptor), descriptor)),
                    None => directory.remove_file(&name)?,
                }
            }
        }
        Ok(Self { parent, descriptors: Mutex::new(descriptors) })
    }

    /// Returns the descriptors of `chain`, oldest first.
    pub fn list_descriptors(&self, chain: ChainId) -> Vec<Signed<SnapshotDescriptor>> {
        self.descriptors.lock().values().filter(|descriptor| descriptor.value.chain == chain).cloned().collect()
    }

    /// Keeps the completely stored snapshot with `descriptor`, if `window` selects it.
    pub fn add_descriptor(&self, descriptor: &Signed<SnapshotDescriptor>, window: ReplayWindow) -> io::Result<()> {
        let key @ (chain, height, signer) = build_key(descriptor);
        let has_neighbour = self.descriptors.lock().keys().any(|&(kept_chain, kept_height, kept_signer)| {
            (kept_chain, kept_height / window.spacing, kept_signer) == (chain, height / window.spacing, signer)
        });
        if window.contains_height(height) && !has_neighbour {
            let directory = self.parent.open_subdirectory(DIRECTORY_NAME)?;
            directory.write_file(&format_file_name(descriptor), &encode_stored(descriptor))?;
            self.descriptors.lock().insert(key, descriptor.clone());
        }
        Ok(())
    }

    /// Deletes the descriptors of `chain` that are below `window`, or all of them if there is none.
    pub fn remove_expired(&self, chain: ChainId, window: Option<ReplayWindow>) -> io::Result<()> {
        for descriptor in self.list_descriptors(chain) {
            if window.is_none_or(|window| descriptor.value.base_height < window.min_height) {
                self.parent.open_subdirectory(DIRECTORY_NAME)?.remove_file(&format_file_name(&descriptor))?;
                self.descriptors.lock().remove(&build_key(&descriptor));
            }
        }
        Ok(())
    }
}
