//! `interlane audit`.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow};
use interlane_archive::Location;
use interlane_audit::{
    AssetSupply, AuditConfig, AuditError, AuditReport, AuditStart, AuditedHeight, Auditor, MessageCounts,
};
use interlane_client::text::escape_text;
use interlane_launcher::{HostDirectory, ProcessSettings, create_allocation_loader, logging, monitoring};
use interlane_runtime::{ExitRequest, Runtime, RuntimeConfig};
use serde_json::json;

use crate::network_path::NetworkPath;
use crate::output::print_json;

/// The audit's files in `--data-dir`. They have their own directory, so that a node's files are never taken for them.
const DATA_DIRECTORY: &str = "audit-data";

#[derive(clap::Args, Default)]
pub struct Args {
    #[command(flatten)]
    network: NetworkPath,
    /// The directory of the genesis allocation files [default: allocations, beside the network file]
    #[arg(long = "allocation-dir", value_name = "DIR")]
    allocation_directory: Option<PathBuf>,
    /// Read the history from this archive: a directory, or s3://BUCKET/PREFIX. Repeat it for several
    #[arg(long = "archive", value_name = "LOCATION", value_parser = Location::parse_argument)]
    archives: Vec<Location>,
    /// Read only the archive, up to its end, and ask no node
    #[arg(long, requires = "archives")]
    offline: bool,
    /// Start a new audit at the genesis, even below the floor [default: the archive's start, or else the floor]
    #[arg(long, conflicts_with = "from_snapshots")]
    from_genesis: bool,
    /// Start a new audit at the network's oldest snapshots, even if the validators have every block
    #[arg(long, conflicts_with = "offline")]
    from_snapshots: bool,
    /// Keep the audit's state here. The same directory resumes it [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Memory for the chains' states [default: a quarter of the machine's]
    #[arg(long, value_name = "BYTES")]
    state_memory_bytes: Option<usize>,
    /// Continue with every newly finalized block, until a violation or a signal
    #[arg(long)]
    follow: bool,
    /// Serve /metrics and /ready here. After a violation the audit then keeps running, to report it
    #[arg(long, value_name = "HOST:PORT", requires = "follow")]
    metrics_address: Option<String>,
    /// Also fail if any sent message has not reached its final outcome
    #[arg(long, conflicts_with = "follow")]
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
    let temporary_directory;
    let directory = match &args.data_dir {
        Some(directory) => directory.join(DATA_DIRECTORY),
        None => {
            temporary_directory = tempfile::Builder::new().prefix("interlane-audit-").tempdir();
            temporary_directory.as_ref().map_err(|error| anyhow!("{error}; set --data-dir"))?.path().into()
        }
    };
    let runtime = Runtime::new(RuntimeConfig { data_directory: directory.clone(), key_directory: directory.clone() })?;
    let termination = interlane_launcher::listen_for_termination()?;
    tokio::select! {
        result = run_audit(&args, &runtime) => result,
        () = termination => if args.follow { Ok(()) } else { Err(anyhow!("the audit was interrupted")) },
        request = runtime.wait_for_exit_request() => Err(match request {
            ExitRequest::Error(message) => anyhow!(message),
            ExitRequest::Restart => anyhow!("cannot read the states in {}; check the disk", directory.display()),
        }),
    }
}

async fn run_audit(args: &Args, runtime: &Runtime) -> anyhow::Result<()> {
    let file = args.network.read_file()?;
    let allocation_directory = match args.allocation_directory.clone() {
        Some(directory) => directory,
        None => HostDirectory::new(&args.network.path.canonicalize()?.with_file_name(""))?.get_allocation_directory(),
    };
    let network = interlane_launcher::create_endpoint(runtime, &file, None);
    let violation_text = Arc::new(OnceLock::<String>::new());
    if args.follow || !args.archives.is_empty() {
        logging::initialize_logging(&ProcessSettings {
            log_filter: "error,interlane=info".into(),
            ..Default::default()
        })?;
    }
    if let Some(address) = &args.metrics_address {
        let violation_text = violation_text.clone();
        let get_readiness = move || violation_text.get().cloned().map_or(Ok(()), Err);
        monitoring::start_server(address, network.clone(), None, get_readiness, String::new).await?;
    }
    let config = AuditConfig {
        archives: args.archives.clone(),
        is_offline: args.offline,
        start: match (args.from_genesis, args.from_snapshots) {
            (true, _) => AuditStart::Genesis,
            (_, true) => AuditStart::Snapshots,
            _ => AuditStart::Oldest,
        },
        state_memory_bytes: Some(args.state_memory_bytes.unwrap_or(*interlane_rollup::DEFAULT_STATE_MEMORY_BYTES)),
        retries_forever: args.follow,
    };
    let audit = async {
        let auditor =
            Auditor::open(&network, &file.genesis, create_allocation_loader(allocation_directory), config).await?;
        if args.follow { Err(auditor.follow_network().await) } else { audit_once(auditor, args).await }
    };
    match audit.await {
        Ok(report) if args.json => print_json(&json!({ "status": "passed", "report": report }))?,
        Ok(report) => print_report(&report),
        Err(AuditError::Violation(violation)) => {
            if args.json {
                print_json(&json!({ "status": "failed", "violation": violation }))?;
            }
            if args.metrics_address.is_some() {
                tracing::error!("{}", escape_text(violation_text.get_or_init(|| violation.to_string())));
                std::future::pending::<()>().await;
            }
            return Err(violation.into());
        }
        Err(AuditError::Source(error)) if error.is_pruned() => {
            return Err(error).context("the audit needs --archive, or a new start with --from-snapshots");
        }
        Err(error) => return Err(error).context("the audit could not finish"),
    }
    Ok(())
}

async fn audit_once(auditor: Auditor, args: &Args) -> Result<AuditReport, AuditError> {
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
    let mut auditor = result?;
    if args.data_dir.is_some() {
        auditor.store_progress().await?;
    }
    if args.require_resolved {
        auditor.replayer().checker().check_resolved()?;
    }
    Ok(auditor.replayer().compute_report()?)
}

fn print_report(report: &AuditReport) {
    let AuditReport { finalized_height, chain_count, block_count, transaction_count, .. } = report;
    let MessageCounts { sent, executed, returned, refunded, open } = report.messages;
    match report.start_height {
        0 => println!("P1 to P5 hold at every finalized height up to {finalized_height}."),
        start_height => {
            println!("P1 to P5 hold at every finalized height from {start_height} up to {finalized_height}.");
            println!("The earlier history is not audited, but the supply adds up at height {start_height}.");
        }
    }
    for chain in &report.abandoned_chains {
        println!(
            "Chain {chain} and its channels are not audited: its history is abandoned. Its funds count as escrow."
        );
    }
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
        let AssetSupply { issued, minted, burned, .. } = *asset;
        if minted > 0 || burned > 0 {
            println!("    {} in total = {issued} issued + {minted} minted - {burned} burned", asset.compute_total());
        }
    }
}
