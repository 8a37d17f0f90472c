//! A sequencer's model of the slot chain: the slots on the base layer, then those on their way to it.
//!
//! A batch is unordered exactly while no slot of that chain holds it. So a lost slot, a reorg and a new epoch need no
//! rules of their own: their batches become unordered again, in their original order. The batches of a slot that never
//! reached this sequencer may be ordered twice, which account and channel nonces make harmless.
//! Nothing here performs I/O.

mod deliveries;
mod selection;
mod service;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use interlane_follower::BaseView;
use interlane_primitives::limits::MAX_SLOT_BYTES;
use interlane_primitives::{
    AvailabilityCertificate, ChainId, ChainIndex, ChainSpec, Hash, Header, Height, NetworkId, NodeId, Parameters,
    Signed, Slot, SlotHeader, SlotTip, codec,
};
use interlane_runtime::Instant;

use self::deliveries::PendingDeliveries;
pub(crate) use self::selection::Selection;
use self::service::Service;
use crate::certificates::{CertificatePool, Origin, PooledCertificate};

/// Encoded size of one sequencer's known slots.
const MAX_SIGNER_BYTES: usize = 256 << 20;
/// One sequencer's slots with one number, which it can sign in different epochs.
const MAX_SLOTS_PER_NUMBER: usize = 8;

struct KnownSlot {
    slot: Arc<Slot>,
    tip: SlotTip,
    byte_count: usize,
    batches: Vec<(Arc<PooledCertificate>, u16)>,
}

impl KnownSlot {
    fn header(&self) -> &SlotHeader {
        &self.slot.header.value
    }

    fn signer(&self) -> NodeId {
        self.slot.header.signature.signer
    }
}

pub(crate) struct SlotChain {
    network_id: NetworkId,
    genesis_parameters: Parameters,
    /// Those in effect at the head of `view`.
    parameters: Parameters,
    view: Arc<BaseView>,
    view_received_at: Instant,
    retry_clock_ms: u64,
    chain_indexes: BTreeMap<ChainId, ChainIndex>,
    certificates: CertificatePool,
    /// A certificate that expires earlier predates the sequencer, which cannot tell which of its batches are ordered.
    min_expiry_height: Height,
    /// Finalized heights with their slot numbers, for one certificate lifetime. Slots up to the first are forgotten.
    finalized_tips: VecDeque<(Height, u64)>,
    /// Every later slot by number, whichever branch it is on.
    known_slots: BTreeMap<u64, Vec<Arc<KnownSlot>>>,
    signer_bytes: BTreeMap<NodeId, usize>,
    /// The known slots of the modelled chain, by number.
    chain: BTreeMap<u64, Arc<KnownSlot>>,
    /// The number and hash of the last slot of each gap in `chain`.
    gaps: BTreeMap<u64, Hash>,
    pending_deliveries: PendingDeliveries,
    service: Service,
    /// The committed block number of each chain for which batches have waited, and the height since which they have.
    waiting_chains: BTreeMap<ChainIndex, (u64, Height)>,
}

impl SlotChain {
    pub fn new(network_id: NetworkId, genesis_parameters: Parameters, view: Arc<BaseView>, now: Instant) -> Self {
        let parameters = genesis_parameters.get_effective(&view.head().header);
        let (certificates, known_slots, signer_bytes, chain, gaps) = Default::default();
        let finalized_tips = [get_finalized_tip(&view)].into();
        let chain_indexes = index_rollups(&view);
        Self {
            min_expiry_height: view.finalized().header.height.saturating_add(parameters.certificate_lifetime),
            network_id,
            genesis_parameters,
            parameters,
            view,
            view_received_at: now,
            retry_clock_ms: 0,
            chain_indexes,
            certificates,
            known_slots,
            signer_bytes,
            chain,
            gaps,
            finalized_tips,
            pending_deliveries: PendingDeliveries::default(),
            service: Service::default(),
            waiting_chains: BTreeMap::new(),
        }
    }

    pub fn view(&self) -> &Arc<BaseView> {
        &self.view
    }

    pub fn head(&self) -> &Header {
        &self.view.head().header
    }

    pub fn view_received_at(&self) -> Instant {
        self.view_received_at
    }

    /// Returns whether the leader has only just joined the registry, so that no batcher has sent it a certificate.
    pub fn has_new_leader_key(&self) -> bool {
        !self.view.finalized().registry.leaders().contains(&self.head().epoch.leader)
    }

    pub fn find_rollup(&self, chain: ChainId) -> Option<&ChainSpec> {
        self.view.registry().chains.get(usize::from(self.chain_indexes.get(&chain)?.0))
    }

    /// Returns the end of the modelled chain.
    pub fn get_tip(&self) -> SlotTip {
        self.iter_known_pending().next_back().map_or(self.head().slot_tip, |known| known.tip)
    }

    /// Returns the hash of the current leader's highest known slot, even if the slots before it have not arrived.
    pub fn find_newest_slot_hash(&self) -> Option<Hash> {
        self.known_slots.values().flatten().rfind(|known| self.is_current(known)).map(|known| known.tip.hash)
    }

