//! Mints, burns and changes of the issuer keys on the ledger.

use alloy_primitives::Bytes;
use alloy_sol_types::SolStruct;
use interlane_primitives::limits::{MAX_ISSUER_KEYS, MAX_SUPPLY};

use crate::harness::*;

const STABLE: AssetIndex = AssetIndex(3);
const STABLE_ADDRESS: Address = derive_asset_address(STABLE);
const FIRST_SUPPLY: Amount = 7;

fn create_key(byte: u8) -> Wallet {
    Wallet::from_private_key(Hash::repeat_byte(byte)).unwrap()
}

fn list_addresses(key_bytes: &[u8]) -> Vec<Address> {
    key_bytes.iter().map(|&byte| create_key(byte).address()).collect()
}

/// Two of the keys 11, 12 and 13 sign for [`STABLE`], whose first supply is the wallet's.
fn create_network() -> Network {
    let mut network = Network::new();
    let (issuer, issuer_keys) = (network.wallet.address(), IssuerKeys::new(list_addresses(&[11, 12, 13]), None).ok());
    let spec = AssetSpec { issuer, issued_amount: FIRST_SUPPLY, issuer_keys, ..create_asset(STABLE.0, "STB", 2) };
    network.registry.assets.push(spec);
    network.finalize_header();
    network
}

fn sign_order(network: &Network, order: &impl SolStruct, key_bytes: &[u8]) -> Vec<Bytes> {
    let digest = order.eip712_signing_hash(&create_token_domain(LEDGER, &network.registry.assets[3]));
    key_bytes.iter().map(|&byte| create_key(byte).sign_hash(digest).as_bytes().into()).collect()
}

fn get_issuer(network: &Network) -> IIssuer::getIssuerReturn {
    network.query_contract(LEDGER, STABLE_ADDRESS, IIssuer::getIssuerCall)
}

fn create_mint(network: &Network, amount: Amount) -> IIssuer::Mint {
    let (to, nonce, deadline) = (network.wallet.address(), get_issuer(network).nonce, network.timestamp_ms / 1000);
    IIssuer::Mint { to, amount: U256::from(amount), nonce, deadline: U256::from(deadline), networkId: NETWORK_ID.0 }
}

fn submit_mint(network: &mut Network, order: IIssuer::Mint, key_bytes: &[u8]) -> Receipt {
    let signatures = sign_order(network, &order, key_bytes);
    network.execute_call(LEDGER, STABLE_ADDRESS, 0, IIssuer::mintCall { order, signatures })
}

fn mint_amount(network: &mut Network, amount: Amount, key_bytes: &[u8]) -> Receipt {
    submit_mint(network, create_mint(network, amount), key_bytes)
}

fn burn_amount(network: &mut Network, from: Address, amount: Amount) -> Receipt {
    let IIssuer::Mint { amount, nonce, deadline, .. } = create_mint(network, amount);
    let order = IIssuer::Burn { from, amount, nonce, deadline, networkId: NETWORK_ID.0 };
    let signatures = sign_order(network, &order, &[11, 12]);
    network.execute_call(LEDGER, STABLE_ADDRESS, 0, IIssuer::burnCall { order, signatures })
}

fn set_keys(network: &mut Network, next_bytes: &[u8], threshold: u16, key_bytes: &[u8]) -> Receipt {
    let (IIssuer::Mint { nonce, deadline, .. }, signers) = (create_mint(network, 0), list_addresses(next_bytes));
    let order = IIssuer::SetIssuerKeys { signers, threshold, nonce, deadline, networkId: NETWORK_ID.0 };
    let signatures = sign_order(network, &order, key_bytes);
    network.execute_call(LEDGER, STABLE_ADDRESS, 0, IIssuer::setIssuerKeysCall { order, signatures })
}

