//! What chain A does with entries that the lying verifiers of chain C have committed.

use interlane_channel::{
    MemoryOutboxStore, QueueAppend, append_releases, build_delivery, compute_leaves, prove_releases,
};
use interlane_merkle::{IndexTree, MountainRange};

use crate::harness::*;

const A_INDEX: ChainIndex = ChainIndex(1);
const B_INDEX: ChainIndex = ChainIndex(2);
const C_INDEX: ChainIndex = ChainIndex(3);

fn create_append(entries: QueueEntries) -> (QueueHead, QueueAppend) {
    let (mut range, mut nodes) = (MountainRange::default(), Vec::new());
    compute_leaves(NETWORK_ID, &entries).into_iter().for_each(|leaf| range.append(leaf, &mut nodes));
    let queue = QueueId { producer: C, consumer: A, kind: entries.kind() };
    (range.compute_head(), QueueAppend { queue, start: 0, entries, nodes })
}

fn include_record<T: Hashable>(index: ChainIndex, record: T) -> (Hash, Inclusion<T>) {
    let mut tree = IndexTree::default();
    tree.set(index, record.compute_hash());
    (tree.root(), Inclusion { record, proof: tree.prove(index) })
}

/// Finalizes a commitment of C that queues `entries` for A, and releases `released` to `payee`. Delivers them to A.
fn deliver_forgery(
    network: &mut Network,
    entries: QueueEntries,
    released: QueueEntries,
    payee: ChainIndex,
) -> Vec<Receipt> {
    let (mut log, mut appends) = (MountainRange::default(), vec![create_append(released).1]);
    append_releases(&mut log, &mut appends, |_| payee);
    let (kind, (head, append)) = (entries.kind(), create_append(entries));
    appends[0] = append;
    let mut store = MemoryOutboxStore::default();
    store.extend(appends);

    let (outbox_root, channel) =
        include_record(payee, ChannelRecord { peer: A, messages: head, returns: head, ..ChannelRecord::default() });
    let commitment = Commitment {
        chain: C,
        outbox_root,
        flow_hash: hash_flows(&log.compute_head(), Hash::ZERO),
        ..Commitment::default()
    };
    let (chains_root, chain) = include_record(C_INDEX, ChainRecord { commitment, ..ChainRecord::default() });
    network.finalize_header();
    Arc::make_mut(network.headers.last_entry().unwrap().into_mut()).chains_root = chains_root;
    network.has_corrupt_chain = true;

    let mut delivery = build_delivery(&store, network.get_anchor(), chain, channel, kind, 0..u64::MAX).unwrap();
    if log.leaf_count() > 0 {
        prove_releases(&store, &mut delivery, ReleaseProof { leaf_count: log.leaf_count(), ..ReleaseProof::default() })
            .unwrap();
    }
    network.execute_items(A, &[Item::Delivery(Arc::new(delivery))]).receipts
}

fn deliver_funded(network: &mut Network, entries: QueueEntries) -> Vec<Receipt> {
    deliver_forgery(network, entries.clone(), entries, A_INDEX)
}

fn create_message(amount: Amount) -> Message {
    Message {
        source: C,
        destination: A,
        recipient: RECIPIENT,
        amount,
        terms: Some(MessageTerms::default()),
        ..Message::default()
    }
}

fn create_return(message: &Message) -> Return {
    Return::from_message(message.compute_id(NETWORK_ID), message, ReturnReason::Reverted, 0)
}

fn is_resendable(network: &Network, message: &Message) -> bool {
    network.query_contract(A, GATEWAY_ADDRESS, IGateway::isResendableCall { messageId: message.compute_id(NETWORK_ID) })
}

/// Deploys a runner on A whose run count includes its callbacks.
fn deploy_callback_counter(network: &mut Network) -> Address {
    let runner = network.deploy_runner(A);
    assert!(network.execute_call(A, runner, 0, ScriptRunner::setCallbackScriptCall { steps: Vec::new() }).is_success);
    runner
}

