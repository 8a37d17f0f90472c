//! Time per transaction of each step of a block on one thread, without signature checks.
//!
//! Run with `cargo bench -p interlane-execution -- [MIX [BLOCK_SIZE]]`. Each figure is the median over all blocks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_consensus::{SignableTransaction, TxEip1559};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Signature, U256, hex};
use alloy_sol_types::SolCall;
use interlane_execution::abi::{IERC20, IGateway};
use interlane_execution::*;
use interlane_primitives::*;
use rand::prelude::*;

#[allow(dead_code)]
#[path = "../../../bin/interlane-bench/src/swaps/market.rs"]
mod market;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const WALLET_COUNT: usize = 300_000;
const TRANSACTION_COUNT: usize = 30_000;
const POOL_COUNT: usize = 1000;
const HOLDERS_PER_TOKEN: usize = 100;
const LEDGER: ChainId = ChainId(1);
const ROLLUP: ChainId = ChainId(2);
const TOKEN: Address = derive_asset_address(AssetIndex(1));
const CONTRACT: Address = Address::repeat_byte(0xc0);
/// Increments slot 0 and the slot that the call data names.
const CONTRACT_CODE: &[u8] = &hex!("5f546001015f55 5f3580546001019055");
/// Weights of native transfers, token transfers, contract calls, cross-rollup payments and swaps.
const MIXES: [(&str, [u32; 5]); 6] = [
    ("native", [1, 0, 0, 0, 0]),
    ("token", [0, 1, 0, 0, 0]),
    ("call", [0, 0, 1, 0, 0]),
    ("send", [0, 0, 0, 1, 0]),
    ("swap", [0, 0, 0, 0, 1]),
    ("mixed", [35, 37, 20, 8, 0]),
];

struct Base(Registry, Arc<Header>);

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

struct Generator {
    random: StdRng,
    wallets: Vec<Address>,
    nonces: Vec<u64>,
}

impl Generator {
    /// Draws a pool with a probability that is about inversely proportional to its rank.
    fn draw_pool(&mut self) -> u16 {
        (POOL_COUNT as f64).powf(self.random.random()) as u16 - 1
    }

    fn create_item(&mut self, weights: [u32; 5]) -> PreparedItem {
        let (mut sender, recipient) =
            (self.random.random_range(0..WALLET_COUNT), *self.wallets.choose(&mut self.random).unwrap());
        let (to, value, input) =
            match [0, 1, 2, 3, 4].choose_weighted(&mut self.random, |&index: &usize| weights[index]).unwrap() {
                0 => (recipient, U256::ONE, Vec::new()),
                1 => (TOKEN, U256::ZERO, IERC20::transferCall { to: recipient, value: U256::ONE }.abi_encode()),
                2 => (CONTRACT, U256::ZERO, U256::from(self.random.random_range(1..4096)).to_be_bytes_vec()),
                4 => {
                    let input_pool = self.draw_pool();
                    let output_pool = std::iter::repeat_with(|| self.draw_pool()).find(|&pool| pool != input_pool);
                    sender = usize::from(input_pool) * HOLDERS_PER_TOKEN + sender % HOLDERS_PER_TOKEN;
                    let input = market::encode_local_swap(input_pool, output_pool.unwrap(), 1000, self.wallets[sender]);
                    (market::ROUTER, U256::ZERO, input)
                }
                _ => {
                    let call =
                        IGateway::sendCall::from((LEDGER.0, recipient, TOKEN, U256::ONE, 0, 0, Default::default()));
                    (GATEWAY_ADDRESS, U256::ZERO, call.abi_encode())
                }
            };
        let (nonce, to, input) = (self.nonces[sender], to.into(), input.into());
        self.nonces[sender] += 1;
        let transaction = TxEip1559 {
            chain_id: ROLLUP.0,
            nonce,
            gas_limit: 300_000,
            max_fee_per_gas: 1,
            to,
            value,
            input,
            ..TxEip1559::default()
        };
        let raw = transaction.into_signed(Signature::test_signature()).encoded_2718().into();
        PreparedItem::Transaction(Arc::new(
            UnrecoveredTransaction::decode(raw, ROLLUP).unwrap().with_sender(self.wallets[sender]),
        ))
    }
}

