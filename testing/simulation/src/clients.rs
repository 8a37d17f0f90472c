//! Wallets that send random operations to random nodes, and retry each until the audit has seen it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alloy_primitives::{U256, keccak256};
use alloy_sol_types::SolCall;
use anyhow::ensure;
use interlane_audit::Replayer;
use interlane_execution::abi::IGateway;
use interlane_execution::{AccountGroup, Allocation, UnsignedTransaction, Wallet};
use interlane_primitives::{Address, Amount, AssetIndex, Bytes, ChainId, GATEWAY_ADDRESS, Hash};
use rand::prelude::*;

use crate::cluster::{ADDED_ROLLUP, CHAINS, Cluster, Host, LEDGER};
use crate::schedule::choose;

const WALLET_COUNT: usize = 4;
const GAS_LIMIT: u64 = 200_000;
/// An upper bound of the gas for one byte of input.
const GAS_PER_BYTE: u64 = 64;
/// Initialization code that uses all its gas at once.
const INVALID_OPCODE: u8 = 0xfe;
const RETRY_INTERVAL_MS: u64 = 1_000;
/// One payment in this many is followed by one with a reference.
const REFERENCE_RATIO: Amount = 12;
const REFERENCE_LIFETIME_MS: u64 = 3_600_000;

/// A payment to an address that nothing else pays.
#[derive(Clone, Copy)]
struct Payment {
    source: ChainId,
    destination: ChainId,
    recipient: Address,
    asset: AssetIndex,
    amount: Amount,
    /// Whether the recipient must end up paid. Absent if that depends on a deadline, a new rollup or the rules.
    expects_credit: Option<bool>,
}

struct PendingTransaction {
    chain: ChainId,
    hash: Hash,
    raw: Bytes,
    next_attempt_ms: u64,
    /// The node that gets the first attempt, instead of a random one.
    first_host: Option<Host>,
}

pub struct Clients {
    rng: StdRng,
    wallets: Vec<Wallet>,
    /// By chain and wallet index.
    nonces: BTreeMap<(ChainId, usize), u64>,
    payments: Vec<Payment>,
    pending: Vec<PendingTransaction>,
    /// Each chain's last call with a reference.
    reference_calls: BTreeMap<ChainId, IGateway::sendWithReferenceCall>,
    /// A rollup that new operations avoid.
    pub frozen_chain: Option<ChainId>,
    pub has_references: bool,
}

impl Clients {
    pub fn new(mut rng: StdRng) -> anyhow::Result<Self> {
        let wallets =
            (0..WALLET_COUNT).map(|_| Wallet::from_private_key(Hash::new(rng.random()))).collect::<Result<_, _>>()?;
        Ok(Self {
            rng,
            wallets,
            nonces: BTreeMap::new(),
            payments: Vec::new(),
            pending: Vec::new(),
            reference_calls: BTreeMap::new(),
            frozen_chain: None,
            has_references: false,
        })
    }

    pub fn create_allocation(&self) -> Allocation {
        let addresses = self.wallets.iter().map(Wallet::address).collect();
        Allocation::new(vec![AccountGroup::new(addresses, vec![(AssetIndex::NATIVE, 1 << 60)])])
    }

    /// With `probability`, creates a local payment, a message, a deposit or a withdrawal. Some expire or revert.
    pub fn create_operation(&mut self, probability: f64, unix_time_ms: u64) {
        let rng = &mut self.rng;
        if !rng.random_bool(probability) {
            return;
        }
        let source = choose(rng, &CHAINS);
        let destination = if rng.random_ratio(1, 10) { ADDED_ROLLUP } else { choose(rng, &CHAINS) };
        if self.frozen_chain.is_none_or(|frozen| ![source, destination].contains(&frozen)) {
            self.create_payment(source, destination, unix_time_ms);
        }
    }

