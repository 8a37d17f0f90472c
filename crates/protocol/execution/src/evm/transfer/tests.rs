//! Random blocks give the same receipts, errors and state with the transfer path as with revm alone.

use std::sync::{Arc, LazyLock};

use alloy_consensus::{SignableTransaction, TxEip1559, TxEip2930, TxEip7702, TxLegacy};
use alloy_eips::eip2718::Encodable2718;
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_eips::eip7702::SignedAuthorization;
use alloy_primitives::{Signature, TxKind, hex};
use interlane_primitives::*;
use rand::prelude::*;

use super::*;
use crate::abi::{IERC20, IGateway};
use crate::executor::BlockExecutor;
use crate::{
    AccountGroup, Allocation, BaseView, CREATE2_DEPLOYER_ADDRESS, ChainState, ExecutedBlock, PreparedBatch,
    PreparedItem, SAFE_FACTORY_ADDRESS, UnrecoveredTransaction, Wallet,
};

const CHAINS: [ChainId; 2] = [ChainId(1), ChainId(2)];
const TOKENS: [Address; 2] = [derive_asset_address(AssetIndex(1)), derive_asset_address(AssetIndex(2))];
const WALLET_COUNT: u8 = 40;
const FEE_ACCOUNT: Address = Address::repeat_byte(1);
/// Stores the native balance of the address in its call data, and passes its value on to that address.
const FORWARDER: Address = Address::repeat_byte(0xc0);
const FORWARDER_CODE: &[u8] = &hex!("5f3531 5f55 5f5f5f5f 34 5f35 5a f1");
/// Creates a contract that reverts, one without code, and one that destroys itself in favor of its creator.
const INIT_CODES: [&[u8]; 3] = [&hex!("625f5ffd 5f52 6003 601d f3"), &[], &hex!("33ff")];
/// The wallets with keys, which sign authorizations.
static AUTHORITIES: LazyLock<[Wallet; 3]> =
    LazyLock::new(|| [1, 2, 3].map(|byte| Wallet::from_private_key(Hash::repeat_byte(byte)).unwrap()));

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

fn create_genesis(chain: ChainId, version: RulesVersion) -> (Base, ChainState) {
    let assets = [0, 1, 2].map(AssetIndex);
    let fund = |addresses, amount| AccountGroup::new(addresses, assets.map(|asset| (asset, amount)).to_vec());
    let groups = vec![
        fund((1..WALLET_COUNT - 4).map(Address::repeat_byte).collect(), 1 << 50),
        fund((WALLET_COUNT - 4..WALLET_COUNT).map(Address::repeat_byte).collect(), 5_000_000),
        fund(AUTHORITIES[1..].iter().map(Wallet::address).collect(), 1 << 50),
        AccountGroup { code: FORWARDER_CODE.into(), ..fund(vec![FORWARDER], 1 << 50) },
    ];
    let allocation = Allocation::new(groups);
    let genesis = allocation.compute_genesis().unwrap();
    let create_spec = |id| ChainSpec { id, genesis: genesis.clone(), fee_account: FEE_ACCOUNT, ..ChainSpec::default() };
    let registry = Registry {
        chains: CHAINS.map(create_spec).to_vec(),
        assets: assets.map(|asset| AssetSpec { address: derive_asset_address(asset), ..AssetSpec::default() }).to_vec(),
        ..Registry::default()
    };
    let state = ChainState::from_genesis(NetworkId::default(), &registry, chain, &allocation).unwrap();
    let anchor = Header { chain_count: 2, asset_count: 3, rules: Rules::new(version), ..Header::default() };
    (Base(registry, Arc::new(anchor)), state)
}

struct Generator {
    rng: StdRng,
    /// The addresses of all creations so far, with or without success.
    created: Vec<Address>,
}

impl Generator {
    fn draw_address(&mut self) -> Address {
        let special = [
            Address::ZERO,
            GATEWAY_ADDRESS,
            TOKENS[0],
            derive_asset_address(AssetIndex(9)),
            CREATE2_DEPLOYER_ADDRESS,
            SAFE_FACTORY_ADDRESS,
            FORWARDER,
            FEE_ACCOUNT,
            Address::with_last_byte(self.rng.random_range(1..0x13)),
            Address::left_padding_from(&[1, 0]),
            Address::new(self.rng.random()),
        ];
        match self.rng.random_range(0..10) {
            0 | 1 => *special.choose(&mut self.rng).unwrap(),
            2 if !self.created.is_empty() => {
                self.created[self.created.len().saturating_sub(self.rng.random_range(1..5))]
            }
            3 => AUTHORITIES.choose(&mut self.rng).unwrap().address(),
            _ => Address::repeat_byte(self.rng.random_range(1..WALLET_COUNT)),
        }
    }

