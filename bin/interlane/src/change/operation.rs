//! The operations that can be drafted, as the command line takes them.

use std::str::FromStr;

use anyhow::{Context, ensure};
use interlane_client::parse::{parse_address, parse_amount};
use interlane_execution::{Allocation, abi::derive_asset_address};
use interlane_primitives::{
    Address, AssetIndex, AssetSpec, ChainId, ChainSpec, IssuerKeys, NodeId, Parameters, Registry, RegistryOperation,
    is_reserved_address,
};

use super::activation::ActivationArgs;
use super::fees::FeeArgs;
use super::history::HistoryArgs;
use super::membership::MembershipOperation;
use crate::output::print_diagnostic;

const BATCHER_COUNT: usize = 3;

/// A public key, followed by `@host:port` if the registry does not have the node at that address.
#[derive(Clone)]
pub struct NodeArgument {
    pub(super) id: NodeId,
    pub(super) address: Option<String>,
}

impl FromStr for NodeArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (id, address) =
            text.split_once('@').map_or((text, None), |(id, address)| (id, Some(address.trim().to_owned())));
        Ok(Self { id: NodeId(id.trim().parse().context("expected a public key of 64 hexadecimal digits")?), address })
    }
}

fn parse_account(text: &str) -> anyhow::Result<Address> {
    let address = parse_address(text)?;
    ensure!(!is_reserved_address(address), "nobody can spend from {address}");
    Ok(address)
}

pub(super) fn parse_name(text: &str) -> anyhow::Result<String> {
    ensure!(!text.trim().is_empty(), "it is empty");
    Ok(text.trim().into())
}

fn parse_chain_id(text: &str) -> anyhow::Result<ChainId> {
    let text = text.trim().to_ascii_lowercase().replace('_', "");
    let id = text.strip_prefix("0x").map_or_else(|| text.parse(), |digits| u64::from_str_radix(digits, 16));
    id.map(ChainId).context("expected a positive decimal or 0x-prefixed integer")
}

#[derive(clap::Subcommand)]
pub enum Operation {
    /// Add an empty rollup, after the delay that lets users withdraw
    AddRollup {
        /// The rollup's name
        #[arg(long, value_parser = parse_name)]
        name: String,
        /// Its EIP-155 chain id
        #[arg(long, value_parser = parse_chain_id)]
        chain_id: ChainId,
        /// Receives its gas fees
        #[arg(long, value_name = "ADDRESS", value_parser = parse_account)]
        fee_account: Address,
        /// Its operators
        #[arg(long, value_name = "KEY[@HOST:PORT]", num_args = 1..)]
        operators: Vec<NodeArgument>,
        #[command(flatten)]
        verifiers: VerifierSet,
    },
    /// Add an asset, with a fixed supply on the base ledger or with keys that mint and burn it there
    AddAsset {
        /// The asset's ERC-20 symbol
        #[arg(long, value_parser = parse_name)]
        symbol: String,
        /// Its ERC-20 name
        #[arg(long, value_parser = parse_name)]
        name: String,
        /// Its ERC-20 decimals
        #[arg(long)]
        decimals: u8,
        /// Receives the supply
        #[arg(long, value_name = "ADDRESS", value_parser = parse_account, requires = "supply")]
        #[arg(required_unless_present = "issuer_keys")]
        issuer: Option<Address>,
        /// The supply in whole units. With --issuer-keys, an optional first supply
        #[arg(long, requires = "issuer")]
        supply: Option<String>,
        /// The accounts that sign the orders of `interlane issuer`
        #[arg(long, value_name = "ADDRESS", value_parser = parse_account, num_args = 1.., value_delimiter = ',')]
        issuer_keys: Vec<Address>,
        /// How many of them must sign an order [default: a majority]
        #[arg(long, value_name = "N", requires = "issuer_keys")]
        issuer_threshold: Option<u16>,
    },
    /// Move nodes to other addresses
    MoveNode {
        /// Each node and its new address
        #[arg(value_name = "KEY@HOST:PORT", required = true)]
        nodes: Vec<NodeArgument>,
    },
    /// Replace a rollup's operators
    SetOperators {
        /// The rollup's name or chain id
        #[arg(long)]
        rollup: String,
        /// Its new operators
        #[arg(long, value_name = "KEY[@HOST:PORT]", num_args = 1.., required = true)]
        operators: Vec<NodeArgument>,
    },
    /// Replace a rollup's verifiers, after the delay that lets users withdraw. If it is frozen: at once, and f+1 validators must sign too
    SetVerifiers {
        /// The rollup's name or chain id
        #[arg(long)]
        rollup: String,
        #[command(flatten)]
        verifiers: VerifierSet,
    },
    /// Replace one verifier's key on all of its rollups, after the delay that lets users withdraw
    ReplaceVerifier(Replacement),
    /// Remove a stolen verifier key at once from all of its rollups. Thresholds stay the same
    RevokeVerifier {
        /// The verifier's public key
        #[arg(value_name = "KEY")]
        key: NodeArgument,
    },
    /// Add one verifier to rollups, after the delay that lets users withdraw. Thresholds stay the same
    AddVerifier {
        /// The new verifier
        #[arg(value_name = "KEY[@HOST:PORT]")]
        key: NodeArgument,
        #[command(flatten)]
        rollups: RollupList,
    },
    /// Stop rollups at once. Messages to them wait, and new sends to them revert. A scheduled rollup is cancelled
    Freeze(RollupList),
    /// Let frozen rollups continue from their last commitment
    Resume(RollupList),
    /// Replace a sequencer's key
    ReplaceSequencer(Replacement),
    /// Set fee parameters. A change that raises a price waits for the delay that lets users withdraw
    SetFees(FeeArgs),
    /// Set the retention, the snapshot interval or the archivers. It takes effect at once
    SetHistory(HistoryArgs),
    /// Let an upgraded network prune without a snapshot of frozen rollups. Only their own nodes can restore them afterwards
    AbandonHistory(RollupList),
    /// Adopt a rules version, and optionally raise limits. It replaces a pending activation
    ActivateRules(ActivationArgs),
    #[command(flatten)]
    Membership(MembershipOperation),
}

