//! The shape and the initial state of a workload's network.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use interlane_execution::{AccountGroup, Allocation};
use interlane_launcher::local::LocalSpec;
use interlane_launcher::{AllocationFile, HostDirectory, NodeError, Settings};
use interlane_primitives::{Amount, AssetIndex, ChainIndex};
use rayon::prelude::*;

use crate::contract::{CONTRACTS_PER_ROLLUP, get_contract_address, load_bytecode};
use crate::wallets::{FEE_ALLOWANCE, Wallets};
use crate::workload::{Protocol, Workload};

/// Returns the workload's network, with the replica counts raised to what tolerates one faulty replica.
pub fn derive_spec(workload: &Workload) -> LocalSpec {
    let topology = &workload.topology;
    LocalSpec {
        block_time_ms: workload.base_layer.block_time_ms,
        finality_depth: workload.base_layer.finality_depth,
        round_trip_ms: workload.network.rtt_ms.iter().flatten().map(|&rtt_ms| rtt_ms as u32).max().filter(|&ms| ms > 0),
        zone_count: topology.zones,
        validator_count: topology.base_nodes.max(4),
        storage_count: topology.storage_nodes,
        sequencer_count: topology.sequencers.max(3),
        relayer_count: topology.relayers.max(1),
        operators_per_rollup: topology.operators_per_rollup.max(1),
        verifiers_per_rollup: topology.verifiers_per_rollup.max(3),
        verifier_threshold: topology.verifier_threshold,
        rollup_loads: workload.rollups.list_shares(),
        dedicated_rollups: topology.dedicated_rollups.iter().copied().map(usize::from).collect(),
        asset_count: workload.assets.count.into(),
        fees: workload.fees,
        has_fault_key: true,
        ..LocalSpec::default()
    }
}

/// Returns `settings` with what `workload` needs of every node.
pub fn adapt_settings(workload: &Workload, mut settings: Settings) -> Settings {
    if let Some(limit_mib) = workload.hardware.state_memory_mib {
        settings.rollup.state_memory_bytes = Some(limit_mib << 20);
    }
    // Batches come from few addresses, so their polls would exceed the limit of one client.
    if workload.client.poll_interval_ms > 0 && workload.client.protocol == Protocol::Batch {
        settings.rpc.max_queries_per_second = NonZeroU32::new(1_000_000).expect("the rate is not 0");
    }
    settings
}

/// Returns the funded wallets of `chain` and, on a rollup, the contracts.
pub fn build_allocation(workload: &Workload, wallets: &Wallets, chain: ChainIndex) -> Allocation {
    let balance = Amount::from(workload.wallets.initial_balance);
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for (wallet_index, &address) in (0..).zip(wallets.list_addresses(chain)) {
        holders.entry(wallets.layout.get_token(chain, wallet_index)).or_default().push(address);
    }
    let fund_holders = |(token, addresses)| {
        AccountGroup::new(addresses, vec![(AssetIndex::NATIVE, balance + FEE_ALLOWANCE), (token, balance)])
    };
    let contracts = (chain != ChainIndex::LEDGER).then(|| AccountGroup {
        addresses: (0..CONTRACTS_PER_ROLLUP).map(get_contract_address).collect(),
        code: load_bytecode(),
        ..AccountGroup::default()
    });
    let markets = workload.swaps.filter(|_| chain != ChainIndex::LEDGER);
    let swap_contracts = markets.into_iter().flat_map(|markets| markets.build_contracts(wallets.list_addresses(chain)));
    Allocation::new(holders.into_iter().map(fund_holders).chain(contracts).chain(swap_contracts).collect())
}

/// Computes the genesis of every chain, and writes its allocation file to `directory`.
pub fn write_allocations(
    workload: &Workload,
    wallets: &Wallets,
    directory: &HostDirectory,
) -> Result<Vec<AllocationFile>, NodeError> {
    let chains = (0..=workload.rollups.count).into_par_iter().map(ChainIndex);
    chains
        .map(|chain| {
            AllocationFile::write(&directory.get_allocation_directory(), &build_allocation(workload, wallets, chain))
        })
        .collect()
}
