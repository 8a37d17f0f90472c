//! Builds deliveries from a store of outbox entries and nodes.

use std::ops::Range;

use interlane_merkle::{MAX_LEAF_COUNT, ProofError, prove_leaves, prove_range};
use interlane_primitives::limits::{DELIVERY_ENTRY_GAS, MAX_DELIVERY_BYTES, MAX_DELIVERY_ENTRIES, MAX_DELIVERY_GAS};
use interlane_primitives::{
    BlockRef, ChainRecord, ChannelRecord, Delivery, Hash, Inclusion, QueueEntries, QueueId, QueueKind, ReleaseProof,
    Usage, codec,
};

use crate::DeliveryError;

/// Upper bound on the bytes of a delivery apart from its entries: the records with their paths, and the range proof.
const MAX_PROOF_BYTES: u64 = 1280 + 2 * MAX_LEAF_COUNT.ilog2() as u64 * 32;

/// Upper bound on the bytes of a payee and a release proof, apart from the nodes between its leaves.
const MAX_RELEASE_PROOF_BYTES: u64 = 96 + 2 * MAX_LEAF_COUNT.ilog2() as u64 * 32;

/// The concatenation of a chain's [`crate::QueueAppend`]s.
pub trait OutboxStore {
    /// A failed read, or a delivery that cannot be built.
    type Error: From<DeliveryError>;

    /// Returns consecutive entries of `queue` from `range.start`. It may stop once it has read `max_bytes`.
    fn read_entries(&self, queue: QueueId, range: Range<u64>, max_bytes: usize) -> Result<QueueEntries, Self::Error>;

    /// Returns the mountain range node of `queue` at `position`.
    fn read_node(&self, queue: QueueId, position: u64) -> Result<Option<Hash>, Self::Error>;
}

/// Adds to `delivery` the proof of its releases, if it has any.
///
/// `opening` has the leaf count and summary hash of the producer's state under the delivery's chain record.
pub fn prove_releases<S: OutboxStore>(
    store: &S,
    delivery: &mut Delivery,
    opening: ReleaseProof,
) -> Result<(), S::Error> {
    let indexes = Vec::from_iter(delivery.entries.iter_release_indexes());
    if indexes.is_empty() {
        return Ok(());
    }
    let (log, mut read_result) = (QueueId::for_release_log(delivery.queue().producer), Ok(()));
    let nodes = prove_leaves(opening.leaf_count, &indexes, |position| {
        store.read_node(log, position).map_err(|error| read_result = Err(error)).ok()?
    });
    read_result?;
    delivery.release_proof = Some(ReleaseProof { nodes: nodes.map_err(DeliveryError::ReleaseProof)?, ..opening });
    Ok(())
}

/// Returns the longest delivery from `range.start` that is within `range`, the root of `channel` and the limits. It has
/// room for, and before its consumption needs, the result of [`prove_releases`].
///
/// `chain` is the producer's record under `header`, and `channel` the consumer's record under its outbox root.
pub fn build_delivery<S: OutboxStore>(
    store: &S,
    header: BlockRef,
    chain: Inclusion<ChainRecord>,
    channel: Inclusion<ChannelRecord>,
    kind: QueueKind,
    range: Range<u64>,
) -> Result<Delivery, S::Error> {
    let queue = QueueId { producer: chain.record.commitment.chain, consumer: channel.record.peer, kind };
    let (start, leaf_count) = (range.start, channel.record.get_head(kind).leaf_count);
    let end = range.end.min(leaf_count).min(start.saturating_add(MAX_DELIVERY_ENTRIES as u64));
    if start >= end {
        return Err(DeliveryError::RangeProof(ProofError::NotCovered { start, end: range.end, leaf_count }).into());
    }
    let mut entries = store.read_entries(queue, start..end, MAX_DELIVERY_BYTES)?;
    let limit = Usage { bytes: MAX_DELIVERY_BYTES as u64, gas: MAX_DELIVERY_GAS };
    let entry_count = count_fitting_entries(&entries, 0, limit).min((end - start) as usize);
    if entry_count == 0 {
        return Err(DeliveryError::MissingEntry { queue, index: start }.into());
    }
    if entry_count < entries.len() {
        entries = slice_entries(&entries, 0..entry_count);
    }
    let mut read_result = Ok(());
    let range_proof = prove_range(leaf_count, start..start + entry_count as u64, |position| {
        store.read_node(queue, position).map_err(|error| read_result = Err(error)).ok()?
    });
    read_result?;
    Ok(Delivery {
        header,
        chain,
        channel,
        start,
        entries,
        range_proof: range_proof.map_err(DeliveryError::RangeProof)?,
        release_proof: None,
        payee: None,
    })
}

/// Returns the gas that a batch declares for the entry at `offset`.
pub fn get_entry_gas(entries: &QueueEntries, offset: usize) -> u64 {
    DELIVERY_ENTRY_GAS.saturating_add(match entries {
        QueueEntries::Messages(messages) => messages[offset].gas_limit,
        QueueEntries::Returns(returns) => returns[offset].callback_gas_limit,
    })
}

/// Returns how many entries from `first_offset` declare at most `gas`, or 1 if the first alone declares more.
pub fn count_entries_within(entries: &QueueEntries, first_offset: usize, gas: u64) -> usize {
    let subtract_entry = |remaining_gas: &mut u64, offset| {
        remaining_gas.checked_sub(get_entry_gas(entries, offset)).map(|difference| *remaining_gas = difference)
    };
    (first_offset..entries.len()).scan(gas, subtract_entry).count().max(1)
}

/// Returns how many entries from `first_offset` fit in a delivery within `budget`, whatever the size of its proof.
pub(crate) fn count_fitting_entries(entries: &QueueEntries, first_offset: usize, budget: Usage) -> usize {
    let mut total = Usage { bytes: MAX_PROOF_BYTES, gas: 0 };
    let mut previous_release_index = None;
    let add_entry = |&offset: &usize| {
        let bytes = match entries {
            QueueEntries::Messages(messages) => codec::get_encoded_length(&messages[offset]),
            QueueEntries::Returns(returns) => codec::get_encoded_length(&returns[offset]),
        };
        let proof_bytes =
            entries.get_release_index(offset).map_or(0, |index| match previous_release_index.replace(index) {
                None => MAX_RELEASE_PROOF_BYTES,
                // The leaves between two releases are covered by at most two spans of each size.
                Some(previous) => {
                    2 * 32 * u64::from(u64::BITS - index.abs_diff(previous).saturating_sub(1).leading_zeros())
                }
            });
        total = total.saturating_add(Usage { bytes: bytes as u64 + proof_bytes, gas: get_entry_gas(entries, offset) });
        total.fits_within(budget)
    };
    (first_offset..entries.len()).take_while(add_entry).count()
}

/// Copies the entries at `offsets`.
pub fn slice_entries(entries: &QueueEntries, offsets: Range<usize>) -> QueueEntries {
    match entries {
        QueueEntries::Messages(messages) => QueueEntries::Messages(messages[offsets].to_vec()),
        QueueEntries::Returns(returns) => QueueEntries::Returns(returns[offsets].to_vec()),
    }
}
