//! The shipped Solidity sources and unmodified OpenZeppelin contracts.

use interlane_contracts::{CrosschainToken, Rewards, Shop};

use crate::harness::*;

fn buy_order(network: &mut Network, shop: Address, asset: AssetIndex, order_id: u64) -> Receipt {
    let payload = order_id.abi_encode().into();
    network.send_message(
        A,
        IGateway::sendCall { recipient: shop, gasLimit: 500_000, payload, ..create_payment(B, asset, 500) },
    );
    network.relay_messages(A, B).remove(0)
}

#[test]
fn shop_settles_purchases_and_handles_a_refunded_cashback() {
    for asset in [NATIVE, TOKEN] {
        let mut network = Network::new();
        let address = derive_asset_address(asset);
        let rewards = network.deploy_contract(C, Artifact::REWARDS, &[]);
        let shop = network.deploy_contract(B, Artifact::SHOP, &(address, 500u128, C.0, rewards).abi_encode());
        network.wallet = network.other_wallet.clone();
        let buyer = network.wallet.address();

        assert!(buy_order(&mut network, shop, asset, 1).is_success);
        network.relay_messages(B, C);
        assert_eq!(network.query_contract(B, shop, Shop::buyersCall { orderId: U256::ONE }), buyer);
        assert_eq!(network.query_contract(C, rewards, Rewards::balancesCall { buyer, asset: address }), U256::from(5));
        assert_eq!(
            buy_order(&mut network, shop, asset, 1).revert_data,
            Shop::OrderAlreadyPaid { orderId: U256::ONE }.abi_encode()
        );

        assert!(buy_order(&mut network, shop, asset, 2).is_success);
        network.timestamp_ms += 3_600_000;
        network.relay_messages(B, C);
        assert_eq!(network.relay_returns(C, B)[0].revert_data, Bytes::new());
        assert_eq!(network.query_contract(B, shop, Shop::balancesCall { account: buyer }), U256::from(5));
        assert!(network.execute_call(B, shop, 0, Shop::withdrawBalanceCall).is_success);
        assert_eq!(network.get_balance(B, asset, shop), 990);
    }
}

#[test]
fn shop_credits_a_returned_cashback_at_the_highest_gas_costs() {
    let mut network = Network::new();
    let rewards = network.deploy_contract(C, Artifact::REWARDS, &[]);
    let shop = network.deploy_contract(B, Artifact::SHOP, &(Address::ZERO, 500u128, C.0, rewards).abi_encode());
    let fees = FeeParameters { new_key_gas: 1_000_000, log_byte_gas: 1_000, ..FeeParameters::default() };
    crate::prices::set_parameters(&mut network, fees);
    network.wallet = network.other_wallet.clone();
    let (payload, payment) = (1u64.abi_encode().into(), create_payment(B, NATIVE, 500));
    network.send_message(A, IGateway::sendCall { recipient: shop, gasLimit: 8_000_000, payload, ..payment });
    assert!(network.relay_messages(A, B)[0].is_success);
    assert!(!network.relay_messages(B, C)[0].is_success);
    network.relay_returns(C, B);
    let account = network.wallet.address();
    assert_eq!(network.query_contract(B, shop, Shop::balancesCall { account }), U256::from(5));
}

#[test]
fn erc20_crosschain_transfer_that_can_never_be_minted_burns_nothing() {
    for (version, expected_supply) in [(RulesVersion::V3, 99), (RulesVersion::V2, 96)] {
        let mut network = Network::with_rules(version);
        let token = network.deploy_contract(A, Artifact::CROSSCHAIN_TOKEN, &100u128.abi_encode());
        network.execute_call(A, token, 0, CrosschainToken::linkTokenCall { chainId: B.0, token });
        let address = encode_interoperable_address(B, RECIPIENT);
        let chain_prefix = &address[..address.len() - 21];
        for account in [&[0; 20][..], &[0], Hash::with_last_byte(1).as_slice(), RECIPIENT.as_slice()] {
            let to = [chain_prefix, &[account.len() as u8], account].concat().into();
            network.execute_call(A, token, 0, CrosschainToken::crosschainTransferCall { to, amount: U256::ONE });
        }
        assert_eq!(network.query_contract(A, token, IERC20::totalSupplyCall), U256::from(expected_supply));
    }
}

#[test]
fn payload_that_only_resembles_a_token_transfer_to_zero_is_sent() {
    let mut network = Network::new();
    let runner = network.deploy_runner(A);
    let (sender, data) = (encode_interoperable_address(A, runner), alloy_primitives::Bytes::from([0; 32]));
    let create_send = |payload: Vec<u8>| {
        let recipient = encode_interoperable_address(B, RECIPIENT);
        create_call_step(GATEWAY_ADDRESS, IGateway::sendMessageCall::from((recipient, payload.into(), Vec::new())))
    };
    let (pair, triple) = ((sender.clone(), data.clone()), (sender, data, U256::from(5)));
    let steps = [
        create_send(pair.abi_encode_params()),
        create_send(triple.abi_encode_params()),
        // The pair's third word is the length of its first field.
        create_call_step(TOKEN_ADDRESS, create_transfer(RECIPIENT, pair.0.len() as Amount)),
        create_send(pair.abi_encode_params()),
        create_call_step(TOKEN_ADDRESS, create_transfer(RECIPIENT, 5)),
        create_send(triple.abi_encode_params()),
    ];
    assert_eq!(list_step_results(&network.run_script(A, runner, &steps)), [true, true, true, true, true, false]);
}

