//! The trace endpoint.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures::FutureExt;
use interlane_client::parse::parse_hash;
use interlane_primitives::{AssetIndex, AssetSpec};
use interlane_rpc_types::Hop;
use serde::{Deserialize, Serialize};

use crate::Explorer;

#[derive(Deserialize)]
pub(crate) struct TraceRequest {
    query: String,
}

#[derive(Serialize)]
pub(crate) struct Trace {
    hops: Vec<Hop>,
    assets: Vec<AssetSpec>,
}

pub(crate) async fn trace_route(
    State(explorer): State<Arc<Explorer>>,
    Query(TraceRequest { query }): Query<TraceRequest>,
) -> Result<Json<Trace>, (StatusCode, String)> {
    let hash = parse_hash(&query).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    let _permits = explorer.searches.acquire_permits().await?;
    let route = explorer
        .client
        .trace_route(hash)
        .boxed()
        .await
        .map_err(|error| (StatusCode::BAD_GATEWAY, error.to_string()))?;
    let describe_absence =
        || (StatusCode::NOT_FOUND, "No chain has a finalized message or transaction with this hash yet.".to_owned());
    let hops = route.ok_or_else(describe_absence)?.hops;
    let assets = explorer.client.list_assets(AssetIndex(u16::MAX)).await;
    Ok(Json(Trace {
        hops,
        assets: assets.unwrap_or_else(|_| explorer.client.network().genesis.registry.assets.clone()),
    }))
}
