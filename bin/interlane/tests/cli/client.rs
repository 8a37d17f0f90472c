//! Concurrent use of one wallet.

use std::collections::BTreeSet;

use interlane_client::{Client, ClientError, Deadline, SendRequest, Wallet};

use crate::support::TestDevnet;

#[tokio::test]
async fn concurrent_sends_are_distinct_and_a_taken_nonce_is_reported() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let [client, other_client] = [(); 2].map(|()| Client::new(network.clone()).unwrap());
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let request = SendRequest {
        source,
        destination,
        recipient: wallet.address(),
        deadline: Deadline::Never,
        ..SendRequest::default()
    };
    let conflicting = client.build_send(&SendRequest { amount: 1, ..request.clone() });
    let conflicting = other_client.sign_transaction(&wallet, conflicting).await.unwrap();

    let ids = futures::future::try_join_all((0..8).map(|_| client.send_message(&wallet, &request))).await.unwrap();
    assert_eq!(BTreeSet::from_iter(ids).len(), 8);
    let result = other_client.execute_transaction(&conflicting).await;
    assert!(matches!(result, Err(ClientError::NonceTaken { nonce: 0, .. })), "{result:?}");
}

#[tokio::test]
async fn more_balances_are_read_than_one_proof_holds() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let (client, assets) = (Client::new(network.clone()).unwrap(), vec![Default::default(); 1025]);
    let balances = client.get_balances(network.base.chain_id, &assets, network.accounts[0].address).await.unwrap();
    assert_eq!(balances.iter().filter(|&&balance| balance > 0).count(), assets.len());
}
