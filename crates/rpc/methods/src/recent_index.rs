//! The receipts and message steps of recently finalized blocks, by hash, in the form that status queries need.
//!
//! A hit reads neither the disk nor a block. The index is built only while the chain gets lookups
//! (`journal/decisions/status-queries.md`).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use interlane_execution::{ChainBlock, Origin};
use interlane_history::iter_steps;
use interlane_primitives::{Address, Hash, MessageId};
use interlane_rpc_types::MessageStatus;

use crate::interlane::describe_finalized_step;

/// Entries are removed a generation at a time. Small ones also keep the growth of a table short.
const GENERATION_COUNT: usize = 8;
const GENERATION_DURATION: Duration = Duration::from_secs(8);
const GENERATION_BYTES: usize = 16 << 20;
/// On a busy chain the generations cover only seconds. A wallet sends a transaction again later than that, and each such
/// lookup would decode a large block. So this much of the older receipts is kept for as long as a generation could be.
const MAX_OLDER_RECEIPT_BYTES: usize = 128 << 20;
/// The index is dropped after this long without a lookup.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// What a status needs of a finalized receipt.
#[derive(Clone, Debug, PartialEq)]
pub struct ReceiptSummary {
    pub block_number: u64,
    pub index: u32,
    pub is_success: bool,
    /// Present for a signed transaction.
    pub sender_and_nonce: Option<(Address, u64)>,
    pub sent_ids: Box<[MessageId]>,
}

impl ReceiptSummary {
    pub fn new(block: &ChainBlock, index: usize) -> Self {
        let receipt = &block.receipts[index];
        let sender_and_nonce = match &receipt.origin {
            Origin::Transaction(transaction) => Some((transaction.sender, transaction.nonce)),
            _ => None,
        };
        let sent_ids = receipt.sent_messages.iter().map(|sent| sent.id).collect();
        Self {
            block_number: block.header.number,
            index: index as u32,
            is_success: receipt.is_success,
            sender_and_nonce,
            sent_ids,
        }
    }
}

/// What some blocks of one chain hold under one hash.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LookupResult {
    pub receipt: Option<ReceiptSummary>,
    pub message: Option<Arc<MessageStatus>>,
}

impl LookupResult {
    /// Returns whether no earlier block can add anything. Only a message's return has an earlier step on its chain.
    pub fn is_complete(&self) -> bool {
        self.receipt.is_some() || self.message.as_ref().is_some_and(|message| message.queued.is_some())
    }

    pub fn merge(self, other: Self) -> Self {
        let message = [self.message, other.message].into_iter().flatten().reduce(merge_statuses);
        Self { receipt: self.receipt.or(other.receipt), message }
    }

    pub fn count_bytes(&self) -> usize {
        self.receipt.as_ref().map_or(0, count_receipt_bytes) + self.message.as_deref().map_or(0, count_status_bytes)
    }
}

fn merge_statuses(left: Arc<MessageStatus>, right: Arc<MessageStatus>) -> Arc<MessageStatus> {
    Arc::new(Arc::unwrap_or_clone(left).merge(Arc::unwrap_or_clone(right)))
}

fn count_receipt_bytes(receipt: &ReceiptSummary) -> usize {
    size_of::<(Hash, ReceiptSummary)>() + size_of_val(&*receipt.sent_ids)
}

fn count_status_bytes(status: &MessageStatus) -> usize {
    let payload_bytes = status.content.as_ref().map_or(0, |content| content.payload.len());
    let revert_bytes = status.revert_data.as_ref().map_or(0, |data| 2 * data.len());
    let steps = [&status.delivered, &status.returned].into_iter().flatten();
    let follow_on_bytes: usize = steps.map(|step| size_of_val(&step.follow_on_messages[..])).sum();
    size_of::<(Hash, MessageStatus)>() + payload_bytes + revert_bytes + follow_on_bytes
}

/// The entries of consecutive blocks.
pub struct Generation {
    first_number: u64,
    started_at: Instant,
    receipt_bytes: usize,
    message_bytes: usize,
    receipts: HashMap<Hash, ReceiptSummary>,
    messages: HashMap<MessageId, Arc<MessageStatus>>,
}

impl Generation {
    fn new(first_number: u64, now: Instant) -> Self {
        Self {
            first_number,
            started_at: now,
            receipt_bytes: 0,
            message_bytes: 0,
            receipts: HashMap::default(),
            messages: HashMap::default(),
        }
    }

    fn add_block(&mut self, block: &ChainBlock) {
        for (index, receipt) in block.receipts.iter().enumerate() {
            let summary = ReceiptSummary::new(block, index);
            self.receipt_bytes += count_receipt_bytes(&summary);
            self.receipts.insert(receipt.hash, summary);
        }
        for step in iter_steps(block) {
            let status = Arc::new(describe_finalized_step(block, step));
            self.message_bytes += count_status_bytes(&status);
            let status = self.messages.remove(&step.id).into_iter().fold(status, merge_statuses);
            self.messages.insert(step.id, status);
        }
    }
}