    fn draw_amount(&mut self, balance: Amount) -> U256 {
        let limits = [U256::ZERO, U256::from(balance), U256::from(balance + 1), U256::ONE << 128, U256::MAX];
        match self.rng.random_range(0..30) {
            index @ 0..5 => limits[index],
            _ => U256::from(self.rng.random_range(1..3_000_000)),
        }
    }

    /// Returns the recipient, value and input of a transaction of `sender`.
    fn draw_call(&mut self, state: &ChainState, sender: Address) -> (TxKind, U256, Vec<u8>) {
        let (asset_index, to) = (self.rng.random_range(0..2), self.draw_address());
        let token = TOKENS[asset_index];
        let value = self.draw_amount(state.get_balance(AssetIndex(asset_index as u16 + 1), sender));
        let mut input = transferCall { to, value }.abi_encode();
        match self.rng.random_range(0..24) {
            0..8 => return (to.into(), self.draw_amount(state.get_account(sender).balance), Vec::new()),
            8 => return (to.into(), value, input),
            9 => return (FORWARDER.into(), value, to.into_word().to_vec()),
            10 => return (TxKind::Create, value, INIT_CODES.choose(&mut self.rng).unwrap().to_vec()),
            11 => {
                let chain = CHAINS[usize::from(state.is_ledger())].0;
                let send = IGateway::sendCall::from((chain, to, token, value, 0, 0, Default::default()));
                return (GATEWAY_ADDRESS.into(), U256::ZERO, send.abi_encode());
            }
            12 => input = IERC20::balanceOfCall { account: to }.abi_encode(),
            13 => input.resize(self.rng.random_range(0..72), 0),
            14 => input[self.rng.random_range(0..17)] ^= 1,
            _ => {}
        }
        (token.into(), U256::from(self.rng.random_ratio(1, 30)), input)
    }

    fn draw_authorization(&mut self, state: &ChainState, sender: Address) -> SignedAuthorization {
        let delegates = [Address::ZERO, Address::ZERO, FORWARDER, FORWARDER, self.draw_address()];
        let (wallet, delegate) =
            (AUTHORITIES.choose(&mut self.rng).unwrap(), *delegates.choose(&mut self.rng).unwrap());
        let nonce = state.get_account(wallet.address()).nonce + u64::from(wallet.address() == sender);
        let chain = [ChainId(0), ChainId(9)].get(self.rng.random_range(0..12)).copied().unwrap_or(state.header().chain);
        wallet.sign_authorization(chain, delegate, nonce + u64::from(self.rng.random_ratio(1, 10)))
    }

    /// Returns `None` if a stateless check refuses the transaction.
    fn draw_transaction(&mut self, state: &ChainState) -> Option<Transaction> {
        let (sender, chain_id) = (self.draw_address(), state.header().chain.0);
        let (to, value, input) = self.draw_call(state, sender);
        let authorization_count = if self.rng.random_ratio(1, 12) { self.rng.random_range(1..4) } else { 0 };
        let authorization_list =
            Vec::from_iter((0..authorization_count).map(|_| self.draw_authorization(state, sender)));
        let (rng, next_nonce) = (&mut self.rng, state.get_account(sender).nonce);
        let wrong_nonces = [next_nonce + 1, next_nonce.saturating_sub(1), u64::MAX];
        let nonce = wrong_nonces.get(rng.random_range(0..40)).copied().unwrap_or(next_nonce);
        let token_gas = 21_000 + input.iter().map(|&byte| if byte == 0 { 4 } else { 16 }).sum::<u64>() + 14_644;
        let gas_limit = *[21_000, token_gas - 1, token_gas, 300_000, 300_000, 400_000].choose(rng).unwrap();
        let gas_price = if rng.random_ratio(1, 40) { u128::MAX } else { rng.random_range(1..200) };
        let listed = AccessListItem { address: TOKENS[0], storage_keys: vec![sender.into_word()] };
        let access_list = AccessList(Vec::from_iter(rng.random_ratio(1, 20).then_some(listed)));
        let (input, signature) = (input.into(), Signature::test_signature());
        let raw = match rng.random_range(0..3) {
            _ if authorization_count > 0 => TxEip7702 {
                max_fee_per_gas: gas_price,
                to: to.into_to()?,
                authorization_list,
                ..TxEip7702 { chain_id, nonce, gas_limit, value, access_list, input, ..TxEip7702::default() }
            }
            .into_signed(signature)
            .encoded_2718(),
            0 => TxLegacy { chain_id: Some(chain_id), nonce, gas_price, gas_limit, to, value, input }
                .into_signed(signature)
                .encoded_2718(),
            1 => TxEip2930 { chain_id, nonce, gas_price, gas_limit, to, value, access_list, input }
                .into_signed(signature)
                .encoded_2718(),
            _ => TxEip1559 {
                max_fee_per_gas: gas_price,
                max_priority_fee_per_gas: *[0, 1, gas_price].choose(rng).unwrap(),
                ..TxEip1559 { chain_id, nonce, gas_limit, to, value, access_list, input, ..TxEip1559::default() }
            }
            .into_signed(signature)
            .encoded_2718(),
        };
        self.created.extend(to.is_create().then(|| sender.create(nonce)));
        Some(UnrecoveredTransaction::decode(raw.into(), ChainId(chain_id)).ok()?.with_sender(sender))
    }
}

