//! `prepare` and `allocate`: the files of a workload's network on several machines.

use std::path::PathBuf;

use anyhow::{Context, Result};
use interlane_launcher::topology::{Chain, Topology};
use interlane_launcher::{HostDirectory, PublicKeys, assemble_network, files, get_allocation_path};
use interlane_primitives::{ChainIndex, Hashable};
use rayon::prelude::*;

use super::WorkloadArguments;
use crate::clock::read_unix_time_ms;
use crate::cluster::genesis::{adapt_settings, build_allocation, derive_spec, write_allocations};
use crate::wallets::Wallets;

/// The arguments of `allocate`.
#[derive(clap::Args)]
pub struct AllocateArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// The directory of a host's files.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

/// The arguments of `prepare`.
#[derive(clap::Args)]
pub struct PrepareArguments {
    #[command(flatten)]
    common: AllocateArguments,
    /// A topology with the hosts, and any governors and `[history]`. The workload supplies the chains, the assets and the block time.
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
}

/// Writes the allocation files, which is faster than copying them to each host.
pub fn allocate_wallets(arguments: AllocateArguments) -> Result<()> {
    let workload = arguments.workload.load_workload()?;
    let wallets = Wallets::derive(&workload);
    let directory = HostDirectory::new(&arguments.data_dir)?.get_allocation_directory();
    std::fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    (0..=workload.rollups.count).into_par_iter().try_for_each(|index| {
        let allocation = build_allocation(&workload, &wallets, ChainIndex(index));
        let path = get_allocation_path(&directory, allocation.compute_hash());
        std::fs::write(&path, allocation.encode()).with_context(|| format!("cannot write {}", path.display()))
    })
}

/// Writes `topology.toml`, `network.json`, the allocations and the keys of every host of a test network.
pub fn prepare_network(arguments: PrepareArguments) -> Result<()> {
    let workload = arguments.common.workload.load_workload()?;
    let directory = HostDirectory::new(&arguments.common.data_dir)?;
    let Topology {
        hosts,
        settings,
        governors,
        governor_threshold,
        leaders,
        storage_groups,
        term_length,
        history,
        rollups: placed_rollups,
        ..
    } = Topology::read(&arguments.topology)?;
    let settings = adapt_settings(&workload, settings);
    let mut topology = Topology {
        hosts,
        settings,
        governors,
        governor_threshold,
        leaders,
        storage_groups,
        term_length,
        history,
        ..derive_spec(&workload).create_topology()?
    };
    for rollup in &mut topology.rollups {
        let placed_rollup = placed_rollups.iter().find(|placed| placed.name == rollup.name);
        Chain {
            operators: rollup.operators,
            verifiers: rollup.verifiers,
            batchers: rollup.batchers,
            storage_group: rollup.storage_group,
            ..
        } = placed_rollup.cloned().unwrap_or_default();
    }
    topology.compute_placement()?;
    let mut public_keys = PublicKeys::new();
    for host in &topology.hosts {
        public_keys.extend(directory.generate_keys(&topology, &host.name)?);
    }

    let allocations = write_allocations(&workload, &Wallets::derive(&workload), &directory)?;
    let chain_geneses = allocations.into_iter().map(|allocation| allocation.genesis).collect();
    let network_path = directory.path().join("network.json");
    assemble_network(&topology, &public_keys, chain_geneses, read_unix_time_ms())?.write(&network_path)?;
    files::write_toml(&directory.path().join("topology.toml"), &topology)?;
    println!("wrote {}", network_path.display());
    Ok(())
}