/// Makes `runner` on A send a message without value and with a callback.
fn send_with_callback(network: &mut Network, runner: Address, destination: ChainId) -> Message {
    let send: IGateway::sendWithCallbackCall =
        (destination.0, RECIPIENT, Address::ZERO, U256::ZERO, 0, 1, Default::default(), 900_000).into();
    network.run_script(A, runner, &[create_call_step(GATEWAY_ADDRESS, send)]).sent_messages.remove(0).message
}

#[test]
fn an_entry_without_its_exact_release_blocks_only_its_queue() {
    let mut network = Network::new();
    let message = create_message(Amount::MAX);
    for (released, payee) in [
        (create_message(0), A_INDEX),
        (create_message(1), A_INDEX),
        (Message { asset: TOKEN, ..message.clone() }, A_INDEX),
        (
            Message {
                terms: Some(MessageTerms { fee: 1, release_index: 0, ..MessageTerms::default() }),
                ..message.clone()
            },
            A_INDEX,
        ),
        (message.clone(), B_INDEX),
    ] {
        let [entries, released] = [message.clone(), released].map(|message| QueueEntries::Messages(vec![message]));
        assert_eq!(deliver_forgery(&mut network, entries, released, payee), []);
        assert_eq!(network.get_channel(A, C).consumed_messages, 0);
    }
    network.send_message(B, create_payment(A, NATIVE, 7));
    network.relay_messages(B, A);
    assert_eq!(network.get_balance(A, NATIVE, RECIPIENT), 7);
    deliver_funded(&mut network, QueueEntries::Messages(vec![create_message(1)]));
    assert_eq!(network.get_balance(A, NATIVE, RECIPIENT), 8);
}

#[test]
fn an_old_entry_is_void_once_the_escrow_has_closed() {
    let mut network = Network::new();
    let message = Message { sender: RECIPIENT, terms: None, ..create_message(5) };
    assert_eq!(deliver_funded(&mut network, QueueEntries::Returns(vec![create_return(&message)])), []);
    assert_eq!(deliver_funded(&mut network, QueueEntries::Messages(vec![message])), []);
    let channel = network.get_channel(A, C);
    assert_eq!(
        (channel.consumed_messages, channel.consumed_returns, network.get_balance(A, NATIVE, RECIPIENT)),
        (1, 1, 0)
    );
}

#[test]
fn messages_that_no_gateway_would_send_are_consumed_and_pay_their_fee() {
    let mut network = Network::new();
    let mut messages = vec![
        Message { gas_limit: limits::MAX_MESSAGE_GAS + 1, ..create_message(1) },
        Message { gas_limit: 1, payload: vec![0; limits::MAX_PAYLOAD_BYTES + 1].into(), ..create_message(1) },
        Message { asset: AssetIndex(9), ..create_message(1) },
    ];
    for recipient in [Address::ZERO, GATEWAY_ADDRESS, TOKEN_ADDRESS, Address::with_last_byte(3)] {
        for (asset, gas_limit) in [(NATIVE, 0), (TOKEN, 0), (NATIVE, 99_000), (TOKEN, 99_000)] {
            messages.push(Message { recipient, asset, gas_limit, ..create_message(1) });
        }
    }
    for (index, message) in (0..).zip(&mut messages) {
        (message.nonce, message.terms) =
            (index, Some(MessageTerms { fee: 3, release_index: index, ..MessageTerms::default() }));
    }
    let reasons = list_return_reasons(&deliver_funded(&mut network, QueueEntries::Messages(messages)));
    assert_eq!((reasons.len(), &reasons[..3]), (19, &[Some(ReturnReason::Reverted); 3][..]));
    assert_eq!(network.get_balance(A, NATIVE, FEE_ACCOUNT), 19 * 3);
    network.send_message(A, create_payment(B, NATIVE, 7));
    network.send_message(A, create_payment(B, TOKEN, 7));
    assert_eq!(list_return_reasons(&network.relay_messages(A, B)), [None, None]);
}

