//! Executes one block: a pure function of the parent state and the block's input.

use std::sync::Arc;

use interlane_channel::QueueAppend;
use interlane_merkle::compute_list_root;
use interlane_primitives::{
    BlockInput, Feature, Hash, Hashable, Header, Height, InputContent, Registry, Release, limits::MAX_BLOCK_RELEASES,
};
use revm::context::result::EVMError;

use crate::authorization::check_support;
use crate::evm::BlockEvm;
use crate::gas::LOAD_GAS_PER_BYTE;
use crate::ledger::validate_ledger_recipient;
use crate::lookahead::{Lookahead, prefetch_stored_balances};
use crate::prefetch::PREFETCH_ITEM_COUNT;
use crate::registry_view::RegistryPrefix;
use crate::state::StateVersion;
use crate::supply::SupplyChanges;
use crate::{
    BlockFees, BlockHeader, ChainBlock, ChainState, ExecutionError, Origin, PreparedBatch, PreparedItem, Receipt,
    SkippedTransaction, StateChanges, Transaction, TransactionError, prepare_items,
};

/// Bounds the memory that a block reserves for items that may all be invalid.
const MAX_RESERVED_ITEMS: usize = 4096;

/// The finalized base-layer data that a block's anchor refers to.
pub trait BaseView {
    /// Returns the hash and header of the finalized block at `height`, which is the anchor or in its proof window.
    fn get_finalized_header(&self, height: Height) -> Option<(Hash, Arc<Header>)>;

    /// Returns the registry of any finalized block at or after the anchor.
    fn get_registry(&self) -> &Registry;

    /// Returns the `proof_window` parameter of the genesis. An anchor's header states a raised one.
    fn get_proof_window(&self) -> u64;
}

/// Everything that one block produces.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    pub block: Arc<ChainBlock>,
    pub state: ChainState,
    pub changes: Arc<StateChanges>,
    pub outbox: Vec<QueueAppend>,
    /// What the block appended to the release log.
    pub releases: Vec<Release>,
}

impl ChainState {
    /// Executes the block after this state. It hashes no trie nodes unless hashing has fallen far behind.
    ///
    /// `batches` has one element for each batch of `input`, and is empty for a forced block.
    pub fn execute_block(
        &self,
        input: &BlockInput,
        batches: &[Arc<PreparedBatch>],
        base: &dyn BaseView,
    ) -> Result<ExecutedBlock, ExecutionError> {
        let mut executor = BlockExecutor::new(self, input, base)?;
        let forced_batch;
        let batches = match &input.content {
            InputContent::Batches(infos) if infos.len() != batches.len() => {
                return Err(ExecutionError::BatchCount { expected: infos.len(), actual: batches.len() });
            }
            InputContent::Batches(infos) => {
                Vec::from_iter(batches.iter().zip(infos).map(|(batch, info)| (&**batch, info.usage.gas)))
            }
            InputContent::Forced(forced) => {
                forced_batch = prepare_items(self.channels().network_id(), self.header().chain, &forced.items);
                vec![(&forced_batch, forced.gas)]
            }
        };
        executor.execute_batches(&batches)?;
        executor.finish_block()
    }
}

/// An item, with the gas that its batch has declared for it and the later items.
#[derive(Clone, Copy)]
pub(crate) struct BlockItem<'a> {
    pub item: &'a PreparedItem,
    remaining_gas: u64,
}

pub(crate) struct BlockExecutor<'a> {
    pub parent: &'a ChainState,
    pub input: &'a BlockInput,
    pub base: &'a dyn BaseView,
    /// The one in effect at the anchor.
    pub proof_window: u64,
    has_open_escrow: bool,
    pub evm: BlockEvm,
    /// Only the tests that compare that path with revm clear it.
    pub has_transfer_path: bool,
    pub receipts: Vec<Receipt>,
    /// The leaves of the first `receipts`.
    receipt_leaves: Vec<Hash>,
    /// The gas that advances the drain time.
    pub load_gas: u64,
    /// The gas of delivered calls whose fee has gone on to other chains.
    pub forwarded_gas: u64,
    skipped: Vec<SkippedTransaction>,
    expected_supply_changes: SupplyChanges,
}

