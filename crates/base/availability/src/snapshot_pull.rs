//! Stores the snapshot of each chain of this node's groups at each snapshot height, from the chain's verifiers.

use std::sync::Arc;
use std::time::Duration;

use interlane_follower::FetchError;
use interlane_primitives::{
    ChainId, ChainIndex, ChainRecord, Feature, Height, Inclusion, NodeGroup, Registry, get_fault_tolerance,
};
use interlane_snapshot::{ChainTarget, SnapshotError, Target};
use interlane_wire::base::{ChainFilter, Checkpoint};
use tracing::{debug, warn};

use crate::history::FinalizedHistory;
use crate::node::StorageNode;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Until a snapshot is certified it is pulled again, after a delay that doubles from the first value to the second.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(16));
/// A pull that has failed this often no longer continues, once there is a newer snapshot height.
const MAX_FAILURE_COUNT: u32 = 3;

/// The records at the newest snapshot height, which the first chain that needs them fetches for all.
#[derive(Default)]
pub(crate) struct Targets(tokio::sync::Mutex<Option<Arc<Target>>>);

impl Targets {
    async fn get_target(&self, node: &StorageNode, height: Height) -> Option<Arc<Target>> {
        let mut cached = self.0.lock().await;
        if cached.as_ref().is_none_or(|target| target.height != height) {
            let target = fetch_target(node, &node.get_registry(), height).await;
            *cached =
                Some(Arc::new(target.inspect_err(|error| debug!(height, %error, "cannot fetch the records")).ok()?));
        }
        cached.clone()
    }
}

/// Returns the records of all chains at `height`, with their current nodes in `registry`.
async fn fetch_target(node: &StorageNode, registry: &Registry, height: Height) -> Result<Target, FetchError> {
    let light_client = node.client.light_client();
    let request = light_client.create_checkpoint_request(Some(height), &ChainFilter::All);
    let verify = |checkpoint: Checkpoint| {
        let finality = checkpoint.finality.clone();
        Ok((light_client.verify_checkpoint(checkpoint, Some(height), &ChainFilter::All)?.chains, finality))
    };
    let (records, finality) = node.client.fetch(&request, verify).await?;
    let describe_chain = |record: Inclusion<ChainRecord>| {
        let (index, spec) = (record.proof.index, registry.chains.get(usize::from(record.proof.index.0))?);
        let members = registry.find_snapshot_group(index).map(|group| registry.get_members(NodeGroup::Storage(group)));
        let (verifiers, members) = (spec.verifiers.clone(), members.unwrap_or_default().to_vec());
        let credible_count =
            if index == ChainIndex::LEDGER { get_fault_tolerance(verifiers.len()) + 1 } else { spec.threshold.into() };
        // Operators keep no changes, but can supply the whole block of a chain that has stopped.
        let sources = [&verifiers[..], &members, &spec.operators].concat();
        Some((spec.id, ChainTarget { record, verifiers, credible_count, members, sources }))
    };
    Ok(Target { height, finality, chains: records.into_iter().filter_map(describe_chain).collect() })
}

/// Ends when the node leaves the chain's group.
pub(crate) async fn pull_snapshots(node: &StorageNode, targets: &Targets, index: ChainIndex, chain: ChainId) {
    let runtime = node.runtime();
    let (mut target, mut retry_delay, mut next_attempt_at) = (None::<Arc<Target>>, RETRY_DELAYS.0, runtime.now());
    // The durations of the last two pulls, in base blocks.
    let (mut failure_count, mut pull_block_counts) = (0, [0u64; 2]);
    while node.find_snapshot_group(index).is_some() {
        runtime.sleep(POLL_INTERVAL).await;
        let (Some(FinalizedHistory { header, table, .. }), registry) = (node.get_history(), node.get_registry()) else {
            continue;
        };
        let interval = registry.rules.history.get_snapshot_interval(node.parameters().block_time_ms);
        let (height, previous) = (header.height - header.height % interval, table.get_snapshots(index).last().copied());
        // Members whose pulls outlast an interval would otherwise skip different heights, and never sign the same one.
        let stride = interval * pull_block_counts[0].min(pull_block_counts[1]).div_ceil(interval).next_power_of_two();
        if height > target.as_ref().map_or(0, |target| target.height)
            && height % stride == 0
            && registry.rules.get_version_at(height).has(Feature::CertifiedHistory)
            && !(1..MAX_FAILURE_COUNT).contains(&failure_count)
            && let Some(newest) = targets.get_target(node, height).await
        {
            (target, retry_delay, next_attempt_at, failure_count) = (Some(newest), RETRY_DELAYS.0, runtime.now(), 0);
        }
        let is_needed = |target: &&Arc<Target>| {
            let block_number = target.chains.get(&chain).map_or(0, |own| own.record.record.commitment.block_number);
            block_number > previous.map_or(0, |previous| previous.block_number)
        };
        let Some(target) = target.as_ref().filter(is_needed) else {
            failure_count = 0;
            continue;
        };
        if runtime.now() < next_attempt_at {
            continue;
        }
        let (start_height, known) = (node.get_head_height(), node.certified.list_snapshots(chain));
        match node.certified.pull_snapshot(target, chain, previous).await {
            Ok(id) if known.contains(&id) => failure_count = 0,
            Ok(_) => {
                (failure_count, pull_block_counts) =
                    (0, [pull_block_counts[1], node.get_head_height().saturating_sub(start_height)])
            }
            // The verifiers have it only after their next checkpoint.
            Err(SnapshotError::NoSource { .. }) => failure_count = 0,
            Err(error) => {
                warn!(%chain, height = target.height, %error, "failed to store a snapshot");
                failure_count += 1;
            }
        }
        (next_attempt_at, retry_delay) = (runtime.now() + retry_delay, RETRY_DELAYS.1.min(2 * retry_delay));
    }
}
