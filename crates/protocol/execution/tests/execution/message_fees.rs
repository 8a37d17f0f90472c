//! What a message costs, who receives its fee, and what it does to the prices of both chains.

use alloy_primitives::hex;
use interlane_execution::gas::{MAX_TRANSACTION_GAS, QUEUE_GAS, compute_message_gas};
use interlane_primitives::limits::MAX_MESSAGE_GAS;

use crate::harness::IGateway::sendCall;
use crate::harness::*;

const PAYEE: Address = Address::repeat_byte(0xaa);
const PAYMENT_GAS: Amount = 21_000;

fn change_fees(network: &mut Network, chain: ChainId, min_base_fee: u64, target_gas_per_second: u64) {
    let parameters = FeeParameters { min_base_fee, target_gas_per_second, ..FeeParameters::default() };
    network.registry.rules.fee_changes.push(FeeChange { height: 0, chain: Some(chain), parameters });
    network.finalize_header();
}

/// Returns a network in which A, B and C have these minimum base fees.
fn create_network(min_base_fees: [u64; 3]) -> Network {
    let mut network = Network::new();
    network.fee_cap = 1 << 40;
    for (chain, min_base_fee) in [A, B, C].into_iter().zip(min_base_fees) {
        change_fees(&mut network, chain, min_base_fee, FeeParameters::default().target_gas_per_second);
    }
    network
}

fn create_send(network: &Network, call: &sendCall) -> UnsignedTransaction {
    network.create_transaction(A, Some(GATEWAY_ADDRESS), 0, &call.abi_encode())
}

fn prove_with_payee(network: &mut Network, source: ChainId, destination: ChainId, payee: Address) -> Item {
    let start = network.get_channel(destination, source).consumed_messages;
    let mut item = network.prove_queue(source, destination, QueueKind::Messages, start);
    let Item::Delivery(delivery) = &mut item else { unreachable!() };
    Arc::make_mut(delivery).payee = Some(payee);
    item
}

/// Delivers the open messages, and returns what the destination's fee account and [`PAYEE`] gain.
fn relay_for_reward(network: &mut Network, source: ChainId, destination: ChainId) -> (Vec<Receipt>, [Amount; 2]) {
    let get_balances =
        |network: &Network| [FEE_ACCOUNT, PAYEE].map(|holder| network.get_balance(destination, NATIVE, holder));
    let (before, item) = (get_balances(network), prove_with_payee(network, source, destination, PAYEE));
    let receipts = network.execute_items(destination, &[item]).receipts;
    (receipts, [0, 1].map(|index| get_balances(network)[index] - before[index]))
}

/// Returns the gas that `chain` has yet to drain, at the default target.
fn get_backlog_gas(network: &Network, chain: ChainId) -> u64 {
    network.states[&chain].header().drain_time().0.saturating_sub(DrainTime::from_ms(network.timestamp_ms).0)
}

#[test]
fn the_sender_pays_the_destinations_price_as_gas() {
    for (source_price, destination_price, priority_fee) in [(1, 1, 0), (100, 700, 0), (700, 100, 0), (3, 9_000, 997)] {
        let mut network = create_network([source_price, destination_price, 1]);
        let transaction = create_send(&network, &create_payment(B, TOKEN, 5));
        let receipt = network.execute_transaction(UnsignedTransaction { priority_fee, ..transaction });
        let (fee, gas_price) =
            (PAYMENT_GAS * Amount::from(destination_price), Amount::from(source_price) + priority_fee);
        assert_eq!(receipt.sent_messages[0].message.get_fee(), fee);
        assert_eq!(network.blocks[0].executed.releases[0].fee, fee);
        let (gas_used, own_gas) = (Amount::from(receipt.gas_used), get_backlog_gas(&network, A));
        assert_eq!(gas_used, Amount::from(own_gas) + fee.div_ceil(gas_price));
        assert!((35_000..40_000).contains(&own_gas), "own_gas is {own_gas}");
        assert_eq!(network.get_balance(A, NATIVE, network.wallet.address()), INITIAL_BALANCE - gas_used * gas_price);
        assert_eq!(network.get_balance(A, NATIVE, FEE_ACCOUNT), gas_used * gas_price - fee);
        assert_eq!(relay_for_reward(&mut network, A, B).1, [fee - fee / 10, fee / 10]);
    }
}

