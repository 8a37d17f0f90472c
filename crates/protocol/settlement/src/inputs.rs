//! The rules for slots and forced items: the two ways in which a chain gets a block.

use std::sync::Arc;

use interlane_primitives::limits::{MAX_BATCH_USAGE, MAX_FORCED_BYTES, MAX_FORCED_GAS, MAX_SLOT_BYTES};
use interlane_primitives::{
    BlockRef, ChainId, ChainIndex, Feature, ForcedBatch, Height, InputContent, Slot, SlotEntry, SlotHeader, Usage,
    codec,
};

use crate::builder::Phase;
use crate::emergency::check_not_frozen;
use crate::{BlockBuilder, SettlementError};

const FORCED_LIMIT: Usage = Usage { bytes: MAX_FORCED_BYTES as u64, gas: MAX_FORCED_GAS };

impl BlockBuilder<'_> {
    /// Extends the slot chain. Of two competing slots the first wins, for all rollups together.
    pub fn add_slot(&mut self, slot: Arc<Slot>) -> Result<(), SettlementError> {
        self.add_operation(Phase::Slots, slot, |builder, slot| {
            builder.check_slot(&slot)?;
            let mut inputs = Vec::new();
            for (chain, input) in slot.split_by_chain() {
                let index = builder.state.find_chain(chain)?;
                let content = InputContent::Batches(input.batches);
                builder.check_capacity(index, content.compute_charge(), builder.parent.parameters().max_uncommitted)?;
                inputs.push((index, content));
            }
            let header = slot.header.value;
            for (index, content) in inputs {
                builder.append_input(index, header.timestamp_ms, header.anchor, content);
            }
            builder.state.slot_tip = header.to_tip();
            builder.state.epoch.last_active_height = builder.height();
            builder.body.slots.push(slot);
            Ok(())
        })
    }

    /// Makes a block of forced items, with this block's timestamp and the newest finalized block as its anchor.
    pub fn add_forced(&mut self, batch: ForcedBatch) -> Result<(), SettlementError> {
        self.add_operation(Phase::Forced, batch, |builder, batch| {
            let index = builder.state.find_chain(batch.chain)?;
            if batch.items.is_empty() || builder.body.forced.iter().any(|earlier| earlier.chain == batch.chain) {
                return Err(SettlementError::RedundantForcedBatch(batch.chain));
            }
            check_not_frozen(&builder.state.registry, batch.chain, builder.height())?;
            let usage = batch.compute_usage();
            check_batch_limit(batch.chain, usage, FORCED_LIMIT)?;
            builder.check_capacity(index, usage.to_charge(), builder.get_forced_cap())?;

            let anchor = builder.parent.header().get_finalized();
            builder.append_input(index, builder.timestamp_ms, anchor, InputContent::Forced(batch.clone()));
            builder.body.forced.push(batch);
            Ok(())
        })
    }

    /// Returns the largest batch that [`Self::add_forced`] accepts for the registered chain at `index`.
    pub fn get_forced_capacity(&self, index: ChainIndex) -> Usage {
        if self.state.registry.rules.find_freeze(self.state.get_spec(index).id).is_some()
            || self.check_capacity(index, Usage::default().to_charge(), self.get_forced_cap()).is_err()
        {
            return Usage::default();
        }
        let free = self.get_forced_cap().saturating_sub(self.state.get_chain(index).record.uncommitted);
        Usage { bytes: free.bytes.min(FORCED_LIMIT.bytes), gas: free.gas.min(FORCED_LIMIT.gas) }
    }

    /// Slots stop at half of this cap, so a leader cannot use up the capacity for forced items.
    pub(crate) fn get_forced_cap(&self) -> Usage {
        let slot_cap = self.parent.parameters().max_uncommitted;
        slot_cap.saturating_add(slot_cap)
    }

    fn check_slot(&self, slot: &Slot) -> Result<(), SettlementError> {
        let header = &slot.header.value;
        let tip = &self.state.slot_tip;
        if header.number != tip.number + 1 || header.parent_hash != tip.hash {
            let SlotHeader { number: actual, parent_hash, .. } = *header;
            return Err(SettlementError::SlotParent { tip_number: tip.number, actual, parent_hash });
        }
        self.check_leader_signature(&slot.header)?;
        let slot_bytes = codec::get_encoded_length(slot);
        if slot_bytes > MAX_SLOT_BYTES {
            return Err(SettlementError::TooLarge { subject: "slot", limit: MAX_SLOT_BYTES, actual: slot_bytes });
        }
        if header.entries_hash != Slot::hash_entries(&slot.entries) {
            return Err(SettlementError::EntriesMismatch { number: header.number });
        }
        self.check_anchor_and_timestamp(header)?;
        if !slot.entries.is_empty() && self.rules_version().has(Feature::LongFinalityStalls) {
            check_anchor_height(header.anchor.height, self.parent.get_lowest_input_anchor_height())?;
        }
        slot.entries.iter().try_for_each(|entry| self.check_entry(entry, header.anchor.height))
    }

    fn check_anchor_and_timestamp(&self, header: &SlotHeader) -> Result<(), SettlementError> {
        let SlotHeader { anchor, timestamp_ms: actual_ms, .. } = *header;
        let tip = &self.state.slot_tip;
        check_anchor_height(anchor.height, tip.anchor.height.max(self.parent.get_lowest_anchor_height()))?;
        let finalized_height = self.parent.header().finalized.height;
        let summary = (self.parent.get_summary(anchor.height))
            .filter(|summary| anchor.height <= finalized_height && summary.hash == anchor.hash)
            .ok_or(SettlementError::AnchorNotFinalized { anchor, finalized_height })?;

        let earliest_ms = tip.timestamp_ms.max(summary.timestamp_ms);
        if actual_ms < earliest_ms {
            return Err(SettlementError::SlotTooEarly { earliest_ms, actual_ms });
        }
        if actual_ms > self.timestamp_ms {
            return Err(SettlementError::SlotInFuture { block_ms: self.timestamp_ms, actual_ms });
        }
        Ok(())
    }

    fn check_entry(&self, entry: &SlotEntry, anchor_height: Height) -> Result<(), SettlementError> {
        let manifest = &entry.certificate.manifest;
        if manifest.expiry_height < self.height() {
            let (expiry_height, height) = (manifest.expiry_height, self.height());
            return Err(SettlementError::CertificateExpired { expiry_height, height });
        }
        let batch_count = manifest.batches.len();
        let is_in_range = entry.batch_indexes.last().is_some_and(|&last| usize::from(last) < batch_count);
        if !is_in_range || !entry.batch_indexes.is_sorted_by(|left, right| left < right) {
            return Err(SettlementError::BatchIndexes { batch_count });
        }
        for batch in entry.batches() {
            let chain = batch.chain;
            let index = self.state.find_chain(chain)?;
            if index == ChainIndex::LEDGER {
                return Err(SettlementError::LedgerBatch(chain));
            }
            // A slot that was signed before the freeze stays valid, because it holds other rollups' batches too.
            check_not_frozen(&self.state.registry, chain, anchor_height)?;
            let expected = self.state.get_spec(index).storage_group;
            if manifest.storage_group != expected {
                return Err(SettlementError::WrongStorageGroup { chain, expected, actual: manifest.storage_group });
            }
            check_batch_limit(chain, batch.usage, MAX_BATCH_USAGE)?;
            check_anchor_height(anchor_height, batch.min_anchor)?;
        }
        Ok(self.state.registry.verify_availability(self.verifier, &entry.certificate)?)
    }

    fn check_capacity(&self, index: ChainIndex, usage: Usage, limit: Usage) -> Result<(), SettlementError> {
        let unfinalized_count = self.parent.head().height - self.parent.header().finalized.height;
        if unfinalized_count > self.parent.parameters().max_unfinalized_blocks {
            return Err(SettlementError::FinalityStalled { unfinalized_count });
        }
        let record = &self.state.get_chain(index).record;
        let actual = record.uncommitted.saturating_add(usage);
        if !actual.fits_within(limit) {
            return Err(SettlementError::UncommittedCap { chain: record.commitment.chain, limit, actual });
        }
        Ok(())
    }

    fn append_input(&mut self, index: ChainIndex, timestamp_ms: u64, anchor: BlockRef, content: InputContent) {
        let usage = content.compute_charge();
        let height = self.rules_version().has(Feature::PausedNotices).then_some(self.height());
        let chain = self.state.get_chain_mut(index);
        let input = chain.record.input.advance(timestamp_ms, anchor, content);
        chain.record.uncommitted = chain.record.uncommitted.saturating_add(usage);
        chain.uncommitted_inputs.push((chain.record.input.hash, usage));
        chain.input_heights.extend(height);
        self.inputs.entry(index).or_default().push(input);
    }
}

fn check_anchor_height(actual: Height, required: Height) -> Result<(), SettlementError> {
    if actual < required { Err(SettlementError::AnchorTooLow { required, actual }) } else { Ok(()) }
}

fn check_batch_limit(chain: ChainId, actual: Usage, limit: Usage) -> Result<(), SettlementError> {
    if actual.fits_within(limit) { Ok(()) } else { Err(SettlementError::BatchTooLarge { chain, limit, actual }) }
}
