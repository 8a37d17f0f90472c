//! Checks, from the honest chains' re-executed blocks alone, what the corrupt rollup has made them do.

use std::collections::{BTreeMap, BTreeSet};

use alloy_sol_types::SolEvent;
use anyhow::ensure;
use interlane_audit::{AuditedHeight, Replayer};
use interlane_execution::abi::IGateway;
use interlane_execution::{Origin, Receipt};
use interlane_primitives::{
    Amount, AssetIndex, ChainId, ChainIndex, ChainSpec, Message, MessageId, QueueKind, Release, Return, ReturnReason,
};

use super::{CORRUPT_INDEX, CORRUPT_ROLLUP, PROXY};
use crate::cluster::CHAINS;

#[derive(Default)]
pub struct Containment {
    /// The honest chains' messages to the rollup.
    pub sent_messages: Vec<Message>,
    pub coverage: BTreeMap<&'static str, u64>,
    /// The rollup's genesis supply, and all that honest chains have queued for it.
    funding: BTreeMap<AssetIndex, Amount>,
    /// The value of the rollup's entries that honest chains have consumed.
    spending: BTreeMap<AssetIndex, Amount>,
    /// The rollup's finalized releases.
    releases: Vec<Release>,
    consumed_counts: BTreeMap<(ChainId, QueueKind), u64>,
    /// Those of `sent_messages` that have had no return.
    unreturned_ids: BTreeSet<MessageId>,
    resendable_ids: BTreeSet<MessageId>,
}

impl Containment {
    pub fn new(rollup: &ChainSpec) -> Self {
        let funding = (0..).map(AssetIndex).zip(rollup.genesis.supplies.iter().copied()).collect();
        Self { funding, ..Self::default() }
    }

    pub fn get_funding(&self, asset: AssetIndex) -> Amount {
        self.funding.get(&asset).copied().unwrap_or(0)
    }

    pub fn get_consumed_count(&self, consumer: ChainId, kind: QueueKind) -> u64 {
        self.consumed_counts.get(&(consumer, kind)).copied().unwrap_or(0)
    }

    pub fn check_height(&mut self, audited: &AuditedHeight, replayer: &Replayer) -> anyhow::Result<()> {
        let releases = audited.releases.iter().filter(|(producer, _)| *producer == CORRUPT_ROLLUP);
        self.releases.extend(releases.map(|&(_, release)| release));
        for block in &audited.blocks {
            let (consumer, _) = audited.base.registry.find_chain(block.header.chain).expect("the chain has a block");
            for receipt in &block.receipts {
                self.check_receipt(block.header.chain, receipt)?;
                self.check_release(consumer, &receipt.origin)?;
            }
        }
        for chain in CHAINS {
            if let Some(record) = replayer.get_state(chain).and_then(|state| state.channels().get_record(CORRUPT_INDEX))
            {
                self.consumed_counts
                    .extend(QueueKind::ALL.map(|kind| ((chain, kind), record.get_consumed_count(kind))));
            }
        }
        Ok(())
    }

    fn record_effect(&mut self, name: &'static str) {
        *self.coverage.entry(name).or_default() += 1;
    }

    fn check_receipt(&mut self, chain: ChainId, receipt: &Receipt) -> anyhow::Result<()> {
        match &receipt.origin {
            // The audit compares a message that names any other source with what that chain has sent.
            Origin::Message { message, return_reason, .. } if message.source == CORRUPT_ROLLUP => {
                ensure!(message.destination == chain, "impersonation: chain {chain} consumed {message:?}");
                self.record_spending(message.asset, message.amount)?;
                self.record_spending(AssetIndex::NATIVE, message.get_fee())?;
                if return_reason.is_some() {
                    *self.funding.entry(message.asset).or_default() += message.amount;
                }
                self.record_effect("forged_messages_consumed");
            }
            Origin::Return { destination: CORRUPT_ROLLUP, entry, .. } => self.check_return(chain, entry, receipt)?,
            _ => {}
        }
        for event in receipt.logs.iter().filter_map(|log| IGateway::MessageResent::decode_log(log).ok()) {
            let id = event.messageId;
            ensure!(self.resendable_ids.remove(&id), "impersonation: chain {chain} resent the unsent or resent {id}");
            self.record_effect("messages_resent");
        }
        for sent in receipt.sent_messages.iter().filter(|sent| sent.message.destination == CORRUPT_ROLLUP) {
            *self.funding.entry(sent.message.asset).or_default() += sent.message.amount;
            *self.funding.entry(AssetIndex::NATIVE).or_default() += sent.message.get_fee();
            self.unreturned_ids.insert(sent.id);
            self.sent_messages.push(sent.message.clone());
        }
        Ok(())
    }

    /// Value without its release is not debited from the rollup, and the consumer's balance does not cover it.
    fn check_release(&self, consumer: ChainIndex, origin: &Origin) -> anyhow::Result<()> {
        let (kind, queue_index, asset, amount, fee) = match origin {
            Origin::Message { message, .. } if message.source == CORRUPT_ROLLUP => {
                (QueueKind::Messages, message.nonce, message.asset, message.amount, message.get_fee())
            }
            Origin::Return { destination: CORRUPT_ROLLUP, index, entry } => {
                (QueueKind::Returns, *index, entry.asset, entry.amount, 0)
            }
            _ => return Ok(()),
        };
        let release = Release { consumer, kind, queue_index, asset, amount, fee };
        let is_released = (amount, fee) == (0, 0) || self.releases.contains(&release);
        ensure!(is_released, "overspending: a chain consumed an entry without {release:?}");
        Ok(())
    }

    fn check_return(&mut self, chain: ChainId, entry: &Return, receipt: &Receipt) -> anyhow::Result<()> {
        let id = entry.message_id;
        let route = entry.terms.as_ref().map(|terms| (terms.message.source, terms.message.destination));
        ensure!(route == Some((chain, CORRUPT_ROLLUP)), "impersonation: chain {chain} paid a return for {route:?}");
        self.record_spending(entry.asset, entry.amount)?;
        let is_first_return = self.unreturned_ids.remove(&id);
        if receipt.logs.iter().any(|log| log.address == PROXY) {
            ensure!(is_first_return, "impersonation: chain {chain} ran a callback for the unsent or returned {id}");
            self.record_effect("callbacks_run");
        }
        if is_first_return && entry.is_resendable && entry.reason == ReturnReason::Reverted {
            self.resendable_ids.insert(id);
        }
        self.record_effect("forged_returns_paid");
        Ok(())
    }

    fn record_spending(&mut self, asset: AssetIndex, amount: Amount) -> anyhow::Result<()> {
        let (funding, spending) = (self.get_funding(asset), self.spending.entry(asset).or_default());
        *spending = spending.saturating_add(amount);
        ensure!(
            *spending <= funding,
            "overspending: the rollup had {funding} of asset {asset}, and paid out {spending}"
        );
        Ok(())
    }
}