#[test]
fn entries_raise_the_price_only_by_what_they_have_paid() {
    let mut network = Network::new();
    let recipient = network.deploy_runner(A);
    let payload = Bytes::from(vec![create_step(Action::Loop, Address::ZERO, 0, vec![])].abi_encode());
    let sent = network.execute_call(A, GATEWAY_ADDRESS, 0, create_payment(C, TOKEN, 0)).sent_messages.remove(0).message;
    let drain_time = network.states[&A].header().drain_time();
    assert_eq!(deliver_funded(&mut network, QueueEntries::Returns(vec![create_return(&sent); 100])).len(), 100);
    let create_call = |nonce| {
        let terms = MessageTerms { fee: if nonce == 0 { 5 } else { 0 }, release_index: 0, ..MessageTerms::default() };
        Message {
            nonce,
            recipient,
            gas_limit: 1_000_000,
            payload: payload.clone(),
            terms: Some(terms),
            ..create_message(0)
        }
    };
    assert_eq!(deliver_funded(&mut network, QueueEntries::Messages((0..20).map(create_call).collect())).len(), 20);
    // At the default target, a unit of gas is a nanosecond. The loop's computation counts on top of the paid gas.
    let load_gas = network.states[&A].header().drain_time().0 - drain_time.0;
    assert!((6..=15).contains(&load_gas), "load_gas is {load_gas}");
}

#[test]
fn a_call_forwards_no_more_than_its_message_has_paid() {
    for fee in [0, 1, 2_000_000, 3_000_000, 1 << 100] {
        let mut network = Network::new();
        let recipient = network.deploy_runner(A);
        let send = IGateway::sendCall { gasLimit: 200_000, ..create_payment(C, TOKEN, 0) };
        let payload = vec![create_call_step(GATEWAY_ADDRESS, send); 12].abi_encode().into();
        let terms = Some(MessageTerms { fee, release_index: 0, ..MessageTerms::default() });
        let message = Message { recipient, gas_limit: 2_000_000, payload, terms, ..create_message(0) };
        let balance = network.get_balance(A, NATIVE, FEE_ACCOUNT);
        let receipt = deliver_funded(&mut network, QueueEntries::Messages(vec![message])).remove(0);
        let forwarded: Amount = receipt.sent_messages.iter().map(|sent| sent.message.get_fee()).sum();
        assert!(!receipt.sent_messages.is_empty() && (forwarded > 0) == (fee >= 3_000_000), "the fee is {fee}");
        assert_eq!(network.get_balance(A, NATIVE, FEE_ACCOUNT) - balance + forwarded, fee);
    }
}

#[test]
fn a_return_of_a_message_that_was_not_sent_to_its_producer_is_void() {
    let mut network = Network::new();
    let runner = deploy_callback_counter(&mut network);
    let [to_b, to_c] = [B, C].map(|destination| send_with_callback(&mut network, runner, destination));
    let returns = vec![
        create_return(&to_b),
        Return { message_id: to_b.compute_id(NETWORK_ID), ..create_return(&to_c) },
        Return { sender: RECIPIENT, ..create_return(&to_c) },
        create_return(&Message { source: B, ..to_c.clone() }),
        create_return(&Message { nonce: 1, ..to_c }),
    ];
    assert_eq!(deliver_funded(&mut network, QueueEntries::Returns(returns)), []);
    assert_eq!((network.get_channel(A, C).consumed_returns, network.get_run_count(A, runner)), (5, 2));
}

#[test]
fn an_invented_or_repeated_return_runs_no_callback_and_allows_no_resend() {
    let mut network = Network::new();
    let runner = deploy_callback_counter(&mut network);
    let sent = send_with_callback(&mut network, runner, C);
    let resendable = Message { is_resendable: true, callback_gas_limit: 0, ..sent.clone() };
    let mut returns = vec![create_return(&resendable), create_return(&Message { gas_limit: 2, ..sent.clone() })];
    assert_eq!(deliver_funded(&mut network, QueueEntries::Returns(returns.clone())).len(), 2);
    assert_eq!((is_resendable(&network, &resendable), network.get_run_count(A, runner)), (false, 1));

    returns.extend([create_return(&sent), create_return(&sent)]);
    assert_eq!(deliver_funded(&mut network, QueueEntries::Returns(returns)).len(), 2);
    assert_eq!(network.get_run_count(A, runner), 2);
}
