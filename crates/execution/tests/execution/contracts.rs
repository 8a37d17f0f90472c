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
        let text = std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        text.split_whitespace().collect::<Vec<_>>().join(" ")
    };
    let (guide, shop) = (read_words("docs/contracts.md"), read_words("contracts/examples/Shop.sol"));
    let examples: Vec<_> = guide.split("```").filter_map(|block| block.strip_prefix("solidity")).collect();
    assert!(!examples.is_empty());
    for example in examples {
        assert!(shop.contains(example.trim()), "Shop.sol does not contain {example}");
    }
}