#[test]
fn l6_the_destination_earns_and_counts_the_whole_gas_limit() {
    let mut network = create_network([100; 3]);
    let recipient = network.deploy_contract(B, Artifact::LOGGING_RECIPIENT, &[]);
    network.timestamp_ms += 1_000;
    let call =
        sendCall { recipient, gasLimit: MAX_MESSAGE_GAS, payload: [7; 10].into(), ..create_payment(B, TOKEN, 5) };
    network.send_message(A, call);
    assert!(network.get_balance(A, NATIVE, FEE_ACCOUNT) < 100 * 45_000 && get_backlog_gas(&network, A) < 45_000);
    let (receipts, [kept_amount, reward]) = relay_for_reward(&mut network, A, B);
    assert!(receipts[0].is_success && receipts[0].gas_used < 100_000);
    assert_eq!(
        (kept_amount + reward, reward, get_backlog_gas(&network, B) / 100_000),
        (100 * 8_021_160, 100 * 21_160, 80)
    );
}

#[test]
fn the_destination_keeps_the_fee_on_any_outcome_and_at_any_later_price() {
    let mut network = create_network([100; 3]);
    let payment = || create_payment(B, NATIVE, 5);
    for call in [
        payment(),
        sendCall { deadlineMs: network.timestamp_ms + 1, ..payment() },
        sendCall { gasLimit: 9_000, ..payment() },
    ] {
        network.send_message(A, call);
    }
    network.timestamp_ms += 1;
    change_fees(&mut network, B, 400, 1_000_000_000);
    let (receipts, earnings) = relay_for_reward(&mut network, A, B);
    assert_eq!(list_return_reasons(&receipts), [None, Some(ReturnReason::Expired), Some(ReturnReason::Reverted)]);
    // At four times the price, the fees buy a quarter of the 72,000 gas.
    assert_eq!((earnings, get_backlog_gas(&network, B)), ([6_480_000, 720_000], 18_000));
    let (balance, drain_time) =
        (network.get_balance(A, NATIVE, network.wallet.address()), get_backlog_gas(&network, A));
    network.relay_returns(B, A);
    assert_eq!(
        (network.get_balance(A, NATIVE, network.wallet.address()), get_backlog_gas(&network, A)),
        (balance + 10, drain_time)
    );
}

#[test]
fn a_send_whose_gas_misses_the_fee_reverts_and_keeps_that_gas() {
    let mut network = create_network([1, 1_000, 1]);
    let receipt = network.execute_transaction(create_send(&network, &create_payment(B, TOKEN, 5)));
    let error = IGateway::InsufficientGasForFee::abi_decode(&receipt.revert_data).unwrap();
    assert_eq!((error.fee, error.requiredGas), (U256::from(21_000_000), U256::from(21_000_000)));
    assert!(receipt.gas_used < 40_000);
    assert_eq!(network.get_balance(A, TOKEN, network.wallet.address()), INITIAL_BALANCE);
    assert_eq!(network.states[&A].channels().outbox_root(), Hash::ZERO);
}

#[test]
fn a_reverted_send_carries_no_fee_away() {
    let mut network = create_network([10, 30, 70]);
    let runner = network.deploy_runner(A);
    let send = |destination| create_call_step(GATEWAY_ADDRESS, create_payment(destination, TOKEN, 1));
    let reverted = create_call_step(runner, ScriptRunner::runScriptCall { steps: vec![send(C), create_revert_step()] });
    for (steps, fee) in
        [(vec![reverted.clone(), send(B), reverted], 30 * PAYMENT_GAS), (vec![send(B), create_revert_step()], 0)]
    {
        let balance = network.get_balance(A, NATIVE, FEE_ACCOUNT);
        let gas_used = Amount::from(network.run_script(A, runner, &steps).gas_used);
        assert_eq!(network.get_balance(A, NATIVE, FEE_ACCOUNT), balance + 10 * gas_used - fee);
    }
}

#[test]
fn the_gas_of_a_fee_does_not_raise_the_refund() {
    let measure_own_gas = |destination_price| {
        let mut network = create_network([1, destination_price, 1]);
        let runner = network.deploy_runner(A);
        // It sets and clears 20 slots, for a refund above the cap.
        let code = (0..20).flat_map(|slot| [0x60, 1, 0x60, slot, 0x55, 0x5f, 0x60, slot, 0x55]);
        let contract = network.deploy_code(A, &Vec::from_iter(code));
        network.timestamp_ms += 1_000;
        let send = create_call_step(GATEWAY_ADDRESS, create_payment(B, TOKEN, 1));
        let receipt = network.run_script(A, runner, &[create_step(Action::Call, contract, 0, vec![]), send]);
        assert_eq!(list_step_results(&receipt), [true; 2]);
        receipt.gas_used - 21_000 * destination_price
    };
    assert_eq!(measure_own_gas(200), measure_own_gas(1));
}

