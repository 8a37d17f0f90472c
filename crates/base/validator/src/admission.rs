//! Checks posted operations before they enter a pool.

use std::sync::Arc;

use interlane_channel::{DeliveryError, ProvenDelivery, check_proof_window};
use interlane_execution::{UnrecoveredTransaction, check_item_version};
use interlane_primitives::limits::{MAX_SLOT_BYTES, MAX_V1_ASSETS};
use interlane_primitives::{
    ApprovedChange, Delivery, EpochVote, FaultRequest, Hashable, Item, NodeId, Signed, Slot, SlotHeader, codec,
    hash_totals,
};
use interlane_settlement::{Settlement, SettlementError, preview_change};
use interlane_wire::RequestError;
use interlane_wire::base::{CompressedAttestation, PostChange, PostFault, PostLedgerTransactions};

use crate::pools::LedgerTransaction;
use crate::signatures::{get_signed_hash, iter_slot_signatures};
use crate::validator::Validator;

fn refuse_invalid(error: impl ToString) -> RequestError {
    RequestError::Invalid(error.to_string())
}

/// Checks that the anchor of the block after `head` has rules that can decode `item`.
fn check_forced_item(item: &Item, head: &Settlement) -> Result<(), RequestError> {
    let version = head.registry().rules.get_version_at(head.header().finalized.height);
    check_item_version(item, version).map_err(refuse_invalid)
}

impl Validator {
    pub fn admit_slot(&self, peer: NodeId, slot: &Arc<Slot>) -> Result<(), RequestError> {
        self.check_sequencer(slot.header.signature.signer)?;
        let byte_count = codec::get_encoded_length(slot);
        if byte_count > MAX_SLOT_BYTES {
            return Err(refuse_invalid(format!("slot of {byte_count} bytes exceeds the limit of {MAX_SLOT_BYTES}")));
        }
        if Slot::hash_entries(&slot.entries) != slot.header.value.entries_hash {
            return Err(refuse_invalid(SettlementError::EntriesMismatch { number: slot.header.value.number }));
        }
        self.authenticate_signer(peer, &slot.header)?;
        let mut slots = self.pools.slots.lock();
        let (conflict, is_new) = (slots.find_conflict(&slot.header), slots.insert_slot(slot.clone()));
        drop(slots);
        if !is_new {
            return Ok(());
        }
        self.signatures.enqueue_signatures(iter_slot_signatures(slot));
        conflict.map_or(Ok(()), |conflicting| self.admit_equivocation(Box::new([conflicting, slot.header.clone()])))
    }

    /// Only a verifier may post its attestation. The signature does not cover the releases, so another node could alter
    /// them, or replay old attestations to evict the current one.
    pub fn check_attester(&self, peer: NodeId, request: &CompressedAttestation) -> Result<(), RequestError> {
        let signer = request.attestation.signature.signer;
        if signer != peer {
            return Err(refuse_invalid(format!("the attestation of {signer} was posted by {peer}")));
        }
        let is_verifier =
            self.get_head().settlement.registry().chains.iter().any(|spec| spec.verifiers.contains(&peer));
        is_verifier.then_some(()).ok_or_else(|| refuse_invalid(format!("node {peer} is not a verifier")))
    }

    /// Admits a `request` of `signer` that has passed [`Self::check_attester`]. Reports of frozen chains, and of those
    /// that the signer does not verify, are skipped, so that a registry change drops no other.
    pub fn admit_attestation(&self, signer: NodeId, request: CompressedAttestation) -> Result<(), RequestError> {
        let (reports, attestation) = (request.decode_reports().map_err(refuse_invalid)?, request.attestation);
        let hashes = &attestation.value.commitment_hashes;
        let head = self.get_head();
        let registry = head.settlement.registry();
        let mut accepted = Vec::new();
        for (&hash, report) in hashes.iter().zip(reports) {
            let commitment = report.commitment;
            let index = head.settlement.find_chain(commitment.chain);
            let Some(index) = index.filter(|index| registry.chains[usize::from(index.0)].verifiers.contains(&signer))
            else {
                continue;
            };
            if commitment.compute_hash() != hash {
                return Err(refuse_invalid(format!("the report of chain {} does not match {hash}", commitment.chain)));
            }
            // Only settlement can check releases, and with them the `flow_hash` of rules version 2.
            let is_unbound = report.flows.is_none() && hash_totals(&report.totals) != commitment.flow_hash;
            if report.totals.len() > registry.assets.len().min(MAX_V1_ASSETS) || is_unbound {
                return Err(refuse_invalid(SettlementError::MalformedTotals(commitment.chain)));
            }
            if registry.rules.find_freeze(commitment.chain).is_none() {
                accepted.push((index, hash, report));
            }
        }
        self.signatures.enqueue_signatures((!accepted.is_empty()).then(|| get_signed_hash(&attestation)));
        let (mut pool, now) = (self.pools.attestations.lock(), self.runtime().now());
        accepted
            .into_iter()
            .for_each(|(index, hash, report)| pool.insert_report(index, hash, report, &attestation, now));
        Ok(())
    }

