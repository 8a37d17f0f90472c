//! A wholly corrupt committee, before and during the random faults.

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use anyhow::{Context, ensure};
use interlane_execution::abi::{IAttributes, IGateway, encode_interoperable_address};
use interlane_primitives::{
    Address, GATEWAY_ADDRESS, Message, RegistryOperation, RulesActivation, RulesVersion, derive_asset_address,
};
use rand::prelude::*;

use crate::cluster::{CHAINS, ROLLUPS};
use crate::committee::{CORRUPT_ROLLUP, Committee, PROXY, TOKEN};
use crate::driver::Driver;
use crate::schedule::{LOAD_DURATION_MS, choose};

const STEP_MS: u64 = 100;
const CALL_GAS: u64 = 30_000;

impl Driver<'_> {
    pub(super) async fn run_corrupt_committee(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let committee = Committee::start(&self.cluster).await?;
        if self.schedule.genesis_rules == RulesVersion::V1 {
            self.close_old_escrow(rng, &committee).await?;
        }
        self.run_lies(rng, &committee, 80 * self.schedule.parameters.block_time_ms.max(STEP_MS)).await?;
        self.wait_for_payments().await.context("interference: honest chains do not resolve their payments")?;
        self.start_random_faults();
        self.run_lies(rng, &committee, LOAD_DURATION_MS).await
    }

    /// Containment begins at the closure, so the committee commits an empty outbox until then.
    async fn close_old_escrow(&mut self, rng: &mut StdRng, committee: &Committee) -> anyhow::Result<()> {
        let activation = RulesActivation { version: RulesVersion::NEWEST, height: 0, limits: None };
        self.change_registry(RegistryOperation::ActivateRules(activation)).await?;
        self.wait_for_activation().await?;
        for _ in 0..crate::driver::RECOVERY_TIMEOUT_MS / STEP_MS {
            if !self.progress.monitor.borrow().header.rules.has_open_escrow {
                self.add_coverage("old_escrows_closed", 1);
                return Ok(());
            }
            committee.post_commitment(rng, &self.progress.containment.borrow(), 0);
            self.run_for(STEP_MS).await?;
        }
        anyhow::bail!("the old escrow has not closed")
    }

    async fn run_lies(&mut self, rng: &mut StdRng, committee: &Committee, duration_ms: u64) -> anyhow::Result<()> {
        for _ in 0..duration_ms / STEP_MS {
            let entry_count = rng.random_range(1..=3);
            committee.post_commitment(rng, &self.progress.containment.borrow(), entry_count);
            committee.send_deliveries(rng, &self.progress.containment.borrow());
            if rng.random_ratio(1, 3) {
                self.send_to_corrupt_rollup(rng);
            } else if let Some(message) = committee.list_resendable_messages().choose(rng) {
                self.request_resend(message);
            }
            self.run_for(STEP_MS).await.context("interference")?;
        }
        let record = committee.get_finalized_record();
        ensure!(record.is_some_and(|record| record.commitment.block_number > 0), "no false commitment is finalized");
        Ok(())
    }

    /// Sends a token, native value with a callback, or a resendable call.
    fn send_to_corrupt_rollup(&mut self, rng: &mut StdRng) {
        let (destination, value, rollup) = (CORRUPT_ROLLUP.0, rng.random_range(1..1_000), choose(rng, &ROLLUPS));
        let (amount, payload) = (U256::from(value), Default::default());
        match rng.random_range(0..3) {
            0 => {
                let call =
                    IGateway::sendCall::from((destination, PROXY, derive_asset_address(TOKEN), amount, 0, 0, payload));
                self.clients.sign_transaction(choose(rng, &CHAINS), GATEWAY_ADDRESS, 0, call.abi_encode());
            }
            1 => {
                let arguments = (destination, PROXY, Address::ZERO, amount, 0, 0, payload, CALL_GAS);
                let input = IGateway::sendWithCallbackCall::from(arguments).abi_encode();
                self.clients.sign_transaction(rollup, PROXY, value, input);
            }
            _ => {
                let gas_limit = IAttributes::minGasLimitCall { gasLimit: U256::from(CALL_GAS) }.abi_encode();
                let recipient = encode_interoperable_address(CORRUPT_ROLLUP, PROXY);
                let call = IGateway::sendMessageCall { recipient, payload, attributes: vec![gas_limit.into()] };
                self.clients.sign_transaction(rollup, GATEWAY_ADDRESS, 0, call.abi_encode());
            }
        }
    }

    fn request_resend(&mut self, message: &Message) {
        let call = IGateway::resendCall {
            destination: message.destination.0,
            nonce: message.nonce,
            sender: message.sender,
            recipient: message.recipient,
            deadlineMs: message.deadline_ms,
            gasLimit: message.gas_limit,
            newGasLimit: message.gas_limit,
            payload: Default::default(),
        };
        if CHAINS.contains(&message.source) {
            self.clients.sign_transaction(message.source, GATEWAY_ADDRESS, 0, call.abi_encode());
        }
    }
}
