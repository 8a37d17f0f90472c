//! A client that starts from the genesis of a network whose validators have changed twice.

use interlane_client::{Client, ClientError, NetworkFile};
use jsonrpsee::RpcModule;
use jsonrpsee::server::Server;
use serde_json::{Value, json};

fn read_vectors() -> Value {
    serde_json::from_str(include_str!("../../../base/follower/tests/handover-vectors.json")).unwrap()
}

/// Fetches a registry of epoch 2 from an endpoint that serves one of `served` in each answer.
async fn fetch_epoch(in_file: &[Value], served: &[Value]) -> Result<u64, ClientError> {
    let vectors = read_vectors();
    let mut module = RpcModule::new((vectors["cases"][0]["proof"].clone(), served.to_vec()));
    module.register_method("interlane_getRegistryProof", |_, (proof, _), _| proof.clone()).unwrap();
    module
        .register_method("interlane_getHandovers", |parameters, (_, served), _| {
            Vec::from_iter(served.get(parameters.one::<usize>().unwrap() - 1).cloned())
        })
        .unwrap();
    let server = Server::builder().build("127.0.0.1:0").await.unwrap();
    let base = json!({ "name": "base", "chainId": 1, "rpcUrls": [format!("http://{}", server.local_addr().unwrap())] });
    let _server = server.start(module);
    let network = json!({
        "version": interlane_rpc_types::NETWORK_FILE_VERSION,
        "gateway": interlane_primitives::GATEWAY_ADDRESS,
        "base": base,
        "rollups": [],
        "assets": [],
        "handovers": in_file,
        "genesis": vectors["genesis"],
    });
    let network: NetworkFile = serde_json::from_value(network).unwrap();
    Ok(Client::new(network)?.fetch_registry().await?.rules.membership.epoch)
}

#[tokio::test]
async fn a_client_takes_handovers_from_its_file_and_its_endpoint_and_verifies_both() {
    let vectors = read_vectors();
    let handovers = vectors["handovers"].as_array().unwrap();
    assert_eq!(fetch_epoch(&[], handovers).await.unwrap(), 2);
    assert_eq!(fetch_epoch(handovers, &[]).await.unwrap(), 2);

    let error = fetch_epoch(&[], &handovers[..1]).await.unwrap_err().to_string();
    assert!(error.contains("validator epoch 2, whose handover is not known"), "{error}");
    let forged = [handovers[0].clone(), vectors["invalidHandovers"][5]["handover"].clone()];
    let error = fetch_epoch(&[], &forged).await.unwrap_err().to_string();
    assert!(error.contains("wrong validator epoch"), "{error}");
    assert!(matches!(fetch_epoch(&forged, handovers).await, Err(ClientError::Handover(_))));
}