    /// Creates an operation from `source` to `destination`, which may be one chain.
    pub fn create_payment(&mut self, source: ChainId, destination: ChainId, unix_time_ms: u64) {
        let rng = &mut self.rng;
        let (recipient, amount) = (Address::new(rng.random()), rng.random_range(1..1_000));
        let deadline_ms = if rng.random_ratio(1, 3) { unix_time_ms + rng.random_range(50..1_500) } else { 0 };
        // The recipient has no code, so a call reverts.
        let is_call = destination != LEDGER && rng.random_ratio(1, 5);
        let mut payment =
            Payment { source, destination, recipient, asset: AssetIndex::NATIVE, amount, expects_credit: Some(true) };
        if source == destination {
            self.sign_transaction(source, recipient, amount, Vec::new());
        } else {
            payment.expects_credit =
                if is_call { Some(false) } else { (deadline_ms == 0 && destination != ADDED_ROLLUP).then_some(true) };
            let call = IGateway::sendCall {
                destination: destination.0,
                recipient,
                asset: Address::ZERO,
                amount: U256::from(amount),
                deadlineMs: deadline_ms,
                gasLimit: if is_call { 50_000 } else { 0 },
                payload: Default::default(),
            };
            self.sign_transaction(source, GATEWAY_ADDRESS, amount, call.abi_encode());
        }
        self.payments.push(payment);
        if source != LEDGER && self.rng.random_ratio(1, 10) {
            self.force_transaction(self.pending.len() - 1);
        }
        if self.has_references && amount.is_multiple_of(REFERENCE_RATIO) {
            self.pay_by_reference(Payment { recipient: !recipient, expects_credit: None, ..payment }, unix_time_ms);
        }
    }

    /// Signs `payment` with a new reference, and then the chain's previous such payment again, which must not pay twice.
    fn pay_by_reference(&mut self, payment: Payment, unix_time_ms: u64) {
        let Payment { destination, recipient, amount, .. } = payment;
        let (amount, reference, expiry_ms) =
            (U256::from(amount), recipient.into_word(), unix_time_ms + REFERENCE_LIFETIME_MS);
        let fields =
            (destination.0, recipient, Address::ZERO, amount, 0, 0, Default::default(), 0, reference, expiry_ms);
        let call = IGateway::sendWithReferenceCall::from(fields);
        let previous = self.reference_calls.insert(payment.source, call.clone());
        for call in [call].into_iter().chain(previous) {
            self.sign_with_wallet(1, payment.source, GATEWAY_ADDRESS, call.amount.to(), call.abi_encode());
        }
        self.payments.push(payment);
    }

    /// Returns the wallet of [`Self::call_from_treasury`].
    pub fn get_treasury(&self) -> Address {
        self.wallets[0].address()
    }

    /// Signs a call on the ledger. Such calls execute in the order of their creation.
    pub fn call_from_treasury(&mut self, to: Address, input: Vec<u8>) {
        self.sign_call(0, LEDGER, Some(to), 0, input, 5 * GAS_LIMIT);
    }

    /// Deposits `amount` of the treasury's token `asset` to a new wallet.
    pub fn deposit_tokens(&mut self, destination: ChainId, asset: AssetIndex, amount: Amount) {
        let (recipient, token) = (Address::new(self.rng.random()), interlane_primitives::derive_asset_address(asset));
        let fields = (destination.0, recipient, token, U256::from(amount), 0, 0, Default::default());
        self.call_from_treasury(GATEWAY_ADDRESS, IGateway::sendCall::from(fields).abi_encode());
        self.payments.push(Payment {
            source: LEDGER,
            destination,
            recipient,
            asset,
            amount,
            expects_credit: Some(true),
        });
    }

    /// Sends `host` enough gas to fill one execution job.
    pub fn create_heavy_transactions(&mut self, chain: ChainId, host: Host) {
        for wallet_index in 0..WALLET_COUNT {
            self.sign_call(wallet_index, chain, None, 0, vec![INVALID_OPCODE], 16_000_000);
            self.pending.last_mut().expect("it was just added").first_host = Some(host);
        }
    }

    /// Forces a transaction with `byte_count` bytes of input, which a base block then carries.
    pub fn force_large_transaction(&mut self, chain: ChainId, byte_count: usize) {
        let (recipient, mut input) = (Address::new(self.rng.random()), vec![0; byte_count]);
        self.rng.fill_bytes(&mut input);
        self.sign_transaction(chain, recipient, 0, input);
        self.force_transaction(self.pending.len() - 1);
    }

    /// Pays the ledger to include every pending rollup transaction.
    pub fn force_pending_transactions(&mut self) {
        for index in 0..self.pending.len() {
            if self.pending[index].chain != LEDGER {
                self.force_transaction(index);
            }
        }
    }

