//! The inputs that a chain should execute: those on the base layer, then those that sequencers have announced.
//!
//! The base layer always wins. Announced slots are previews, which are placed after the base layer's last input and
//! placed again whenever that changes. A pool does not resubmit what a preview has executed, so a sequencer whose
//! preview the base layer does not confirm is ignored for a while.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use interlane_mempool::compute_work;
use interlane_primitives::{
    BlockInput, Hash, Header, Height, InputContent, InputCursor, NodeId, Parameters, SlotInput, Usage,
};
use interlane_runtime::Instant;

/// Batches in one chain's previews. About 100 arrive per second, and each is kept while its anchor is valid.
const MAX_PREVIEWED_BATCHES: usize = 65_536;
/// How long a sequencer's previews of a chain are ignored after a false one.
const PREVIEW_BAN_DURATION: Duration = Duration::from_secs(60);

/// Returns for how many base blocks after its finalization an unexecuted input is kept. A chain that is further
/// behind reads its inputs from the validators again.
pub(crate) fn get_window_length(parameters: &Parameters) -> u64 {
    parameters.proof_window
}

/// The input of one block, with its position in the hash chain.
#[derive(Debug)]
pub(crate) struct ChainInput {
    pub input: BlockInput,
    /// The cursor after `input`.
    pub cursor: InputCursor,
    /// The base block that holds the input. `None` for a preview.
    pub base_height: Option<Height>,
    pub received_at: Instant,
    /// See [`compute_work`].
    pub work: u64,
}

impl ChainInput {
    pub fn new(input: BlockInput, base_height: Option<Height>, now: Instant) -> Arc<Self> {
        let (cursor, work) = (input.to_cursor(), compute_work(input.content.compute_charge()));
        Arc::new(Self { input, cursor, base_height, received_at: now, work })
    }
}

struct Preview {
    slot: SlotInput,
    received_at: Instant,
    sender: NodeId,
    /// The height of the base head at `received_at`.
    received_height: Height,
}

/// A window of one chain's inputs, which ends at the newest preview.
pub(crate) struct InputChain {
    genesis_parameters: Parameters,
    /// Those in effect at the base head.
    parameters: Parameters,
    /// The cursor before the window. It is finalized.
    start: InputCursor,
    confirmed: VecDeque<Arc<ChainInput>>,
    speculative: Vec<Arc<ChainInput>>,
    speculative_usage: Usage,
    /// By slot number and epoch id. A new leader's slots can arrive before the header that opens its epoch.
    previews: BTreeMap<(u64, Hash), Preview>,
    previewed_batch_count: usize,
    /// The senders of false previews, with the end of their bans.
    banned_senders: BTreeMap<NodeId, Instant>,
    epoch_id: Hash,
    slot_tip_number: u64,
    head_height: Height,
}

impl InputChain {
    pub fn new(parameters: Parameters, start: InputCursor) -> Self {
        Self {
            genesis_parameters: parameters,
            parameters,
            start,
            confirmed: VecDeque::new(),
            speculative: Vec::new(),
            speculative_usage: Usage::default(),
            previews: BTreeMap::new(),
            previewed_batch_count: 0,
            banned_senders: BTreeMap::new(),
            epoch_id: Hash::ZERO,
            slot_tip_number: 0,
            head_height: 0,
        }
    }

    /// Returns the cursor before the window.
    pub fn start(&self) -> InputCursor {
        self.start
    }

    /// Returns the cursor after the base layer's last input.
    pub fn get_confirmed_tip(&self) -> InputCursor {
        self.confirmed.back().map_or(self.start, |input| input.cursor)
    }

    /// Returns the cursor after the last input, previews included.
    pub fn get_tip(&self) -> InputCursor {
        self.speculative.last().map_or_else(|| self.get_confirmed_tip(), |input| input.cursor)
    }

    /// Returns the input of block `number`, if it is in the window.
    pub fn get_input(&self, number: u64) -> Option<&Arc<ChainInput>> {
        let index = usize::try_from(number.checked_sub(self.start.number + 1)?).ok()?;
        self.confirmed.get(index).or_else(|| self.speculative.get(index - self.confirmed.len()))
    }

    /// Returns the input hash of block `number`, if it is in the window or at its start.
    pub fn get_input_hash(&self, number: u64) -> Option<Hash> {
        if number == self.start.number { Some(self.start.hash) } else { Some(self.get_input(number)?.cursor.hash) }
    }

    /// Returns whether the window has another input at the number of `cursor`, or ends before it. An input from before
    /// the window is not contradicted.
    pub fn contradicts(&self, cursor: InputCursor) -> bool {
        cursor.number >= self.start.number && self.get_input_hash(cursor.number) != Some(cursor.hash)
    }

    /// Returns the work of the base layer's inputs after block `number`.
    pub fn sum_work_after(&self, number: u64) -> u64 {
        let inputs = self.confirmed.iter().rev().take_while(|input| input.cursor.number > number);
        inputs.map(|input| input.work).fold(0, u64::saturating_add)
    }

    /// Applies a base block, which replaces every block at or above its height.
    pub fn apply_base_block(&mut self, header: &Header, inputs: &[BlockInput], now: Instant) {
        self.parameters = self.genesis_parameters.get_effective(header);
        while self.confirmed.pop_back_if(|input| input.base_height >= Some(header.height)).is_some() {}
        for input in inputs {
            self.confirmed.push_back(ChainInput::new(input.clone(), Some(header.height), now));
        }
        self.remove_obsolete_previews(header, inputs, now);
        self.epoch_id = header.epoch.id;
        self.slot_tip_number = header.slot_tip.number;
        self.head_height = header.height;
        self.rebuild_speculative();
    }

