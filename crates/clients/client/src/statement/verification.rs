//! Checks a statement, and computes what it says. Nothing here performs I/O.

use std::collections::VecDeque;

use interlane_channel::compute_leaves;
use interlane_execution::{BlockHeader, decode_balance, decode_supply};
use interlane_follower::VerificationError;
use interlane_merkle::{IndexTree, verify_range, verify_state_proof};
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{
    Address, Amount, AssetIndex, AssetSpec, ChainId, ChainIndex, ChannelRecord, Feature, Hash, Hashable, Header,
    Height, MessageId, MintTotals, NetworkId, QueueEntries, QueueHead, QueueKind, Registry, codec,
};
use interlane_rpc_types::{QueueSuffix, StateProofs, SuffixProof};

use super::{MAX_STATEMENT_ASSETS, Statement};
use crate::verifier::check_field;
use crate::{InvalidResponse, Verifier};

/// What a valid statement says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub height: Height,
    pub timestamp_ms: u64,
    /// The ids and names of all chains at that height, the ledger first.
    pub chains: Vec<(ChainId, String)>,
    pub assets: Vec<AssetSummary>,
}

/// What a statement says of one asset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssetSummary {
    pub spec: AssetSpec,
    /// The wallet's balance or the chain's supply, by chain index.
    pub amounts: Vec<Amount>,
    /// For a wallet, the value that it gets on any outcome: returns, and messages to itself. For the supply, the escrow.
    pub in_flight: Amount,
    /// All of a wallet's messages and returns in flight that have an amount.
    pub transfers: Vec<OpenTransfer>,
    /// Those in the supply.
    pub mints: MintTotals,
}

impl AssetSummary {
    /// Returns the amounts on all chains plus `in_flight`.
    pub fn compute_total(&self) -> Amount {
        self.amounts.iter().copied().fold(self.in_flight, Amount::saturating_add)
    }
}

/// A message or a return that its consumer has not consumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenTransfer {
    pub message_id: MessageId,
    pub direction: Direction,
    /// The chain that the value has left, and the one that it goes to.
    pub chains: [ChainId; 2],
    pub amount: Amount,
}

/// How a wallet takes part in an [`OpenTransfer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "camelCase")]
pub enum Direction {
    /// It is the recipient, and gets nothing if the message expires or reverts.
    Incoming,
    /// It is the sender, and gets the value back only then.
    Outgoing,
    /// It is both.
    Internal,
    /// It is the sender of a message that has expired or reverted.
    Returning,
}

/// Checks `proofs` against its own record, and returns the values of `keys`.
pub(super) fn verify_chain(proofs: &StateProofs, keys: &[Hash]) -> Result<Vec<Hash>, InvalidResponse> {
    let (commitment, mut outbox, mut next_index) = (&proofs.record.commitment, IndexTree::default(), 0);
    for &(peer, record) in &proofs.channels {
        check_field("order of the channels", true, (next_index..MAX_CHAINS).contains(&peer.0.into()))?;
        outbox.set(peer, record.compute_hash());
        next_index = usize::from(peer.0) + 1;
    }
    check_field("outbox root", commitment.outbox_root, outbox.root())?;
    // The hash of block 0 does not cover its header.
    if commitment.block_number > 0 {
        let header: BlockHeader = codec::decode(&proofs.block_header)?;
        check_field("block hash", commitment.block_hash, header.compute_hash())?;
    }
    check_field("number of state proofs", keys.len(), proofs.state_proofs.len())?;
    let proofs = keys.iter().zip(&proofs.state_proofs);
    proofs.map(|(key, proof)| Ok(verify_state_proof(commitment.state_root, key, &codec::decode(proof)?)?)).collect()
}

