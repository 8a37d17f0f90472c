//! Computes the result of every swap from what the client signed, without the EVM.
//!
//! A price depends on the order of swaps, so the model takes that order, and only that, from the replayed receipts.

use alloy_primitives::U256;
use foldhash::HashMap;
use interlane_execution::{ChainBlock, ChainState};
use interlane_primitives::{Address, ChainIndex, Hash};
use serde::Serialize;

use super::market::*;
use super::{Markets, Swap};
use crate::record::{Invariant, OperationRecord, OperationStatus, Violations};
use crate::schedule::{Operation, Recipient};
use crate::wallets::Wallets;

/// The swaps that succeeded in the replay, and whose results were compared.
#[derive(Debug, Default, Serialize)]
pub struct SwapSummary {
    pub local_count: u64,
    pub cross_rollup_count: u64,
    /// Token balances and pool reserves.
    pub compared_value_count: usize,
}

/// The pools and token balances of all rollups.
pub struct SwapModel<'a> {
    wallets: &'a Wallets,
    /// Each swap that has not run, and whether a client saw it succeed, by the hash of its transaction or the id of
    /// its message.
    pending: HashMap<Hash, (Operation, bool)>,
    /// By chain, token and holder. A pool's balances are also its reserves.
    balances: HashMap<(ChainIndex, Address, Address), U256>,
    pools: Vec<(ChainIndex, u16)>,
    summary: SwapSummary,
}

impl<'a> SwapModel<'a> {
    /// Starts at the genesis of `rollup_count` rollups with `markets`.
    pub fn new(markets: Markets, rollup_count: u16, wallets: &'a Wallets) -> Self {
        let (mut balances, mut pools) = (HashMap::default(), Vec::new());
        for chain in (1..=rollup_count).map(ChainIndex) {
            for (pool_index, holders) in (0..=u16::MAX).zip(markets.iter_holders(wallets.list_addresses(chain))) {
                let (pool, token) = (get_pool_address(pool_index), get_base_token_address(pool_index));
                balances.extend(holders.iter().map(|&holder| ((chain, token, holder), INITIAL_HOLDER_BALANCE)));
                balances.insert((chain, token, pool), INITIAL_BASE_RESERVE);
                balances.insert((chain, QUOTE_TOKEN, pool), INITIAL_QUOTE_RESERVE);
                pools.push((chain, pool_index));
            }
        }
        Self { wallets, pending: HashMap::default(), balances, pools, summary: SwapSummary::default() }
    }

    /// Adds the swaps among `operations`, before the blocks in which they run.
    pub fn add_operations(&mut self, operations: &[OperationRecord]) {
        let find_receipt_hash = |entry: &OperationRecord| match entry.operation.recipient {
            Recipient::Swap(Swap { input_pool: Some(_), .. }) => Some(entry.transaction_hash),
            Recipient::Swap(_) => Some(entry.messages.first()?.id),
            _ => None,
        };
        self.pending.extend(operations.iter().filter_map(|entry| {
            Some((
                find_receipt_hash(entry)?,
                (entry.operation.clone(), entry.get_status() == OperationStatus::Succeeded),
            ))
        }));
    }

    /// Applies the swaps that succeeded in `block`, and returns each with the gas of its receipt.
    pub fn apply_block(&mut self, block: &ChainBlock) -> Vec<(Operation, u64)> {
        let receipts = block.receipts.iter().filter(|receipt| receipt.is_success);
        let swaps = Vec::from_iter(
            receipts.filter_map(|receipt| Some((self.pending.remove(&receipt.hash)?.0, receipt.gas_used))),
        );
        swaps.iter().for_each(|(operation, _)| self.apply_swap(operation));
        swaps
    }

    fn apply_swap(&mut self, operation: &Operation) {
        let Recipient::Swap(Swap { input_pool, output_pool }) = operation.recipient else { return };
        let (chain, trader) =
            (operation.destination, self.wallets.get_address(operation.source, operation.sender_index));
        let mut amount = U256::from(operation.amount);
        if let Some(input_pool) = input_pool {
            let token = get_base_token_address(input_pool);
            amount *= BASE_UNIT;
            *self.get_balance(chain, token, trader) -= amount;
            amount = self.exchange_tokens(chain, input_pool, [token, QUOTE_TOKEN], amount);
            self.summary.local_count += 1;
        } else {
            self.summary.cross_rollup_count += 1;
        }
        let token = get_base_token_address(output_pool);
        let output = self.exchange_tokens(chain, output_pool, [QUOTE_TOKEN, token], amount);
        let router_fee = if input_pool.is_some() { U256::ZERO } else { output / U256::from(1000) };
        *self.get_balance(chain, token, ROUTER) += router_fee;
        *self.get_balance(chain, token, trader) += output - router_fee;
    }

    /// Sells `amount` of the first of `tokens` to a pool, and returns the amount of the second that the pool pays.
    fn exchange_tokens(&mut self, chain: ChainIndex, pool_index: u16, tokens: [Address; 2], amount: U256) -> U256 {
        let pool = get_pool_address(pool_index);
        let [sold, bought] = tokens.map(|token| *self.get_balance(chain, token, pool));
        // The least reserve that keeps the product, if 0.3% of the input is not counted.
        let scale = U256::from(1000);
        let remainder = (sold * bought * scale).div_ceil(sold * scale + amount * U256::from(997));
        *self.get_balance(chain, tokens[0], pool) += amount;
        *self.get_balance(chain, tokens[1], pool) = remainder;
        bought - remainder
    }

    fn get_balance(&mut self, chain: ChainIndex, token: Address, holder: Address) -> &mut U256 {
        self.balances.entry((chain, token, holder)).or_default()
    }

    /// Compares every token balance and pool reserve with the final state of its chain.
    pub fn compare_states<'s>(
        mut self,
        get_state: impl Fn(ChainIndex) -> &'s ChainState,
        violations: &mut Violations,
    ) -> SwapSummary {
        let read_slot = |chain, contract, slot| U256::from_be_bytes(get_state(chain).get_storage(contract, slot).0);
        for (&(chain, token, holder), &expected) in &self.balances {
            let actual = read_slot(chain, token, derive_balance_slot(holder));
            if actual != expected {
                let subject = format!("balance of {holder} in token {token} on chain index {chain}");
                violations.add(Invariant::FinalBalances, format!("{subject}: expected {expected}, actual {actual}"));
            }
        }
        for &(chain, pool_index) in &self.pools {
            let (pool, token) = (get_pool_address(pool_index), get_base_token_address(pool_index));
            let expected = [token, QUOTE_TOKEN].map(|token| self.balances[&(chain, token, pool)]);
            let reserves = read_slot(chain, pool, RESERVES_SLOT);
            let actual = [reserves, reserves >> 112].map(|bits: U256| bits % (U256::ONE << 112));
            if actual != expected {
                let subject = format!("reserves of pool {pool_index} on chain index {chain}");
                violations
                    .add(Invariant::FinalBalances, format!("{subject}: expected {expected:?}, actual {actual:?}"));
            }
        }
        for (hash, &(_, is_reported_success)) in &self.pending {
            if is_reported_success {
                let description = format!("swap {hash} was reported as a success, and did not succeed in the replay");
                violations.add(Invariant::FinalResultsPersist, description);
            }
        }
        self.summary.compared_value_count = self.balances.len() + 2 * self.pools.len();
        self.summary
    }
}
