//! A generator of blocks whose transactions queue messages.

use std::ops::Range;
use std::sync::Arc;

use alloy_primitives::Log;
use interlane_channel::{Channels, ChannelsUpdater, OutboxStore, QueueAppend};
use interlane_execution::{
    BlockHeader, ChainBlock, IdentifiedMessage, Origin, Receipt, UnrecoveredTransaction, UnsignedTransaction, Wallet,
};
use interlane_history::{ChainHistory, History, ReplayedBlock};
use interlane_merkle::{compute_list_root, prove_range, verify_range};
use interlane_primitives::{
    Address, ChainId, ChainIndex, Hash, Hashable, Message, NetworkId, QueueEntries, QueueHead, QueueId, QueueKind,
};
use interlane_runtime::Runtime;

pub const NETWORK_ID: NetworkId = NetworkId(Hash::repeat_byte(7));
pub const QUEUE: QueueId = QueueId { producer: ChainId(1), consumer: ChainId(2), kind: QueueKind::Messages };
pub const CONTRACT: Address = Address::repeat_byte(0xc0);
const PEER_INDEX: ChainIndex = ChainIndex(2);
const SEGMENT_SIZE_BYTES: u32 = 4096;

fn create_genesis_header() -> BlockHeader {
    BlockHeader { chain: QUEUE.producer, input_hash: Hash::repeat_byte(9), ..BlockHeader::default() }
}

pub fn open_history(runtime: &Runtime) -> (History, ChainHistory) {
    let history = History::open_with_segment_size(runtime, NETWORK_ID, SEGMENT_SIZE_BYTES).unwrap();
    let chain = history.open_chain(create_genesis_header(), Hash::ZERO).unwrap();
    (history, chain)
}

/// Returns the topic that the log of block `number` has.
pub fn derive_topic(number: u64) -> Hash {
    Hash::with_last_byte((number % 5) as u8)
}

pub struct TestChain {
    pub wallet: Wallet,
    channels: Channels,
    /// Block `n` is at index `n - 1`, and has the timestamp `n` seconds.
    pub blocks: Vec<(Arc<ChainBlock>, Vec<QueueAppend>)>,
}

impl TestChain {
    pub fn new() -> Self {
        let wallet = Wallet::from_private_key(Hash::repeat_byte(1)).unwrap();
        Self { wallet, channels: Channels::new(NETWORK_ID, QUEUE.producer), blocks: Vec::new() }
    }

    pub fn get_header(&self) -> BlockHeader {
        self.blocks.last().map_or_else(create_genesis_header, |(block, _)| block.header)
    }

    pub fn get_head(&self) -> QueueHead {
        self.channels.get_record(PEER_INDEX).unwrap().messages
    }

    /// Adds a block with one transaction that queues `message_count` messages.
    pub fn add_block(&mut self, message_count: usize, payload_bytes: usize) {
        let parent = self.get_header();
        let number = parent.number + 1;
        let mut updater = ChannelsUpdater::new(self.channels.clone(), 0);
        let send_message = |_| {
            let message = Message {
                source: QUEUE.producer,
                destination: QUEUE.consumer,
                nonce: updater.get_next_nonce(PEER_INDEX),
                sender: self.wallet.address(),
                gas_limit: 100_000,
                payload: vec![number as u8; payload_bytes].into(),
                ..Message::default()
            };
            IdentifiedMessage { id: updater.send(PEER_INDEX, message.clone()).unwrap(), message }
        };
        let sent_messages = (0..message_count).map(send_message).collect();
        let raw = self.wallet.sign_transaction(UnsignedTransaction {
            chain: parent.chain,
            nonce: number,
            gas_limit: 21_000,
            to: Some(CONTRACT),
            ..UnsignedTransaction::default()
        });
        let transaction = UnrecoveredTransaction::decode(raw, parent.chain).unwrap().with_sender(self.wallet.address());
        let receipt = Receipt {
            hash: transaction.hash,
            origin: Origin::Transaction(Arc::new(transaction)),
            is_success: true,
            gas_used: 21_000,
            logs: vec![Log::new_unchecked(CONTRACT, vec![derive_topic(number)], vec![1, 2].into())],
            revert_data: Default::default(),
            sent_messages,
        };
        let parent_hash = parent.compute_hash();
        let (timestamp_ms, receipts_root) = (number * 1000, compute_list_root(&[receipt.compute_leaf()]));
        let header = BlockHeader { number, parent_hash, timestamp_ms, receipts_root, receipt_count: 1, ..parent };
        let block = ChainBlock { header, hash: header.compute_hash(), receipts: vec![receipt], skipped: Vec::new() };
        let (channels, appends) = updater.finish();
        self.channels = channels;
        self.blocks.push((Arc::new(block), appends));
    }

    /// Appends every block, including those that `chain` already has, as a node does when it replays.
    pub fn append_all(&self, chain: &ChainHistory) {
        for (block, appends) in &self.blocks {
            chain.append(block.clone(), appends, None).unwrap();
        }
    }

    /// Passes the blocks with `numbers` to `chain` in one write of a backfill.
    pub fn backfill_blocks(&self, chain: &ChainHistory, numbers: Range<usize>) {
        let blocks = self.list_skipped_blocks(numbers);
        let timestamp_ms = blocks.last().map_or(0, |last| last.block.header.timestamp_ms);
        chain.insert_replayed_blocks(&blocks, 0, timestamp_ms).unwrap();
    }

    pub fn list_skipped_blocks(&self, numbers: Range<usize>) -> Vec<ReplayedBlock> {
        let blocks = self.blocks[numbers.start - 1..numbers.end - 1].iter().cloned();
        blocks.map(|(block, outbox)| ReplayedBlock { block, outbox, commitment: None }).collect()
    }

    /// Asserts that `chain` serves each block from `first_number` on, by number and by each of its hashes.
    pub fn assert_blocks(&self, chain: &ChainHistory, first_number: u64) {
        for (block, _) in &self.blocks[first_number as usize - 1..] {
            assert_eq!(chain.get_block(block.header.number).unwrap().as_ref(), Some(block));
            let receipt = &block.receipts[0];
            for hash in [block.hash, receipt.hash].into_iter().chain(receipt.sent_messages.first().map(|sent| sent.id))
            {
                assert_eq!(chain.find_blocks_by_hash(hash, u64::MAX).unwrap(), std::slice::from_ref(block));
            }
        }
    }

    /// Asserts that the entries and nodes of `chain` prove `range` under the queue's current head.
    pub fn assert_range_proof(&self, chain: &ChainHistory, range: Range<u64>) {
        let QueueEntries::Messages(messages) = chain.read_entries(QUEUE, range.clone(), usize::MAX).unwrap() else {
            panic!("expected messages");
        };
        assert_eq!(messages.len() as u64, range.end - range.start);
        let leaves: Vec<_> = messages.iter().map(|message| message.compute_id(NETWORK_ID)).collect();
        let read_node = |position| chain.read_node(QUEUE, position).unwrap();
        let proof = prove_range(self.get_head().leaf_count, range.clone(), read_node).unwrap();
        verify_range(&self.get_head(), range.start, &leaves, &proof).unwrap();
    }

    /// Asserts that each entry from `first_index` on is provable, alone and as the start of a longer range.
    pub fn assert_all_proofs(&self, chain: &ChainHistory, first_index: u64) {
        let leaf_count = self.get_head().leaf_count;
        for start in first_index..leaf_count {
            self.assert_range_proof(chain, start..start + 1);
            self.assert_range_proof(chain, start..leaf_count.min(start + 45));
        }
    }
}