#[derive(Default)]
pub struct RecentIndex {
    /// Newest first. Empty while the index is inactive.
    generations: VecDeque<Generation>,
    /// Those before `generations`, newest first and without their messages.
    older: VecDeque<Generation>,
    next_number: u64,
    is_used: AtomicBool,
    used_at: Option<Instant>,
    /// Freeing a generation takes milliseconds, so it is left to [`Self::take_expired`].
    removed: Vec<Generation>,
}

impl RecentIndex {
    /// Returns the number of the first block that is missing, unless the index is inactive.
    pub fn get_next_number(&self) -> Option<u64> {
        (!self.generations.is_empty()).then_some(self.next_number)
    }

    /// Starts anew with block `number`.
    pub fn start_at(&mut self, number: u64, now: Instant) {
        self.remove_all();
        self.generations.push_front(Generation::new(number, now));
        (self.next_number, self.used_at) = (number, Some(now));
    }

    /// Adds the finalized `block` to an active index, unless it has it.
    pub fn add_block(&mut self, block: &ChainBlock, now: Instant) {
        let number = block.header.number;
        match self.get_next_number() {
            Some(expected) if number > expected => self.start_at(number, now),
            Some(expected) if number == expected => {}
            _ => return,
        }
        if self.generations[0].receipt_bytes + self.generations[0].message_bytes >= GENERATION_BYTES {
            self.start_generation(now);
        }
        self.generations[0].add_block(block);
        self.next_number = number + 1;
    }

    fn start_generation(&mut self, now: Instant) {
        let mut generation = Generation::new(self.next_number, now);
        generation.receipts.reserve(self.generations[0].receipts.len());
        generation.messages.reserve(self.generations[0].messages.len());
        self.generations.push_front(generation);
        if self.generations.len() > GENERATION_COUNT
            && let Some(oldest) = self.generations.pop_back()
        {
            self.retain_receipts(oldest, now);
        }
    }

    fn retain_receipts(&mut self, generation: Generation, now: Instant) {
        self.older.push_front(generation);
        let mut byte_count = 0;
        let is_retained = |generation: &&Generation| {
            byte_count += generation.receipt_bytes;
            byte_count <= MAX_OLDER_RECEIPT_BYTES
                && now < generation.started_at + GENERATION_DURATION * GENERATION_COUNT as u32
        };
        let retained_count = self.older.iter().take_while(is_retained).count();
        self.removed.extend(self.older.drain(retained_count..));
        let messages = self.older.front_mut().map(|generation| std::mem::take(&mut generation.messages));
        self.removed.extend(messages.map(|messages| Generation { messages, ..Generation::new(0, now) }));
    }

    fn remove_all(&mut self) {
        self.removed.extend(self.generations.drain(..).chain(self.older.drain(..)));
    }

    /// Keeps an active index from being dropped, and returns whether it is active.
    pub fn record_use(&self) -> bool {
        if !self.is_used.load(Ordering::Relaxed) {
            self.is_used.store(true, Ordering::Relaxed);
        }
        !self.generations.is_empty()
    }

    /// Returns the findings for `hash` and the first block that they cover, if they reach block `last_number`.
    pub fn find(&self, hash: Hash, last_number: u64) -> Option<(LookupResult, u64)> {
        let first_number = self.generations.back().filter(|_| last_number < self.next_number)?.first_number;
        self.record_use();
        let mut lookup_result = LookupResult::default();
        for Generation { receipts, messages, .. } in &self.generations {
            lookup_result = lookup_result
                .merge(LookupResult { receipt: receipts.get(&hash).cloned(), message: messages.get(&hash).cloned() });
            if lookup_result.is_complete() {
                return Some((lookup_result, first_number));
            }
        }
        // A message's receipt would be incomplete without its status.
        let older_receipt = self.older.iter().find_map(|generation| generation.receipts.get(&hash));
        lookup_result.receipt = older_receipt.filter(|receipt| receipt.sender_and_nonce.is_some()).cloned();
        Some((lookup_result, first_number))
    }

    /// Returns the generations that are no longer needed.
    pub fn take_expired(&mut self, now: Instant) -> Vec<Generation> {
        if std::mem::take(self.is_used.get_mut()) {
            self.used_at = Some(now);
        }
        if self.used_at.is_some_and(|used_at| now > used_at + IDLE_TIMEOUT) {
            self.remove_all();
        } else if self.generations.front().is_some_and(|newest| now > newest.started_at + GENERATION_DURATION) {
            self.start_generation(now);
        }
        std::mem::take(&mut self.removed)
    }
}