    /// Only the voter may post its vote, or anyone could keep an old one from expiring.
    pub fn admit_vote(&self, peer: NodeId, vote: Signed<EpochVote>) -> Result<(), RequestError> {
        self.check_sequencer(peer)?;
        if vote.signature.signer != peer {
            return Err(refuse_invalid(format!("the vote of {} was posted by {peer}", vote.signature.signer)));
        }
        vote.verify(&self.signatures).map_err(refuse_invalid)?;
        self.pools.control.lock().insert_vote(vote, self.runtime().now());
        Ok(())
    }

    pub fn admit_equivocation(&self, slots: Box<[Signed<SlotHeader>; 2]>) -> Result<(), RequestError> {
        let [first, second] = &*slots;
        let get_position = |slot: &Signed<SlotHeader>| (slot.signature.signer, slot.value.epoch_id, slot.value.number);
        if get_position(first) != get_position(second) || first.value == second.value {
            return Err(refuse_invalid(SettlementError::NoEquivocation));
        }
        self.check_sequencer(first.signature.signer)?;
        slots.iter().try_for_each(|slot| slot.verify(&self.signatures).map(drop)).map_err(refuse_invalid)?;
        metrics::counter!("interlane_base_equivocations_total").increment(1);
        let is_current_epoch = first.value.epoch_id == self.get_head().settlement.header().epoch.id;
        self.pools.control.lock().insert_equivocation(slots, is_current_epoch);
        Ok(())
    }

    /// Admits a `request` of the validator `peer`. It recovers each new transaction's sender.
    pub fn admit_ledger_transactions(&self, peer: NodeId, request: PostLedgerTransactions) -> Result<(), RequestError> {
        let (head, mut decoded) = (self.get_head(), Vec::new());
        let decoding_result = apply_to_all(request.0, |raw| {
            if !self.pools.forced.lock().renew_transaction(peer, &raw, head.settlement.header().height) {
                decoded.push(UnrecoveredTransaction::decode(raw, self.ledger_id()).map_err(refuse_invalid)?);
            }
            Ok(())
        });
        let admit_transaction = |recovered: Result<_, _>| {
            let transaction =
                recovered.and_then(|transaction| LedgerTransaction::new(peer, transaction)).map_err(refuse_invalid)?;
            transaction.forced.iter().try_for_each(|forced| check_forced_item(&forced.item, &head.settlement))?;
            self.pools.forced.lock().insert_transaction(transaction, &head.settlement)
        };
        decoding_result.and(apply_to_all(UnrecoveredTransaction::recover_all(decoded).collect(), admit_transaction))
    }

    pub fn admit_delivery(&self, delivery: Arc<Delivery>) -> Result<(), RequestError> {
        if self.pools.forced.lock().deliveries.is_duplicate(&delivery) {
            return Ok(());
        }
        let (head, height, consumer) = (self.get_head(), delivery.header.height, delivery.queue().consumer);
        head.settlement.find_chain(consumer).ok_or_else(|| refuse_invalid(SettlementError::UnknownChain(consumer)))?;
        check_forced_item(&Item::Delivery(delivery.clone()), &head.settlement)?;
        let anchor_height = head.settlement.header().finalized.height.max(height);
        // A delivery supersedes those under newer headers, so it must not expire before a proposal can take it.
        let proof_window = head.settlement.parameters().proof_window;
        check_proof_window(height, anchor_height, proof_window - proof_window / 4).map_err(refuse_invalid)?;
        let header = self.get_header(height)?;
        let proven = ProvenDelivery::new(self.network.network_id(), delivery).map_err(refuse_invalid)?;
        // The lock keeps a reorg from dropping the header between its check and the insertion.
        let chain = self.chain.read();
        let hash = chain.get_block(height).map_or(header.hash, |block| block.hash);
        proven.check_header(hash, header.header.chains_root).map_err(refuse_invalid)?;
        self.pools.forced.lock().deliveries.insert(proven).map_err(|error| match error {
            DeliveryError::PoolFull { .. } => RequestError::Unavailable(error.to_string()),
            _ => refuse_invalid(error),
        })
    }