/// Checks that `chains` have the records of all chains under `header`.
pub(super) fn verify_records(header: &Header, chains: &[StateProofs]) -> Result<(), InvalidResponse> {
    check_field("number of chains", header.chain_count.into(), chains.len())?;
    let mut tree = IndexTree::default();
    (0..).zip(chains).for_each(|(index, chain)| tree.set(ChainIndex(index), chain.record.compute_hash()));
    check_field("chains root", header.chains_root, tree.root())
}

/// The unconsumed entries of one producer that are not proved yet, each with its queue's head.
#[derive(Clone)]
pub(super) struct OpenSuffixes(pub VecDeque<(QueueSuffix, QueueHead)>);

impl OpenSuffixes {
    pub fn new(chains: &[StateProofs], producer: usize) -> Self {
        let mut suffixes = VecDeque::new();
        for (peer, record) in &chains[producer].channels {
            // Only a corrupt rollup has a channel to no chain, or to itself.
            let Some(consumer) = chains.get(usize::from(peer.0)).filter(|_| usize::from(peer.0) != producer) else {
                continue;
            };
            let position = consumer.channels.binary_search_by_key(&producer, |(peer, _)| peer.0.into());
            let counters = position.map_or(ChannelRecord::default(), |position| consumer.channels[position].1);
            for kind in QueueKind::ALL {
                let (head, start) = (record.get_head(kind), counters.get_consumed_count(kind));
                let suffix =
                    QueueSuffix { consumer: consumer.record.commitment.chain, kind, start, end: head.leaf_count };
                suffixes.extend((start < head.leaf_count).then_some((suffix, head)));
            }
        }
        Self(suffixes)
    }

    /// Checks that `proof` has the next entries, removes those, and returns their consumer.
    pub fn verify_next(&mut self, network_id: NetworkId, proof: &SuffixProof) -> Result<ChainId, InvalidResponse> {
        check_field("presence of further entries", !self.0.is_empty(), true)?;
        let (suffix, head) = &mut self.0[0];
        check_field("kind of the entries", suffix.kind, proof.entries.kind())?;
        verify_range(head, suffix.start, &compute_leaves(network_id, &proof.entries), &proof.range_proof)?;
        suffix.start += proof.entries.len() as u64;
        let consumer = suffix.consumer;
        self.0.pop_front_if(|(suffix, _)| suffix.start == suffix.end);
        Ok(consumer)
    }
}

impl Statement {
    /// Checks every proof against the genesis and the handovers of `verifier`, which learns the later ones.
    pub fn verify(&self, verifier: &Verifier) -> Result<Summary, InvalidResponse> {
        for handover in self.handovers.iter().skip(verifier.epochs().get_newest().number as usize) {
            verifier.epochs().add_handover(handover).map_err(VerificationError::from)?;
        }
        let (registry, assets) = (verifier.verify_registry(self.registry.clone())?, &self.subject.assets);
        let header = &self.registry.finality.headers[0];
        let is_valid_list = assets.len() <= MAX_STATEMENT_ASSETS
            && assets.is_sorted_by(|left, right| left < right)
            && assets.last().is_some_and(|last| last.0 < header.asset_count);
        check_field("validity of the list of assets", true, is_valid_list)?;
        verify_records(header, &self.chains)?;
        let keys = self.subject.derive_keys();
        let values = self.chains.iter().map(|chain| verify_chain(chain, &keys)).collect::<Result<Vec<_>, _>>()?;
        let create_summary = |asset: &AssetIndex| AssetSummary {
            spec: registry.assets[usize::from(asset.0)].clone(),
            amounts: Vec::new(),
            in_flight: 0,
            transfers: Vec::new(),
            mints: MintTotals::default(),
        };
        let mut summaries = Vec::from_iter(assets.iter().map(create_summary));
        match self.subject.wallet {
            Some(wallet) => self.add_wallet(&mut summaries, &values, wallet, verifier.network_id())?,
            None => self.add_supplies(&mut summaries, &values, &registry, verifier)?,
        }
        let chains = registry.chains.into_iter().map(|spec| (spec.id, spec.name)).collect();
        Ok(Summary { height: header.height, timestamp_ms: header.timestamp_ms, chains, assets: summaries })
    }

