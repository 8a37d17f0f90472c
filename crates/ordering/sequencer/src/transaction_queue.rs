//! One chain's transactions that wait for a batch, with a queue for each submitting node. Nothing here performs I/O.

use std::collections::{BTreeMap, VecDeque};

use alloy_rlp::Decodable;
use interlane_primitives::limits::{MAX_BATCH_BYTES, MAX_BATCH_GAS, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_GAS};
use interlane_primitives::{Item, NodeId, Usage, codec};
use interlane_wire::sequencer::{AdmittedTransaction, SignerHint};

use crate::fair_shares::compute_cost;

/// A node with more queued transactions than this for one chain submits no more. It also bounds the bytes of one call.
pub(crate) const MAX_QUEUED: Usage = Usage { bytes: 2 * MAX_BATCH_BYTES as u64, gas: 2 * MAX_BATCH_GAS };
/// Ethereum's intrinsic gas. An invalid item takes as much of its batch's declared gas, so one that declared less would
/// take the gas of other nodes' transactions.
const MIN_TRANSACTION_GAS: u64 = 21_000;

struct QueuedTransaction {
    sequence: u64,
    item: Item,
    signer_hint: Option<SignerHint>,
    usage: Usage,
}

#[derive(Default)]
struct NodeQueue {
    transactions: VecDeque<QueuedTransaction>,
    usage: Usage,
}

#[derive(Default)]
pub(crate) struct TransactionQueue {
    /// None is empty.
    nodes: BTreeMap<NodeId, NodeQueue>,
    last_sequence: u64,
}

impl TransactionQueue {
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    pub fn get_usage(&self, node: NodeId) -> Usage {
        self.nodes.get(&node).map(|queue| queue.usage).unwrap_or_default()
    }

    /// Queues a transaction from `node`, unless no block could execute it.
    pub fn push_transaction(&mut self, node: NodeId, AdmittedTransaction { raw, signer_hint }: AdmittedTransaction) {
        let is_executable =
            |gas: &u64| (MIN_TRANSACTION_GAS..=MAX_TRANSACTION_GAS).contains(gas) && raw.len() <= MAX_TRANSACTION_BYTES;
        let Some(gas) = read_gas_limit(&raw).filter(is_executable) else { return };
        let (item, queue) = (Item::Transaction(raw), self.nodes.entry(node).or_default());
        let usage = Usage { bytes: codec::get_encoded_length(&item) as u64, gas };
        self.last_sequence += 1;
        queue.usage = queue.usage.saturating_add(usage);
        queue.transactions.push_back(QueuedTransaction { sequence: self.last_sequence, item, signer_hint, usage });
    }

    /// Removes transactions up to `budget`, of which each node gets an equal share. They are in order of arrival.
    pub fn take_transactions(&mut self, budget: Usage) -> (Vec<Item>, Vec<Option<SignerHint>>, Usage) {
        let (mut taken, mut total) = (Vec::new(), Usage::default());
        let mut shares = Vec::from_iter(self.nodes.values_mut().map(|queue| (0, queue)));
        while let Some(index) = (0..shares.len()).min_by_key(|&index| shares[index].0) {
            let (cost, queue) = &mut shares[index];
            match queue.transactions.pop_front_if(|next| total.saturating_add(next.usage).fits_within(budget)) {
                Some(transaction) => {
                    *cost += compute_cost(transaction.usage, budget);
                    queue.usage = queue.usage.saturating_sub(transaction.usage);
                    total = total.saturating_add(transaction.usage);
                    taken.push(transaction);
                }
                None => drop(shares.swap_remove(index)),
            }
        }
        self.nodes.retain(|_, queue| !queue.transactions.is_empty());
        taken.sort_unstable_by_key(|transaction| transaction.sequence);
        let (items, signer_hints) = taken.into_iter().map(|queued| (queued.item, queued.signer_hint)).unzip();
        (items, signer_hints, total)
    }
}

/// Reads the gas limit of an EIP-2718 transaction, without the copies and the hash of a full decoding.
fn read_gas_limit(raw: &[u8]) -> Option<u64> {
    let (mut fields, preceding_field_count) = match raw {
        [1, fields @ ..] => (fields, 3),
        [2..=4, fields @ ..] => (fields, 4),
        legacy => (legacy, 2),
    };
    let mut fields = alloy_rlp::Header::decode_bytes(&mut fields, true).ok()?;
    for _ in 0..preceding_field_count {
        alloy_rlp::Header::decode_bytes(&mut fields, false).ok()?;
    }
    u64::decode(&mut fields).ok()
}

#[cfg(test)]
mod tests {
    use interlane_primitives::Bytes;

    use super::*;

    #[test]
    fn a_batch_declares_at_least_the_gas_of_an_invalid_item_for_each_transaction() {
        let mut queue = TransactionQueue::default();
        for gas_limit in [0, 20_999, 21_000, MAX_TRANSACTION_GAS, MAX_TRANSACTION_GAS + 1] {
            let unsigned = Bytes::from(alloy_rlp::encode(vec![0, 0, gas_limit]));
            queue.push_transaction(NodeId::default(), unsigned.into());
        }
        let (items, _, usage) = queue.take_transactions(MAX_QUEUED);
        assert_eq!((items.len(), usage.gas), (2, 21_000 + MAX_TRANSACTION_GAS));
    }
}