    /// Admits the registry's next change, and passes it on to the other validators.
    pub fn admit_change(&self, approved: ApprovedChange) -> Result<(), RequestError> {
        if self.pools.control.lock().get_change(approved.change.sequence) == Some(&approved) {
            return Ok(());
        }
        self.check_head_is_current().map_err(RequestError::Unavailable)?;
        self.check_change(&approved).map_err(refuse_invalid)?;
        if self.pools.control.lock().insert_change(approved.clone())? {
            self.network.broadcast(&self.list_proposers(), &PostChange(approved));
        }
        Ok(())
    }

    /// Checks that the block after the head could apply `approved`, also by the checks of newer rules.
    fn check_change(&self, approved: &ApprovedChange) -> Result<(), SettlementError> {
        let settlement = &self.get_head().settlement;
        let mut builder = settlement.begin_block(settlement.get_next_interval_ms(), None, &self.signatures)?;
        builder.add_change(approved.clone())?;
        preview_change(&self.genesis, settlement.header(), settlement.registry(), &approved.change).map(drop)
    }

    /// Drops the next change if the head has made it invalid, which frees its sequence number.
    pub fn evict_invalid_change(&self) {
        let sequence = self.get_head().settlement.registry().change_count;
        let Some(approved) = self.pools.control.lock().get_change(sequence).cloned() else { return };
        if let Err(error) = self.check_change(&approved) {
            tracing::warn!(sequence, %error, "dropped a registry change that is no longer valid");
            self.pools.control.lock().remove_changes_from(sequence);
        }
    }

    /// Admits a fault request, and passes it on to the other validators.
    pub fn admit_fault(&self, request: Signed<FaultRequest>) -> Result<(), RequestError> {
        let head = self.get_head();
        let depths = 1..=self.genesis.parameters.finality_depth;
        let timestamp_ms = head.settlement.get_next_interval_ms();
        match head.settlement.begin_block(timestamp_ms, Some(request.clone()), &self.signatures) {
            Ok(_) => {}
            // A reorg that closely follows another waits until enough blocks are unfinalized again.
            Err(SettlementError::ReorgDepth { actual, .. }) if depths.contains(&actual) => {}
            Err(error) => return Err(refuse_invalid(error)),
        }
        if self.pools.control.lock().insert_fault(request.clone())? {
            self.network.broadcast(&self.list_proposers(), &PostFault(request));
        }
        Ok(())
    }

    pub fn check_validator(&self, peer: NodeId) -> Result<(), RequestError> {
        let is_validator = peer == self.network.node_id() || self.log.is_replica(peer);
        is_validator.then_some(()).ok_or_else(|| refuse_invalid(format!("node {peer} is not a validator")))
    }

    pub fn check_sequencer(&self, node: NodeId) -> Result<(), RequestError> {
        let may_lead = self.get_head().settlement.registry().leaders().contains(&node);
        may_lead.then_some(()).ok_or_else(|| refuse_invalid(SettlementError::UnknownSequencer(node)))
    }

    /// Establishes whose quota `signed` uses. The connection has authenticated `peer`, so a signer that posts for
    /// itself needs no check yet: a bad signature displaces only its own operations.
    fn authenticate_signer<T: Hashable>(&self, peer: NodeId, signed: &Signed<T>) -> Result<(), RequestError> {
        if signed.signature.signer != peer {
            signed.verify(&self.signatures).map_err(refuse_invalid)?;
        }
        Ok(())
    }
}

/// Calls `admit` for every item, also after a refusal, and returns the first refusal.
pub(crate) fn apply_to_all<T>(
    items: Vec<T>,
    mut admit: impl FnMut(T) -> Result<(), RequestError>,
) -> Result<(), RequestError> {
    let mut result = Ok(());
    for item in items {
        result = result.and(admit(item));
    }
    result
}
