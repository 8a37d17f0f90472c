//! `interlane audit`.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anyhow::Context;
use interlane_audit::{AuditError, AuditReport, AuditedHeight, Auditor, MessageCounts};
use interlane_client::text::escape_text;
use interlane_launcher::{HostDirectory, create_allocation_loader};
use interlane_rpc_types::NetworkFile;
use interlane_runtime::Runtime;
use serde_json::json;

use crate::network_path::NetworkPath;
use crate::output::print_json;

#[derive(clap::Args, Default)]
pub struct Args {
    #[command(flatten)]
    network: NetworkPath,
    /// The directory of the genesis allocation files [default: allocations, beside the network file]
    #[arg(long = "allocation-dir", value_name = "DIR")]
    allocation_directory: Option<PathBuf>,
    /// Also fail if any sent message has not reached its final outcome
    #[arg(long)]
    require_resolved: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    /// Returns the default options for the network file at `network_path`.
    pub fn new(network_path: &Path) -> Self {
        Self { network: NetworkPath { path: network_path.into() }, ..Self::default() }
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let file = args.network.read_file()?;
    let allocation_directory = match args.allocation_directory {
        Some(directory) => directory,
        None => HostDirectory::new(&args.network.path.canonicalize()?.with_file_name(""))?.get_allocation_directory(),
    };
    match audit_network(&file, allocation_directory, args.require_resolved).await {
        Ok(report) if args.json => print_json(&json!({ "status": "passed", "report": report }))?,
        Ok(report) => print_report(&report),
        Err(AuditError::Violation(violation)) => {
            if args.json {
                print_json(&json!({ "status": "failed", "violation": violation }))?;
            }
            return Err(violation.into());
        }
        Err(error) => return Err(error).context("the audit could not finish"),
    }
    Ok(())
}

async fn audit_network(
    file: &NetworkFile,
    allocation_directory: PathBuf,
    require_resolved: bool,
) -> Result<AuditReport, AuditError> {
    let network = interlane_launcher::create_endpoint(&Runtime::without_storage(), file, None);
    let auditor = Auditor::new(&network, &file.genesis, create_allocation_loader(allocation_directory)).await?;
    let (target_height, is_interactive) = (auditor.fetch_finalized_height().await?, std::io::stderr().is_terminal());
    let show_progress = |text: &str| {
        if is_interactive {
            eprint!("\r\x1b[K{text}");
        }
    };
    let observe = |audited: AuditedHeight| {
        show_progress(&format!("Base height {} of {target_height}", audited.base.header.height))
    };
    let result = auditor.advance_to(target_height, observe).await;
    show_progress("");
    let auditor = result?;
    if require_resolved {
        auditor.replayer().checker().check_resolved()?;
    }
    Ok(auditor.replayer().compute_report()?)
}

fn print_report(report: &AuditReport) {
    let AuditReport { finalized_height, chain_count, block_count, transaction_count, .. } = report;
    let MessageCounts { sent, executed, returned, refunded, open } = report.messages;
    println!("P1 to P5 hold at every finalized height up to {finalized_height}.");
    println!("Re-executed {transaction_count} transactions in {block_count} blocks of {chain_count} chains.");
    println!("Messages: {sent} sent, {executed} executed, {returned} returned, {refunded} refunded, {open} open.");
    println!("Supply, in each asset's smallest unit:");
    for asset in &report.assets {
        println!(
            "  {}: {} on rollups + {} in escrow = {} deposited - {} withdrawn",
            escape_text(&asset.symbol),
            asset.rollup_balances,
            asset.escrow,
            asset.deposits,
            asset.withdrawals
        );
    }
}
