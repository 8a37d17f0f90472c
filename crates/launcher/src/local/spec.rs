//! The shape of a network on one machine, and its topology.

use interlane_execution::abi::derive_asset_address;
use interlane_primitives::{
    Address, AssetIndex, AssetSpec, ChainId,
    limits::{MAX_ASSETS, MAX_CHAINS},
};
use interlane_rpc_types::Role;
use serde::{Deserialize, Serialize};

use crate::{
    NodeError, Settings,
    host::LOOPBACK_ADDRESS,
    topology::{Asset, Chain, FeeSettings, Host, LARGE_STORAGE_GROUP_SIZE, PORTS_PER_NODE, Topology},
};

/// The chain id of a local network's ledger. Rollup `r` has this id plus `r + 1`.
pub const LEDGER_CHAIN_ID: ChainId = ChainId(42_000);
/// Receives the gas fees of every local chain.
pub const FEE_ACCOUNT: Address = alloy_primitives::address!("0x000000000000000000000000000000000000fee0");
/// Lets a new verifier catch up before its key takes effect, which takes up to 39 s under the reference load.
const VERIFIER_CHANGE_DELAY_MS: u64 = 60_000;

/// A test network on loopback. Replica `i` of a role is in zone `i mod zone_count`, and operator `i` of rollup `r` is
/// in zone `(r + i) mod zone_count`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LocalSpec {
    /// The first of [`LocalSpec::count_ports`] ports. It is left free for the explorer.
    pub base_port: u16,
    pub block_time_ms: u64,
    pub finality_depth: u64,
    /// The longest round trip that is imposed between the zones.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub round_trip_ms: Option<u32>,
    pub zone_count: usize,
    pub validator_count: usize,
    /// With 0, the validators are the one storage group. That is the default for up to seven, and more get one group of seven.
    pub storage_count: Option<usize>,
    pub sequencer_count: usize,
    pub relayer_count: usize,
    pub operators_per_rollup: usize,
    pub verifiers_per_rollup: usize,
    /// The default is a majority.
    pub verifier_threshold: Option<u16>,
    /// The expected relative load of each rollup. Its length is the number of rollups.
    pub rollup_loads: Vec<f64>,
    /// Indexes of the rollups whose operators and verifiers serve no other rollup.
    pub dedicated_rollups: Vec<usize>,
    pub asset_count: usize,
    /// Whether the genesis names a key that may request reorgs and finality stalls.
    pub has_fault_key: bool,
    #[serde(skip_serializing_if = "FeeSettings::is_empty")]
    pub fees: FeeSettings,
    #[serde(skip)]
    pub settings: Settings,
}

impl Default for LocalSpec {
    fn default() -> Self {
        let Topology { block_time_ms, finality_depth, operators_per_rollup, verifiers_per_rollup, .. } =
            Topology::default();
        Self {
            base_port: 8500,
            block_time_ms,
            finality_depth,
            round_trip_ms: None,
            zone_count: 4,
            validator_count: 4,
            storage_count: None,
            sequencer_count: 3,
            relayer_count: 2,
            operators_per_rollup,
            verifiers_per_rollup,
            verifier_threshold: None,
            rollup_loads: vec![1.0; 3],
            dedicated_rollups: Vec::new(),
            asset_count: 2,
            has_fault_key: false,
            fees: FeeSettings::default(),
            settings: Settings::default(),
        }
    }
}

/// Returns asset `index` of a local network.
pub fn create_asset(index: usize) -> AssetSpec {
    let (symbol, name, decimals) = match index {
        0 => ("ETH".into(), "Ether".into(), 18),
        1 => ("USDC".into(), "Test USD Coin".into(), 6),
        _ => (format!("TOK{index}"), format!("Test token {index}"), 18),
    };
    let address = derive_asset_address(AssetIndex(index as u16));
    AssetSpec { symbol, name, decimals, address, ..AssetSpec::default() }
}

/// Returns chain `index` of a local network. Index 0 is the ledger.
pub fn create_chain(index: usize) -> Chain {
    let name = index.checked_sub(1).map_or_else(|| "base".into(), |rollup| format!("rollup-{rollup}"));
    Chain { name, chain_id: ChainId(LEDGER_CHAIN_ID.0 + index as u64), fee_account: FEE_ACCOUNT, ..Chain::default() }
}

