//! A real server for a simulated node. Virtual time does not advance during a query.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::hex;
use interlane_primitives::Bytes;
use interlane_rpc_types::ErrorCode;
use interlane_runtime::{Runtime, RuntimeConfig};
use jsonrpsee::core::ClientError;
use jsonrpsee::core::client::{ClientT, Subscription, SubscriptionClientT};
use jsonrpsee::http_client::HttpClient;
use jsonrpsee::ws_client::{WsClient, WsClientBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::task::JoinHandle;

use crate::harness::*;

/// The operator's endpoint for [`SOURCE`].
pub struct Endpoint {
    pub client: HttpClient,
    pub websocket: Arc<WsClient>,
    pub executor: tokio::runtime::Runtime,
    _directory: TempDir,
}

impl Endpoint {
    pub fn start(cluster: &Cluster) -> Self {
        Self::start_configured(cluster, Default::default())
    }

    pub fn start_configured(cluster: &Cluster, config: interlane_rpc_server::Config) -> Self {
        let (executor, directory) = (tokio::runtime::Runtime::new().unwrap(), TempDir::new().unwrap());
        let [data_directory, key_directory] = ["data", "keys"].map(|name| directory.path().join(name));
        let config = interlane_rpc_server::Config {
            listen_address: "127.0.0.1:0".into(),
            receipt_wait_ms: 0,
            submitted_receipt_wait_ms: 0,
            ..config
        };
        let (client, websocket) = executor.block_on(async {
            let runtime = Runtime::new(RuntimeConfig { data_directory, key_directory }).unwrap();
            let (node, directory) = (cluster.nodes[OPERATOR].clone(), runtime.open_directory("rpc").unwrap());
            let server = interlane_rpc_server::start(runtime, node, directory, config).await.unwrap();
            let target = format!("{}/{SOURCE}", server.local_address);
            let websocket = WsClientBuilder::new().build(format!("ws://{target}")).await.unwrap();
            (HttpClient::builder().build(format!("http://{target}")).unwrap(), Arc::new(websocket))
        });
        Self { client, websocket, executor, _directory: directory }
    }

    pub fn call_method(&self, method: &str, parameter: Value) -> Result<Value, ErrorCode> {
        self.executor.block_on(self.client.request(method, [parameter])).map_err(get_error_code)
    }

    pub fn start_subscription(
        &self,
        method: &'static str,
        parameter: Value,
    ) -> JoinHandle<Result<Subscription<Value>, ErrorCode>> {
        let websocket = self.websocket.clone();
        self.executor.spawn(async move {
            websocket.subscribe(method, [parameter], "eth_unsubscribe").await.map_err(get_error_code)
        })
    }

    pub fn assert_disconnection(&self) {
        self.executor.block_on(async { tokio::time::timeout(TIMEOUT, self.websocket.on_disconnect()).await }).unwrap();
    }

    pub async fn send_transaction(&self, cluster: &Cluster, raw: Bytes) -> Result<Value, ErrorCode> {
        self.call_node(cluster, "eth_sendRawTransaction", vec![json!(hex::encode_prefixed(raw))]).await
    }

    /// For requests that need a task of the node. Virtual time advances slowly meanwhile.
    pub async fn call_node(
        &self,
        cluster: &Cluster,
        method: &'static str,
        parameters: Vec<Value>,
    ) -> Result<Value, ErrorCode> {
        let client = self.client.clone();
        let call = self.executor.spawn(async move { client.request(method, parameters).await });
        while !call.is_finished() {
            std::thread::sleep(Duration::from_millis(10));
            cluster.sleep_ms(1).await;
        }
        self.executor.block_on(call).unwrap().map_err(get_error_code)
    }
}

pub fn get_error_code(error: ClientError) -> ErrorCode {
    let ClientError::Call(error) = error else { panic!("the request failed: {error}") };
    ErrorCode::from_code(error.code()).unwrap()
}
