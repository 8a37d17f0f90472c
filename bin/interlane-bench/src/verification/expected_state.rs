//! The balances and contract storage that follow from the outcomes that clients saw. It shares no code with execution.

use std::fmt;
use std::hash::BuildHasher;
use std::sync::Arc;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use interlane_primitives::{Address, AssetIndex, ChainIndex};
use itertools::Itertools;
use rayon::prelude::*;

use crate::contract::iter_written_slots;
use crate::load::history::{HISTORY_RECIPIENT, HistoryPlan};
use crate::record::{ChunkFile, Invariant, OperationRecord, OperationStatus, RecordFile};
use crate::schedule::{Operation, OperationKind, Recipient};
use crate::signing::INVALID_RECIPIENT;
use crate::swaps::market::QUOTE_TOKEN;
use crate::wallets::{FEE_ALLOWANCE, ReservedWallet, Wallets};
use crate::workload::Workload;

/// The operations whose values are held in memory at once, at about 200 bytes each.
const OPERATIONS_PER_PARTITION: usize = 16_000_000;

/// One value of a chain's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum StateKey {
    Balance { holder: Address, asset: AssetIndex },
    Storage { contract: Address, slot: u16 },
}

impl StateKey {
    /// Returns the invariant that a wrong value breaches.
    pub fn get_invariant(self) -> Invariant {
        match self {
            Self::Balance { holder: INVALID_RECIPIENT, .. } => Invariant::InvalidSubmissionsMoveNoFunds,
            Self::Balance { .. } => Invariant::FinalBalances,
            Self::Storage { .. } => Invariant::RevertLeavesNoEffects,
        }
    }
}

impl fmt::Display for StateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Balance { holder, asset } => write!(formatter, "balance of {holder} in asset {asset}"),
            Self::Storage { contract, slot } => write!(formatter, "slot {slot} of {contract}"),
        }
    }
}

/// Every value that an operation could have changed, by chain index. It is `None` if that operation has no outcome.
pub type ExpectedState = Vec<Vec<(StateKey, Option<i128>)>>;

/// One of `count` disjoint sets that hold all keys.
#[derive(Clone, Copy)]
pub struct Partition {
    pub index: u64,
    pub count: u64,
}

impl Partition {
    /// Returns the partitions for a record of `operation_count` operations.
    pub fn iter_partitions(operation_count: usize) -> impl Iterator<Item = Self> {
        let count = (operation_count / OPERATIONS_PER_PARTITION) as u64 + 1;
        (0..count).map(move |index| Self { index, count })
    }

    fn contains(self, key: StateKey) -> bool {
        foldhash::quality::FixedState::default().hash_one(key) % self.count == self.index
    }
}

/// Applies the outcomes in `record` to the genesis and the history of `workload`, for the keys in `partition`.
pub fn compute_expected_state(
    workload: &Workload,
    wallets: &Wallets,
    history: &HistoryPlan,
    record: &RecordFile,
    partition: Partition,
) -> Result<ExpectedState> {
    let create_model = |chain| {
        let initial_balance = workload.wallets.initial_balance.into();
        let mut model = Model { wallets, initial_balance, chain, partition, values: HashMap::default() };
        let overdraft_wallet = Recipient::Wallet(wallets.layout.get_reserved_index(ReservedWallet::Overdraft));
        model.change_balance(chain, overdraft_wallet, AssetIndex::NATIVE, Some(0));
        let create_key = |holder| StateKey::Balance { holder, asset: AssetIndex::NATIVE };
        model.change_value(chain, create_key(INVALID_RECIPIENT), 0, Some(0));
        for (&(_, destination), &count) in &history.0 {
            model.change_value(destination, create_key(HISTORY_RECIPIENT), 0, Some(count.into()));
        }
        model
    };
    let mut models = Vec::from_iter((0..=workload.rollups.count).map(ChainIndex).map(create_model));
    for chunk in record.iter_chunks() {
        let (chunk, mut operations_by_chain) = (chunk?, vec![Vec::new(); models.len()]);
        for entry @ OperationRecord { operation, .. } in &chunk.operations {
            let chains =
                [operation.source].into_iter().chain(operation.iter_hops().map(|(_, destination)| destination));
            chains.for_each(|chain| operations_by_chain[usize::from(chain.0)].push(entry));
        }
        models.par_iter_mut().zip(operations_by_chain).for_each(|(model, operations)| {
            operations.into_iter().for_each(|entry| model.apply_operation(entry));
        });
    }
    Ok(models.into_iter().map(|model| Vec::from_iter(model.values)).collect())
}