    /// Returns the slots of the modelled chain that the base layer does not have yet.
    pub fn iter_pending_slots(&self) -> impl Iterator<Item = &Arc<Slot>> {
        self.iter_known_pending().map(|known| &known.slot)
    }

    /// Returns the numbers and hashes of the pending slots that affect [`Self::select_batches`].
    pub fn iter_nonempty_pending_ids(&self) -> impl Iterator<Item = (u64, Hash)> {
        let slots = self.iter_known_pending().filter(|known| !known.slot.entries.is_empty());
        slots.map(|known| (known.tip.number, known.tip.hash))
    }

    /// Returns whether the slot with `number` and `hash` is not known to be on the base layer, and is not forgotten.
    pub fn is_unconfirmed(&self, number: u64, hash: Hash) -> bool {
        number > self.finalized_tips[0].1
            && (number > self.head().slot_tip.number
                || self.chain.get(&number).is_none_or(|known| known.tip.hash != hash))
    }

    fn iter_known_pending(&self) -> impl DoubleEndedIterator<Item = &Arc<KnownSlot>> {
        self.chain.range(self.head().slot_tip.number + 1..).map(|(_, known)| known)
    }

    pub fn insert_certificate(
        &mut self,
        certificate: Arc<AvailabilityCertificate>,
        source: NodeId,
        origin: Origin,
        now: Instant,
    ) -> Option<Arc<PooledCertificate>> {
        let expiry_heights = self.min_expiry_height..=self.parameters.get_max_expiry_height(self.head().height);
        if !expiry_heights.contains(&certificate.manifest.expiry_height) {
            return None;
        }
        let is_valid = |pooled: &PooledCertificate| pooled.is_valid(self.network_id, self.view.registry());
        self.certificates.insert_certificate(
            certificate,
            source,
            origin,
            self.parameters.max_uncommitted,
            now,
            is_valid,
        )
    }

    pub fn certificates(&self) -> &CertificatePool {
        &self.certificates
    }

    /// Adds a slot that comes from its signer. Returns `false` if it is known, obsolete or beyond a limit.
    pub fn insert_slot(&mut self, slot: Arc<Slot>, now: Instant) -> bool {
        let (tip, signer) = (slot.header.value.to_tip(), slot.header.signature.signer);
        let byte_count = codec::get_encoded_length(&slot);
        if tip.number <= self.finalized_tips[0].1
            || self.find_slot(tip.number, |known| known.signer() == signer && known.tip == tip).is_some()
            || byte_count > MAX_SLOT_BYTES
            || self.signer_bytes.get(&signer).is_some_and(|&total| total > MAX_SIGNER_BYTES)
        {
            return false;
        }
        let origin = if signer == self.head().epoch.leader { Origin::LeaderSlot } else { Origin::Forwarded };
        let mut batches = Vec::new();
        for entry in &slot.entries {
            if let Some(pooled) = self.insert_certificate(entry.certificate.clone(), signer, origin, now) {
                let batch_count = entry.certificate.manifest.batches.len();
                let indexes = entry.batch_indexes.iter().filter(|&&index| usize::from(index) < batch_count);
                batches.extend(indexes.map(|&index| (pooled.clone(), index)));
            }
        }
        let (candidates, signer_bytes) =
            (self.known_slots.entry(tip.number).or_default(), self.signer_bytes.entry(signer).or_default());
        if candidates.iter().filter(|candidate| candidate.signer() == signer).count() >= MAX_SLOTS_PER_NUMBER {
            let oldest = candidates.extract_if(.., |candidate| candidate.signer() == signer).next();
            *signer_bytes -= oldest.map_or(0, |known| known.byte_count);
        }
        *signer_bytes += byte_count;
        candidates.push(Arc::new(KnownSlot { slot, tip, byte_count, batches }));

        if self.gaps.get(&tip.number) == Some(&tip.hash) {
            self.apply_ancestry(tip);
        }
        self.extend_chain();
        true
    }

    /// Returns a known header that, together with `header`, is evidence of equivocation.
    pub fn find_conflict(&self, header: &Signed<SlotHeader>) -> Option<Signed<SlotHeader>> {
        let is_conflict = |known: &KnownSlot| {
            (known.signer(), known.header().epoch_id) == (header.signature.signer, header.value.epoch_id)
                && *known.header() != header.value
        };
        self.find_slot(header.value.number, is_conflict).map(|known| known.slot.header.clone())
    }

    /// Returns a slot of the current leader and epoch that differs from the base layer's tip at the same number.
    pub fn find_losing_slot(&self) -> Option<Signed<SlotHeader>> {
        let tip = self.head().slot_tip;
        let losing = self.find_slot(tip.number, |known| self.is_current(known) && known.tip != tip)?;
        Some(losing.slot.header.clone())
    }

    fn find_slot(&self, number: u64, predicate: impl Fn(&KnownSlot) -> bool) -> Option<Arc<KnownSlot>> {
        self.known_slots.get(&number)?.iter().find(|known| predicate(known)).cloned()
    }