#[test]
fn a_delivered_call_pays_for_its_sends_out_of_its_own_fee() {
    for (next_price, is_forwarded) in [(100, true), (1_000, true), (10_000, false)] {
        let mut network = create_network([7, 100, next_price]);
        change_fees(&mut network, A, 100, 1_000_000_000);
        let runner = network.deploy_runner(B);
        let forward = create_call_step(GATEWAY_ADDRESS, create_payment(C, TOKEN, 70));
        let call = attach_script(create_payment(B, TOKEN, 70), runner, &[forward]);
        let delivery_gas = Amount::from(compute_message_gas(0, call.payload.len()));
        network.send_message(A, call);
        // The call buys gas at the price that its message has paid.
        change_fees(&mut network, B, 5, 1_000_000_000);
        let (receipts, [kept_amount, reward]) = relay_for_reward(&mut network, A, B);
        assert_eq!(list_step_results(&receipts[0]), [is_forwarded]);
        let next_fee: Amount = receipts[0].sent_messages.iter().map(|sent| sent.message.get_fee()).sum();
        assert_eq!(next_fee, if is_forwarded { PAYMENT_GAS * Amount::from(next_price) } else { 0 });
        assert_eq!((reward, kept_amount + next_fee), (100 * delivery_gas, 100 * 2_000_000));
    }
}

#[test]
fn a_chain_of_hops_raises_prices_only_by_the_gas_that_it_has_paid() {
    let mut network = create_network([100; 3]);
    let runner = network.deploy_runner(B);
    network.timestamp_ms += 1_000;
    let second_hop = sendCall { gasLimit: 500_000, ..create_payment(C, TOKEN, 70) };
    let first_hop =
        attach_script(create_payment(B, TOKEN, 70), runner, &[create_call_step(GATEWAY_ADDRESS, second_hop)]);
    let paid_gas = network.execute_transaction(create_send(&network, &first_hop)).gas_used;
    assert_eq!(list_step_results(&relay_for_reward(&mut network, A, B).0[0]), [true]);
    relay_for_reward(&mut network, B, C);
    let backlogs = [B, C].map(|chain| get_backlog_gas(&network, chain));
    assert!(backlogs.iter().all(|gas| (1..=paid_gas).contains(gas)), "backlogs {backlogs:?}, paid_gas {paid_gas}");
    assert!(backlogs.iter().sum::<u64>() <= paid_gas, "backlogs {backlogs:?} exceed paid_gas {paid_gas}");
}

#[test]
fn hops_that_return_to_a_chain_raise_its_price_only_by_the_gas_that_they_have_paid() {
    let mut network = create_network([100; 3]);
    let [runner_b, runner_c] = [B, C].map(|chain| network.deploy_runner(chain));
    network.timestamp_ms += 1_000;
    let create_hop = |chain, runner, next_hop: sendCall| {
        attach_script(create_payment(chain, TOKEN, 70), runner, &[create_call_step(GATEWAY_ADDRESS, next_hop)])
    };
    let third_hop = sendCall { gasLimit: 200_000, ..create_payment(B, TOKEN, 70) };
    let second_hop = sendCall { gasLimit: 800_000, ..create_hop(C, runner_c, third_hop) };
    let paid_gas = network.execute_transaction(create_send(&network, &create_hop(B, runner_b, second_hop))).gas_used;
    for (source, destination) in [(A, B), (B, C)] {
        assert_eq!(list_step_results(&relay_for_reward(&mut network, source, destination).0[0]), [true]);
    }
    relay_for_reward(&mut network, C, B);
    let backlog_gas = get_backlog_gas(&network, B);
    assert!(backlog_gas <= paid_gas, "backlog_gas {backlog_gas} exceeds paid_gas {paid_gas}");
}

/// Returns a call of a new contract on B that spends most of its 2,000,000 gas on the fee of a message to C.
fn create_forwarding_call(network: &mut Network) -> sendCall {
    let next_hop = sendCall { gasLimit: 1_900_000, ..create_payment(C, TOKEN, 0) };
    // The code calls the gateway with all its gas and the bytes that follow it, and returns its own input's selector.
    let code = hex!("385f5f39" "5f5f6020380360205f6177865af1" "5f3560e01c60e01b5f5260205ff3");
    let recipient = network.deploy_code(B, &[&code[..], &next_hop.abi_encode()].concat());
    network.timestamp_ms += 1_000;
    sendCall { recipient, gasLimit: 2_000_000, ..create_payment(B, TOKEN, 0) }
}

