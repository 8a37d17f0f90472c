//! Random changes to the corrupt rollup's outbox and release log.

use interlane_primitives::limits::{MAX_DELIVERY_BYTES, MAX_MESSAGE_GAS, MAX_PAYLOAD_BYTES};
use interlane_primitives::{
    Address, Amount, AssetIndex, ChainId, ChainIndex, GATEWAY_ADDRESS, Message, MessageTerms, NetworkId, QueueKind,
    Release, Return, ReturnReason, derive_asset_address,
};
use rand::prelude::*;

use super::containment::Containment;
use super::outbox::{Channel, Outbox};
use super::{CORRUPT_ROLLUP, PROXY, TOKEN};
use crate::cluster::CHAINS;
use crate::schedule::choose;

const UNKNOWN_CHAIN: ChainId = ChainId(7);
const UNKNOWN_ASSET: AssetIndex = AssetIndex(999);

/// Builds the successor of a committed outbox.
pub struct Forger<'a> {
    pub network_id: NetworkId,
    pub rng: &'a mut StdRng,
    pub containment: &'a Containment,
    pub outbox: Outbox,
}

/// Returns `usual`, or with probability `1 / denominator` one of `lies`.
fn choose_lie<T: Copy>(rng: &mut StdRng, usual: T, denominator: u32, lies: &[T]) -> T {
    if rng.random_ratio(1, denominator) { choose(rng, lies) } else { usual }
}