#[derive(clap::Args)]
pub struct VerifierSet {
    /// The rollup's verifiers
    #[arg(long, value_name = "KEY[@HOST:PORT]", num_args = 1.., required = true)]
    verifiers: Vec<NodeArgument>,
    /// How many of them must attest [default: a majority]
    #[arg(long)]
    threshold: Option<u16>,
}

impl VerifierSet {
    fn get_threshold(&self) -> u16 {
        self.threshold.unwrap_or(self.verifiers.len() as u16 / 2 + 1)
    }
}

#[derive(clap::Args)]
pub struct RollupList {
    /// Each rollup's name or chain id
    #[arg(long = "rollup", value_name = "ROLLUP", num_args = 1.., required = true)]
    rollups: Vec<String>,
}

impl RollupList {
    fn resolve_ids(&self, registry: &Registry) -> anyhow::Result<Vec<ChainId>> {
        self.rollups.iter().map(|name| find_rollup(registry, name)).collect()
    }
}

#[derive(clap::Args)]
pub struct Replacement {
    /// The key to retire
    #[arg(long, value_name = "KEY")]
    pub(super) old: NodeArgument,
    /// The key that takes over
    #[arg(long, value_name = "KEY[@HOST:PORT]")]
    pub(super) new: NodeArgument,
}

/// Returns the ids of `nodes`, and appends an operation for each address among them.
pub(super) fn register_nodes(operations: &mut Vec<RegistryOperation>, nodes: &[NodeArgument]) -> Vec<NodeId> {
    let set_address =
        |node: &NodeArgument| Some(RegistryOperation::SetAddress { node: node.id, address: node.address.clone()? });
    operations.extend(nodes.iter().filter_map(set_address));
    nodes.iter().map(|node| node.id).collect()
}

fn find_rollup(registry: &Registry, name: &str) -> anyhow::Result<ChainId> {
    find_named_chain(registry.iter_future_chains().skip(1), "rollup", name)
}

pub(super) fn find_chain(registry: &Registry, name: &str) -> anyhow::Result<ChainId> {
    find_named_chain(registry.iter_future_chains(), "chain", name)
}

fn find_named_chain<'a>(
    chains: impl Iterator<Item = &'a ChainSpec>,
    kind: &str,
    name: &str,
) -> anyhow::Result<ChainId> {
    let id = parse_chain_id(name).ok();
    let mut matches = chains.filter(|chain| chain.name.eq_ignore_ascii_case(name.trim()) || id == Some(chain.id));
    let chain = matches.next().with_context(|| format!("the registry has no {kind} {name:?}"))?;
    ensure!(matches.next().is_none(), "{name:?} is the name of one {kind} and the chain id of another");
    Ok(chain.id)
}

