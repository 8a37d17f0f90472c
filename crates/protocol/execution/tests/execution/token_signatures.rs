//! Permits and authorizations, from keys and from contracts. The TypeScript tests check their digests against viem and ethers.

use alloy_primitives::{Bytes, Signature, b256, hex, keccak256, uint};
use alloy_sol_types::SolStruct;
use interlane_execution::abi::ITokenSignatures::*;

use crate::harness::*;

const NONCE: Hash = Hash::repeat_byte(9);
const CURVE_ORDER: U256 = uint!(0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_U256);

/// The other wallet signs, and the first pays the gas.
fn sign_message(network: &Network, chain: ChainId, asset: AssetIndex, message: &impl SolStruct) -> Signature {
    let domain = create_token_domain(chain, &network.registry.assets[usize::from(asset.0)]);
    network.other_wallet.sign_hash(message.eip712_signing_hash(&domain))
}

fn create_authorization(network: &Network, from: Address) -> TransferWithAuthorization {
    let (timestamp, value) = (U256::from(network.timestamp_ms / 1000), U256::from(5));
    let (after, before) = (timestamp - U256::ONE, timestamp + U256::ONE);
    TransferWithAuthorization { from, to: RECIPIENT, value, validAfter: after, validBefore: before, nonce: NONCE }
}

fn create_transfer_call(message: &TransferWithAuthorization, signature: &[u8]) -> transferWithAuthorization_1Call {
    let (from, to, value, nonce, signature) = (message.from, message.to, message.value, message.nonce, signature);
    (from, to, value, message.validAfter, message.validBefore, nonce, Bytes::copy_from_slice(signature)).into()
}

fn sign_transfer(network: &Network, message: &TransferWithAuthorization) -> transferWithAuthorization_1Call {
    create_transfer_call(message, &sign_message(network, A, TOKEN, message).as_bytes())
}

fn sign_receipt(network: &Network, from: Address, to: Address) -> receiveWithAuthorization_1Call {
    let TransferWithAuthorization { value, validAfter: after, validBefore: before, nonce, .. } =
        create_authorization(network, from);
    let message = ReceiveWithAuthorization { from, to, value, validAfter: after, validBefore: before, nonce };
    (from, to, value, after, before, nonce, sign_message(network, A, TOKEN, &message).as_bytes().into()).into()
}

fn sign_permit(network: &Network, owner: Address, nonce: u64) -> permit_0Call {
    let (spender, value, deadline) = (network.wallet.address(), U256::from(8), U256::from(network.timestamp_ms / 1000));
    let message = Permit { owner, spender, value, nonce: U256::from(nonce), deadline };
    let signature = sign_message(network, A, TOKEN, &message);
    (owner, spender, value, deadline, signature.as_bytes()[64], signature.r().into(), signature.s().into()).into()
}

fn get_refusal(network: &mut Network, call: impl SolCall) -> String {
    get_error_name(&network.execute_call(A, TOKEN_ADDRESS, 0, call))
}

/// Deploys an ERC-1271 account of the other wallet, with 100 tokens.
fn deploy_account(network: &mut Network) -> Address {
    let account = network.deploy_contract(A, Artifact::OWNED_ACCOUNT, &network.other_wallet.address().abi_encode());
    network.execute_call(A, TOKEN_ADDRESS, 0, create_transfer(account, 100));
    account
}

#[test]
fn a_permit_sets_an_allowance_once_until_its_deadline() {
    let mut network = Network::new();
    for owner in [network.other_wallet.address(), deploy_account(&mut network)] {
        let [first, second] = [0, 1].map(|nonce| sign_permit(&network, owner, nonce));
        assert_eq!(get_refusal(&mut network, second.clone()), "InvalidSignature");
        assert_eq!(get_refusal(&mut network, permit_0Call { value: U256::MAX, ..first }), "InvalidSignature");
        let receipt = network.execute_call(A, TOKEN_ADDRESS, 0, first.clone());
        let expected = IERC20::Approval { owner, spender: first.spender, value: first.value };
        assert_eq!(decode_events::<IERC20::Approval>(&receipt), [expected]);
        assert_eq!(network.query_contract(A, TOKEN_ADDRESS, noncesCall { owner }), U256::ONE);
        let spend = IERC20::transferFromCall { from: owner, to: RECIPIENT, value: first.value };
        assert!(network.execute_call(A, TOKEN_ADDRESS, 0, spend).is_success);
        assert_eq!(get_refusal(&mut network, first), "InvalidSignature");
        network.timestamp_ms += 1000;
        assert_eq!(get_refusal(&mut network, second), "ERC2612ExpiredSignature");
    }
    assert_eq!(network.get_balance(A, TOKEN, RECIPIENT), 16);
}

