//! The promises, stated over the effects of committed blocks.
//!
//! This deliberately shares no logic with the `channel` crate and looks at no proof: it remembers each sent message
//! until its outcome, and compares. Its memory grows with open messages, not with history.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{
    ChainId, ChannelRecord, Height, Message, NetworkId, QueueEntries, QueueId, Registry, Return, ReturnReason,
};

use crate::balances::BalanceCheck;
use crate::error::ensure_promise;
use crate::supply::SupplyChecker;
use crate::{AuditedHeight, BlockEffects, ChannelEvent, MessageCounts, Violation};

/// Checks P1 to P5, one finalized height after another.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PromiseChecker {
    network_id: NetworkId,
    height: Height,
    channels: BTreeMap<ChannelId, ChannelModel>,
    counts: MessageCounts,
    pub(crate) supply: SupplyChecker,
    pub(crate) excluded_chains: BTreeSet<ChainId>,
    /// The excluded chains whose balances are unknown.
    pub(crate) abandoned_chains: Vec<ChainId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, derive_more::Display)]
#[display("from {source} to {destination}")]
struct ChannelId {
    source: ChainId,
    destination: ChainId,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct ChannelModel {
    consumed_count: u64,
    /// Sent and not consumed, each with the base height that committed it.
    undelivered: VecDeque<(Message, Height)>,
    /// The returns that consumed messages require and that have not been paid.
    unpaid_returns: VecDeque<Return>,
    /// The base heights that committed the first of `unpaid_returns`.
    return_heights: VecDeque<Height>,
}

impl PromiseChecker {
    /// Starts at height 0 of the network with `genesis_registry`.
    pub fn new(network_id: NetworkId, genesis_registry: &Registry) -> Self {
        let (channels, counts, excluded_chains, abandoned_chains) = Default::default();
        Self {
            network_id,
            height: 0,
            channels,
            counts,
            excluded_chains,
            abandoned_chains,
            supply: SupplyChecker::new(genesis_registry),
        }
    }

    /// Moves a new checker to `height`. There each channel has consumed what the `records` of its destination say, and the
    /// queues hold the unconsumed `entries`.
    pub(crate) fn start_at<'a>(
        &mut self,
        height: Height,
        records: impl Iterator<Item = (ChainId, &'a ChannelRecord)>,
        entries: BTreeMap<QueueId, QueueEntries>,
    ) {
        self.height = height;
        for (destination, record) in records {
            let id = ChannelId { source: record.peer, destination };
            self.channels.entry(id).or_default().consumed_count = record.consumed_messages;
        }
        // The heights that committed the entries are unknown, so any anchor may deliver them.
        for (QueueId { producer, consumer, .. }, entries) in entries {
            self.counts.sent += entries.len() as u64;
            match entries {
                QueueEntries::Messages(messages) => {
                    let channel =
                        self.channels.entry(ChannelId { source: producer, destination: consumer }).or_default();
                    channel.undelivered.extend(messages.into_iter().map(|message| (message, 0)));
                }
                QueueEntries::Returns(returns) => {
                    let channel =
                        self.channels.entry(ChannelId { source: consumer, destination: producer }).or_default();
                    channel.return_heights.resize(returns.len(), 0);
                    channel.unpaid_returns.extend(returns.into_iter().map(|entry| Return { terms: None, ..entry }));
                }
            }
        }
    }

    /// Returns the messages so far by their status.
    pub fn count_messages(&self) -> MessageCounts {
        let MessageCounts { sent, executed, returned, refunded, .. } = self.counts;
        MessageCounts { open: sent - executed - returned - refunded, ..self.counts }
    }

    /// Checks the chain blocks that the next finalized height commits.
    pub fn check_height(&mut self, audited: &AuditedHeight) -> Result<(), Violation> {
        let header = &audited.base.header;
        self.height = header.height;
        let mut balances = BalanceCheck::default();
        for effects in &audited.effects {
            let &BlockEffects { chain, timestamp_ms, anchor_height, .. } = effects;
            ensure_promise!(
                anchor_height <= header.finalized.height,
                ProvedOnce,
                self.height,
                "chain {chain} used the unfinalized anchor {anchor_height}"
            );
            ensure_promise!(
                timestamp_ms <= header.timestamp_ms,
                Deadline,
                self.height,
                "chain {chain} used the future timestamp {timestamp_ms} ms"
            );
            self.check_events(effects)?;
            self.supply.record_block(effects);
            balances.record_block(effects);
        }
        let ledger = audited.base.registry.chains[0].id;
        if let Some(block) = audited.blocks.iter().rfind(|block| block.header.chain == ledger) {
            for (asset, amount) in self.supply.issue_assets(&audited.base.registry, block.header.asset_count) {
                balances.record_issuance(ledger, asset, amount);
            }
        }
        self.supply.check_equations(self.height)?;
        let releases = audited.releases.iter().filter(|(producer, _)| !self.excluded_chains.contains(producer));
        balances.check_releases(self.height, &audited.base.registry, releases)
    }

    /// Checks that every sent message has reached its final outcome. Only an idle network can be expected to pass.
    pub fn check_resolved(&self) -> Result<(), Violation> {
        for (id, channel) in &self.channels {
            let (undelivered_count, unpaid_count) = (channel.undelivered.len(), channel.unpaid_returns.len());
            ensure_promise!(
                undelivered_count + unpaid_count == 0,
                OneOutcome,
                self.height,
                "the channel {id} has {undelivered_count} undelivered messages and {unpaid_count} unpaid returns"
            );
        }
        Ok(())
    }