/// Returns the verifiers and the threshold that `chain` has once every scheduled operation is in effect.
fn get_future_verifiers(registry: &Registry, chain: &ChainSpec) -> (Vec<NodeId>, u16) {
    let scheduled = registry.scheduled.iter().rev().find_map(|(_, operation)| match operation {
        RegistryOperation::SetVerifiers { chain: id, verifiers, threshold } if *id == chain.id => {
            Some((verifiers.clone(), *threshold))
        }
        _ => None,
    });
    scheduled.unwrap_or_else(|| (chain.verifiers.clone(), chain.threshold))
}

impl Operation {
    /// Appends the registry operations that carry out `self` to the drafted `operations`, which `registry` includes.
    pub fn append_to(
        self,
        operations: &mut Vec<RegistryOperation>,
        genesis: &Parameters,
        registry: &Registry,
    ) -> anyhow::Result<()> {
        match self {
            Self::AddRollup { name, chain_id, fee_account, operators, verifiers } => {
                // The registry has no load figures, so new rollups take batchers and storage groups in turn.
                let (turn, sequencer_count) = (registry.iter_future_chains().count(), registry.sequencers.len());
                let spec = ChainSpec {
                    id: chain_id,
                    name,
                    genesis: Allocation::default().compute_genesis()?,
                    fee_account,
                    operators: register_nodes(operations, &operators),
                    verifiers: register_nodes(operations, &verifiers.verifiers),
                    threshold: verifiers.get_threshold(),
                    storage_group: (turn % registry.storage_groups.len().max(1)) as u16,
                    batchers: (turn..)
                        .take(sequencer_count.min(BATCHER_COUNT))
                        .map(|index| (index % sequencer_count) as u16)
                        .collect(),
                };
                operations.push(RegistryOperation::AddChain(spec));
            }
            Self::AddAsset { symbol, name, decimals, issuer, supply, issuer_keys, issuer_threshold } => {
                let address = derive_asset_address(AssetIndex(registry.assets.len() as u16));
                let issued_amount = supply.map_or(Ok(0), |supply| parse_amount(&supply, decimals))?;
                let issuer_keys =
                    (!issuer_keys.is_empty()).then(|| IssuerKeys::new(issuer_keys, issuer_threshold)).transpose()?;
                ensure!(
                    issued_amount > 0 || issuer_keys.is_some(),
                    "--supply is 0, and without --issuer-keys an asset's supply can never grow"
                );
                operations.push(RegistryOperation::AddAsset(AssetSpec {
                    symbol,
                    name,
                    decimals,
                    address,
                    issuer: issuer.unwrap_or_default(),
                    issued_amount,
                    issuer_keys,
                }));
            }
            Self::MoveNode { nodes } => {
                for NodeArgument { id, address } in &nodes {
                    ensure!(address.is_some(), "expected the new address after the key: {id}@HOST:PORT");
                    ensure!(registry.addresses.contains_key(id), "the registry has no node {id}");
                }
                register_nodes(operations, &nodes);
            }
            Self::SetOperators { rollup, operators } => {
                let operators = register_nodes(operations, &operators);
                let chain = find_rollup(registry, &rollup)?;
                ensure!(
                    registry.find_chain(chain).is_some(),
                    "rollup {rollup} is only scheduled; set its operators once it exists"
                );
                operations.push(RegistryOperation::SetOperators { chain, operators });
            }
            Self::SetVerifiers { rollup, verifiers } => {
                let (threshold, verifiers) =
                    (verifiers.get_threshold(), register_nodes(operations, &verifiers.verifiers));
                operations.push(RegistryOperation::SetVerifiers {
                    chain: find_rollup(registry, &rollup)?,
                    verifiers,
                    threshold,
                });
            }
            Self::ReplaceVerifier(Replacement { old, new }) => {
                let (new_id, operation_count) = (register_nodes(operations, &[new])[0], operations.len());
                for chain in registry.iter_future_chains().skip(1) {
                    let (mut verifiers, threshold) = get_future_verifiers(registry, chain);
                    if let Some(verifier) = verifiers.iter_mut().find(|verifier| **verifier == old.id) {
                        *verifier = new_id;
                        operations.push(RegistryOperation::SetVerifiers { chain: chain.id, verifiers, threshold });
                    }
                }
                ensure!(operations.len() > operation_count, "{} verifies no rollup", old.id);
            }
            Self::RevokeVerifier { key } => {
                let mut chain_ids = Vec::new();
                for chain in
                    registry.iter_future_chains().skip(1).filter(|chain| registry.is_future_verifier(chain, key.id))
                {
                    let is_stopped =
                        registry.rules.find_freeze(chain.id).is_some() || registry.find_chain(chain.id).is_none();
                    if is_stopped && chain.verifiers.len() <= usize::from(chain.threshold) {
                        let remedy = match registry.find_chain(chain.id) {
                            Some(_) => "replace its verifiers while it is frozen",
                            None => "cancel it with `change freeze`, and add it again",
                        };
                        print_diagnostic(format!(
                            "warning: rollup {} has no spare verifier and keeps the key; {remedy}",
                            chain.id
                        ));
                        continue;
                    }
                    operations.push(RegistryOperation::RevokeVerifier { chain: chain.id, node: key.id });
                    chain_ids.push(chain.id.to_string());
                }
                ensure!(!chain_ids.is_empty(), "no rollup can lose the verifier {}", key.id);
                println!("Rollups that lose a verifier: {}", chain_ids.join(" "));
            }
            Self::AddVerifier { key, rollups } => {
                let (ids, node) = (rollups.resolve_ids(registry)?, register_nodes(operations, &[key])[0]);
                for chain in registry.iter_future_chains().filter(|chain| ids.contains(&chain.id)) {
                    let (mut verifiers, threshold) = get_future_verifiers(registry, chain);
                    verifiers.push(node);
                    operations.push(RegistryOperation::SetVerifiers { chain: chain.id, verifiers, threshold });
                }
            }
            Self::Freeze(rollups) => {
                operations.extend(rollups.resolve_ids(registry)?.into_iter().map(RegistryOperation::FreezeChain));
            }
            Self::AbandonHistory(rollups) => {
                operations.extend(rollups.resolve_ids(registry)?.into_iter().map(RegistryOperation::AbandonHistory));
            }
            Self::Resume(rollups) => {
                operations.extend(rollups.resolve_ids(registry)?.into_iter().map(RegistryOperation::ResumeChain));
            }
            Self::ReplaceSequencer(Replacement { old, new }) => {
                let new = register_nodes(operations, &[new])[0];
                operations.push(RegistryOperation::ReplaceSequencer { old: old.id, new });
            }
            Self::Membership(operation) => operation.append_to(operations, genesis, registry)?,
            Self::SetFees(args) => args.append_to(operations, registry)?,
            Self::SetHistory(args) => {
                operations.retain(|operation| !matches!(operation, RegistryOperation::SetHistoryPolicy(_)));
                operations.push(RegistryOperation::SetHistoryPolicy(args.apply_to(registry.rules.history.clone())?));
            }
            Self::ActivateRules(args) => {
                operations.retain(|operation| !matches!(operation, RegistryOperation::ActivateRules(_)));
                operations.push(RegistryOperation::ActivateRules(args.to_activation(genesis, registry)));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    const ADDRESS: &str = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";

    #[derive(Parser)]
    struct Command {
        #[command(subcommand)]
        operation: Operation,
    }

    fn draft_operation(arguments: &str) -> anyhow::Result<RegistryOperation> {
        let command = Command::try_parse_from(format!("change {arguments}").split(' '))?;
        let mut operations = Vec::new();
        command.operation.append_to(&mut operations, &Parameters::default(), &Registry::default())?;
        Ok(operations.remove(0))
    }

    #[test]
    fn a_mistyped_or_unspendable_account_is_refused() {
        let add_rollup = format!("add-rollup --name a --chain-id 0x7 --verifiers {} --fee-account", NodeId::default());
        for command in ["add-asset --symbol A --name A --decimals 2 --supply 1 --issuer", &add_rollup] {
            let draft = |address: &str| draft_operation(&format!("{command} {address}"));
            assert_eq!(draft(ADDRESS).unwrap(), draft(&ADDRESS.to_lowercase()).unwrap());
            for (address, expected) in [
                (ADDRESS.replace("Aed", "Aee"), "checksum"),
                (Address::ZERO.to_string(), "nobody can spend"),
                (derive_asset_address(AssetIndex(9)).to_string(), "nobody can spend"),
            ] {
                let message = draft(&address).unwrap_err().to_string();
                assert!(message.contains(expected), "{message}");
            }
        }
    }

    #[test]
    fn a_supply_is_a_positive_amount_of_whole_units() {
        let draft = |supply| {
            draft_operation(&format!("add-asset --symbol A --name A --decimals 2 --issuer {ADDRESS} --supply {supply}"))
        };
        let RegistryOperation::AddAsset(asset) = draft("1,000,000.50").unwrap() else { panic!("expected an asset") };
        assert_eq!(asset.issued_amount, 100_000_050);
        assert!(draft("0").unwrap_err().to_string().contains("can never grow"));
        assert!(draft("0.001").unwrap_err().to_string().contains("2 decimals"));
    }
}