#[test]
fn an_authorization_pays_once_on_one_chain_of_one_token_within_its_period() {
    let mut network = Network::new();
    let timestamp = U256::from(network.timestamp_ms / 1000);
    for from in [network.other_wallet.address(), deploy_account(&mut network)] {
        let message = create_authorization(&network, from);
        for (altered, expected) in [
            (TransferWithAuthorization { validAfter: timestamp, ..message }, "AuthorizationNotYetValid"),
            (TransferWithAuthorization { validBefore: timestamp, ..message }, "AuthorizationExpired"),
            (TransferWithAuthorization { value: U256::MAX, ..message }, "ERC20InsufficientBalance"),
            (TransferWithAuthorization { to: Address::ZERO, ..message }, "ERC20InvalidReceiver"),
        ] {
            let call = sign_transfer(&network, &altered);
            assert_eq!(get_refusal(&mut network, call), expected);
        }
        let valid = sign_message(&network, A, TOKEN, &message);
        for signature in [
            &sign_message(&network, B, TOKEN, &message).as_bytes()[..],
            &sign_message(&network, A, OTHER_TOKEN, &message).as_bytes(),
            &sign_receipt(&network, from, RECIPIENT).signature,
            &Signature::new(valid.r(), CURVE_ORDER - valid.s(), !valid.v()).as_bytes(),
            &valid.as_rsy(),
            &valid.as_bytes()[..64],
            &[],
        ] {
            assert_eq!(get_refusal(&mut network, create_transfer_call(&message, signature)), "InvalidSignature");
        }
        let (call, query) =
            (sign_transfer(&network, &message), authorizationStateCall { authorizer: from, nonce: NONCE });
        assert!(!network.query_contract(A, TOKEN_ADDRESS, query.clone()));
        let receipt = network.execute_call(A, TOKEN_ADDRESS, 0, call.clone());
        assert_eq!(
            decode_events::<AuthorizationUsed>(&receipt),
            [AuthorizationUsed { authorizer: from, nonce: NONCE }]
        );
        assert!(network.query_contract(A, TOKEN_ADDRESS, query));
        assert_eq!(get_refusal(&mut network, call), "AuthorizationAlreadyUsed");
    }
    assert_eq!(network.get_balance(A, TOKEN, RECIPIENT), 10);
}

#[test]
fn only_the_payee_receives_and_a_canceled_authorization_pays_nothing() {
    let mut network = Network::new();
    let runner = network.deploy_runner(A);
    for from in [network.other_wallet.address(), deploy_account(&mut network)] {
        let call = sign_receipt(&network, from, runner);
        assert_eq!(get_refusal(&mut network, call.clone()), "CallerIsNotPayee");
        let steps = [Action::StaticCall, Action::DelegateCall, Action::Call, Action::Call]
            .map(|action| create_step(action, TOKEN_ADDRESS, 0, call.abi_encode()));
        // A write in a static call uses all of its gas.
        assert_eq!(list_step_results(&network.run_script(A, runner, &steps[..1])), [false]);
        assert_eq!(list_step_results(&network.run_script(A, runner, &steps[1..])), [false, true, false]);

        let message = TransferWithAuthorization { nonce: Hash::ZERO, ..create_authorization(&network, from) };
        let cancellation = CancelAuthorization { authorizer: from, nonce: message.nonce };
        let signature = Bytes::from(sign_message(&network, A, TOKEN, &cancellation).as_bytes());
        let cancel = cancelAuthorization_1Call { authorizer: from, nonce: message.nonce, signature };
        assert_eq!(decode_events::<AuthorizationCanceled>(&network.execute_call(A, TOKEN_ADDRESS, 0, cancel)).len(), 1);
        let call = sign_transfer(&network, &message);
        assert_eq!(get_refusal(&mut network, call), "AuthorizationAlreadyUsed");
    }
    assert_eq!(network.get_balance(A, TOKEN, runner), 1_010);
}

#[test]
fn a_contract_signs_only_by_returning_the_magic_word_without_a_write() {
    let mut network = Network::new();
    for (code, is_accepted) in [
        (&hex!("631626ba7e60e01b5f5260205ff3")[..], true),
        // Four bytes of it, the word as revert data, the word after a write, the call's own input, nothing, and a loop.
        (&hex!("631626ba7e60e01b5f5260045ff3"), false),
        (&hex!("631626ba7e60e01b5f5260205ffd"), false),
        (&hex!("60015f55631626ba7e60e01b5f5260205ff3"), false),
        (&hex!("365f5f37365ff3"), false),
        (&hex!("00"), false),
        (&hex!("5b5f56"), false),
    ] {
        let from = network.deploy_code(A, code);
        network.execute_call(A, TOKEN_ADDRESS, 0, create_transfer(from, 5));
        let call = create_transfer_call(&create_authorization(&network, from), &[1; 3_000]);
        assert_eq!(network.execute_call(A, TOKEN_ADDRESS, 0, call).is_success, is_accepted, "{}", hex::encode(code));
    }
    let identity_precompile = Address::with_last_byte(4);
    for from in [Address::ZERO, identity_precompile, GATEWAY_ADDRESS, TOKEN_ADDRESS, derive_asset_address(OTHER_TOKEN)]
    {
        let message = TransferWithAuthorization { value: U256::ZERO, ..create_authorization(&network, from) };
        assert_eq!(get_refusal(&mut network, create_transfer_call(&message, &[0; 65])), "InvalidSignature");
    }
    assert_eq!(network.get_balance(A, TOKEN, RECIPIENT), 5);
}

