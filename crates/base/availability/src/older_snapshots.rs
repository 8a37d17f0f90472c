//! The snapshots that a node keeps after their replacement, if it or the rollup nodes have a retention.
//!
//! A rollup node recomputes the blocks within the retention from a snapshot that precedes them. So the inputs are kept for
//! a margin beyond the retention, and each verifier's first snapshot of every half margin is kept as long as its inputs.
//!
//! The validators can prune earlier than this node, so its own retention does not suffice to space the snapshots. It also
//! selects them by the retention that their verifier has announced.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use interlane_primitives::{ChainId, Height, NetworkId, NodeId, Signed};
use interlane_runtime::Directory;
use interlane_wire::storage::SnapshotDescriptor;
use parking_lot::Mutex;

use crate::Config;
use crate::batch_store::encode_stored;
use crate::snapshot_store::read_descriptor;

const DIRECTORY_NAME: &str = "older";
/// Holds the announced retention of each verifier.
const MANIFEST_NAME: &str = "retentions.v1";
/// The limit of a setting. The margin of a far larger value would saturate, and leave no spacing.
const MAX_RETENTION_MS: u64 = i64::MAX as u64;
/// For one verifier and chain. It exceeds three series and one from before a raise of the retention.
const MAX_SNAPSHOT_COUNT: usize = 48;
/// The margin is a quarter of the retention, but up to this value it is the whole retention, so that it spans two uploads.
const MIN_MARGIN_MS: u64 = 3_600_000;

/// Returns how many base blocks and their batches are kept, so that a replay can restore the last `retention_ms`.
pub fn count_replayable_blocks(retention_ms: u64, block_time_ms: u64) -> u64 {
    let margin_ms = (retention_ms / 4).max(retention_ms.min(MIN_MARGIN_MS));
    retention_ms.saturating_add(margin_ms).div_ceil(block_time_ms)
}

/// Selects the snapshots to keep by their base heights.
#[derive(Clone, Copy)]
struct ReplayWindow {
    min_height: Height,
    head_height: Height,
    /// One snapshot of each verifier is kept for each multiple of this many heights.
    spacing: u64,
}

impl ReplayWindow {
    fn new(retention_ms: u64, block_time_ms: u64, head_height: Height) -> Self {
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
    config: Config,
    block_time_ms: u64,
    announced_retentions: Mutex<BTreeMap<NodeId, u64>>,
}

fn format_file_name(Signed { value, signature }: &Signed<SnapshotDescriptor>) -> String {
    format!("{}-{}-{}", value.chain, value.base_height, signature.signer)
}

fn build_key(Signed { value, signature }: &Signed<SnapshotDescriptor>) -> (ChainId, Height, NodeId) {
    (value.chain, value.base_height, signature.signer)
}

impl OlderSnapshots {
    pub fn open(parent: Directory, network_id: NetworkId, config: Config, block_time_ms: u64) -> io::Result<Self> {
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
        let announced_retentions = Mutex::new(parent.read_manifest(MANIFEST_NAME)?.unwrap_or_default());
        Ok(Self { parent, descriptors: Mutex::new(descriptors), config, block_time_ms, announced_retentions })
    }

    /// Durably records the retention of `verifier`. It selects only that verifier's snapshots.
    pub fn record_retention(&self, verifier: NodeId, retention_ms: Option<u64>) -> io::Result<()> {
        let mut retentions = self.announced_retentions.lock();
        if retentions.get(&verifier).copied() != retention_ms {
            let mut updated = retentions.clone();
            updated.remove(&verifier);
            updated.extend(retention_ms.map(|retention_ms| (verifier, retention_ms)));
            self.parent.write_manifest(MANIFEST_NAME, &updated)?;
            *retentions = updated;
        }
        Ok(())
    }

    /// Returns the windows that select the snapshots of `signer`. None is longer than this node keeps its batches.
    fn list_windows(&self, signer: NodeId, head_height: Height) -> Vec<ReplayWindow> {
        let Config { retention_ms, rollup_retention_ms, .. } = self.config;
        let max_retention_ms = retention_ms.unwrap_or(MAX_RETENTION_MS);
        let retentions = [retention_ms, rollup_retention_ms, self.announced_retentions.lock().get(&signer).copied()];
        let create_window =
            |retention_ms: u64| ReplayWindow::new(retention_ms.min(max_retention_ms), self.block_time_ms, head_height);
        retentions.into_iter().flatten().map(create_window).collect()
    }

    /// Returns the descriptors of `chain`, oldest first.
    pub fn list_descriptors(&self, chain: ChainId) -> Vec<Signed<SnapshotDescriptor>> {
        self.descriptors.lock().values().filter(|descriptor| descriptor.value.chain == chain).cloned().collect()
    }

    /// Keeps the completely stored snapshot with `descriptor`, if a window selects it, and returns whether it did.
    /// A kept snapshot at `ignored_height` does not occupy its interval.
    pub fn add_descriptor(
        &self,
        descriptor: &Signed<SnapshotDescriptor>,
        head_height: Height,
        ignored_height: Option<Height>,
    ) -> io::Result<bool> {
        let key @ (chain, height, signer) = build_key(descriptor);
        let kept = self.list_descriptors(chain).into_iter().filter(|kept| kept.signature.signer == signer);
        let kept_heights = Vec::from_iter(kept.map(|kept| kept.value.base_height));
        let is_selected = |window: &ReplayWindow| {
            window.contains_height(height)
                && kept_heights.iter().all(|&kept_height| {
                    Some(kept_height) == ignored_height || kept_height / window.spacing != height / window.spacing
                })
        };
        // Otherwise, a verifier could add one false height for each retention that it announces.
        let is_second_ahead = height > head_height && kept_heights.last().is_some_and(|&last| last > head_height);
        let has_capacity = kept_heights.len() < MAX_SNAPSHOT_COUNT && !is_second_ahead;
        let is_added = has_capacity && self.list_windows(signer, head_height).iter().any(is_selected);
        if is_added {
            let directory = self.parent.open_subdirectory(DIRECTORY_NAME)?;
            directory.write_file(&format_file_name(descriptor), &encode_stored(descriptor))?;
            self.descriptors.lock().insert(key, descriptor.clone());
        }
        Ok(is_added)
    }

    /// Deletes each descriptor of `chain` that has expired in one window, unless it is the first of its interval in another.
    ///
    /// After a raise of the retention, the first of a longer interval can lack its inputs. So the others stay until they expire.
    pub fn remove_unselected(&self, chain: ChainId, head_height: Height) -> io::Result<()> {
        let mut intervals = BTreeSet::new();
        for descriptor in self.list_descriptors(chain) {
            let key @ (_, height, signer) = build_key(&descriptor);
            let windows = self.list_windows(signer, head_height);
            let mut is_selected = !windows.is_empty() && windows.iter().all(|window| height >= window.min_height);
            for (index, window) in windows.into_iter().enumerate() {
                is_selected |=
                    height >= window.min_height && intervals.insert((signer, index, height / window.spacing));
            }
            if !is_selected {
                self.parent.open_subdirectory(DIRECTORY_NAME)?.remove_file(&format_file_name(&descriptor))?;
                self.descriptors.lock().remove(&key);
            }
        }
        Ok(())
    }
}