#[test]
fn before_version_4_a_call_that_forwards_its_fee_counts_in_the_load_with_its_whole_gas_limit() {
    for version in [RulesVersion::V2, RulesVersion::V3] {
        let mut network = Network::with_rules(version);
        let call = create_forwarding_call(&mut network);
        network.send_message(A, call);
        assert_eq!(relay_for_reward(&mut network, A, B).0[0].sent_messages[0].message.get_fee(), 1_921_000);
        let backlog_gas = get_backlog_gas(&network, B);
        assert!((2_000_000..2_100_000).contains(&backlog_gas), "backlog_gas {backlog_gas} under {version:?}");
    }
}

#[test]
fn a_sender_that_forwards_its_fee_and_takes_the_reward_raises_the_price_only_by_what_the_chain_earns() {
    let mut network = create_network([100; 3]);
    let call = sendCall { payload: vec![1; 12_000].into(), ..create_forwarding_call(&mut network) };
    network.send_message(A, call);
    let (receipts, [kept_amount, reward]) = relay_for_reward(&mut network, A, B);
    assert_eq!(receipts[0].sent_messages.len(), 1);
    assert!(reward > 2 * kept_amount, "reward {reward}, kept_amount {kept_amount}");
    // The relayer's usual share counts too.
    let (backlog_gas, earned_gas) = (Amount::from(get_backlog_gas(&network, B)), kept_amount / 90);
    assert!((earned_gas..earned_gas * 101 / 100).contains(&backlog_gas), "{backlog_gas} for earned_gas {earned_gas}");
}

/// Sends B about `load_factor` times its target for `second_count` seconds, in calls that forward what they can.
///
/// Returns B's base fee, the share of the last call's fee that it forwarded in percent, and what B has earned.
fn run_forwarding_flood(version: RulesVersion, load_factor: f64, second_count: u64) -> (u64, Amount, Amount) {
    const GAS_LIMIT: u64 = 2_000_000;
    let mut network = Network::with_rules(version);
    network.fee_cap = 1 << 40;
    [A, C].into_iter().for_each(|chain| change_fees(&mut network, chain, 100, 1_000_000_000));
    change_fees(&mut network, B, 100, (GAS_LIMIT as f64 / load_factor) as u64);
    // The code passes its payload to the gateway, and returns its own input's selector.
    let code = hex!("365f5f37" "5f5f60443560240180360390" "5f6177865af1" "5f3560e01c60e01b5f5260205ff3");
    let recipient = network.deploy_code(B, &code);
    let (mut forwarded_gas, mut share_percent, mut earned_amount) = (1_900_000, 0, 0);
    for _ in 0..second_count {
        network.timestamp_ms += 1_000;
        network.finalize_header();
        let price = network.states[&B].header().base_fee();
        let gas_limit = (forwarded_gas * price / 100).min(MAX_MESSAGE_GAS);
        let payload = sendCall { gasLimit: gas_limit, ..create_payment(C, TOKEN, 0) }.abi_encode().into();
        let call = sendCall { recipient, gasLimit: GAS_LIMIT, payload, ..create_payment(B, TOKEN, 0) };
        let transaction = UnsignedTransaction { priority_fee: price.into(), ..create_send(&network, &call) };
        let fee = network.execute_transaction(transaction).sent_messages[0].message.get_fee();
        let (receipts, earnings) = relay_for_reward(&mut network, A, B);
        earned_amount += earnings[0] + earnings[1];
        match receipts[0].sent_messages.first() {
            Some(sent) => share_percent = sent.message.get_fee() * 100 / fee,
            None => forwarded_gas = forwarded_gas * 9 / 10,
        }
        network.blocks.clear();
    }
    (network.states[&B].header().base_fee(), share_percent, earned_amount)
}

#[test]
fn forwarding_below_the_target_costs_nothing_extra() {
    let [old, new] = [RulesVersion::V3, RulesVersion::NEWEST].map(|version| run_forwarding_flood(version, 0.9, 120));
    assert_eq!((new, new.0), (old, 100));
    assert!(new.1 >= 90, "{} percent were forwarded", new.1);
}

