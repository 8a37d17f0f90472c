//! Checks a delivery in two steps, each with its own type.
//!
//! The first step does all the hashing and needs no chain state, so it can run in parallel before the delivery is
//! ordered. The second compares the result with a finalized header.

use std::ops::Range;
use std::sync::Arc;

use interlane_merkle::{ProofError, compute_index_root, narrow_range_proof, verify_inclusion, verify_range};
use interlane_primitives::limits::{MAX_DELIVERY_BYTES, MAX_DELIVERY_ENTRIES, MAX_DELIVERY_GAS};
use interlane_primitives::{Address, Delivery, Hash, Hashable, Height, MessageId, NetworkId, QueueEntries, codec};

use crate::DeliveryError;
use crate::construction::slice_entries;
use crate::releases::{narrow_release_proof, verify_releases};

/// A delivery whose entries are proved up to one `chains_root`. Whether a header has that root is not yet known.
#[derive(Clone, Debug)]
pub struct ProvenDelivery {
    delivery: Arc<Delivery>,
    leaves: Vec<Hash>,
    /// Empty for returns.
    message_ids: Vec<MessageId>,
    chains_root: Hash,
    are_releases_proved: bool,
}

/// A delivery whose entries are under a finalized header. Only this type can be consumed.
#[derive(Clone, Copy, Debug)]
pub struct VerifiedDelivery<'a>(&'a ProvenDelivery);

impl<'a> VerifiedDelivery<'a> {
    /// Returns the checked delivery.
    pub fn proven(self) -> &'a ProvenDelivery {
        self.0
    }
}

impl ProvenDelivery {
    /// Checks the limits of `delivery`, and the paths from its entries and their releases to the producer's chain record.
    pub fn new(network_id: NetworkId, delivery: Arc<Delivery>) -> Result<Self, DeliveryError> {
        let proven = Self::from_entry_proof(network_id, delivery)?;
        verify_releases(&proven.delivery)?;
        Ok(Self { are_releases_proved: true, ..proven })
    }

    /// Like [`Self::new`] without the releases, for a client that asks what was queued. The result cannot be consumed.
    pub fn from_entry_proof(network_id: NetworkId, delivery: Arc<Delivery>) -> Result<Self, DeliveryError> {
        check_limit("entries", MAX_DELIVERY_ENTRIES as u64, delivery.entries.len() as u64)?;
        // Validity ignores the payee, so that anyone can add or replace it.
        let has_payee = delivery.payee.is_some() && delivery.entries.iter_release_indexes().next().is_some();
        let byte_count = codec::get_encoded_length(&delivery) - usize::from(has_payee) * Address::len_bytes();
        check_limit("bytes", MAX_DELIVERY_BYTES as u64, byte_count as u64)?;
        check_limit("units of gas", MAX_DELIVERY_GAS, delivery.compute_declared_gas())?;
        let (message_ids, leaves) = hash_entries(network_id, &delivery.entries);
        let head = delivery.channel.record.get_head(delivery.entries.kind());
        verify_range(&head, delivery.start, &leaves, &delivery.range_proof).map_err(DeliveryError::RangeProof)?;
        check_message_positions(&delivery)?;
        verify_inclusion(delivery.chain.record.commitment.outbox_root, &delivery.channel)
            .map_err(DeliveryError::ChannelProof)?;
        let chains_root = compute_index_root(delivery.chain.record.compute_hash(), &delivery.chain.proof)
            .map_err(DeliveryError::ChainProof)?;
        Ok(Self { delivery, leaves, message_ids, chains_root, are_releases_proved: false })
    }

    /// Returns the delivery.
    pub fn delivery(&self) -> &Arc<Delivery> {
        &self.delivery
    }

    /// Returns the id of each message. A delivery of returns has none.
    pub fn message_ids(&self) -> &[MessageId] {
        &self.message_ids
    }

    /// Checks the delivery against the hash and `chains_root` of the header at its height, finalized or not.
    pub fn check_header(&self, header_hash: Hash, chains_root: Hash) -> Result<(), DeliveryError> {
        if self.delivery.header.hash != header_hash {
            return Err(DeliveryError::WrongHeader { expected: header_hash, actual: self.delivery.header });
        }
        if self.chains_root != chains_root {
            let mismatch = ProofError::RootMismatch { expected: chains_root, actual: self.chains_root };
            return Err(DeliveryError::ChainProof(mismatch));
        }
        Ok(())
    }