fn create_input(parent: &ChainState) -> BlockInput {
    parent.header().input_cursor().advance(0, BlockRef::default(), InputContent::Batches(Vec::new()))
}

fn execute_items(base: &Base, parent: &ChainState, items: &[PreparedItem], has_transfer_path: bool) -> ExecutedBlock {
    let (input, batch) = (create_input(parent), PreparedBatch { items: items.to_vec(), ..PreparedBatch::default() });
    let mut executor = BlockExecutor::new(parent, &input, base).unwrap();
    executor.has_transfer_path = has_transfer_path;
    executor.execute_batches(&[(&batch, u64::MAX)]).unwrap();
    executor.finish_block().unwrap()
}

/// Returns how many transactions took the transfer path, by whether they moved a token.
fn check_random_blocks(chain: ChainId, version: RulesVersion, seed: u64) -> [usize; 2] {
    let (base, mut state) = create_genesis(chain, version);
    let (mut generator, mut counts) = (Generator { rng: StdRng::seed_from_u64(seed), created: Vec::new() }, [0; 2]);
    for block_size in [1, 3, 10, 30, 150, 2, 70] {
        // One block for each transaction gives the generator the nonces and balances, and revm an empty journal.
        let (mut stepwise_state, mut items) = (state.clone(), Vec::new());
        while items.len() < block_size {
            let Some(transaction) = generator.draw_transaction(&stepwise_state) else { continue };
            let input = create_input(&stepwise_state);
            let mut executor = BlockExecutor::new(&stepwise_state, &input, &base).unwrap();
            let outcome = executor.evm.run_transfer(&transaction);
            counts[usize::from(!transaction.input.is_empty())] += usize::from(outcome.is_some());
            items.push(PreparedItem::Transaction(Arc::new(transaction)));
            stepwise_state = execute_items(&base, &stepwise_state, &items[items.len() - 1..], false).state;
        }
        let [expected, actual] = [false, true].map(|has_path| execute_items(&base, &state, &items, has_path));
        let context = format!("chain {chain}, {version:?}, seed {seed}, block of {block_size}");
        assert_eq!(actual.block, expected.block, "{context}");
        assert_eq!(actual.changes.values, expected.changes.values, "{context}");
        assert_eq!(actual.state.channels().outbox_root(), expected.state.channels().outbox_root(), "{context}");
        // The journal of a long block must give the same accounts as a new one for each transaction.
        for authority in AUTHORITIES.iter().map(Wallet::address) {
            let read_wallet =
                |state: &ChainState| (state.get_account(authority).nonce, state.get_code(authority, &base.0));
            assert_eq!(read_wallet(&actual.state), read_wallet(&stepwise_state), "{context}");
            assert_eq!(
                actual.state.get_account(authority).has_code,
                !read_wallet(&actual.state).1.is_empty(),
                "{context}"
            );
        }
        let mut previous_values = actual.changes.previous_values.iter();
        assert!(previous_values.all(|(key, value)| state.get_value(key) == *value), "{context}");
        state = actual.state;
        // Some blocks read their parent from unhashed layers.
        if generator.rng.random() {
            assert_eq!(state.compute_report(), expected.state.compute_report(), "{context}");
        }
    }
    counts
}

fn check_seeds(seeds: std::ops::Range<u64>) {
    for version in (1..=RulesVersion::NEWEST.0).map(RulesVersion) {
        for chain in CHAINS {
            let counts = seeds.clone().map(|seed| check_random_blocks(chain, version, seed));
            let totals = counts.fold([0; 2], |totals, counts| [totals[0] + counts[0], totals[1] + counts[1]]);
            let min_count = 15 * seeds.clone().count();
            assert!(totals.iter().all(|&total| total > min_count), "{totals:?} on chain {chain}, {version:?}");
        }
    }
}

#[test]
fn random_blocks_match_revm_under_every_rules_version() {
    check_seeds(0..12);
}

#[test]
#[ignore = "takes minutes"]
fn two_million_random_transactions_match_revm() {
    let first_seed = u64::from(rand::random::<u32>());
    check_seeds(first_seed..first_seed + 1_000);
}