/// Computes `partitions` on another thread, which stores them on disk. The returned iterator waits for that thread.
pub fn spawn_expected_states(
    workload: &Workload,
    wallets: &Arc<Wallets>,
    history: &HistoryPlan,
    record: &RecordFile,
    partitions: Vec<Partition>,
) -> impl Iterator<Item = Result<ExpectedState>> + use<> {
    let (workload, wallets, history, record) = (workload.clone(), wallets.clone(), history.clone(), record.clone());
    let thread = std::thread::spawn(move || {
        let states = ChunkFile::<ExpectedState>::default();
        for partition in partitions {
            states.append_chunk(&compute_expected_state(&workload, &wallets, &history, &record, partition)?)?;
        }
        anyhow::Ok(states.iter_chunks())
    });
    let states = std::iter::once_with(|| thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload)));
    states.flatten_ok().map(Result::flatten)
}

/// The values of `chain`. Changes to other chains are ignored.
struct Model<'a> {
    wallets: &'a Wallets,
    initial_balance: i128,
    chain: ChainIndex,
    partition: Partition,
    values: HashMap<StateKey, Option<i128>>,
}

impl Model<'_> {
    fn apply_operation(&mut self, entry: &OperationRecord) {
        let Operation { source, destination, sender_index, recipient, asset, amount, .. } = entry.operation;
        let sender = Recipient::Wallet(sender_index);
        let gas_used = entry.receipt.map(|receipt| receipt.gas_used).or(entry.repair_gas_used);
        let fee = gas_used.map(|gas_used| i128::from(gas_used) * i128::from(entry.gas_price));
        self.change_balance(source, sender, AssetIndex::NATIVE, fee.map(|fee| -fee));

        // How far the value got: 0 is the source, then come the intermediate rollups, and then the recipient.
        let recipient_position = entry.operation.intermediates.len() + 1;
        let final_position = match entry.get_status() {
            OperationStatus::NotFinalized => entry.repair_gas_used.map(|_| 0),
            OperationStatus::Unresolved => None,
            OperationStatus::Succeeded => Some(recipient_position),
            _ => Some(entry.messages.len().saturating_sub(1)),
        };
        let get_credit =
            |position, value| final_position.map(|final_position| if position == final_position { value } else { 0 });
        // A local swap moves only Solidity tokens, which `SwapModel` checks.
        let amount = if entry.operation.kind == OperationKind::Swap { 0 } else { i128::from(amount) };
        self.change_balance(source, sender, asset, get_credit(0, amount).map(|credit| credit - amount));
        for (position, &chain) in (1..).zip(&entry.operation.intermediates) {
            let key = StateKey::Balance { holder: self.wallets.get_address(source, sender_index), asset };
            self.change_value(chain, key, 0, get_credit(position, amount));
        }
        self.change_balance(destination, recipient, asset, get_credit(recipient_position, amount));
        if let Recipient::Contract(call) = recipient {
            let contract = self.wallets.get_recipient_address(destination, recipient);
            for slot in iter_written_slots(call) {
                self.change_value(
                    destination,
                    StateKey::Storage { contract, slot },
                    0,
                    get_credit(recipient_position, 1),
                );
            }
        }
    }

    fn change_balance(&mut self, chain: ChainIndex, account: Recipient, asset: AssetIndex, change: Option<i128>) {
        let initial_value = match account {
            Recipient::Wallet(_) if asset == AssetIndex::NATIVE => self.initial_balance + FEE_ALLOWANCE as i128,
            Recipient::Wallet(index) if asset == self.wallets.layout.get_token(chain, index) => self.initial_balance,
            _ => 0,
        };
        let holder = match account {
            // The router wraps what it receives.
            Recipient::Swap(_) => QUOTE_TOKEN,
            _ => self.wallets.get_recipient_address(chain, account),
        };
        self.change_value(chain, StateKey::Balance { holder, asset }, initial_value, change);
    }

    fn change_value(&mut self, chain: ChainIndex, key: StateKey, initial_value: i128, change: Option<i128>) {
        if chain == self.chain && self.partition.contains(key) {
            let value = self.values.entry(key).or_insert(Some(initial_value));
            *value = value.zip(change).map(|(value, change)| value + change);
        }
    }
}
