//! `balance`, `channels` and `supply`.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use interlane_client::parse::{format_amount, parse_asset, parse_chain};
use interlane_client::{ClientError, Partial};
use interlane_primitives::AssetIndex;
use serde_json::json;

use super::CommonArgs;
use super::account::{AccountArgs, resolve_address};
use super::format::{format_table, get_chain_name, report_omissions};
use crate::output::print_diagnostic;

const MAX_CONCURRENT_QUERIES: usize = 64;

#[derive(clap::Args)]
pub struct BalanceArgs {
    /// An address or the index of a devnet account [default: the signing key's address]
    address: Option<String>,
    /// Only this chain
    #[arg(long, visible_alias = "rollup")]
    chain: Option<String>,
    /// Only this asset
    #[arg(long)]
    asset: Option<String>,
    #[command(flatten)]
    account: AccountArgs,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(clap::Args)]
pub struct ChannelsArgs {
    /// Only channels from this chain
    #[arg(long, value_name = "CHAIN", visible_alias = "source")]
    from: Option<String>,
    /// Only channels to this chain
    #[arg(long, value_name = "CHAIN", visible_alias = "destination")]
    to: Option<String>,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(clap::Args)]
pub struct SupplyArgs {
    #[command(flatten)]
    common: CommonArgs,
}

pub async fn show_balances(args: BalanceArgs) -> Result<()> {
    let client = &args.common.create_client()?;
    let network = client.network();
    let holder = match &args.address {
        Some(text) => resolve_address(text, network)?,
        None => args.account.load_wallet(network)?.address(),
    };
    let selected = args.chain.map(|text| parse_chain(&text, network)).transpose()?;
    let Partial { value: registry, mut failures } = match (selected, &args.asset) {
        (Some(_), Some(_)) => Partial { value: None, failures: BTreeMap::new() },
        _ => client.fetch_available_registry().await,
    };
    failures.retain(|&chain, _| selected.is_none_or(|id| id == chain));
    let assets = match (&args.asset, registry) {
        (Some(text), _) => match client.find_asset(text).await {
            Err(error @ ClientError::Unavailable(_)) => {
                vec![parse_asset(text, &network.genesis.registry.assets).map_err(|_| error)?]
            }
            result => vec![result?],
        },
        (None, Some(registry)) => (0..=u16::MAX).map(AssetIndex).zip(registry.assets).collect(),
        (None, None) => {
            print_diagnostic(
                "warning: the result omits assets added after the genesis: the base ledger does not answer",
            );
            (0..=u16::MAX).map(AssetIndex).zip(network.genesis.registry.assets.clone()).collect()
        }
    };
    let keys = &Vec::from_iter(assets.iter().map(|(index, asset)| (*index, asset.address)));
    let chains = Vec::from_iter(network.iter_chains().filter(|chain| selected.is_none_or(|id| id == chain.chain_id)));
    let queries =
        stream::iter(&chains).map(async |chain| (chain, client.get_balances(chain.chain_id, keys, holder).await));
    let mut holdings = Vec::new();
    for (chain, result) in queries.buffered(MAX_CONCURRENT_QUERIES).collect::<Vec<_>>().await {
        match result {
            Ok(balances) => {
                holdings.extend(assets.iter().zip(balances).map(|((_, asset), balance)| (chain, asset, balance)))
            }
            Err(error) => drop(failures.insert(chain.chain_id, error)),
        }
    }
    let omitted = Vec::from_iter(failures.keys().copied());
    report_omissions(network, failures, chains.len())?;
    let (mut rows, mut entries) = (vec![["CHAIN", "ASSET", "BALANCE"].map(String::from)], Vec::new());
    for (chain, asset, balance) in holdings {
        if balance > 0 || args.asset.is_some() || asset.address.is_zero() {
            rows.push([chain.name.clone(), asset.symbol.clone(), format_amount(balance, asset.decimals)]);
        }
        entries.push(json!({
            "chain": chain.name,
            "chainId": chain.chain_id,
            "symbol": asset.symbol,
            "asset": asset.address,
            "decimals": asset.decimals,
            "amount": balance.to_string(),
        }));
    }
    let json = json!({ "address": holder, "verified": !args.common.no_verify, "balances": entries, "omittedChainIds": omitted });
    args.common.print_result(json, format!("{holder}\n{}", format_table(&rows)))
}

pub async fn show_channels(args: ChannelsArgs) -> Result<()> {
    let client = args.common.create_client()?;
    let resolve_chain = |text: Option<String>| text.map(|text| parse_chain(&text, client.network())).transpose();
    let (source, destination) = (resolve_chain(args.from)?, resolve_chain(args.to)?);
    let Partial { value: mut channels, mut failures } = client.list_available_channels().await;
    // A channel needs both of its chains, so a selected chain that fails leaves nothing to show.
    if let Some((chain, error)) = [source, destination].iter().flatten().find_map(|chain| failures.remove_entry(chain))
    {
        return Err(error).context(format!("cannot read {}", get_chain_name(client.network(), chain)));
    }
    report_omissions(client.network(), failures, client.network().iter_chains().count())?;
    channels.retain(|channel| {
        source.is_none_or(|id| id == channel.source) && destination.is_none_or(|id| id == channel.destination)
    });
    let mut rows = vec![["SOURCE", "DESTINATION", "SENT", "BACKLOG", "RETURNS", "RETURN BACKLOG"].map(String::from)];
    for channel in &channels {
        let [source, destination] =
            [channel.source, channel.destination].map(|chain| get_chain_name(client.network(), chain));
        let [sent, backlog, returns, return_backlog] =
            [channel.sent, channel.backlog, channel.returns, channel.return_backlog].map(|count| count.to_string());
        rows.push([source, destination, sent, backlog, returns, return_backlog]);
    }
    args.common.print_result(json!(channels), format_table(&rows))
}

pub async fn show_supply(args: SupplyArgs) -> Result<()> {
    let client = args.common.create_client()?;
    let supplies = client.get_supply().await.context("the supply needs every chain")?;
    let assets = client.list_assets(supplies.keys().copied().max().unwrap_or_default()).await?;
    let (mut rows, mut entries) =
        (vec![["ASSET", "ROLLUPS", "ESCROW", "DEPOSITS", "WITHDRAWALS", "BASE LEDGER"].map(String::from)], Vec::new());
    for (index, supply) in supplies {
        let asset = assets
            .get(usize::from(index.0))
            .with_context(|| format!("a node reports the unregistered asset {index}"))?;
        let ledger = supply.chains.get(&client.network().base.chain_id).copied().unwrap_or(0);
        let amounts = [supply.rollups, supply.escrow, supply.deposits, supply.withdrawals, ledger];
        let [rollups, escrow, deposits, withdrawals, ledger] =
            amounts.map(|amount| format_amount(amount, asset.decimals));
        rows.push([asset.symbol.clone(), rollups, escrow, deposits, withdrawals, ledger]);
        let chains =
            supply.chains.iter().map(|(chain, amount)| json!({ "chainId": chain, "amount": amount.to_string() }));
        entries.push(json!({
            "symbol": asset.symbol,
            "asset": asset.address,
            "decimals": asset.decimals,
            "rollups": supply.rollups.to_string(),
            "escrow": supply.escrow.to_string(),
            "deposits": supply.deposits.to_string(),
            "withdrawals": supply.withdrawals.to_string(),
            "minted": supply.mints.minted.to_string(),
            "burned": supply.mints.burned.to_string(),
            "chains": chains.collect::<Vec<_>>(),
        }));
    }
    args.common.print_result(json!(entries), format_table(&rows))
}
