//! `interlane deploy-standard`: puts the standard contracts at their usual addresses (`journal/decisions/standard-contracts.md`).

mod catalog;

use std::collections::BTreeSet;
use std::path::PathBuf;

use alloy_primitives::{Bytes, keccak256};
use alloy_sol_types::SolCall;
use anyhow::{Result, bail, ensure};
use futures::StreamExt;
use interlane_client::text::escape_text;
use interlane_client::{Client, Route, TransactionRequest, Wallet, parse};
use interlane_execution::SAFE_FACTORY_ADDRESS;
use interlane_execution::abi::deployPresignedCall;
use interlane_primitives::{ChainId, Feature, GATEWAY_ADDRESS, RulesVersion};
use serde::Serialize;
use serde_json::json;

use self::catalog::{CONTRACTS, Method, StandardContract, find_bytecodes};
use super::account::AccountArgs;
use super::{CommonArgs, get_chain_name};
use crate::output::print_diagnostic;

const MAX_CONCURRENT_DEPLOYMENTS: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    /// Archives from `npm pack`, or any files or directories that have the bytecode in hexadecimal
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// A rollup, by name or id. Repeat it for several [default: every rollup]
    #[arg(long = "chain", value_name = "CHAIN")]
    chains: Vec<String>,
    #[command(flatten)]
    account: AccountArgs,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
enum Status {
    Deployed,
    Present,
    Failed,
}

pub async fn deploy_contracts(args: Args) -> Result<()> {
    let bytecodes = find_bytecodes(&args.paths)?;
    let (found, missing): (Vec<&StandardContract>, Vec<&StandardContract>) =
        CONTRACTS.iter().partition(|contract| bytecodes.contains_key(&contract.bytecode_hash));
    let packages = Vec::from_iter(BTreeSet::from_iter(missing.iter().map(|contract| contract.package))).join(" ");
    ensure!(!found.is_empty(), "the paths have no standard contract's bytecode; download it with: npm pack {packages}");
    if !missing.is_empty() {
        let names = Vec::from_iter(missing.iter().map(|contract| contract.name)).join(", ");
        print_diagnostic(format_args!("skipping {names}, whose bytecode comes from: npm pack {packages}"));
    }
    let client = args.common.create_client()?;
    let (network, registry) = (client.network(), client.fetch_registry().await?);
    let wallet = args.account.load_wallet(network)?;
    let mut chains = BTreeSet::new();
    for text in &args.chains {
        let chain = parse::parse_chain(text, network)?;
        ensure!(chain != network.base.chain_id, "the base ledger has no contracts: name a rollup");
        chains.insert(chain);
    }
    if chains.is_empty() {
        chains.extend(registry.chains[1..].iter().map(|spec| spec.id));
    }

    let version = registry.rules.get_current_version();
    let tasks = found.iter().flat_map(|&contract| chains.iter().map(move |&chain| (chain, contract)));
    let deploy = async |(chain, contract): (_, &'static StandardContract)| {
        let bytecode = &bytecodes[&contract.bytecode_hash];
        (chain, contract, deploy_contract(&client, &wallet, chain, version, contract, bytecode).await)
    };
    let mut results: Vec<_> =
        futures::stream::iter(tasks).map(deploy).buffered(MAX_CONCURRENT_DEPLOYMENTS).collect().await;
    results.sort_by_key(|&(chain, ..)| chain);

    let (mut lines, mut rows) = (Vec::new(), Vec::new());
    for (chain, contract, result) in &results {
        let (status, error) = match result {
            Ok(status) => (json!(status), None),
            Err(error) => (json!(Status::Failed), Some(format!("{error:#}"))),
        };
        let (name, address) = (contract.name, contract.compute_address());
        let outcome = error.as_deref().or(status.as_str()).unwrap_or_default();
        lines.push(escape_text(&format!("{}  {address}  {name}: {outcome}", get_chain_name(network, *chain))));
        rows.push(json!({ "chainId": chain, "name": name, "address": address, "status": status, "error": error }));
    }
    args.common.print_result(json!(rows), lines.join("\n"))?;
    match results.iter().filter(|(.., result)| result.is_err()).count() {
        0 => Ok(()),
        count => bail!("{count} of {} deployments failed; a rerun skips the contracts that are present", results.len()),
    }
}

async fn deploy_contract(
    client: &Client,
    wallet: &Wallet,
    chain: ChainId,
    version: RulesVersion,
    contract: &StandardContract,
    bytecode: &Bytes,
) -> Result<Status> {
    let code = client.fetch_code(chain, contract.compute_address()).await?;
    let (feature, to, input) = match contract.method {
        Method::Presigned { code_hash, .. } if !code.is_empty() && keccak256(&code) != code_hash => {
            bail!("the address has other code, with the hash {}; do not use it", keccak256(&code))
        }
        _ if !code.is_empty() => return Ok(Status::Present),
        Method::Presigned { .. } => (
            Feature::StandardDeployers,
            GATEWAY_ADDRESS,
            deployPresignedCall { transaction: bytecode.clone() }.abi_encode(),
        ),
        Method::Create2 { factory, salt } => {
            let feature =
                if factory == SAFE_FACTORY_ADDRESS { Feature::StandardDeployers } else { Feature::Create2Deployer };
            (feature, factory, [salt.as_slice(), bytecode].concat())
        }
    };
    let (RulesVersion(required), RulesVersion(active)) = (feature.get_version(), version);
    ensure!(version.has(feature), "it needs rules version {required}, active version {active}");
    let request = TransactionRequest { chain, to: Some(to), value: 0, input: input.into() };
    let receipt = client.send_transaction(wallet, &request, Route::Sequencer, |_| ()).await?;
    ensure!(receipt.is_success, "transaction {} reverted", receipt.hash);
    Ok(Status::Deployed)
}
