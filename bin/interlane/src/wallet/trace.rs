//! `trace`, and the text of a route.

use anyhow::{Context, Result};
use interlane_client::text::escape_text;
use interlane_client::{Client, parse};
use interlane_primitives::{Address, AssetIndex, AssetSpec};
use interlane_rpc_types::{BalanceChange, Hop, HopCall, HopKind, HopStatus, Route};
use serde_json::json;

use super::CommonArgs;
use super::abi::{AbiArgs, Decoder};
use super::format::{format_quantity, get_chain_name};

#[derive(clap::Args)]
pub struct Args {
    /// A transaction hash or a message id from anywhere in the route
    hash: String,
    #[command(flatten)]
    abi: AbiArgs,
    #[command(flatten)]
    common: CommonArgs,
}

pub async fn show_trace(args: Args) -> Result<()> {
    let (hash, decoder) = (parse::parse_hash(&args.hash)?, args.abi.create_decoder()?);
    let client = args.common.create_client()?;
    let route = client.trace_route(hash).await?;
    let route = route.with_context(|| format!("no chain has a finalized transaction or message {hash}"))?;
    args.common.print_result(json!(route), format_route(&client, &route, &decoder).await)
}

/// Returns why `hop` has failed, in words where `decoder` or its node knows the error.
pub fn describe_revert(hop: &Hop, decoder: &Decoder) -> Option<String> {
    let data = hop.revert_data.as_ref();
    hop.revert_reason.clone().or_else(|| decoder.decode_error(data?)).or_else(|| Some(data?.to_string()))
}

/// Returns each hop under its parent, escaped.
pub async fn format_route(client: &Client, route: &Route, decoder: &Decoder) -> String {
    let genesis_assets = &client.network().genesis.registry.assets;
    let mut changes = route.hops.iter().flat_map(|hop| &hop.balance_changes);
    let has_added_asset = changes.any(|change| find_asset(genesis_assets, change.asset).is_none());
    let assets = client.list_assets(AssetIndex(if has_added_asset { u16::MAX } else { 0 })).await;
    let assets = assets.unwrap_or_else(|_| genesis_assets.clone());
    let (mut text, mut stack) = (String::new(), Vec::from_iter(route.hops.first().map(|_| (0, 0))));
    while let Some((index, depth)) = stack.pop() {
        for line in list_lines(client, &route.hops[index], &assets, decoder) {
            text += &format!("{}{}\n", "    ".repeat(depth), escape_text(&line));
        }
        let children = (index + 1..route.hops.len()).filter(|&child| route.hops[child].parent == Some(index));
        stack.extend(children.rev().map(|child| (child, depth + 1)));
    }
    text
}

fn find_asset(assets: &[AssetSpec], address: Address) -> Option<&AssetSpec> {
    assets.iter().find(|asset| asset.address == address)
}

fn list_lines(client: &Client, hop: &Hop, assets: &[AssetSpec], decoder: &Decoder) -> Vec<String> {
    let hash = hop.hash.map(|hash| format!(" {hash}")).unwrap_or_default();
    let mut lines =
        vec![format!("{}{hash} on {}: {}", hop.kind, get_chain_name(client.network(), hop.chain_id), hop.status)];
    let mut add_line = |label: &str, value: String| lines.push(format!("  {label:<9}{value}"));
    if let Some(message) = hop.message.as_ref().filter(|_| hop.kind == HopKind::Delivery) {
        let quantity = assets.get(usize::from(message.asset.0)).map(|asset| format_quantity(message.amount, asset));
        add_line(
            "message",
            format!("{} from {} to {}", quantity.unwrap_or_default(), message.sender, message.recipient),
        );
    }
    hop.error.iter().for_each(|error| add_line("note", error.clone()));
    describe_revert(hop, decoder).into_iter().for_each(|reason| add_line("reason", reason));
    if hop.status != HopStatus::Unknown && hop.gas_limit > 0 {
        let required = hop.required_gas.map(|gas| format!(", needs {gas}")).unwrap_or_default();
        let limit = if hop.hash.is_none() && hop.kind == HopKind::Transaction {
            String::new()
        } else {
            format!(" of {}", hop.gas_limit)
        };
        add_line("gas", format!("{}{limit}{required}", hop.gas_used));
    }
    if hop.fee > 0 {
        add_line("fee", format_quantity(hop.fee, &assets[0]));
    }
    hop.calls.iter().for_each(|call| add_line("call", format_call(call, decoder)));
    if hop.omitted_call_count > 0 {
        add_line("call", format!("{} more", hop.omitted_call_count));
    }
    hop.balance_changes.iter().for_each(|change| add_line("balance", format_change(change, assets)));
    lines
}

fn format_call(call: &HopCall, decoder: &Decoder) -> String {
    let function = decoder.describe_function(&call.input);
    let value = if call.value.is_zero() { String::new() } else { format!(", value {}", call.value) };
    let error =
        call.error.as_ref().map(|error| format!(": {}", decoder.decode_error(&call.output).as_ref().unwrap_or(error)));
    // The EVM allows no deeper call, and the depth is a node's claim.
    let indentation = "  ".repeat(call.depth.min(1024));
    format!(
        "{indentation}{} {} {function} ({} gas{value}){}",
        call.kind,
        call.to,
        call.gas_used,
        error.unwrap_or_default()
    )
}

fn format_change(change: &BalanceChange, assets: &[AssetSpec]) -> String {
    let (sign, amount) = change.amount.into_sign_and_abs();
    let quantity = find_asset(assets, change.asset)
        .zip(amount.try_into().ok())
        .map(|(asset, amount)| format_quantity(amount, asset));
    format!(
        "{} {}{}",
        change.account,
        sign.as_char(),
        quantity.unwrap_or_else(|| format!("{amount} units of {}", change.asset))
    )
}