#[test]
fn a_minted_asset_crosses_chains_and_is_burned_and_every_supply_counts_both() {
    let mut network = create_network();
    let holder = network.wallet.address();
    let receipt = mint_amount(&mut network, 1_000, &[13, 11]);
    let expected = IERC20::Transfer { from: Address::ZERO, to: holder, value: U256::from(1_000) };
    assert_eq!(decode_events::<IERC20::Transfer>(&receipt), [expected]);
    network.send_message(LEDGER, IGateway::sendCall { recipient: holder, ..create_payment(A, STABLE, 600) });
    network.relay_messages(LEDGER, A);
    network.send_message(A, IGateway::sendCall { recipient: holder, ..create_payment(LEDGER, STABLE, 100) });
    network.relay_messages(A, LEDGER);
    assert!(burn_amount(&mut network, holder, 450).is_success);

    for (chain, expected) in [(LEDGER, FIRST_SUPPLY + 50), (A, 500)] {
        let state = &network.states[&chain];
        assert_eq!(state.sum_balances()[&STABLE], expected);
        assert_eq!(network.query_contract(chain, STABLE_ADDRESS, IERC20::totalSupplyCall), U256::from(expected));
        let emulated_supply = state.get_emulated_storage(STABLE_ADDRESS, U256::ONE << 160, &network.registry);
        assert_eq!(emulated_supply, Hash::from(U256::from(expected)));
    }
    assert_eq!(network.states[&LEDGER].get_mint_totals(STABLE), MintTotals { minted: 1_000, burned: 450 });
    let issuer = get_issuer(&network);
    assert_eq!([issuer.nonce, issuer.minted, issuer.burned], [2, 1_000, 450].map(U256::from));
}

#[test]
fn a_mint_needs_a_threshold_of_distinct_keys_on_exactly_its_order() {
    let mut network = create_network();
    let order = create_mint(&network, 5);
    for (altered, key_bytes, expected) in [
        (order.clone(), &[][..], "TooFewSignatures"),
        (order.clone(), &[11], "TooFewSignatures"),
        (order.clone(), &[11, 11], "InvalidOrderSignature"),
        (order.clone(), &[11, 14], "InvalidOrderSignature"),
        (IIssuer::Mint { nonce: U256::ONE, ..order }, &[11, 12], "WrongOrderNonce"),
        (IIssuer::Mint { deadline: order.deadline - U256::ONE, ..order }, &[11, 12], "OrderExpired"),
        (IIssuer::Mint { networkId: Hash::ZERO, ..order }, &[11, 12], "WrongNetwork"),
        (IIssuer::Mint { to: GATEWAY_ADDRESS, ..order }, &[11, 12], "ERC20InvalidReceiver"),
        (IIssuer::Mint { amount: U256::MAX, ..order }, &[11, 12], "SupplyLimitExceeded"),
    ] {
        assert_eq!(get_error_name(&submit_mint(&mut network, altered, key_bytes)), expected);
    }
    let call = IIssuer::mintCall { signatures: sign_order(&network, &order, &[11, 12]), order: order.clone() };
    let raised = IIssuer::mintCall { order: IIssuer::Mint { amount: U256::from(6), ..order }, ..call.clone() };
    for (chain, token, call, expected) in [
        (LEDGER, STABLE_ADDRESS, raised, "InvalidOrderSignature"),
        (A, STABLE_ADDRESS, call.clone(), "LedgerOnly"),
        (LEDGER, TOKEN_ADDRESS, call.clone(), "FixedSupply"),
    ] {
        assert_eq!(get_error_name(&network.execute_call(chain, token, 0, call)), expected);
    }
    assert!(network.execute_call(LEDGER, STABLE_ADDRESS, 0, call.clone()).is_success);
    assert_eq!(get_error_name(&network.execute_call(LEDGER, STABLE_ADDRESS, 0, call)), "WrongOrderNonce");
    assert_eq!(network.states[&LEDGER].sum_balances()[&STABLE], FIRST_SUPPLY + 5);
}

#[test]
fn the_keys_burn_only_the_balance_of_the_account_that_submits_the_order() {
    let mut network = create_network();
    let (holder, order) = (network.wallet.address(), IIssuer::Mint { to: RECIPIENT, ..create_mint(&network, 50) });
    assert!(submit_mint(&mut network, order, &[11, 12]).is_success);
    assert_eq!(get_error_name(&burn_amount(&mut network, RECIPIENT, 1)), "CallerIsNotHolder");
    assert_eq!(get_error_name(&burn_amount(&mut network, holder, FIRST_SUPPLY + 1)), "ERC20InsufficientBalance");
    assert!(burn_amount(&mut network, holder, FIRST_SUPPLY).is_success);
    assert_eq!(network.states[&LEDGER].sum_balances()[&STABLE], 50);
}