impl<'a> BlockExecutor<'a> {
    pub fn new(parent: &'a ChainState, input: &'a BlockInput, base: &'a dyn BaseView) -> Result<Self, ExecutionError> {
        let expected = parent.header().input_hash;
        if input.parent_hash != expected || input.number != parent.header().number + 1 {
            return Err(ExecutionError::WrongParent { number: input.number, expected, actual: input.parent_hash });
        }
        let height = input.anchor.height;
        let (anchor_hash, anchor) = base.get_finalized_header(height).ok_or(ExecutionError::MissingHeader(height))?;
        if anchor_hash != input.anchor.hash {
            return Err(ExecutionError::WrongAnchor { expected: anchor_hash, actual: input.anchor });
        }
        let (registry, prefix) = (base.get_registry(), RegistryPrefix::from_anchor(&anchor));
        if !prefix.is_within(registry) {
            let RegistryPrefix { chain_count, asset_count, fee_change_count, .. } = prefix;
            return Err(ExecutionError::StaleRegistry { chain_count, asset_count, fee_change_count });
        }
        anchor.rules.version.check_supported()?;
        let registry = parent.get_registry_view(registry, prefix);
        let proof_window = anchor.rules.limits.map_or(base.get_proof_window(), |limits| limits.proof_window);
        let mut evm = BlockEvm::new(parent, registry, input.timestamp_ms);
        evm.gateway().frozen_chains = anchor.rules.frozen_chains.clone();
        evm.gateway().drain_times_ms = anchor.rules.drain_times_ms[..].into();
        let has_open_escrow = anchor.rules.has_open_escrow;
        if anchor.rules.version.has(Feature::Releases) && !has_open_escrow {
            evm.gateway().channels.void_old_entries();
        }
        let (expected_supply_changes, receipts) = evm.issue_new_assets(parent);
        Ok(Self {
            parent,
            input,
            base,
            proof_window,
            has_open_escrow,
            evm,
            has_transfer_path: true,
            receipts,
            receipt_leaves: Vec::new(),
            load_gas: 0,
            forwarded_gas: 0,
            skipped: Vec::new(),
            expected_supply_changes,
        })
    }

    /// Executes each batch within its declared gas.
    pub fn execute_batches(&mut self, batches: &[(&PreparedBatch, u64)]) -> Result<(), ExecutionError> {
        let mut items = Vec::with_capacity(batches.iter().map(|(batch, _)| batch.items.len()).sum());
        let version = self.evm.gateway().registry.rules_version;
        let has_delegations = check_support(version, self.parent.is_ledger()).is_ok();
        for &(batch, mut remaining_gas) in batches {
            // Older rules cannot decode the batch, and so take it as empty.
            if batch.rules_version > version {
                continue;
            }
            for item in &batch.items {
                let item = match item {
                    PreparedItem::Transaction(transaction)
                        if !has_delegations && transaction.authorizations.is_some() =>
                    {
                        &PreparedItem::Invalid
                    }
                    item => item,
                };
                items.push(BlockItem { item, remaining_gas });
                remaining_gas = remaining_gas.saturating_sub(item.compute_declared_gas());
            }
        }
        let item_count = MAX_RESERVED_ITEMS.min(items.len());
        self.receipts.reserve(item_count + item_count / 8);
        self.evm.reserve_items(item_count);
        let mut lookahead = Lookahead::new(self.parent);
        for (index, &item) in items.iter().enumerate() {
            if index % PREFETCH_ITEM_COUNT == 0 {
                self.hash_new_receipts();
                prefetch_stored_balances(self, &items, index);
                self.evm.prefetch_entries(&items[index..items.len().min(index + PREFETCH_ITEM_COUNT)]);
            }
            lookahead.prepare_item(self, &items, index);
            self.execute_item(item)?;
        }
        lookahead.finish(self);
        Ok(())
    }

    pub fn execute_item(&mut self, BlockItem { item, remaining_gas }: BlockItem) -> Result<(), ExecutionError> {
        let available_gas = if self.has_release_capacity() { remaining_gas } else { 0 };
        match item {
            PreparedItem::Transaction(transaction) => self.execute_transaction(transaction.clone(), available_gas),
            PreparedItem::Delivery(delivery) => self.execute_delivery(delivery, available_gas),
            PreparedItem::Invalid => Ok(()),
        }
    }

    /// Runs during the block, while the receipts are in the CPU's cache.
    pub fn hash_new_receipts(&mut self) {
        let receipts = &self.receipts[self.receipt_leaves.len()..];
        self.receipt_leaves.extend(receipts.iter().map(Receipt::compute_leaf));
    }

    /// Keeps the block's releases within one report.
    pub fn has_release_capacity(&mut self) -> bool {
        self.evm.gateway().channels.release_count() - self.parent.get_release_count() < MAX_BLOCK_RELEASES
    }

