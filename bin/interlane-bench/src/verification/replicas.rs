//! Asks every endpoint, after the drain, for a sample of the state and of the blocks that clients saw.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Bytes, U64, U256};
use alloy_sol_types::SolCall;
use anyhow::Result;
use futures::StreamExt;
use interlane_api::InterlaneApiClient;
use interlane_execution::abi::IERC20;
use interlane_primitives::{AssetIndex, Hash};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::rpc_params;
use jsonrpsee::ws_client::WsClient;

use super::expected_state::{ExpectedState, StateKey};
use crate::load::endpoints::{ChainEndpoints, connect_websocket};
use crate::record::{BlockRecord, ClientRecord, Invariant, Violations};
use crate::signing::Signer;

/// Values that one replica of every chain is asked for, in all.
const SAMPLE_COUNT: usize = 10_000;
const MAX_CONCURRENT_ENDPOINTS: usize = 64;
const ENDPOINT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Adds each difference to the violations of `record`, and describes each endpoint that did not answer in time.
pub async fn check_replicas(
    chains: &[Arc<ChainEndpoints>],
    signer: &Signer<'_>,
    expected: &ExpectedState,
    record: &mut ClientRecord,
) -> Vec<String> {
    let mut last_blocks = vec![None::<BlockRecord>; chains.len()];
    for &block in &record.blocks {
        let last_block = &mut last_blocks[usize::from(block.chain.0)];
        *last_block = last_block.filter(|last_block| last_block.number > block.number).or(Some(block));
    }
    let checks = last_blocks.into_iter().enumerate().flat_map(|(chain_index, block)| {
        let values = expected[chain_index]
            .iter()
            .filter_map(|(&key, &value)| Some((key, value?)))
            .take(SAMPLE_COUNT / chains.len());
        chains[chain_index].urls.iter().map(move |url| {
            let check = tokio::time::timeout(ENDPOINT_TIMEOUT, check_endpoint(url, signer, block, values.clone()));
            async move { (url, async { check.await? }.await) }
        })
    });
    let mut results = futures::stream::iter(checks).buffer_unordered(MAX_CONCURRENT_ENDPOINTS);
    let mut uncompared = Vec::new();
    while let Some((url, result)) = results.next().await {
        match result {
            Ok(violations) => {
                record.violations.merge(violations);
                record.counters.add("endpoints_compared", 1);
            }
            Err(error) => uncompared.push(format!("{url} was not compared: {error:#}")),
        }
    }
    uncompared
}

async fn check_endpoint(
    url: &str,
    signer: &Signer<'_>,
    last_block: Option<BlockRecord>,
    values: impl Iterator<Item = (StateKey, i128)>,
) -> Result<Violations> {
    #[derive(serde::Deserialize)]
    struct Block {
        hash: Hash,
    }
    let client = connect_websocket(url).await?;
    let last_number = last_block.map_or(0, |block| block.number);
    while client.get_node_status().await.map(|status| !status.is_ready || status.finalized_block < last_number)? {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let mut violations = Violations::default();
    if let Some(last_block) = last_block
        && client.get_node_status().await?.earliest_block <= last_number
    {
        let block: Option<Block> =
            client.request("eth_getBlockByNumber", (U64::from(last_block.number), false)).await?;
        if block.is_none_or(|block| block.hash != last_block.hash) {
            violations.add(
                Invariant::FinalResultsPersist,
                format!("{url} lacks block {} with hash {}", last_block.number, last_block.hash),
            );
        }
    }
    for (key, expected) in values {
        let actual = fetch_value(&client, signer, key).await?;
        if i128::try_from(actual) != Ok(expected) {
            violations.add(key.get_invariant(), format!("{key} at {url}: expected {expected}, actual {actual}"));
        }
    }
    Ok(violations)
}

async fn fetch_value(client: &WsClient, signer: &Signer<'_>, key: StateKey) -> Result<U256> {
    let (method, parameters) = match key {
        StateKey::Balance { holder, asset: AssetIndex::NATIVE } => ("eth_getBalance", rpc_params![holder, "latest"]),
        StateKey::Balance { holder, asset } => {
            let input = Bytes::from(IERC20::balanceOfCall { account: holder }.abi_encode());
            (
                "eth_call",
                rpc_params![serde_json::json!({ "to": signer.get_asset_address(asset), "input": input }), "latest"],
            )
        }
        StateKey::Storage { contract, slot } => ("eth_getStorageAt", rpc_params![contract, U256::from(slot), "latest"]),
    };
    Ok(client.request(method, parameters).await?)
}