    fn is_current(&self, known: &KnownSlot) -> bool {
        (known.signer(), known.header().epoch_id) == (self.head().epoch.leader, self.head().epoch.id)
    }

    /// Moves to a later view, which may be any number of blocks and reorgs ahead.
    pub fn set_view(&mut self, view: Arc<BaseView>, now: Instant) {
        let common_block = self.view.iter_unfinalized().rfind(|block| view.get_chains_root(block.to_ref()).is_some());
        let common_number = common_block.unwrap_or(self.view.finalized()).header.slot_tip.number;
        if self.head().registry_hash != view.head().header.registry_hash {
            self.chain_indexes = index_rollups(&view);
        }
        self.parameters = self.genesis_parameters.get_effective(&view.head().header);
        self.advance_retry_clock(&view);
        (self.view, self.view_received_at) = (view, now);

        for known in self.chain.split_off(&(common_number + 1)).into_values() {
            for (pooled, index) in &known.batches {
                self.certificates.mark_unordered(pooled, *index);
                self.pending_deliveries.set_slot(pooled.get_batch(*index), None);
            }
        }
        self.gaps.split_off(&(common_number + 1));
        let view = self.view.clone();
        for block in std::iter::once(view.finalized()).chain(view.iter_unfinalized()) {
            self.apply_ancestry(block.header.slot_tip);
        }
        self.extend_chain();
        self.remove_obsolete();
        self.remove_committed_deliveries();
        self.update_waiting_chains();
    }

    fn remove_obsolete(&mut self) {
        let oldest_height = self.head().finalized.height.saturating_sub(self.parameters.certificate_lifetime);
        self.finalized_tips.push_back(get_finalized_tip(&self.view));
        while self.finalized_tips.pop_front_if(|(height, _)| *height < oldest_height).is_some() {}
        let first_number = self.finalized_tips[0].1 + 1;
        self.chain = self.chain.split_off(&first_number);
        self.gaps = self.gaps.split_off(&first_number);
        for known in self.known_slots.extract_if(..first_number, |_, _| true).flat_map(|(_, candidates)| candidates) {
            *self.signer_bytes.entry(known.signer()).or_default() -= known.byte_count;
        }
        self.certificates.remove_expired(self.head().height);
    }

    /// Adds a slot that is on the base layer, and its ancestors, to the chain. An unknown one is recorded as a gap.
    fn apply_ancestry(&mut self, SlotTip { mut number, mut hash, .. }: SlotTip) {
        while number > self.finalized_tips[0].1 && !self.chain.contains_key(&number) {
            let Some(known) = self.find_slot(number, |known| known.tip.hash == hash) else {
                self.gaps.insert(number, hash);
                return;
            };
            self.gaps.remove(&number);
            (number, hash) = (number - 1, known.header().parent_hash);
            self.apply_slot(known);
        }
    }

    /// Returns the numbers of the newest slots that are on the base layer and have not reached this sequencer.
    pub fn find_last_gap(&self) -> Option<Range<u64>> {
        let (&last, _) = self.gaps.last_key_value()?;
        let known_number = self.chain.range(..last).next_back().map_or(self.finalized_tips[0].1, |(&number, _)| number);
        Some(known_number + 1..last + 1)
    }

    /// Returns the slot of the modelled chain with `number`.
    pub fn get_slot(&self, number: u64) -> Option<&Arc<Slot>> {
        self.chain.get(&number).map(|known| &known.slot)
    }

    fn extend_chain(&mut self) {
        let mut tip = self.get_tip();
        while let Some(known) =
            self.find_slot(tip.number + 1, |known| self.is_current(known) && known.header().parent_hash == tip.hash)
        {
            tip = known.tip;
            self.apply_slot(known);
        }
    }

    fn apply_slot(&mut self, known: Arc<KnownSlot>) {
        self.chain.entry(known.tip.number).or_insert_with(|| {
            let (cap, is_rollup) = (self.parameters.max_uncommitted, |chain| self.chain_indexes.contains_key(&chain));
            // `known.batches` lacks those whose certificate the pool has refused.
            let batches = known.slot.entries.iter().flat_map(|entry| entry.batches());
            batches
                .filter(|batch| is_rollup(batch.chain))
                .for_each(|batch| self.service.record_batch(batch, None, cap));
            for (pooled, index) in &known.batches {
                // Ordering a batch again is no service to its uploader.
                if self.certificates.mark_ordered(pooled, *index) && is_rollup(pooled.get_batch(*index).chain) {
                    self.service.record_batch(pooled.get_batch(*index), Some(pooled.get_flow(*index)), cap);
                }
                self.pending_deliveries.set_slot(pooled.get_batch(*index), Some(known.tip.number));
            }
            known
        });
    }
}

fn get_finalized_tip(view: &BaseView) -> (Height, u64) {
    (view.finalized().header.height, view.finalized().header.slot_tip.number)
}

fn index_rollups(view: &BaseView) -> BTreeMap<ChainId, ChainIndex> {
    view.registry().iter_chains().skip(1).map(|(index, spec)| (spec.id, index)).collect()
}
