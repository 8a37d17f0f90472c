//! `interlane plan`.

use std::path::PathBuf;

use anyhow::ensure;
use interlane_client::text::escape_text;
use interlane_launcher::planner::{Inventory, RegionLoss, plan_topology};
use interlane_launcher::topology::Topology;

use crate::output::print_text;

#[derive(clap::Args)]
pub struct Args {
    /// CSV with the columns member, address, region and cores, and optionally host
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// CSV with the columns rollup, chain id and load (peak tx/s), and optionally member and fee account
    #[arg(long, value_name = "FILE")]
    rollups: PathBuf,
    /// CSV with the columns from, to and round trip ms, for each pair of regions
    #[arg(long, value_name = "FILE")]
    round_trips: Option<PathBuf>,
    /// A topology with the ledger, the assets, the governors and any parameters. Its hosts are replaced
    #[arg(long, value_name = "FILE")]
    template: PathBuf,
    /// Receives the topology for `interlane keygen` and `interlane genesis`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Accept that the loss of a region halts the network, as it must with fewer than four regions
    #[arg(long)]
    allow_region_halt: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let inventory = Inventory::read(&args.hosts, &args.rollups, args.round_trips.as_deref())?;
    let region_loss = if args.allow_region_halt { RegionLoss::MayHalt } else { RegionLoss::Tolerated };
    let plan = plan_topology(&Topology::read(&args.template)?, &inventory, region_loss)?;
    ensure!(
        !args.output.exists(),
        "{} exists; a running network may depend on it, so it is not replaced",
        args.output.display()
    );
    plan.write(&args.template, &args.output)?;
    plan.describe(&inventory)?.iter().try_for_each(|line| print_text(&escape_text(line)))?;
    Ok(print_text(&format!("Wrote {}", args.output.display()))?)
}