fn create_genesis(wallets: Vec<Address>) -> (Base, ChainState) {
    let assets = [0, 1].map(AssetIndex);
    let contract = AccountGroup { code: CONTRACT_CODE.into(), ..AccountGroup::new(vec![CONTRACT], Vec::new()) };
    let mut groups = market::build_contracts(wallets.chunks(HOLDERS_PER_TOKEN).take(POOL_COUNT));
    groups.extend([AccountGroup::new(wallets, assets.map(|asset| (asset, 1 << 40)).to_vec()), contract]);
    let allocation = Allocation { groups };
    let genesis = allocation.compute_genesis().unwrap();
    let registry = Registry {
        chains: [LEDGER, ROLLUP].map(|id| ChainSpec { id, genesis: genesis.clone(), ..ChainSpec::default() }).to_vec(),
        assets: assets.map(|asset| AssetSpec { address: derive_asset_address(asset), ..AssetSpec::default() }).to_vec(),
        ..Registry::default()
    };
    let state = ChainState::from_genesis(NetworkId::default(), &registry, ROLLUP, &allocation).unwrap();
    (Base(registry, Arc::new(Header { chain_count: 2, asset_count: 2, ..Header::default() })), state)
}

/// Returns the time of execution and of hashing.
fn run_block(base: &Base, state: &mut ChainState, batch: &Arc<PreparedBatch>) -> [Duration; 2] {
    let info = BatchInfo { chain: ROLLUP, digest: Hash::ZERO, usage: Usage { bytes: 0, gas: u64::MAX }, min_anchor: 0 };
    let input = state.header().input_cursor().advance(0, BlockRef::default(), InputContent::Batches(vec![info]));
    let start = Instant::now();
    let executed = state.execute_block(&input, std::slice::from_ref(batch), base).unwrap();
    let execution_time = start.elapsed();
    executed.state.compute_report();
    *state = executed.state;
    let times = [execution_time, start.elapsed() - execution_time];
    assert_eq!(executed.block.receipts.iter().filter(|receipt| receipt.is_success).count(), batch.items.len());
    times
}

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    let mut arguments = std::env::args().skip(1).filter(|argument| !argument.starts_with('-'));
    let selected_mix = arguments.next();
    let block_sizes = arguments.next().map_or(vec![1, 10, 150, 500], |size| vec![size.parse().unwrap()]);
    let mut random = StdRng::seed_from_u64(1);
    let wallets: Vec<_> = (0..WALLET_COUNT).map(|_| Address::new(random.random())).collect();
    let (base, mut state) = create_genesis(wallets.clone());
    let mut generator = Generator { random, wallets, nonces: vec![0; WALLET_COUNT] };
    println!("mix     block size  execution (µs)  hashing (µs)");
    for (name, weights) in MIXES.into_iter().filter(|(name, _)| selected_mix.as_ref().is_none_or(|mix| mix == name)) {
        for &block_size in &block_sizes {
            let mut times: Vec<_> = (0..TRANSACTION_COUNT / block_size)
                .map(|_| {
                    Arc::new(PreparedBatch {
                        items: (0..block_size).map(|_| generator.create_item(weights)).collect(),
                        ..PreparedBatch::default()
                    })
                })
                .map(|batch| run_block(&base, &mut state, &batch))
                .collect();
            let [execution, hashing] = [0, 1].map(|step| {
                times.sort_by_key(|block| block[step]);
                times[times.len() / 2][step].as_secs_f64() * 1e6 / block_size as f64
            });
            println!("{name:<7} {block_size:>10} {execution:>15.2} {hashing:>13.2}");
        }
    }
}
