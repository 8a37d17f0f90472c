//! Statements of a wallet and of the supply, on a busy network and with messages in flight.

use std::sync::atomic::{AtomicBool, Ordering};

use interlane_client::statement::{Direction, Statement, Subject};
use interlane_client::{Client, Deadline, Route, SendRequest, Verifier, Wallet};
use interlane_primitives::{Address, Amount, AssetIndex, QueueId, QueueKind};
use interlane_rpc_types::Role;
use serde_json::Value;

use crate::support::{TestDevnet, expect_failure};

const TOKEN: AssetIndex = AssetIndex(1);

/// Returns the wallet of account 0, and its payment of 5 units of [`TOKEN`] to itself between two rollups.
fn create_payment(client: &Client, source_index: usize) -> (Wallet, SendRequest) {
    let network = client.network();
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let [source, destination] = [source_index, 1 - source_index].map(|index| network.rollups[index].chain_id);
    let (recipient, asset, deadline) = (wallet.address(), network.assets[1].address, Deadline::Never);
    (wallet, SendRequest { source, destination, recipient, asset, amount: 5, deadline, ..SendRequest::default() })
}

async fn fetch_total(client: &Client, wallet: Option<Address>) -> (Amount, Amount) {
    let statement = client.create_statement(&Subject { wallet, assets: vec![TOKEN] }).await.unwrap();
    let asset = statement.verify(client.verifier()).unwrap().assets.remove(0);
    (asset.compute_total(), asset.in_flight)
}

#[tokio::test]
async fn the_totals_stay_equal_while_a_wallet_moves_its_funds_between_rollups() {
    let network = TestDevnet::start().await;
    let client = Client::new(network.devnet.network_file.clone()).unwrap();
    let (subjects, is_done) = ([Some(client.network().accounts[0].address), None], AtomicBool::new(false));
    let expected = [fetch_total(&client, subjects[0]).await.0, fetch_total(&client, subjects[1]).await.0];
    assert_eq!(expected[1], client.network().genesis.registry.sum_issued_amounts(TOKEN));
    let send_payments = async |source_index| {
        let (wallet, request) = create_payment(&client, source_index);
        while !is_done.load(Ordering::Relaxed) {
            client.send_message(&wallet, &request).await.unwrap();
        }
    };
    let check_totals = async {
        for (wallet, expected) in subjects.into_iter().zip(expected) {
            let mut in_flight_count = 0;
            while in_flight_count < 3 {
                let (actual, in_flight) = fetch_total(&client, wallet).await;
                assert_eq!(actual, expected, "{wallet:?}");
                in_flight_count += u32::from(in_flight > 0);
            }
        }
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(send_payments(0), send_payments(1), check_totals);
}

#[tokio::test]
async fn a_statement_lists_each_open_transfer_and_verifies_offline_only_if_it_is_complete() {
    let mut network = TestDevnet::start().await;
    network.kill_role(Role::Relayer).await;
    let client = Client::new(network.devnet.network_file.clone()).unwrap();
    let (wallet, payment) = create_payment(&client, 0);
    let other_wallet = Wallet::from_private_key(client.network().accounts[1].private_key).unwrap();
    let to_other = SendRequest { recipient: other_wallet.address(), amount: 7, ..payment.clone() };
    // The recipient has no code, so the call reverts.
    let call = SendRequest { gas_limit: Some(30_000), allows_failure: true, amount: 11, ..to_other.clone() };
    let id = client.send_message(&wallet, &call).await.unwrap();
    let (source, destination) = (payment.source, payment.destination);
    let queue = QueueId { producer: source, consumer: destination, kind: QueueKind::Messages };
    while client.get_consumed_count(queue).await.unwrap() == 0 {
        // An endpoint that lags refuses it.
        drop(client.submit_delivery(queue, 0, Route::Sequencer).await);
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    }
    for (sender, request) in
        [(&wallet, &payment), (&wallet, &to_other), (&other_wallet, &payment), (&other_wallet, &to_other)]
    {
        client.send_message(sender, request).await.unwrap();
    }

    let created: Value = network.run_json("statement wallet 0").await;
    let path = network.directory.path().join("statement.bin");
    let (statement, genesis) = (Statement::decode(&std::fs::read(&path).unwrap()).unwrap(), &client.network().genesis);
    let verify = |statement: &Statement| statement.verify(&Verifier::new(genesis).unwrap());
    let asset = verify(&statement).unwrap().assets.remove(1);
    let actual = Vec::from_iter(asset.transfers.iter().map(|transfer| (transfer.direction, transfer.amount)));
    let expected =
        [(Direction::Internal, 5), (Direction::Outgoing, 7), (Direction::Incoming, 5), (Direction::Returning, 11)];
    assert_eq!((&actual[..], asset.in_flight), (&expected[..], 16));
    assert_eq!((asset.transfers[3].message_id, asset.transfers[3].chains), (id, [destination, source]));
    assert_eq!(asset.amounts[1], asset.amounts[2] - 23);

    let alterations: [fn(&mut Statement); 8] = [
        |statement| statement.subject.wallet = Some(Address::repeat_byte(1)),
        |statement| statement.subject.assets.swap(0, 1),
        |statement| drop(statement.chains.pop()),
        |statement| statement.chains.swap(1, 2),
        |statement| statement.chains[1].channels.clear(),
        |statement| statement.open_entries[1].clear(),
        |statement| statement.open_entries[2].extend_from_within(..),
        |statement| statement.registry.registry.assets[1].decimals += 1,
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut altered = statement.clone();
        alter(&mut altered);
        assert!(verify(&altered).is_err(), "alteration {index}");
    }
    // A bit can be one that no amount depends on, such as one of the header of block 0.
    let (bytes, verifier) = (statement.encode(), Verifier::new(genesis).unwrap());
    let expected = verify(&statement).unwrap();
    for index in (0..bytes.len()).step_by(7) {
        let mut altered = bytes.clone();
        altered[index] ^= 1 << (index % 8);
        let actual = Statement::decode(&altered).ok().and_then(|statement| statement.verify(&verifier).ok());
        assert!(actual.is_none_or(|actual| actual == expected), "byte {index}");
    }

    for role in [Role::Base, Role::Verifier, Role::Operator] {
        network.kill_role(role).await;
    }
    assert_eq!(network.run_json::<Value>("statement verify").await, created);
    std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    expect_failure(&network.run_command("statement verify").await, "cannot read the statement");
}
