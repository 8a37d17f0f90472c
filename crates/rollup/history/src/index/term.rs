//! What a block can be found by.

use alloy_sol_types::SolEvent;
use interlane_execution::ChainBlock;
use interlane_execution::abi::IGateway;
use interlane_primitives::{Address, ChainId, GATEWAY_ADDRESS, Hash};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::iter_steps;

/// A 56-bit fingerprint of a chain and a term, followed by a 40-bit block number.
pub(crate) type Posting = u128;

const NUMBER_BITS: u32 = 40;
/// At 100 blocks each second, a chain reaches this number after 348 years.
pub(crate) const MAX_BLOCK_NUMBER: u64 = (1 << NUMBER_BITS) - 1;

/// A value that occurs in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    /// The hash of the block or of a receipt, or the id of a message that took a step.
    Hash(Hash),
    /// The party of a message that took a step.
    Wallet(Address),
    LogAddress(Address),
    /// A topic at any position. Use [`Term::list_for_topic`] to search.
    LogTopic(Hash),
}

impl Term {
    /// Returns the terms under which a log with `topic` can be indexed. A message id is indexed only as a hash.
    pub fn list_for_topic(topic: Hash) -> [Self; 2] {
        [Self::LogTopic(topic), Self::Hash(topic)]
    }

    /// Returns the term's posting for block 0.
    pub(crate) fn compute_first_posting(self, seed: u64, chain: ChainId) -> Posting {
        let (tag, word) = match self {
            Self::Hash(hash) => (0, hash),
            Self::Wallet(address) => (1, address.into_word()),
            Self::LogAddress(address) => (2, address.into_word()),
            Self::LogTopic(topic) => (3, topic),
        };
        let mut input = [tag; 41];
        input[..32].copy_from_slice(word.as_slice());
        input[32..40].copy_from_slice(&chain.0.to_le_bytes());
        Posting::from(xxh3_64_with_seed(&input, seed) >> 8) << NUMBER_BITS
    }
}

pub(crate) fn get_block_number(posting: Posting) -> u64 {
    posting as u64 & MAX_BLOCK_NUMBER
}

/// Returns the sorted, distinct postings of `block`.
pub(crate) fn list_postings(seed: u64, block: &ChainBlock) -> Vec<Posting> {
    let (chain, number) = (block.header.chain, Posting::from(block.header.number));
    let mut postings = Vec::with_capacity(1 + 3 * block.receipts.len());
    let mut add_term = |term: Term| postings.push(term.compute_first_posting(seed, chain) | number);
    add_term(Term::Hash(block.hash));
    for receipt in &block.receipts {
        add_term(Term::Hash(receipt.hash));
        for log in &receipt.logs {
            add_term(Term::LogAddress(log.address));
            let is_step_log = log.address == GATEWAY_ADDRESS
                && log.topics().first() != Some(&IGateway::MessageResent::SIGNATURE_HASH);
            // A payment within one chain has no step, and the id zero.
            let is_step_id = |position, topic: &Hash| is_step_log && position == 1 && !topic.is_zero();
            let topics = log.topics().iter().enumerate().filter(|&(position, topic)| !is_step_id(position, topic));
            topics.for_each(|(_, &topic)| add_term(Term::LogTopic(topic)));
        }
    }
    for step in iter_steps(block) {
        add_term(Term::Hash(step.id));
        add_term(Term::Wallet(step.wallet));
    }
    postings.sort_unstable();
    postings.dedup();
    postings
}
