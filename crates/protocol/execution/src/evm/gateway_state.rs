//! The gateway's state outside the EVM's journal: channels, totals and the sends of the running transaction.

use std::sync::Arc;

use alloy_primitives::{Log, U256};
use alloy_sol_types::SolEvent;
use interlane_channel::ChannelsUpdater;
use interlane_primitives::{
    Address, Amount, AssetIndex, ChainId, ChainIndex, ChainSet, Feature, GATEWAY_ADDRESS, Message, MessageId,
    MessageTerms, NetworkId, RulesVersion,
};
use revm::context::JournalTr;

use super::computation::ComputationMeter;
use super::issuer::read_mint_totals;
use super::message_fee::PaidFee;
use super::message_state::{await_return, needs_return_key};
use super::prices::GasCosts;
use super::signature_check::SignatureCheck;
use super::{StateJournal, encode_log};
use crate::abi::IGateway;
use crate::registry_view::RegistryView;
use crate::supply::{BlockFlows, Flow, find_totals};
use crate::{ChainState, IdentifiedMessage};

/// The gateway's transient slot that counts the pending sends. A revert restores it, which identifies reverted sends.
const SEND_COUNT_SLOT: U256 = U256::ZERO;

pub struct GatewayState {
    pub network_id: NetworkId,
    pub chain: ChainId,
    pub is_ledger: bool,
    pub timestamp_ms: u64,
    /// That of the block, also in a simulation that pays no fee.
    pub base_fee: u64,
    pub(crate) registry: Arc<RegistryView>,
    /// A call in an earlier block sees every asset of `registry`, but only this many have their issued amounts.
    pub issued_asset_count: u16,
    /// The rules by which harmful input is refused. A simulation takes the newest, so that a wallet refuses such input
    /// before the network does.
    pub refusal_rules: RulesVersion,
    /// Those of the running call. Absent if it pays Ethereum's, as under rules version 1.
    pub gas_costs: Option<GasCosts>,
    /// The rollups that take no sends.
    pub frozen_chains: ChainSet,
    /// The anchor's list, from which the other chains' base fees follow.
    pub drain_times_ms: Arc<[(ChainIndex, u64)]>,
    /// What each unit of the running call's gas has paid, and so buys of a message's fee. With 0, sends carry no fee.
    pub fee_gas_price: Amount,
    pub channels: ChannelsUpdater,
    /// What the block has added to the totals of `parent`.
    pub(crate) flows: BlockFlows,
    pub computation: ComputationMeter,
    parent: ChainState,
    /// The message whose recipient is running. Its amount is credited, but not yet in `flows`.
    pub current_message: Option<IGateway::getCurrentMessageReturn>,
    /// Set by a token for the frame that revm is opening, and taken as soon as that exists.
    pub(super) signature_check: Option<SignatureCheck>,
    /// They reach `channels` and `flows`, which cannot be rolled back, only when the transaction ends.
    pending_sends: Vec<(ChainIndex, Message, PaidFee)>,
}

impl GatewayState {
    pub(crate) fn new(parent: &ChainState, registry: Arc<RegistryView>, timestamp_ms: u64) -> Self {
        Self {
            network_id: parent.channels().network_id(),
            chain: parent.header().chain,
            is_ledger: parent.is_ledger(),
            timestamp_ms,
            base_fee: registry.fees.compute_base_fee(parent.header().drain_time().to_ms(), timestamp_ms),
            refusal_rules: registry.rules_version,
            gas_costs: registry.rules_version.has(Feature::BaseFees).then(|| registry.fees.into()),
            registry,
            issued_asset_count: parent.header().asset_count,
            frozen_chains: ChainSet::default(),
            drain_times_ms: Arc::default(),
            fee_gas_price: 0,
            channels: ChannelsUpdater::new(parent.channels().clone(), timestamp_ms)
                .with_release_count(parent.get_release_count()),
            flows: BlockFlows::default(),
            computation: ComputationMeter::default(),
            parent: parent.clone(),
            current_message: None,
            signature_check: None,
            pending_sends: Vec::new(),
        }
    }

    /// Returns whether calls refuse the input that rules version 1 accepted by mistake.
    pub fn has_recipient_checks(&self) -> bool {
        self.refusal_rules.has(Feature::RecipientChecks)
    }