/// A call takes its whole gas limit of the delivery window, so a flood of them must not last at a constant cost.
#[test]
fn a_flood_of_forwarding_calls_must_pay_the_chain_and_then_raises_its_price() {
    let [first, second, third] =
        [100, 200, 300].map(|seconds| run_forwarding_flood(RulesVersion::NEWEST, 1.9, seconds));
    assert!(first.1 < 50 && third.1 < first.1, "forwarded shares: {first:?}, {third:?}");
    assert!(second.0 > 100 && third.0 > 2 * second.0, "base fees: {second:?}, {third:?}");
    assert!(third.2 - second.2 > 2 * (second.2 - first.2), "earnings: {first:?}, {second:?}, {third:?}");
}

#[test]
fn a_callbacks_send_costs_the_gas_of_its_delivery_and_carries_no_fee() {
    let mut network = create_network([100; 3]);
    let runner = network.deploy_runner(A);
    let steps = vec![create_call_step(GATEWAY_ADDRESS, sendCall { gasLimit: 100_000, ..create_payment(C, TOKEN, 1) })];
    network.execute_call(A, runner, 0, ScriptRunner::setCallbackScriptCall { steps });
    let send = (B.0, RECIPIENT, TOKEN_ADDRESS, U256::from(9), 0, 1, Default::default(), 900_000);
    network.run_script(A, runner, &[create_call_step(GATEWAY_ADDRESS, IGateway::sendWithCallbackCall::from(send))]);
    network.relay_messages(A, B);
    let receipt = network.relay_returns(B, A).remove(0);
    assert!(receipt.gas_used > QUEUE_GAS + 121_000 && receipt.sent_messages[0].message.get_fee() == 0);
    assert_eq!((relay_for_reward(&mut network, A, C).1, get_backlog_gas(&network, C)), ([0, 0], 0));
}

#[test]
fn the_first_delivery_earns_the_reward_and_runs_no_code() {
    let mut network = create_network([100; 3]);
    // Any call of this contract fails.
    let payee = network.deploy_code(B, &[0xfe]);
    network.send_message(A, create_payment(B, TOKEN, 1));
    let first = prove_with_payee(&mut network, A, B, payee);
    network.send_message(A, create_payment(B, TOKEN, 1));
    let [second, repeated] = [PAYEE, RECIPIENT].map(|payee| prove_with_payee(&mut network, A, B, payee));
    assert_eq!(list_return_reasons(&network.execute_items(B, &[first, second, repeated]).receipts), [None; 2]);
    assert_eq!([payee, PAYEE, RECIPIENT].map(|holder| network.get_balance(B, NATIVE, holder)), [210_000, 210_000, 0]);

    for payee in [GATEWAY_ADDRESS, TOKEN_ADDRESS] {
        network.send_message(A, create_payment(B, TOKEN, 1));
        let item = prove_with_payee(&mut network, A, B, payee);
        assert!(network.execute_items(B, &[item]).receipts[0].is_success);
        assert_eq!(network.get_balance(B, NATIVE, payee), 0);
    }
}

#[test]
fn a_forced_delivery_earns_a_reward_only_on_the_ledger() {
    for (destination, fee, reward) in [(B, 2_100_000, 0), (LEDGER, 21_000, 2_100)] {
        let mut network = create_network([100; 3]);
        network.send_message(A, create_payment(destination, TOKEN, 1));
        let items = vec![prove_with_payee(&mut network, A, destination, PAYEE)];
        let (parent, content) = (&network.states[&destination], ForcedBatch { chain: destination, gas: 21_000, items });
        let input = parent.header().input_cursor().advance(
            network.timestamp_ms,
            network.get_anchor(),
            InputContent::Forced(content),
        );
        let state = parent.execute_block(&input, &[], &network).unwrap().state;
        assert_eq!([FEE_ACCOUNT, PAYEE].map(|holder| state.get_balance(NATIVE, holder)), [fee - reward, reward]);
    }
}