    fn execute_transaction(&mut self, transaction: Arc<Transaction>, available_gas: u64) -> Result<(), ExecutionError> {
        let (max_fee, base_fee) = (transaction.max_fee_per_gas, self.evm.gateway().base_fee);
        let result = if max_fee < base_fee.into() {
            Err(TransactionError::FeeTooLow { max_fee, base_fee })
        } else if transaction.gas_limit > available_gas {
            Err(TransactionError::ExceedsDeclaredGas { gas_limit: transaction.gas_limit, remaining: available_gas })
        } else if self.parent.is_ledger()
            && let Err(error) = validate_ledger_recipient(transaction.to, self.evm.gateway().refusal_rules)
        {
            Err(error)
        } else if let Err(error) =
            transaction.check_rules(self.evm.gateway().registry.rules_version, self.parent.is_ledger())
        {
            Err(error)
        } else if self.has_transfer_path
            && let Some(outcome) = self.evm.run_transfer(&transaction)
        {
            Ok(outcome)
        } else {
            match self.evm.run_transaction(transaction.to_environment()) {
                Ok(outcome) => Ok(outcome),
                Err(EVMError::Transaction(error)) => Err(error.into()),
                Err(error) => return Err(ExecutionError::Evm(error.to_string())),
            }
        };
        match result {
            Ok(outcome) => {
                let own_gas = outcome.gas_used - outcome.sent_fees.gas;
                self.load_gas += own_gas.max(LOAD_GAS_PER_BYTE * transaction.raw.len() as u64);
                self.receipts.push(outcome.into_receipt(transaction.hash, Origin::Transaction(transaction)));
            }
            Err(error) => self.skipped.push(SkippedTransaction { transaction, error }),
        }
        Ok(())
    }

    pub fn finish_block(mut self) -> Result<ExecutedBlock, ExecutionError> {
        self.hash_new_receipts();
        if !self.receipts.is_empty() && self.evm.gateway().registry.rules_version.has(Feature::ReceiptDetails) {
            self.receipt_leaves.push(crate::compute_details_leaf(&self.receipts));
        }
        let receipts_root = compute_list_root(&self.receipt_leaves);
        let load_gas = self.load_gas + self.evm.gateway().computation.get_gas();
        self.evm.advance_forwarding_price(self.parent.header().drain_time(), load_gas, self.forwarded_gas);
        let Self { parent, input, has_open_escrow, evm, receipts, skipped, mut expected_supply_changes, .. } = self;
        let (mut changes, supply_changes) = evm.collect_changes()?;
        let gateway = evm.into_gateway_state();
        expected_supply_changes.record_flows(&gateway.flows);
        for (asset, mints) in parent.sum_logged_mints(&receipts) {
            expected_supply_changes.record_change(asset, mints.burned, mints.minted);
        }
        supply_changes.check_against(&expected_supply_changes)?;

        let drain_time =
            gateway.registry.fees.advance_drain_time(parent.header().drain_time(), input.timestamp_ms, load_gas);
        let has_fees = gateway.registry.rules_version.has(Feature::BaseFees);
        let header = BlockHeader {
            chain: parent.header().chain,
            number: input.number,
            parent_hash: parent.block_hash(),
            timestamp_ms: input.timestamp_ms,
            anchor: input.anchor,
            input_hash: input.compute_hash(),
            asset_count: gateway.registry.assets.len() as u16,
            receipts_root,
            receipt_count: receipts.len() as u32,
            gas_used: receipts.iter().map(|receipt| receipt.gas_used).sum(),
            fees: has_fees.then_some(BlockFees { base_fee: gateway.base_fee, drain_time }),
        };
        let (channels, mut outbox) = gateway.channels.finish();
        let (flows, releases) = parent.advance_flows(
            &gateway.flows,
            &gateway.registry,
            has_open_escrow,
            drain_time,
            &mut changes,
            &mut outbox,
        );
        changes.insert_changed_channels(parent.channels(), &channels);
        let (hash, changes) = (header.compute_hash(), Arc::new(changes));
        let state = ChainState(Arc::new(StateVersion {
            context: parent.0.context.clone(),
            registry: gateway.registry,
            header,
            block_hash: hash,
            trie: parent.0.trie.with_changes(changes.clone()),
            channels,
            flows,
        }));
        Ok(ExecutedBlock {
            block: Arc::new(ChainBlock { header, hash, receipts, skipped }),
            state,
            changes,
            outbox,
            releases,
        })
    }
}