    /// Gives a validated and debited `message` its nonce, and emits `MessageQueued`.
    pub fn queue_message(
        &mut self,
        journal: &mut StateJournal,
        destination: ChainIndex,
        mut message: Message,
        fee: PaidFee,
    ) -> MessageId {
        self.drop_reverted_sends(journal);
        let pending_count = self.pending_sends.iter().filter(|(index, ..)| *index == destination).count();
        message.nonce = self.channels.get_next_nonce(destination) + pending_count as u64;
        let id = message.compute_id(self.network_id);
        let event = IGateway::MessageQueued { messageId: id, destination: message.destination.0, nonce: message.nonce };
        journal.log(encode_log(GATEWAY_ADDRESS, &event));
        if self.registry.rules_version.has(Feature::Releases) && needs_return_key(&message) {
            let has_costs =
                self.registry.rules_version.has(Feature::SendTimeGasCosts) && message.callback_gas_limit > 0;
            await_return(journal, id, has_costs.then(|| self.registry.fees.into()));
        }
        self.pending_sends.push((destination, message, fee));
        journal.tstore(GATEWAY_ADDRESS, SEND_COUNT_SLOT, U256::from(self.pending_sends.len()));
        id
    }

    /// Returns the fees of the running transaction's sends that are not reverted.
    pub fn sum_pending_fees(&mut self, journal: &mut StateJournal) -> PaidFee {
        if !self.pending_sends.is_empty() {
            self.drop_reverted_sends(journal);
        }
        self.sum_fees()
    }

    fn sum_fees(&self) -> PaidFee {
        let add_fee = |sum: PaidFee, fee: PaidFee| PaidFee { amount: sum.amount + fee.amount, gas: sum.gas + fee.gas };
        self.pending_sends.iter().map(|&(.., fee)| fee).fold(PaidFee::default(), add_fee)
    }

    /// Appends to the outbox the sends of a finished transaction whose `MessageQueued` is among its `logs`.
    ///
    /// Returns them with the sum of their fees.
    pub fn commit_sends(&mut self, logs: &[Log]) -> (Vec<IdentifiedMessage>, PaidFee) {
        if self.pending_sends.is_empty() {
            return Default::default();
        }
        let is_send =
            |log: &&Log| log.address == GATEWAY_ADDRESS && log.topics()[0] == IGateway::MessageQueued::SIGNATURE_HASH;
        self.pending_sends.truncate(logs.iter().filter(is_send).count());
        let fees = self.sum_fees();
        if fees.amount > 0 {
            self.flows.record_flow(Flow::Sent, AssetIndex::NATIVE, fees.amount, false);
        }
        let commit_send = |(destination, mut message, fee): (ChainIndex, Message, PaidFee)| {
            let fee_change_count = if message.gas_limit > 0 { self.registry.get_costs_count(destination) } else { 0 };
            let (release_index, reference) = (self.channels.release_count(), message.get_reference());
            let terms = MessageTerms { fee: fee.amount, release_index, fee_change_count, reference };
            message.terms = self.registry.rules_version.has(Feature::Releases).then_some(terms);
            self.flows.record_flow(Flow::Sent, message.asset, message.amount, message.terms.is_none());
            let id = self.channels.send(destination, message.clone()).expect("the gateway validated the message");
            IdentifiedMessage { id, message }
        };
        (self.pending_sends.drain(..).map(commit_send).collect(), fees)
    }

    /// Returns the sum of the token's balances on this chain at this point of the transaction.
    pub fn compute_token_supply(&mut self, journal: &mut StateJournal, asset: AssetIndex, token: Address) -> U256 {
        self.drop_reverted_sends(journal);
        let issued = self.registry.get_issued_amount(asset, self.issued_asset_count);
        let is_mintable = self.registry.initial_supplies.contains_key(&asset);
        let issued = if is_mintable { read_mint_totals(journal, token).adjust_supply(issued) } else { issued };
        let settled =
            find_totals(&self.flows.totals, asset).compute_supply(self.parent.get_totals(asset).compute_supply(issued));
        let incoming =
            self.current_message.iter().filter(|message| message.asset == token).map(|message| message.amount);
        let outgoing = self.pending_sends.iter().filter(|(_, message, _)| message.asset == asset);
        U256::from(settled) + incoming.sum::<U256>()
            - outgoing.map(|(_, message, _)| U256::from(message.amount)).sum::<U256>()
    }

    fn drop_reverted_sends(&mut self, journal: &mut StateJournal) {
        self.pending_sends.truncate(journal.tload(GATEWAY_ADDRESS, SEND_COUNT_SLOT).to());
    }
}