#[test]
fn a_delegated_wallet_signs_with_its_key_or_through_its_delegate() {
    let mut network = Network::new();
    // The first loops for ever, and the second accepts anything.
    let delegates =
        [&hex!("5b5f56")[..], &hex!("631626ba7e60e01b5f5260205ff3")].map(|code| network.deploy_code(A, code));
    let owner = network.delegate_other_wallet(A, delegates[0]);
    let (permit, unsigned) =
        (sign_permit(&network, owner, 0), create_transfer_call(&create_authorization(&network, owner), &[]));
    assert!(network.execute_call(A, TOKEN_ADDRESS, 0, permit).is_success);
    for delegate in [delegates[0], TOKEN_ADDRESS, Address::with_last_byte(4), delegates[1]] {
        network.delegate_other_wallet(A, delegate);
        let receipt = network.execute_call(A, TOKEN_ADDRESS, 0, unsigned.clone());
        assert_eq!(receipt.is_success, delegate == delegates[1], "{delegate}");
    }
    assert!(create_request(TOKEN_ADDRESS, &unsigned.abi_encode()).may_run_code(&network.states[&A]));
}

#[test]
fn an_estimate_suffices_and_a_lower_gas_limit_changes_nothing() {
    let mut network = Network::new();
    for from in [network.other_wallet.address(), deploy_account(&mut network)] {
        let input = sign_transfer(&network, &create_authorization(&network, from)).abi_encode();
        let request = CallRequest { from: network.wallet.address(), ..create_request(TOKEN_ADDRESS, &input) };
        let estimate = network.states[&A].estimate_gas(&request, &network.registry).unwrap();
        for gas_limit in (40_000..estimate * 97 / 100).step_by(5_000).chain([estimate]) {
            let transaction = network.create_transaction(A, Some(TOKEN_ADDRESS), 0, &input);
            let receipt = network.execute_transaction(UnsignedTransaction { gas_limit, ..transaction });
            assert_eq!(receipt.is_success, gas_limit == estimate, "gas limit {gas_limit} of {estimate}");
        }
    }
}

#[test]
fn a_simulation_from_the_tokens_address_needs_a_signature_too() {
    let network = Network::new();
    let input = create_transfer_call(&create_authorization(&network, network.wallet.address()), &[]).abi_encode();
    let request = CallRequest {
        from: TOKEN_ADDRESS,
        timestamp_ms: network.timestamp_ms,
        ..create_request(TOKEN_ADDRESS, &input)
    };
    assert!(network.states[&A].call(&request, &network.registry).unwrap_err().to_string().contains("InvalidSignature"));
}

#[test]
fn the_type_hashes_are_those_of_the_specification_and_the_checker_keeps_its_code() {
    let network = Network::new();
    let actual = [
        network.query_contract(A, TOKEN_ADDRESS, TRANSFER_WITH_AUTHORIZATION_TYPEHASHCall),
        network.query_contract(A, TOKEN_ADDRESS, RECEIVE_WITH_AUTHORIZATION_TYPEHASHCall),
        network.query_contract(A, TOKEN_ADDRESS, CANCEL_AUTHORIZATION_TYPEHASHCall),
        network.query_contract(A, TOKEN_ADDRESS, PERMIT_TYPEHASHCall),
        // It determines the gas of transactions, so a change needs a new rules version.
        keccak256(interlane_contracts::SIGNATURE_CHECKER_HEX.trim()),
    ];
    let expected = [
        b256!("7c7c6cdb67a18743f49ec6fa9b35f50d52ed05cbed4cc592e13b44501c1a2267"),
        b256!("d099cc98ef71107a616c4f0f941f04c322d8e254fe26b3c6668db87aae413de8"),
        b256!("158b0a9edf7a828aad02f63cd515c68ef2f50ba807396f6d12842833a1597429"),
        keccak256("Permit(address owner,address spender,uint256 value,uint256 nonce,uint256 deadline)"),
        b256!("0b3c3cff8f686ce4cef186029db3ffb246c9b3fd3a36fd45a987f014791b2766"),
    ];
    assert_eq!(actual, expected);
}

#[test]
fn rules_version_3_knows_none_of_the_functions() {
    let mut network = Network::with_rules(RulesVersion::V3);
    let call = sign_permit(&network, network.other_wallet.address(), 0);
    assert_eq!(get_refusal(&mut network, call), "InvalidCallData");
    assert_eq!(get_refusal(&mut network, DOMAIN_SEPARATORCall), "InvalidCallData");
    assert_eq!(get_refusal(&mut network, IIssuer::getIssuerCall), "InvalidCallData");
}
