//! One rollup in memory, which executes transactions without signatures on one thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_consensus::{SignableTransaction, TxEip1559};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::Signature;
use interlane_execution::*;
use interlane_primitives::*;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

pub const LEDGER: ChainId = ChainId(1);
const ROLLUP: ChainId = ChainId(2);
pub const TOKEN: Address = derive_asset_address(AssetIndex(1));

#[derive(Clone)]
pub struct Base(Registry, Arc<Header>);

impl BaseView for Base {
    fn get_finalized_header(&self, _: Height) -> Option<(Hash, Arc<Header>)> {
        Some((Hash::ZERO, self.1.clone()))
    }

    fn get_registry(&self) -> &Registry {
        &self.0
    }

    fn get_proof_window(&self) -> u64 {
        0
    }
}

/// Returns the arguments that are not options, and limits rayon to this thread.
pub fn start_benchmark() -> impl Iterator<Item = String> {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    std::env::args().skip(1).filter(|argument| !argument.starts_with('-'))
}

/// Gives `addresses` a balance of the native asset and of [`TOKEN`].
pub fn create_funded_group(addresses: Vec<Address>) -> AccountGroup {
    AccountGroup::new(addresses, [0, 1].map(|asset| (AssetIndex(asset), 1 << 60)).to_vec())
}

/// Returns a chain with `contracts`, and with `wallets` that are funded.
pub fn create_genesis(
    wallets: Vec<Address>,
    contracts: Vec<AccountGroup>,
    version: RulesVersion,
) -> (Base, ChainState) {
    let assets = [0, 1].map(AssetIndex);
    let allocation = Allocation::new([contracts, vec![create_funded_group(wallets)]].concat());
    let genesis = allocation.compute_genesis().unwrap();
    let registry = Registry {
        chains: [LEDGER, ROLLUP].map(|id| ChainSpec { id, genesis: genesis.clone(), ..ChainSpec::default() }).to_vec(),
        assets: assets.map(|asset| AssetSpec { address: derive_asset_address(asset), ..AssetSpec::default() }).to_vec(),
        ..Registry::default()
    };
    let state = ChainState::from_genesis(NetworkId::default(), &registry, ROLLUP, &allocation).unwrap();
    let anchor = Header { chain_count: 2, asset_count: 2, rules: Rules::new(version), ..Header::default() };
    (Base(registry, Arc::new(anchor)), state)
}

/// Completes `transaction` with the chain and a fee cap.
pub fn create_item(sender: Address, transaction: TxEip1559) -> PreparedItem {
    let transaction = TxEip1559 { chain_id: ROLLUP.0, max_fee_per_gas: 1 << 20, ..transaction };
    let raw = transaction.into_signed(Signature::test_signature()).encoded_2718().into();
    PreparedItem::Transaction(Arc::new(UnrecoveredTransaction::decode(raw, ROLLUP).unwrap().with_sender(sender)))
}

/// Returns the time of execution and of hashing.
pub fn run_block(base: &Base, state: &mut ChainState, items: Vec<PreparedItem>) -> [Duration; 2] {
    let batch = Arc::new(PreparedBatch { items, ..PreparedBatch::default() });
    let info = BatchInfo { chain: ROLLUP, digest: Hash::ZERO, usage: Usage { bytes: 0, gas: u64::MAX }, min_anchor: 0 };
    let input = state.header().input_cursor().advance(0, BlockRef::default(), InputContent::Batches(vec![info]));
    let start = Instant::now();
    let executed = state.execute_block(&input, std::slice::from_ref(&batch), base).unwrap();
    let execution_time = start.elapsed();
    executed.state.compute_report();
    *state = executed.state;
    let times = [execution_time, start.elapsed() - execution_time];
    assert_eq!(executed.block.receipts.iter().filter(|receipt| receipt.is_success).count(), batch.items.len());
    times
}