    fn add_wallet(
        &self,
        summaries: &mut [AssetSummary],
        values: &[Vec<Hash>],
        wallet: Address,
        network_id: NetworkId,
    ) -> Result<(), InvalidResponse> {
        for (offset, summary) in summaries.iter_mut().enumerate() {
            summary.amounts = values.iter().map(|values| decode_balance(&values[offset])).collect();
        }
        check_field("number of outboxes", self.chains.len(), self.open_entries.len())?;
        for (producer, proofs) in self.open_entries.iter().enumerate() {
            let mut suffixes = OpenSuffixes::new(&self.chains, producer);
            for proof in proofs {
                let chains = [self.chains[producer].record.commitment.chain, suffixes.verify_next(network_id, proof)?];
                for (asset, message_id, direction, amount) in list_transfers(&proof.entries, wallet, network_id) {
                    let position = self.subject.assets.binary_search(&asset).ok().filter(|_| amount > 0);
                    let Some(summary) = position.map(|position| &mut summaries[position]) else { continue };
                    if matches!(direction, Direction::Internal | Direction::Returning) {
                        summary.in_flight = summary.in_flight.saturating_add(amount);
                    }
                    summary.transfers.push(OpenTransfer { message_id, direction, chains, amount });
                }
            }
            check_field("number of queues with omitted entries", 0, suffixes.0.len())?;
        }
        Ok(())
    }

    fn add_supplies(
        &self,
        summaries: &mut [AssetSummary],
        values: &[Vec<Hash>],
        registry: &Registry,
        verifier: &Verifier,
    ) -> Result<(), InvalidResponse> {
        // Until then, a chain that has been idle since the upgrade has its totals outside the trie.
        let rules = &self.registry.finality.headers[0].rules;
        if !rules.version.has(Feature::Releases) || rules.has_open_escrow {
            return Err(InvalidResponse::OpenEscrow);
        }
        check_field("number of outboxes", 0, self.open_entries.len())?;
        let issued_asset_count = match self.chains[0].record.commitment.block_number {
            0 => verifier.get_genesis_asset_count(),
            _ => codec::decode::<BlockHeader>(&self.chains[0].block_header)?.asset_count,
        };
        for (offset, (summary, &asset)) in summaries.iter_mut().zip(&self.subject.assets).enumerate() {
            for ((index, _), values) in registry.iter_chains().zip(values) {
                let (totals, mints) = decode_supply(asset, values.as_chunks().0[offset]);
                let mut issued = registry.get_issued_amount(index, asset);
                if index == ChainIndex::LEDGER {
                    summary.mints = mints;
                    issued = mints.adjust_supply(if asset.0 < issued_asset_count { issued } else { 0 });
                }
                summary.amounts.push(totals.compute_supply(issued));
                summary.in_flight = summary.in_flight.wrapping_sub(totals.compute_supply(0));
            }
        }
        Ok(())
    }
}

/// Returns the asset, the message's id, the direction and the amount of each of `entries` that concerns `wallet`.
fn list_transfers(
    entries: &QueueEntries,
    wallet: Address,
    network_id: NetworkId,
) -> Vec<(AssetIndex, MessageId, Direction, Amount)> {
    match entries {
        QueueEntries::Messages(messages) => Vec::from_iter(messages.iter().filter_map(|message| {
            let direction = match (message.sender == wallet, message.recipient == wallet) {
                (true, true) => Direction::Internal,
                (true, false) => Direction::Outgoing,
                (false, true) => Direction::Incoming,
                (false, false) => return None,
            };
            Some((message.asset, message.compute_id(network_id), direction, message.amount))
        })),
        QueueEntries::Returns(returns) => (returns.iter().filter(|entry| entry.sender == wallet))
            .map(|entry| (entry.asset, entry.message_id, Direction::Returning, entry.amount))
            .collect(),
    }
}