#[cfg(test)]
mod tests {
    use interlane_execution::{BlockHeader, IdentifiedMessage, Receipt, Transaction, UnsignedTransaction, Wallet};
    use interlane_primitives::{Return, ReturnReason};
    use interlane_rpc_types::Status;

    use super::*;

    const ID: MessageId = Hash::repeat_byte(1);

    /// Returns a block with a delivery that sends the message [`ID`], or else with that message's return.
    fn create_block(number: u64, is_return: bool) -> ChainBlock {
        let hash = Hash::with_last_byte(number as u8);
        let entry = Box::new(Return {
            message_id: ID,
            nonce: 0,
            reason: ReturnReason::Expired,
            sender: Address::ZERO,
            asset: Default::default(),
            amount: 0,
            callback_gas_limit: 0,
            is_resendable: false,
            terms: None,
        });
        let (origin, sent_messages) = match is_return {
            true => (Origin::Return { destination: 2.into(), index: 0, entry }, Vec::new()),
            false => (
                Origin::Message { id: hash, message: Box::default(), return_reason: None },
                vec![IdentifiedMessage { id: ID, message: Default::default() }],
            ),
        };
        let receipt = Receipt {
            hash,
            origin,
            is_success: true,
            gas_used: 0,
            logs: Vec::new(),
            revert_data: Default::default(),
            sent_messages,
        };
        ChainBlock {
            header: BlockHeader { number, ..Default::default() },
            hash,
            receipts: vec![receipt],
            skipped: Vec::new(),
        }
    }

    fn describe_lookup(index: &RecentIndex, last_number: u64) -> Option<(Option<Status>, bool, u64)> {
        let (lookup_result, first_number) = index.find(ID, last_number)?;
        Some((lookup_result.message.as_ref().map(|message| message.status), lookup_result.is_complete(), first_number))
    }

    #[test]
    fn reports_which_blocks_its_findings_cover() {
        let (mut index, mut now) = (RecentIndex::default(), Instant::now());
        index.add_block(&create_block(4, false), now);
        assert_eq!(describe_lookup(&index, 4), None);
        index.start_at(5, now);
        assert_eq!([4, 5].map(|number| describe_lookup(&index, number)), [Some((None, false, 5)), None]);
        index.add_block(&create_block(5, false), now);
        assert_eq!(describe_lookup(&index, 5), Some((Some(Status::Sent), true, 5)));

        for generation_index in 1..GENERATION_COUNT {
            now += 2 * GENERATION_DURATION;
            assert!(index.take_expired(now).is_empty(), "{generation_index}");
            index.add_block(&create_block(6, true), now);
            assert_eq!(describe_lookup(&index, 6), Some((Some(Status::Refunded), true, 5)));
        }
        assert_eq!(index.take_expired(now + 2 * GENERATION_DURATION).len(), 1);
        assert_eq!(describe_lookup(&index, 6), Some((Some(Status::Refunded), false, 6)));

        // A snapshot skips blocks 7 and 8.
        index.add_block(&create_block(9, true), now);
        assert_eq!(index.find(Hash::with_last_byte(6), 9), Some((LookupResult::default(), 9)));
        index.take_expired(now);
        index.take_expired(now + 2 * IDLE_TIMEOUT);
        assert_eq!(index.get_next_number(), None);
    }

    #[test]
    fn keeps_the_receipts_of_transactions_after_a_busy_chain_displaces_their_generation() {
        let (mut index, now, chain) = (RecentIndex::default(), Instant::now(), 2.into());
        let wallet = Wallet::from_private_key(Hash::repeat_byte(1)).unwrap();
        let unsigned = UnsignedTransaction { chain, gas_limit: 100_000, ..UnsignedTransaction::default() };
        let transaction = Transaction::recover(wallet.sign_transaction(unsigned), chain).unwrap();
        let mut block = create_block(1, false);
        let (hash, message_id) = (transaction.hash, block.receipts[0].hash);
        block.receipts.push(Receipt {
            hash,
            origin: Origin::Transaction(transaction.into()),
            ..block.receipts[0].clone()
        });
        index.start_at(1, now);
        index.add_block(&block, now);
        let fill_generations = |index: &mut RecentIndex, count| {
            for _ in 0..count {
                index.generations[0].receipt_bytes = GENERATION_BYTES;
                index.add_block(&create_block(index.next_number, true), now);
            }
        };

        fill_generations(&mut index, GENERATION_COUNT);
        let receipt = Some(ReceiptSummary::new(&block, 1));
        assert_eq!(index.find(hash, 1), Some((LookupResult { receipt, message: None }, 2)));
        assert_eq!(index.find(message_id, 1), Some((LookupResult::default(), 2)));
        fill_generations(&mut index, MAX_OLDER_RECEIPT_BYTES / GENERATION_BYTES);
        assert_eq!(index.find(hash, 1).unwrap().0, LookupResult::default());
    }
}