    fn check_events(&mut self, effects: &BlockEffects) -> Result<(), Violation> {
        let (chain, height) = (effects.chain, self.height);
        let is_audited =
            |id: &ChannelId| ![id.source, id.destination].iter().any(|end| self.excluded_chains.contains(end));
        let events =
            effects.events.iter().map(|event| (get_channel_id(chain, event), event)).filter(|(id, _)| is_audited(id));
        for (id, event) in events.clone() {
            let mut check = ChannelCheck { id, height, effects, channel: self.channels.entry(id).or_default() };
            match event {
                ChannelEvent::MessageQueued(message) => {
                    check.queue_message(message)?;
                    self.counts.sent += 1;
                }
                ChannelEvent::MessageConsumed { message, return_reason } => {
                    check.consume_message(self.network_id, message, *return_reason)?;
                    self.counts.executed += u64::from(return_reason.is_none());
                }
                ChannelEvent::ReturnQueued { entry, .. } => check.queue_return(entry)?,
                ChannelEvent::ReturnPaid { entry, .. } => {
                    check.pay_return(entry)?;
                    match entry.reason {
                        ReturnReason::Reverted => self.counts.returned += 1,
                        ReturnReason::Expired => self.counts.refunded += 1,
                    }
                }
            }
        }
        for (id, _) in events {
            let channel = &self.channels[&id];
            ensure_promise!(
                channel.unpaid_returns.len() == channel.return_heights.len(),
                OneOutcome,
                height,
                "message {} {id} did not execute, and has no return",
                channel.unpaid_returns[channel.return_heights.len()].nonce
            );
        }
        Ok(())
    }
}

fn get_channel_id(chain: ChainId, event: &ChannelEvent) -> ChannelId {
    let (source, destination) = match event {
        ChannelEvent::MessageQueued(message) => (chain, message.destination),
        ChannelEvent::MessageConsumed { message, .. } => (message.source, chain),
        ChannelEvent::ReturnQueued { source, .. } => (*source, chain),
        ChannelEvent::ReturnPaid { destination, .. } => (chain, *destination),
    };
    ChannelId { source, destination }
}

/// Applies one event of the block with `effects` to one channel.
struct ChannelCheck<'a> {
    id: ChannelId,
    height: Height,
    effects: &'a BlockEffects,
    channel: &'a mut ChannelModel,
}

impl ChannelCheck<'_> {
    fn queue_message(&mut self, message: &Message) -> Result<(), Violation> {
        let (id, height, nonce) = (self.id, self.height, message.nonce);
        let expected = self.channel.consumed_count + self.channel.undelivered.len() as u64;
        ensure_promise!(
            nonce == expected,
            NonceOrder,
            height,
            "queued a message {id}: expected nonce {expected}, actual {nonce}"
        );
        self.channel.undelivered.push_back((message.clone(), height));
        Ok(())
    }

    fn consume_message(
        &mut self,
        network_id: NetworkId,
        message: &Message,
        reason: Option<ReturnReason>,
    ) -> Result<(), Violation> {
        let (id, height, expected) = (self.id, self.height, self.channel.consumed_count);
        let &Message { nonce, sender, asset, amount, deadline_ms, callback_gas_limit, is_resendable, .. } = message;
        let &BlockEffects { timestamp_ms, anchor_height, .. } = self.effects;
        ensure_promise!(nonce >= expected, ProvedOnce, height, "message {nonce} {id} was consumed twice");
        ensure_promise!(
            nonce == expected,
            NonceOrder,
            height,
            "message {nonce} {id} was consumed before message {expected}"
        );
        let sent = self.channel.undelivered.pop_front().filter(|(sent, _)| sent == message);
        ensure_promise!(
            sent.is_some(),
            ProvedOnce,
            height,
            "consumed message {nonce} {id} was never sent, or was altered"
        );
        ensure_promise!(
            sent.is_some_and(|(_, sent_height)| sent_height <= anchor_height),
            ProvedOnce,
            height,
            "message {nonce} {id} was consumed at anchor {anchor_height}, before its root was finalized"
        );
        ensure_promise!(
            (1..=timestamp_ms).contains(&deadline_ms) == (reason == Some(ReturnReason::Expired)),
            Deadline,
            height,
            "message {nonce} {id} with deadline {deadline_ms} ms {} at {timestamp_ms} ms",
            if reason == Some(ReturnReason::Expired) { "expired" } else { "ran" }
        );
        self.channel.consumed_count += 1;
        self.channel.unpaid_returns.extend(reason.map(|reason| {
            let message_id = message.compute_id(network_id);
            Return { message_id, nonce, reason, sender, asset, amount, callback_gas_limit, is_resendable, terms: None }
        }));
        Ok(())
    }

    fn queue_return(&mut self, entry: &Return) -> Result<(), Violation> {
        let (id, height, nonce) = (self.id, self.height, entry.nonce);
        ensure_promise!(
            self.channel.unpaid_returns.get(self.channel.return_heights.len())
                == Some(&Return { terms: None, ..*entry }),
            Deadline,
            height,
            "the return of message {nonce} {id} does not match a message that has just expired or reverted"
        );
        self.channel.return_heights.push_back(height);
        Ok(())
    }

    fn pay_return(&mut self, entry: &Return) -> Result<(), Violation> {
        let (id, height, nonce) = (self.id, self.height, entry.nonce);
        ensure_promise!(
            self.channel.unpaid_returns.pop_front() == Some(Return { terms: None, ..*entry }),
            OneOutcome,
            height,
            "message {nonce} {id} was paid back twice, out of order, or without a matching return"
        );
        ensure_promise!(
            self.channel.return_heights.pop_front().is_some_and(|queued| queued <= self.effects.anchor_height),
            ProvedOnce,
            height,
            "message {nonce} {id} was paid back before its return was finalized"
        );
        Ok(())
    }
}