#[test]
fn contract_needs_a_callback_for_an_erc7786_deadline() {
    for (version, is_accepted) in [(RulesVersion::V3, false), (RulesVersion::V2, true)] {
        let mut network = Network::with_rules(version);
        let runner = network.deploy_runner(A);
        let deadline = IAttributes::deliverBeforeCall { timestamp: U256::from(network.timestamp_ms) }.abi_encode();
        let callback = IAttributes::callbackGasLimitCall { gasLimit: U256::from(9_000) }.abi_encode();
        let create_call = |attributes: &[&Vec<u8>]| IGateway::sendMessageCall {
            recipient: encode_interoperable_address(B, RECIPIENT),
            payload: [1].into(),
            attributes: attributes.iter().map(|attribute| attribute.to_vec().into()).collect(),
        };
        let steps = [(0, &[&deadline][..]), (1, &[&deadline]), (0, &[&deadline, &callback]), (0, &[])].map(
            |(value, attributes)| {
                create_step(Action::Call, GATEWAY_ADDRESS, value, create_call(attributes).abi_encode())
            },
        );
        assert_eq!(list_step_results(&network.run_script(A, runner, &steps)), [is_accepted, is_accepted, true, true]);
        assert!(network.execute_call(A, GATEWAY_ADDRESS, 0, create_call(&[&deadline])).is_success);
    }
}

#[test]
fn erc20_crosschain_transfer_survives_a_revert_by_one_resend() {
    let mut network = Network::new();
    let source_token = network.deploy_contract(A, Artifact::CROSSCHAIN_TOKEN, &100u128.abi_encode());
    let destination_token = network.deploy_contract(B, Artifact::CROSSCHAIN_TOKEN, &0u128.abi_encode());
    network.execute_call(A, source_token, 0, CrosschainToken::linkTokenCall { chainId: B.0, token: destination_token });
    let transfer = CrosschainToken::crosschainTransferCall {
        to: encode_interoperable_address(B, RECIPIENT),
        amount: U256::from(30),
    };
    let IdentifiedMessage { id, message } = network.execute_call(A, source_token, 0, transfer).sent_messages.remove(0);
    let resend: IGateway::resendCall =
        (B.0, 0, source_token, destination_token, 0, 500_000, message.payload.into(), 600_000).into();

    // The destination token has no link yet, so it refuses the message.
    assert!(!network.relay_messages(A, B)[0].is_success);
    assert_eq!(get_error_name(&network.execute_call(A, GATEWAY_ADDRESS, 0, resend.clone())), "NotResendable");
    network.relay_returns(B, A);
    assert!(network.query_contract(A, GATEWAY_ADDRESS, IGateway::isResendableCall { messageId: id }));
    network.execute_call(B, destination_token, 0, CrosschainToken::linkTokenCall { chainId: A.0, token: source_token });

    network.wallet = network.other_wallet.clone();
    for (altered, expected) in [
        (IGateway::resendCall { payload: [1].into(), ..resend.clone() }, "NotResendable"),
        (IGateway::resendCall { sender: RECIPIENT, ..resend.clone() }, "NotResendable"),
        (IGateway::resendCall { newGasLimit: 1, ..resend.clone() }, "GasLimitTooLow"),
    ] {
        assert_eq!(get_error_name(&network.execute_call(A, GATEWAY_ADDRESS, 0, altered)), expected);
    }
    assert!(network.execute_call(A, GATEWAY_ADDRESS, 0, resend.clone()).is_success);
    assert_eq!(get_error_name(&network.execute_call(A, GATEWAY_ADDRESS, 0, resend)), "NotResendable");
    assert!(network.relay_messages(A, B)[0].is_success);
    assert_eq!(
        network.query_contract(B, destination_token, IERC20::balanceOfCall { account: RECIPIENT }),
        U256::from(30)
    );
    assert_eq!(network.query_contract(A, source_token, IERC20::totalSupplyCall), U256::from(70));
}

#[test]
fn guide_quotes_the_tested_shop() {
    let read_words = |path: &str| {
        let text = std::fs::read_to_string(format!("{}/../../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        text.split_whitespace().collect::<Vec<_>>().join(" ")
    };
    let (guide, shop) = (read_words("docs/building/contracts.md"), read_words("contracts/examples/Shop.sol"));
    let examples: Vec<_> = guide.split("```").filter_map(|block| block.strip_prefix("solidity")).collect();
    assert!(!examples.is_empty());
    for example in examples {
        assert!(shop.contains(example.trim()), "Shop.sol does not contain {example}");
    }
}
