//! The release log of a chain, and the proof that a delivery's entries are in it.

use interlane_merkle::{MountainRange, ProofError, compute_proved_head, narrow_leaf_proof};
use interlane_primitives::{
    ChainId, ChainIndex, Delivery, Hash, Hashable, QueueEntries, QueueId, Release, ReleaseProof, hash_flows,
};

use crate::{DeliveryError, QueueAppend};

/// Appends to `log` the releases of the entries in `outbox`, which are one block's, and adds the new nodes to `outbox`.
///
/// Returns those releases in the order of the log.
pub fn append_releases(
    log: &mut MountainRange,
    outbox: &mut Vec<QueueAppend>,
    find_chain: impl Fn(ChainId) -> ChainIndex,
) -> Vec<Release> {
    let iter_releases = |append: &'_ QueueAppend| {
        Vec::from_iter(append.entries.iter_releases(find_chain(append.queue.consumer), append.start))
    };
    let mut releases = Vec::from_iter(outbox.iter().flat_map(iter_releases));
    if releases.is_empty() {
        return Vec::new();
    }
    releases.sort_unstable_by_key(|&(index, _)| index);
    let (start, mut nodes) = (log.leaf_count(), Vec::with_capacity(2 * releases.len()));
    for (index, release) in &releases {
        assert_eq!(*index, log.leaf_count(), "entries take consecutive release indexes");
        log.append(release.compute_hash(), &mut nodes);
    }
    let queue = QueueId::for_release_log(outbox[0].queue.producer);
    outbox.push(QueueAppend { queue, start, entries: QueueEntries::Messages(Vec::new()), nodes });
    releases.into_iter().map(|(_, release)| release).collect()
}

/// Returns the index and the leaf of each release that `delivery` needs. It is credited to the channel record's index.
fn list_release_leaves(delivery: &Delivery) -> Vec<(u64, Hash)> {
    let releases = delivery.entries.iter_releases(delivery.channel.proof.index, delivery.start);
    releases.map(|(index, release)| (index, release.compute_hash())).collect()
}

/// Checks that the chain record of `delivery` commits to the exact release of every entry with value.
pub(crate) fn verify_releases(delivery: &Delivery) -> Result<(), DeliveryError> {
    let leaves = list_release_leaves(delivery);
    if leaves.is_empty() {
        return Ok(());
    }
    let proof = delivery.release_proof.as_ref().ok_or(DeliveryError::MissingReleaseProof)?;
    let head = compute_proved_head(proof.leaf_count, &leaves, &proof.nodes).map_err(DeliveryError::ReleaseProof)?;
    let (expected, actual) = (delivery.chain.record.commitment.flow_hash, hash_flows(&head, proof.summary_hash));
    if actual != expected {
        return Err(DeliveryError::ReleaseProof(ProofError::RootMismatch { expected, actual }));
    }
    Ok(())
}

/// Returns the release proof of `kept_entries`, which are some of those of `delivery`.
pub(crate) fn narrow_release_proof(
    delivery: &Delivery,
    kept_entries: &QueueEntries,
) -> Result<Option<ReleaseProof>, DeliveryError> {
    let kept_indexes = Vec::from_iter(kept_entries.iter_release_indexes());
    let Some(proof) = delivery.release_proof.as_ref().filter(|_| !kept_indexes.is_empty()) else { return Ok(None) };
    let nodes = narrow_leaf_proof(proof.leaf_count, &list_release_leaves(delivery), &proof.nodes, &kept_indexes);
    Ok(Some(ReleaseProof { nodes: nodes.map_err(DeliveryError::ReleaseProof)?, ..*proof }))
}
