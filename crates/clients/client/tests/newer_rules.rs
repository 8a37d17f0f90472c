//! A network whose rules have changed a proof's layout. The TypeScript client checks the same proof.

use interlane_client::{Client, NetworkFile};
use jsonrpsee::RpcModule;
use jsonrpsee::server::Server;
use serde_json::{Value, json};

#[tokio::test]
async fn an_undecodable_proof_of_newer_rules_names_their_version() {
    let vectors: Value = serde_json::from_str(include_str!("../../../base/follower/tests/rules-vectors.json")).unwrap();
    let case = vectors["cases"].as_array().unwrap().iter().find(|case| case["isSupported"] == false).unwrap();
    let mut module = RpcModule::new(format!("{}ff", case["proof"].as_str().unwrap()));
    module.register_method("interlane_getRegistryProof", |_, proof, _| proof.clone()).unwrap();
    let server = Server::builder().build("127.0.0.1:0").await.unwrap();
    let base = json!({ "name": "base", "chainId": 1, "rpcUrls": [format!("http://{}", server.local_addr().unwrap())] });
    let _server = server.start(module);
    let gateway = interlane_primitives::GATEWAY_ADDRESS;
    let network = json!({ "version": interlane_rpc_types::NETWORK_FILE_VERSION, "gateway": gateway, "base": base, "rollups": [], "assets": [], "genesis": vectors["genesis"] });
    let network: NetworkFile = serde_json::from_value(network).unwrap();
    let error = Client::new(network).unwrap().fetch_registry().await.unwrap_err().to_string();
    assert!(error.contains("rules version"), "{error}");
}