#[test]
fn a_channel_takes_ten_seconds_of_its_target_at_once_and_then_twice_that_target() {
    let mut network = create_network([1; 3]);
    change_fees(&mut network, B, 1, 42_000);
    let count_sends = |network: &mut Network, destination| {
        let mut send = || network.execute_transaction(create_send(network, &create_payment(destination, TOKEN, 1)));
        let errors = Vec::from_iter((0..30).map(|_| send()).filter(|receipt| !receipt.is_success));
        assert!(
            errors.iter().all(|receipt| get_error_name(receipt) == "ChannelRateExceeded" && receipt.gas_used < 40_000)
        );
        30 - errors.len()
    };
    assert_eq!([B, C].map(|destination| count_sends(&mut network, destination)), [20, 30]);
    for (delay_ms, expected) in [(1_000, 4), (249, 0), (1, 1), (3_600_000, 20)] {
        network.timestamp_ms += delay_ms;
        assert_eq!(count_sends(&mut network, B), expected);
    }
    // A message above the bucket's capacity passes when the bucket is full.
    network.timestamp_ms += 5_000;
    network.send_message(A, sendCall { gasLimit: MAX_MESSAGE_GAS, ..create_payment(B, TOKEN, 1) });
    assert_eq!(count_sends(&mut network, B), 0);
}

/// Returns a transaction with the gas limit that a wallet is told, for a sender that pays `priority_fee`.
fn estimate_send(network: &Network, call: &sendCall, priority_fee: u128) -> Result<UnsignedTransaction, CallError> {
    let request = CallRequest {
        from: network.wallet.address(),
        max_fee_per_gas: if priority_fee == 0 { 0 } else { network.fee_cap },
        max_priority_fee_per_gas: priority_fee,
        timestamp_ms: network.timestamp_ms,
        drain_times_ms: network.headers.last_key_value().unwrap().1.rules.drain_times_ms[..].into(),
        ..create_request(GATEWAY_ADDRESS, &call.abi_encode())
    };
    let gas_limit = network.states[&A].estimate_gas(&request, &network.registry)?;
    Ok(UnsignedTransaction { gas_limit, priority_fee, ..create_send(network, call) })
}

#[test]
fn an_estimate_holds_until_the_destinations_price_has_doubled() {
    for (later_price, is_success) in [(600, true), (620, false)] {
        let mut network = create_network([100, 300, 1]);
        let transaction =
            estimate_send(&network, &sendCall { gasLimit: 500_000, ..create_payment(B, TOKEN, 1) }, 0).unwrap();
        change_fees(&mut network, B, later_price, 1_000_000_000);
        assert_eq!(network.execute_transaction(transaction).is_success, is_success);
    }
    let mut network = create_network([1; 3]);
    let payload = vec![1; limits::MAX_PAYLOAD_BYTES].into();
    let largest =
        estimate_send(&network, &sendCall { gasLimit: MAX_MESSAGE_GAS, payload, ..create_payment(B, TOKEN, 1) }, 0);
    assert_eq!(largest.as_ref().unwrap().gas_limit, MAX_TRANSACTION_GAS);
    assert!(network.execute_transaction(largest.unwrap()).is_success);
}

#[test]
fn l1_ten_minutes_of_large_messages_raise_only_their_destinations_price() {
    const TARGET: u64 = MAX_MESSAGE_GAS + 21_000;
    let mut network = create_network([100; 3]);
    change_fees(&mut network, B, 100, TARGET);
    let call = sendCall { gasLimit: MAX_MESSAGE_GAS, ..create_payment(B, TOKEN, 0) };
    let (mut price, mut total_fee) = (100, 0);
    for _ in 0..600 {
        // The sender takes all that the channel accepts, at a gas price that lets the fee fit a transaction.
        loop {
            let receipt = network
                .execute_transaction(UnsignedTransaction { priority_fee: price, ..create_send(&network, &call) });
            let Some(sent) = receipt.sent_messages.first() else {
                assert_eq!(get_error_name(&receipt), "ChannelRateExceeded");
                break;
            };
            total_fee += sent.message.get_fee();
            assert!(sent.message.get_fee() * 100 >= Amount::from(TARGET) * price * 98, "the price is {price}");
        }
        relay_for_reward(&mut network, A, B);
        network.timestamp_ms += 1_000;
        network.finalize_header();
        network.blocks.clear();
        price = network.states[&B].header().base_fee().into();
    }
    assert!(price >= 500 * 100, "the price is {price}");
    assert_eq!(network.states[&A].header().base_fee(), 100);
    assert_eq!(network.get_balance(B, NATIVE, FEE_ACCOUNT) + network.get_balance(B, NATIVE, PAYEE), total_fee);

    // A payment no longer fits a transaction at the source's base fee, but does at a higher gas price.
    let payment = create_payment(B, TOKEN, 1);
    assert!(estimate_send(&network, &payment, 0).unwrap_err().to_string().contains("InsufficientGasForFee"));
    assert!(network.execute_transaction(estimate_send(&network, &payment, 900).unwrap()).is_success);
}
