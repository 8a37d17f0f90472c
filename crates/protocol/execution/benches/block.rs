//! Time per transaction of each step of a block on one thread, without signature checks.
//!
//! Run with `cargo bench -p interlane-execution --bench block -- [MIX [BLOCK_SIZE]]`. Each figure is a median over blocks.

mod support;

use alloy_consensus::TxEip1559;
use alloy_primitives::{U256, hex};
use alloy_sol_types::SolCall;
use interlane_execution::abi::{IERC20, IGateway};
use interlane_execution::{AccountGroup, PreparedItem};
use interlane_primitives::*;
use rand::prelude::*;

use self::support::*;

#[allow(dead_code)]
#[path = "../../../../bin/interlane-bench/src/swaps/market.rs"]
mod market;

const WALLET_COUNT: usize = 300_000;
const TRANSACTION_COUNT: usize = 30_000;
const POOL_COUNT: usize = 1000;
const HOLDERS_PER_TOKEN: usize = 100;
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
        create_item(
            self.wallets[sender],
            TxEip1559 { nonce, gas_limit: 300_000, to, value, input, ..TxEip1559::default() },
        )
    }
}

fn main() {
    let mut arguments = start_benchmark();
    let selected_mix = arguments.next();
    let block_sizes = arguments.next().map_or(vec![1, 10, 150, 500], |size| vec![size.parse().unwrap()]);
    let mut random = StdRng::seed_from_u64(1);
    let wallets: Vec<_> = (0..WALLET_COUNT).map(|_| Address::new(random.random())).collect();
    let mut contracts = market::build_contracts(wallets.chunks(HOLDERS_PER_TOKEN).take(POOL_COUNT));
    contracts.push(AccountGroup { code: CONTRACT_CODE.into(), ..AccountGroup::new(vec![CONTRACT], Vec::new()) });
    let (base, mut state) = create_genesis(wallets.clone(), contracts, RulesVersion::NEWEST);
    let mut generator = Generator { random, wallets, nonces: vec![0; WALLET_COUNT] };
    println!("mix     block size  execution (µs)  hashing (µs)");
    for (name, weights) in MIXES.into_iter().filter(|(name, _)| selected_mix.as_ref().is_none_or(|mix| mix == name)) {
        for &block_size in &block_sizes {
            let mut times: Vec<_> = (0..TRANSACTION_COUNT / block_size)
                .map(|_| (0..block_size).map(|_| generator.create_item(weights)).collect())
                .map(|items| run_block(&base, &mut state, items))
                .collect();
            let [execution, hashing] = [0, 1].map(|step| {
                times.sort_by_key(|block| block[step]);
                times[times.len() / 2][step].as_secs_f64() * 1e6 / block_size as f64
            });
            println!("{name:<7} {block_size:>10} {execution:>15.2} {hashing:>13.2}");
        }
    }
}