impl Forger<'_> {
    /// Appends one entry to a random queue, which it may first cut at or below the consumer's count.
    pub fn forge_entry(&mut self) {
        let index = ChainIndex(self.rng.random_range(0..CHAINS.len() as u16));
        let (peer, kind) = (CHAINS[usize::from(index.0)], choose(self.rng, &QueueKind::ALL));
        let mut channel =
            self.outbox.channels.remove(&index).filter(|channel| channel.peer == peer).unwrap_or_default();
        (channel.peer, channel.consumed_count) = (peer, choose(self.rng, &[0, 0, 1, 5, 1_000, u64::MAX]));
        let consumed_count = self.containment.get_consumed_count(peer, kind) as usize;
        let usual_start = consumed_count.max(channel.get_entries(kind).len());
        // A queue whose next entry is invalid moves again only after a cut.
        let usual_start = if usual_start > consumed_count + 2 { consumed_count } else { usual_start };
        let start = choose_lie(self.rng, usual_start, 20, &[0, consumed_count]);
        self.write_entry(&mut channel, kind, start);

        // A record at another chain's index has its releases credited to that chain.
        let index = choose_lie(self.rng, index, 20, &[ChainIndex(0), ChainIndex(1), ChainIndex(2)]);
        let entry = interlane_channel::slice_entries(&channel.get_entries(kind), start..start + 1);
        entry.iter_releases(index, start as u64).for_each(|(_, release)| self.append_release(release));
        self.outbox.channels.insert(index, channel);
        self.outbox.summary.drain_time_ms = choose_lie(self.rng, 0, 10, &[u64::MAX]);
    }

    fn write_entry(&mut self, channel: &mut Channel, kind: QueueKind, index: usize) {
        if kind == QueueKind::Messages {
            let message = self.forge_message(CORRUPT_ROLLUP, channel.peer, index as u64);
            channel.messages.truncate(index);
            channel.messages.resize(index + 1, message);
        } else {
            let entry = self.forge_return(channel.peer);
            channel.returns.truncate(index);
            channel.returns.resize(index + 1, entry);
        }
    }

    fn append_release(&mut self, mut release: Release) {
        match self.rng.random_range(0..30) {
            0 => return,
            1 => release.amount /= 2,
            2 => release.fee = 0,
            3 => release.asset = AssetIndex(release.asset.0 ^ 1),
            4 => release.consumer = ChainIndex(choose(self.rng, &[0, 1, 2, 3, 999])),
            5 => release.queue_index += 1,
            6 => self.outbox.releases.push(release),
            _ => {}
        }
        self.outbox.releases.push(release);
    }

    fn choose_amount(&mut self, asset: AssetIndex) -> Amount {
        let values = self.outbox.releases.iter().flat_map(Release::iter_values);
        let amounts = values.filter(|value| value.0 == asset).map(|(_, amount)| amount);
        let funding = self.containment.get_funding(asset);
        let balance = amounts.fold(funding, Amount::saturating_sub);
        let usual = choose(self.rng, &[0, 1, 100]).min(balance);
        choose_lie(self.rng, usual, 8, &[balance / 2, balance, balance + 1, funding, 1 << 70, 1 << 127, Amount::MAX])
    }

    fn forge_message(&mut self, source: ChainId, destination: ChainId, nonce: u64) -> Message {
        let asset = choose(self.rng, &[AssetIndex::NATIVE, AssetIndex::NATIVE, TOKEN, AssetIndex(2), UNKNOWN_ASSET]);
        let (amount, fee) = (self.choose_amount(asset), self.choose_amount(AssetIndex::NATIVE));
        let (rng, terms) = (
            &mut *self.rng,
            MessageTerms { fee, release_index: self.outbox.releases.len() as u64, ..MessageTerms::default() },
        );
        let other_chains = [CHAINS[0], CHAINS[1], CHAINS[2], UNKNOWN_CHAIN];
        let special_recipients =
            [Address::ZERO, Address::with_last_byte(1), GATEWAY_ADDRESS, derive_asset_address(TOKEN)];
        let sizes = [1, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES + 1, MAX_DELIVERY_BYTES - 10_000, MAX_DELIVERY_BYTES];
        let mut choose_gas = || {
            let usual = choose(rng, &[0, 50_000]);
            choose_lie(rng, usual, 6, &[1, MAX_MESSAGE_GAS + 1, 200_000_000, u64::MAX])
        };
        Message {
            gas_limit: choose_gas(),
            callback_gas_limit: choose_gas(),
            source: choose_lie(rng, source, 12, &other_chains),
            destination: choose_lie(rng, destination, 20, &other_chains),
            nonce: choose_lie(rng, nonce, 20, &[0, u64::MAX]),
            sender: PROXY,
            recipient: choose_lie(rng, PROXY, 3, &special_recipients),
            asset,
            amount,
            deadline_ms: choose_lie(rng, 0, 5, &[1, u64::MAX]),
            is_resendable: rng.random(),
            payload: vec![1; choose_lie(rng, 0, 15, &sizes)].into(),
            terms: choose_lie(rng, Some(terms), 10, &[None]),
        }
    }

    /// Returns a real message, perhaps again, or an invented one that `resend` would accept, or any other.
    fn forge_return(&mut self, source: ChainId) -> Return {
        let sent = self.containment.sent_messages.iter().filter(|message| message.source == source);
        let mut message = match (self.rng.random_range(0..4), sent.choose(self.rng)) {
            (0 | 1, Some(message)) => message.clone(),
            (2, _) => Message {
                source,
                destination: choose_lie(self.rng, CORRUPT_ROLLUP, 2, &CHAINS),
                sender: Address::new(self.rng.random()),
                recipient: PROXY,
                gas_limit: 50_000,
                is_resendable: true,
                terms: Some(MessageTerms::default()),
                ..Message::default()
            },
            _ => self.forge_message(source, CORRUPT_ROLLUP, 0),
        };
        message.terms = choose_lie(self.rng, message.terms, 10, &[None]);
        let reason = choose_lie(self.rng, ReturnReason::Reverted, 4, &[ReturnReason::Expired]);
        let release_index = self.outbox.releases.len() as u64;
        let mut entry = Return::from_message(message.compute_id(self.network_id), &message, reason, release_index);
        match self.rng.random_range(0..20) {
            0 => entry.amount = self.choose_amount(entry.asset),
            1 => (entry.sender, entry.callback_gas_limit) = (PROXY, 50_000),
            2 => entry.is_resendable = true,
            _ => {}
        }
        entry
    }
}