    /// Removes the previews that expire with the new block of `header` and `inputs`, and bans the senders of those that
    /// it shows to be false.
    fn remove_obsolete_previews(&mut self, header: &Header, inputs: &[BlockInput], now: Instant) {
        let lowest_anchor = header.finalized.height.saturating_sub(self.parameters.max_anchor_lag);
        // It ends a preview whose anchor is invented. A raised `max_anchor_lag` must not prolong a false preview.
        let lifetime = self.genesis_parameters.max_anchor_lag;
        let is_expired = |preview: &Preview| {
            preview.slot.anchor.height < lowest_anchor || preview.received_height + lifetime <= header.height
        };
        let is_false = |preview: &&Preview| {
            let Preview { slot, received_height, .. } = preview;
            let is_match = |input: &BlockInput| matches!(&input.content, InputContent::Batches(batches) if *batches == slot.batches);
            if slot.slot_number > header.slot_tip.number {
                // A correct preview that was far ahead of this node's base feed expires too.
                is_expired(preview) && slot.anchor.height <= received_height + lifetime / 2
            } else {
                slot.slot_number > self.slot_tip_number && !inputs.iter().any(is_match)
            }
        };
        self.banned_senders.retain(|_, end| now < *end);
        if (header.epoch.id, header.height) == (self.epoch_id, self.head_height + 1) {
            let current = self.previews.values().filter(|preview| preview.slot.epoch_id == self.epoch_id);
            self.banned_senders
                .extend(current.filter(is_false).map(|preview| (preview.sender, now + PREVIEW_BAN_DURATION)));
        }
        // A preview outlives its inclusion, because the same slot is posted again after a reorg.
        self.previews.retain(|_, preview| !is_expired(preview) && !self.banned_senders.contains_key(&preview.sender));
        self.previewed_batch_count = self.previews.values().map(|preview| preview.slot.batches.len()).sum();
    }

    /// Empties the window, and moves its start to the finalized cursor `start`.
    pub fn reset(&mut self, start: InputCursor) {
        *self = Self {
            previews: std::mem::take(&mut self.previews),
            previewed_batch_count: self.previewed_batch_count,
            banned_senders: std::mem::take(&mut self.banned_senders),
            head_height: self.head_height,
            parameters: self.parameters,
            ..Self::new(self.genesis_parameters, start)
        };
    }

    /// Adds a preview. Only the leader's version replaces an earlier one. Returns whether it was new.
    pub fn add_preview(&mut self, slot: SlotInput, sender: NodeId, is_from_leader: bool, now: Instant) -> bool {
        let key = (slot.slot_number, slot.epoch_id);
        let is_accepted = match self.previews.get(&key) {
            Some(known) => is_from_leader && known.slot != slot,
            None => slot.slot_number > self.slot_tip_number,
        };
        // Other sequencers cannot use up the leader's share.
        let capacity = MAX_PREVIEWED_BATCHES * if is_from_leader { 2 } else { 1 };
        if !is_accepted
            || self.banned_senders.contains_key(&sender)
            || !(1..=capacity.saturating_sub(self.previewed_batch_count)).contains(&slot.batches.len())
        {
            return false;
        }
        self.previewed_batch_count += slot.batches.len();
        let is_last = self.previews.last_key_value().is_none_or(|(last, _)| *last < key);
        let preview = Preview { slot, received_at: now, sender, received_height: self.head_height };
        if let Some(replaced) = self.previews.insert(key, preview) {
            self.banned_senders.insert(replaced.sender, now + PREVIEW_BAN_DURATION);
        }
        if is_last {
            self.extend_speculative(key);
        } else {
            self.rebuild_speculative();
        }
        true
    }

    /// Drops the inputs up to block `number` that are at or below `finalized_height`.
    pub fn prune(&mut self, number: u64, finalized_height: Height) {
        let is_obsolete =
            |input: &mut Arc<ChainInput>| input.cursor.number <= number && input.base_height <= Some(finalized_height);
        while let Some(input) = self.confirmed.pop_front_if(is_obsolete) {
            self.start = input.cursor;
        }
    }

    fn rebuild_speculative(&mut self) {
        self.speculative.clear();
        self.speculative_usage = Usage::default();
        for key in
            self.previews.range((self.slot_tip_number + 1, Hash::ZERO)..).map(|(&key, _)| key).collect::<Vec<_>>()
        {
            self.extend_speculative(key);
        }
    }

    fn extend_speculative(&mut self, key: (u64, Hash)) {
        let Preview { slot, received_at, .. } = &self.previews[&key];
        if slot.epoch_id != self.epoch_id || slot.slot_number <= self.slot_tip_number {
            return;
        }
        // Previews are not checked by the base layer, so its cap on uncommitted work is applied here too.
        let usages = slot.batches.iter().map(|batch| batch.usage.to_charge());
        self.speculative_usage = usages.fold(self.speculative_usage, Usage::saturating_add);
        if self.speculative_usage.fits_within(self.parameters.max_uncommitted) {
            let mut cursor = self.get_tip();
            let input = cursor.advance_by_slot(slot.clone());
            let work = compute_work(input.content.compute_charge());
            let input = ChainInput { input, cursor, base_height: None, received_at: *received_at, work };
            self.speculative.push(Arc::new(input));
        }
    }
}

#[cfg(test)]
mod tests;
