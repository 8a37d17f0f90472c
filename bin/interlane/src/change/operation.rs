//! The operations that can be drafted, as the command line takes them.

use std::str::FromStr;

use anyhow::{Context, ensure};
use interlane_execution::{Allocation, abi::derive_asset_address};
use interlane_primitives::{
    Address, Amount, AssetIndex, AssetSpec, ChainId, ChainSpec, NodeId, Registry, RegistryOperation,
};

const BATCHER_COUNT: usize = 3;

/// A public key, followed by `@host:port` if the registry does not have the node at that address.
#[derive(Clone)]
pub struct NodeArgument {
    id: NodeId,
    address: Option<String>,
}

impl FromStr for NodeArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (id, address) =
            text.split_once('@').map_or((text, None), |(id, address)| (id, Some(address.trim().to_owned())));
        Ok(Self { id: NodeId(id.trim().parse().context("expected a public key of 64 hexadecimal digits")?), address })
    }
}

#[derive(clap::Subcommand)]
pub enum Operation {
    /// Add an empty rollup
    AddRollup {
        /// The rollup's name
        #[arg(long)]
        name: String,
        /// Its EIP-155 chain id
        #[arg(long)]
        chain_id: u64,
        /// Receives its gas fees
        #[arg(long, value_name = "ADDRESS")]
        fee_account: Address,
        /// Its operators
        #[arg(long, value_name = "KEY[@HOST:PORT]", num_args = 1..)]
        operators: Vec<NodeArgument>,
        #[command(flatten)]
        verifiers: VerifierSet,
    },
    /// Add an asset, and credit its whole supply to the issuer on the base ledger
    AddAsset {
        /// The asset's ERC-20 symbol
        #[arg(long)]
        symbol: String,
        /// Its ERC-20 name
        #[arg(long)]
        name: String,
        /// Its ERC-20 decimals
        #[arg(long)]
        decimals: u8,
        /// Receives the supply
        #[arg(long, value_name = "ADDRESS")]
        issuer: Address,
        /// The supply in whole units
        #[arg(long)]
        supply: Amount,
    },
    /// Move a node to another address
    MoveNode {
        /// The node and its new address
        #[arg(value_name = "KEY@HOST:PORT")]
        node: NodeArgument,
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
    /// Replace a rollup's verifiers, after the delay that lets users withdraw
    SetVerifiers {
        /// The rollup's name or chain id
        #[arg(long)]
        rollup: String,
        #[command(flatten)]
        verifiers: VerifierSet,
    },
    /// Replace one verifier's key on all of its rollups, after the delay that lets users withdraw
    ReplaceVerifier(Replacement),
    /// Replace a sequencer's key
    ReplaceSequencer(Replacement),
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
pub struct Replacement {
    /// The key to retire
    #[arg(long, value_name = "KEY")]
    old: NodeArgument,
    /// The key that takes over
    #[arg(long, value_name = "KEY[@HOST:PORT]")]
    new: NodeArgument,
}

/// Returns the ids of `nodes`, and appends an operation for each address among them.
fn register_nodes(operations: &mut Vec<RegistryOperation>, nodes: &[NodeArgument]) -> Vec<NodeId> {
    let set_address =
        |node: &NodeArgument| Some(RegistryOperation::SetAddress { node: node.id, address: node.address.clone()? });
    operations.extend(nodes.iter().filter_map(set_address));
    nodes.iter().map(|node| node.id).collect()
}

fn find_rollup(registry: &Registry, name: &str) -> anyhow::Result<ChainId> {
    let mut rollups = registry.chains.iter().skip(1);
    let rollup =
        rollups.find(|chain| chain.name.eq_ignore_ascii_case(name.trim()) || name.trim().parse() == Ok(chain.id.0));
    Ok(rollup.with_context(|| format!("the registry has no rollup {name:?}"))?.id)
}

/// Returns the verifiers and the threshold that `chain` has once every scheduled and `drafted` operation is in effect.
fn get_future_verifiers(registry: &Registry, drafted: &[RegistryOperation], chain: &ChainSpec) -> (Vec<NodeId>, u16) {
    let operations = registry.scheduled.iter().map(|(_, operation)| operation).chain(drafted);
    let latest = operations.rev().find_map(|operation| match operation {
        RegistryOperation::SetVerifiers { chain: id, verifiers, threshold } if *id == chain.id => {
            Some((verifiers.clone(), *threshold))
        }
        _ => None,
    });
    latest.unwrap_or_else(|| (chain.verifiers.clone(), chain.threshold))
}

impl Operation {
    /// Appends the registry operations that carry out `self` to the drafted `operations`.
    pub fn append_to(self, operations: &mut Vec<RegistryOperation>, registry: &Registry) -> anyhow::Result<()> {
        match self {
            Self::AddRollup { name, chain_id, fee_account, operators, verifiers } => {
                // The registry has no load figures, so new rollups take batchers and storage groups in turn.
                let (turn, sequencer_count) = (registry.chains.len() + operations.len(), registry.sequencers.len());
                let spec = ChainSpec {
                    id: ChainId(chain_id),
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
            Self::AddAsset { symbol, name, decimals, issuer, supply } => {
                let drafted_count =
                    operations.iter().filter(|operation| matches!(operation, RegistryOperation::AddAsset(_))).count();
                let address = derive_asset_address(AssetIndex((registry.assets.len() + drafted_count) as u16));
                let issued_amount = Amount::checked_pow(10, decimals.into()).and_then(|unit| unit.checked_mul(supply));
                let issued_amount = issued_amount
                    .with_context(|| format!("a supply of {supply} with {decimals} decimals does not fit 128 bits"))?;
                operations.push(RegistryOperation::AddAsset(AssetSpec {
                    symbol,
                    name,
                    decimals,
                    address,
                    issuer,
                    issued_amount,
                }));
            }
            Self::MoveNode { node } => {
                ensure!(node.address.is_some(), "expected the new address after the key: {}@HOST:PORT", node.id);
                register_nodes(operations, &[node]);
            }
            Self::SetOperators { rollup, operators } => {
                let operators = register_nodes(operations, &operators);
                operations.push(RegistryOperation::SetOperators { chain: find_rollup(registry, &rollup)?, operators });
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
                for chain in &registry.chains[1..] {
                    let (mut verifiers, threshold) = get_future_verifiers(registry, operations, chain);
                    if let Some(verifier) = verifiers.iter_mut().find(|verifier| **verifier == old.id) {
                        *verifier = new_id;
                        operations.push(RegistryOperation::SetVerifiers { chain: chain.id, verifiers, threshold });
                    }
                }
                ensure!(operations.len() > operation_count, "{} verifies no rollup", old.id);
            }
            Self::ReplaceSequencer(Replacement { old, new }) => {
                let new = register_nodes(operations, &[new])[0];
                operations.push(RegistryOperation::ReplaceSequencer { old: old.id, new });
            }
        }
        Ok(())
    }
}