#[test]
fn the_supply_on_all_chains_stays_within_its_limit_while_the_totals_wrap() {
    let mut network = create_network();
    let (holder, available) = (network.wallet.address(), MAX_SUPPLY - FIRST_SUPPLY);
    network.send_message(LEDGER, create_payment(A, STABLE, FIRST_SUPPLY));
    for _ in 0..257 {
        assert!(mint_amount(&mut network, available, &[11, 12]).is_success);
        assert!(burn_amount(&mut network, holder, available).is_success);
    }
    assert_eq!(get_issuer(&network).minted, U256::from(available.wrapping_mul(257)));
    assert!(mint_amount(&mut network, available, &[11, 12]).is_success);
    assert_eq!(get_error_name(&mint_amount(&mut network, 1, &[11, 12])), "SupplyLimitExceeded");
    assert_eq!(network.query_contract(LEDGER, STABLE_ADDRESS, IERC20::totalSupplyCall), U256::from(available));
}

#[test]
fn new_keys_need_the_current_threshold_and_their_own_signatures_and_retire_the_others() {
    let mut network = create_network();
    let too_many = Vec::from_iter((20..).take(MAX_ISSUER_KEYS + 1));
    for (next_bytes, threshold, key_bytes, expected) in [
        (&[14, 15][..], 2, &[11, 14, 15][..], "TooFewSignatures"),
        (&[14, 15], 1, &[11, 12, 14], "AddedKeyHasNotSigned"),
        (&[11, 11], 2, &[11, 12], "InvalidIssuerKeys"),
        (&[11], 0, &[11, 12], "InvalidIssuerKeys"),
        (&[11], 2, &[11, 12], "InvalidIssuerKeys"),
        (&[], 0, &[11, 12], "InvalidIssuerKeys"),
        (&too_many, 1, &[11, 12], "InvalidIssuerKeys"),
    ] {
        assert_eq!(get_error_name(&set_keys(&mut network, next_bytes, threshold, key_bytes)), expected);
    }
    let largest = &too_many[..MAX_ISSUER_KEYS];
    assert!(set_keys(&mut network, largest, 32, &[largest, &[11, 12]].concat()).is_success);
    assert_eq!(get_issuer(&network).signers, list_addresses(largest));
    assert!(set_keys(&mut network, &[14, 21], 1, &[largest, &[14]].concat()).is_success);
    assert_eq!((get_issuer(&network).signers, get_issuer(&network).threshold), (list_addresses(&[14, 21]), 1));
    for retired in [11, 22] {
        assert_eq!(get_error_name(&mint_amount(&mut network, 1, &[retired])), "InvalidOrderSignature");
    }
    assert!(mint_amount(&mut network, 1, &[14]).is_success);
}

#[test]
fn no_overridden_slot_of_the_issuer_panics_a_simulation() {
    let network = create_network();
    let order = create_mint(&network, 1);
    let mint = IIssuer::mintCall { signatures: sign_order(&network, &order, &[11, 12]), order }.abi_encode();
    let inputs = [mint, IIssuer::getIssuerCall.abi_encode(), IERC20::totalSupplyCall.abi_encode()];
    for (offset, input) in (0..4).flat_map(|offset| inputs.iter().map(move |input| (offset, input))) {
        let storage = vec![((U256::ONE << 255) + U256::from(offset), U256::MAX)];
        let accounts = [(STABLE_ADDRESS, AccountOverride { storage, ..AccountOverride::default() })].into();
        let overrides = Some(Arc::new(Overrides { accounts, ..Overrides::default() }));
        let request = CallRequest { overrides, ..create_request(STABLE_ADDRESS, input) };
        let result = network.states[&LEDGER].call(&request, &network.registry);
        assert!(matches!(result, Ok(_) | Err(CallError::Reverted(_))), "slot {offset}: {result:?}");
    }
}
