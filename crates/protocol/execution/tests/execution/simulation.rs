//! Simulations at the edges of overrides and of old state. The harness replays every block of the other tests.

use alloy_primitives::hex;

use crate::harness::*;

#[test]
fn a_send_is_simulated_at_an_overridden_time_before_the_block() {
    let mut network = Network::new();
    network.execute_items(A, &[]);
    let send = IGateway::sendCall { deadlineMs: 2, ..create_payment(B, TOKEN, 5) };
    let request = CallRequest { from: network.wallet.address(), ..create_request(GATEWAY_ADDRESS, &send.abi_encode()) };
    let error = network.states[&A].call(&request, &network.registry).unwrap_err();
    assert!(error.to_string().contains("DeadlinePassed"), "{error}");
    let block = BlockOverrides { timestamp_ms: Some(1), ..BlockOverrides::default() };
    let overrides = Some(Arc::new(Overrides { block, ..Overrides::default() }));
    assert_eq!(network.states[&A].call(&CallRequest { overrides, ..request }, &network.registry).unwrap().len(), 32);
}

#[test]
fn a_lookup_of_old_state_that_fails_between_an_account_and_its_code_does_not_panic() {
    /// Answers as a reader does from its first failure on, here for the keys of code hashes.
    struct FailedCodeLookups;
    impl PastValues for FailedCodeLookups {
        fn find_value(&self, key: &Hash) -> Option<Hash> {
            (key[31] == 2).then_some(Hash::ZERO)
        }
    }
    let mut network = Network::new();
    let contract = network.deploy_code(A, &hex!("60205ff3"));
    let old_state = network.states[&A].rewind(*network.states[&A].header(), Arc::new(FailedCodeLookups));
    assert_eq!(old_state.call(&create_request(contract, &[]), &network.registry), Ok(Bytes::new()));
}

#[test]
fn a_replay_that_differs_from_its_receipt_is_an_error() {
    let mut network = Network::new();
    let (parent, anchor) = (network.states[&A].clone(), network.headers.last_key_value().unwrap().1.clone());
    let receipt = network.execute_call(A, TOKEN_ADDRESS, 0, create_transfer(RECIPIENT, 5));
    let replay = |receipt: &Receipt| {
        parent.start_replay(network.states[&A].header(), &anchor, &network.registry).unwrap().replay_receipt(receipt)
    };
    replay(&receipt).unwrap();
    assert!(matches!(replay(&Receipt { logs: Vec::new(), ..receipt }), Err(ReplayError::Diverged(_))));
}

#[test]
fn the_estimate_for_a_recipient_that_uses_less_than_64_gas_ends_and_is_exact() {
    let mut network = Network::new();
    // It returns the selector of its call.
    let recipient = network.deploy_code(A, &hex!("60045f5f3760205ff3"));
    let message = Message { source: B, destination: A, recipient, gas_limit: 1, ..Message::default() };
    let run_count = std::cell::Cell::new(0);
    let start = || {
        assert!(run_count.replace(run_count.get() + 1) < 100, "the search does not end");
        network.states[&A].start_simulation(&CallRequest::default(), &network.registry)
    };
    assert_eq!(estimate_message_gas(&start, MessageId::ZERO, &message, u64::MAX), Ok(21));
}