    /// Checks that the delivery's header is a finalized one that a block anchored at `anchor_height` may use.
    ///
    /// `get_finalized_header` returns the hash and `chains_root` at a height. It is called only within the window.
    pub fn verify_finality(
        &self,
        anchor_height: Height,
        proof_window: u64,
        get_finalized_header: impl FnOnce(Height) -> (Hash, Hash),
    ) -> Result<VerifiedDelivery<'_>, DeliveryError> {
        if !self.are_releases_proved {
            return Err(DeliveryError::MissingReleaseProof);
        }
        check_proof_window(self.delivery.header.height, anchor_height, proof_window)?;
        let (header_hash, chains_root) = get_finalized_header(self.delivery.header.height);
        self.check_header(header_hash, chains_root)?;
        Ok(VerifiedDelivery(self))
    }

    /// Returns the delivery of only the queue indexes in `range`, with a valid proof.
    pub fn trim(&self, range: Range<u64>) -> Result<Arc<Delivery>, DeliveryError> {
        let Delivery { header, chain, channel, start, entries, range_proof, payee, .. } = &*self.delivery;
        if range == (*start..self.delivery.end()) {
            return Ok(self.delivery.clone());
        }
        let leaf_count = channel.record.get_head(entries.kind()).leaf_count;
        let range_proof = narrow_range_proof(leaf_count, *start, &self.leaves, range_proof, range.clone())
            .map_err(DeliveryError::RangeProof)?;
        let entries = slice_entries(entries, (range.start - start) as usize..(range.end - start) as usize);
        let release_proof = narrow_release_proof(&self.delivery, &entries)?;
        let (chain, channel) = (chain.clone(), channel.clone());
        Ok(Arc::new(Delivery {
            header: *header,
            chain,
            channel,
            start: range.start,
            entries,
            range_proof,
            release_proof,
            payee: *payee,
        }))
    }
}

/// Checks that a block anchored at `anchor_height` may use proofs against the header at `height`.
pub fn check_proof_window(height: Height, anchor_height: Height, proof_window: u64) -> Result<(), DeliveryError> {
    let minimum_height = anchor_height.saturating_sub(proof_window);
    if height > anchor_height {
        Err(DeliveryError::NotFinalized { height, anchor_height })
    } else if height < minimum_height {
        Err(DeliveryError::HeaderTooOld { height, minimum_height })
    } else {
        Ok(())
    }
}

/// Returns the outbox leaf of each of `entries`.
pub fn compute_leaves(network_id: NetworkId, entries: &QueueEntries) -> Vec<Hash> {
    hash_entries(network_id, entries).1
}

/// Returns the id of each message among `entries`. From rules version 2 on, it is not the message's leaf.
pub fn compute_message_ids(network_id: NetworkId, entries: &QueueEntries) -> Vec<MessageId> {
    hash_entries(network_id, entries).0
}

/// Returns the ids of the messages among `entries`, and the outbox leaves.
fn hash_entries(network_id: NetworkId, entries: &QueueEntries) -> (Vec<MessageId>, Vec<Hash>) {
    match entries {
        QueueEntries::Messages(messages) => (messages.iter().map(|message| (message.compute_id(network_id), message)))
            .map(|(id, message)| (id, message.compute_leaf(id)))
            .unzip(),
        QueueEntries::Returns(returns) => {
            (Vec::new(), returns.iter().map(|entry| entry.compute_leaf(network_id)).collect())
        }
    }
}

/// Confines a chain whose verifiers all lie to its own channels: it cannot name another chain as the source.
fn check_message_positions(delivery: &Delivery) -> Result<(), DeliveryError> {
    let QueueEntries::Messages(messages) = &delivery.entries else { return Ok(()) };
    let queue = delivery.queue();
    for (index, message) in (delivery.start..delivery.end()).zip(messages) {
        if (message.source, message.destination, message.nonce) != (queue.producer, queue.consumer, index) {
            return Err(DeliveryError::MisplacedMessage { queue, index });
        }
    }
    Ok(())
}

fn check_limit(measure: &'static str, maximum: u64, actual: u64) -> Result<(), DeliveryError> {
    if actual > maximum { Err(DeliveryError::TooLarge { measure, maximum, actual }) } else { Ok(()) }
}