    /// Forgets the transactions in `finalized`, and submits the others that are due.
    pub fn submit_transactions(&mut self, cluster: &Cluster, finalized: &BTreeSet<Hash>) {
        self.pending.retain(|transaction| !finalized.contains(&transaction.hash));
        let (runtime, handles) = (cluster.simulation.runtime(), cluster.list_chain_handles());
        let now_ms = runtime.get_unix_time_ms();
        for transaction in self.pending.iter_mut().filter(|transaction| transaction.next_attempt_ms <= now_ms) {
            transaction.next_attempt_ms = now_ms + RETRY_INTERVAL_MS;
            let first_host = transaction.first_host.take();
            let hosted = handles.iter().filter(|(host, _)| first_host.is_none_or(|first| first == *host));
            let candidates = hosted.map(|(_, handle)| handle).filter(|handle| handle.id() == transaction.chain);
            let Some(handle) = candidates.choose(&mut self.rng).cloned() else { continue };
            let (raw, task_runtime) = (transaction.raw.clone(), runtime.clone());
            runtime.spawn(async move {
                let result = task_runtime
                    .timeout(Duration::from_millis(RETRY_INTERVAL_MS), handle.submit_transactions(vec![raw]))
                    .await;
                tracing::debug!(chain = %handle.id(), ?result, "submitted a transaction");
            });
        }
    }

    /// Returns whether a transaction of `chain` is not finalized.
    pub fn has_pending_transactions(&self, chain: ChainId) -> bool {
        self.pending.iter().any(|transaction| transaction.chain == chain)
    }

    pub fn check_finalized(&self) -> anyhow::Result<()> {
        let Some(PendingTransaction { chain, hash, .. }) = self.pending.first() else { return Ok(()) };
        anyhow::bail!("{} transactions are not finalized; the oldest is {hash} on chain {chain}", self.pending.len())
    }

    /// Compares each recipient's final balance with what its sender asked for.
    pub fn check_balances(&self, replayer: &Replayer) -> anyhow::Result<()> {
        let mut credited_count = 0;
        for &Payment { source, destination, recipient, asset, amount, expects_credit } in &self.payments {
            let actual = replayer.get_state(destination).map_or(0, |state| state.get_balance(asset, recipient));
            let expected = if expects_credit.unwrap_or(actual > 0) { amount } else { 0 };
            ensure!(
                actual == expected,
                "balance of {recipient} on chain {destination}: expected {expected}, actual {actual}"
            );
            credited_count += u64::from(actual > 0 && source != destination);
        }
        let executed_count = replayer.checker().count_messages().executed;
        ensure!(
            credited_count == executed_count,
            "{executed_count} messages executed, and {credited_count} were credited"
        );
        Ok(())
    }

    /// One wallet pays for all forced transactions, which keeps them in order.
    fn force_transaction(&mut self, pending_index: usize) {
        let PendingTransaction { chain, raw, .. } = &self.pending[pending_index];
        let input = IGateway::forceTransactionCall { chainId: chain.0, transaction: raw.clone().into() }.abi_encode();
        self.sign_with_wallet(0, LEDGER, GATEWAY_ADDRESS, 0, input);
    }

    pub fn sign_transaction(&mut self, chain: ChainId, to: Address, value: Amount, input: Vec<u8>) {
        let wallet_index = self.rng.random_range(0..WALLET_COUNT);
        self.sign_with_wallet(wallet_index, chain, to, value, input);
    }

    fn sign_with_wallet(&mut self, wallet_index: usize, chain: ChainId, to: Address, value: Amount, input: Vec<u8>) {
        let gas_limit = GAS_LIMIT.max(GAS_LIMIT / 2 + GAS_PER_BYTE * input.len() as u64);
        self.sign_call(wallet_index, chain, Some(to), value, input, gas_limit);
    }

    fn sign_call(
        &mut self,
        wallet_index: usize,
        chain: ChainId,
        to: Option<Address>,
        value: Amount,
        input: Vec<u8>,
        gas_limit: u64,
    ) {
        let next_nonce = self.nonces.entry((chain, wallet_index)).or_default();
        let (nonce, value, input) = (*next_nonce, U256::from(value), input.into());
        *next_nonce += 1;
        let raw = self.wallets[wallet_index].sign_transaction(UnsignedTransaction {
            chain,
            nonce,
            gas_limit,
            to,
            value,
            input,
            ..Default::default()
        });
        self.pending.push(PendingTransaction {
            chain,
            hash: keccak256(&raw),
            raw,
            next_attempt_ms: 0,
            first_host: None,
        });
    }
}