impl LocalSpec {
    /// Returns the name and the replica number of each operator or verifier of `rollup`.
    fn list_replicas(&self, rollup: usize, role: Role) -> Vec<(String, usize)> {
        let suffix = if self.dedicated_rollups.contains(&rollup) { format!("-rollup-{rollup}") } else { String::new() };
        let operator_count = self.operators_per_rollup.next_multiple_of(self.zone_count.max(1));
        let numbers: Vec<_> = match role {
            Role::Operator => {
                (0..self.operators_per_rollup).map(|replica| (rollup + replica) % operator_count).collect()
            }
            _ => (0..self.verifiers_per_rollup).collect(),
        };
        numbers.into_iter().map(|number| (format!("{role}-{number}{suffix}"), number)).collect()
    }

    fn list_nodes(&self) -> Vec<(String, usize)> {
        let default_storage_count =
            if self.validator_count > LARGE_STORAGE_GROUP_SIZE { LARGE_STORAGE_GROUP_SIZE } else { 0 };
        let counts = [
            (Role::Base, self.validator_count),
            (Role::Storage, self.storage_count.unwrap_or(default_storage_count)),
            (Role::Sequencer, self.sequencer_count),
            (Role::Relayer, self.relayer_count),
        ];
        let mut nodes: Vec<_> = counts
            .into_iter()
            .flat_map(|(role, count)| (0..count).map(move |number| (format!("{role}-{number}"), number)))
            .collect();
        for role in [Role::Operator, Role::Verifier] {
            let replicas = (0..self.rollup_loads.len()).flat_map(|rollup| self.list_replicas(rollup, role));
            nodes.extend(std::collections::BTreeSet::from_iter(replicas));
        }
        nodes
    }

    /// Returns how many consecutive ports the network takes.
    pub fn count_ports(&self) -> usize {
        1 + self.list_nodes().len() * usize::from(PORTS_PER_NODE)
    }

    /// Returns the topology, with one host per zone, and without governors, a fault key or allocations.
    pub fn create_topology(&self) -> Result<Topology, NodeError> {
        let (rollup_count, port_count) = (self.rollup_loads.len(), self.count_ports());
        require!(
            (1..MAX_CHAINS).contains(&rollup_count),
            "the number of rollups is {rollup_count}, expected 1 to {}",
            MAX_CHAINS - 1
        );
        require!(
            (1..=MAX_ASSETS).contains(&self.asset_count),
            "asset_count is {}, expected 1 to {MAX_ASSETS}",
            self.asset_count
        );
        require!(self.zone_count > 0, "zone_count is 0, expected at least 1");
        let last_base_port = usize::from(u16::MAX).saturating_sub(port_count);
        require!(
            (1..=last_base_port).contains(&self.base_port.into()),
            "the base port is {}, expected 1 to {last_base_port}",
            self.base_port
        );

        let create_host =
            |zone| Host { name: format!("zone-{zone}"), address: LOOPBACK_ADDRESS.into(), ..Host::default() };
        let mut hosts: Vec<_> = (0..self.zone_count).map(create_host).collect();
        for (index, (name, number)) in (0..).zip(self.list_nodes()) {
            hosts[number % self.zone_count].nodes.insert(name, self.base_port + 1 + index * PORTS_PER_NODE);
        }
        let rollups = self.rollup_loads.iter().enumerate().map(|(rollup, &load)| {
            let list_names = |role| self.list_replicas(rollup, role).into_iter().map(|(name, _)| name).collect();
            let load = Some(load.max(f64::MIN_POSITIVE));
            Chain {
                load,
                operators: list_names(Role::Operator),
                verifiers: list_names(Role::Verifier),
                ..create_chain(rollup + 1)
            }
        });
        let verifier_change_delay = VERIFIER_CHANGE_DELAY_MS
            .div_ceil(self.block_time_ms.max(1))
            .max(self.finality_depth.saturating_add(1).saturating_mul(20));
        Ok(Topology {
            test_network: true,
            block_time_ms: self.block_time_ms,
            round_trip_ms: self.round_trip_ms,
            finality_depth: self.finality_depth,
            verifier_change_delay: Some(verifier_change_delay),
            operators_per_rollup: self.operators_per_rollup,
            verifiers_per_rollup: self.verifiers_per_rollup,
            verifier_threshold: self.verifier_threshold,
            fees: self.fees,
            settings: self.settings.clone(),
            assets: (0..self.asset_count)
                .map(create_asset)
                .map(|AssetSpec { symbol, name, decimals, .. }| Asset { symbol, name, decimals, issuer_keys: None })
                .collect(),
            ledger: create_chain(0),
            rollups: rollups.collect(),
            hosts,
            ..Topology::default()
        })
    }
}
