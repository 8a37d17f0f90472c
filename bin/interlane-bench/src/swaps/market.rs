//! Addresses, genesis state and calls of the swap contracts. Every rollup has the same ones.
//!
//! Pool `p` trades base token `p` against the quote token, which is the wrapped native asset.

use alloy_primitives::{U256, hex, keccak256, uint};
use alloy_sol_types::{SolCall, SolValue};
use interlane_execution::AccountGroup;
use interlane_primitives::{Address, Bytes, Hash};

pub const ROUTER: Address = derive_address(0x5a00, 0);
pub const QUOTE_TOKEN: Address = derive_address(0x5a00, 1);
/// Covers the execution of either kind of swap, with a margin of at least a third.
pub const SWAP_GAS_LIMIT: u64 = 270_000;
/// A workload's `amount` counts thousandths of a base token, which has 18 decimals.
pub const BASE_UNIT: U256 = uint!(1_000_000_000_000_000_U256);
pub const INITIAL_BASE_RESERVE: U256 = uint!(1_000_000_000_000_000_000_000_000_000_U256);
pub const INITIAL_QUOTE_RESERVE: U256 = uint!(1_000_000_000_000_000_000_000_000_U256);
/// What each holder starts with of its base token.
pub const INITIAL_HOLDER_BALANCE: U256 = INITIAL_BASE_RESERVE;
/// Holds a pool's base reserve in bits 0 to 111, and its quote reserve in bits 112 to 223.
pub const RESERVES_SLOT: U256 = uint!(2_U256);

alloy_sol_types::sol! {
    function swapTokens(address inputPool, address outputPool, uint256 amount, uint256 minOutput, address recipient);
}

const fn derive_address(prefix: u16, index: u16) -> Address {
    let mut bytes = [0; 20];
    ([bytes[0], bytes[1]], [bytes[18], bytes[19]]) = (prefix.to_be_bytes(), index.to_be_bytes());
    Address::new(bytes)
}

pub fn get_pool_address(pool_index: u16) -> Address {
    derive_address(0x5a01, pool_index)
}

pub fn get_base_token_address(pool_index: u16) -> Address {
    derive_address(0x5a02, pool_index)
}

/// Returns the slot of a token that holds the balance of `holder`.
pub fn derive_balance_slot(holder: Address) -> U256 {
    derive_mapping_slot(holder, U256::ZERO)
}

fn derive_mapping_slot(key: Address, mapping_slot: U256) -> U256 {
    keccak256((key, mapping_slot).abi_encode()).into()
}

/// Returns the call of the router that sells `amount` [`BASE_UNIT`]s in one pool, and buys in another.
pub fn encode_local_swap(input_pool: u16, output_pool: u16, amount: u64, recipient: Address) -> Vec<u8> {
    let [input_pool, output_pool] = [input_pool, output_pool].map(get_pool_address);
    swapTokensCall::from((input_pool, output_pool, U256::from(amount) * BASE_UNIT, U256::ONE, recipient)).abi_encode()
}

/// Returns the payload with which the router buys in `output_pool` for a message's value.
pub fn encode_cross_swap(output_pool: u16) -> Vec<u8> {
    (get_pool_address(output_pool), U256::ONE).abi_encode()
}

/// Returns the contracts of one rollup. Each of `holders_by_pool` has its pool's base token, and has approved the router.
pub fn build_contracts<'a>(holders_by_pool: impl Iterator<Item = &'a [Address]>) -> Vec<AccountGroup> {
    let [token_code, pool_code, router_code] = [
        include_str!("../../contracts/SwapToken.hex"),
        include_str!("../../contracts/SwapPool.hex"),
        include_str!("../../contracts/SwapRouter.hex"),
    ]
    .map(|text| Bytes::from(hex::decode(text.trim()).expect("the artifact is hexadecimal")));
    let build_contract = |address, code: &Bytes, storage: Vec<(U256, U256)>| AccountGroup {
        code: code.clone(),
        storage: storage.into_iter().map(|(slot, value)| (Hash::from(slot), Hash::from(value))).collect(),
        ..AccountGroup::new(vec![address], Vec::new())
    };
    let build_token = |address, balances: Vec<(Address, U256)>, approvers: &[Address]| {
        let total_supply = (U256::from(2), balances.iter().map(|(_, balance)| balance).sum());
        let balances = balances.into_iter().map(|(holder, balance)| (derive_balance_slot(holder), balance));
        let approve = |&holder| (derive_mapping_slot(ROUTER, derive_mapping_slot(holder, U256::ONE)), U256::MAX);
        let storage = balances.chain(approvers.iter().map(approve)).chain([total_supply]);
        build_contract(address, &token_code, storage.collect())
    };

    let (mut contracts, mut quote_balances) = (vec![build_contract(ROUTER, &router_code, Vec::new())], Vec::new());
    for (pool_index, holders) in (0..=u16::MAX).zip(holders_by_pool) {
        let (pool, token) = (get_pool_address(pool_index), get_base_token_address(pool_index));
        let reserves = INITIAL_BASE_RESERVE | INITIAL_QUOTE_RESERVE << 112;
        // The last three are the cumulative prices and the lock. A pool that has traded before has no zero there.
        let values =
            [token.into_word().into(), QUOTE_TOKEN.into_word().into(), reserves, U256::ONE, U256::ONE, U256::ONE];
        contracts.push(build_contract(pool, &pool_code, (0u8..).map(U256::from).zip(values).collect()));
        let balances = holders.iter().map(|&holder| (holder, INITIAL_HOLDER_BALANCE));
        contracts.push(build_token(token, balances.chain([(pool, INITIAL_BASE_RESERVE)]).collect(), holders));
        quote_balances.push((pool, INITIAL_QUOTE_RESERVE));
    }
    contracts.push(build_token(QUOTE_TOKEN, quote_balances, &[]));
    contracts
}
