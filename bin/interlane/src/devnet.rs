//! `interlane devnet`.

use std::{io::Write, path::PathBuf, pin::pin};

use futures::{TryFutureExt, future::join_all};
use interlane_client::parse::parse_count;
use interlane_launcher::topology::FeeSettings;
use interlane_launcher::{
    NodeProcess, files, listen_for_termination,
    local::{Devnet, LocalSpec},
};

#[derive(clap::Args)]
pub struct Args {
    /// Holds the network's keys, data and logs. The same directory resumes the same network, with the same options
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Number of rollups [default: 3]
    #[arg(long, value_name = "N")]
    rollups: Option<u16>,
    /// First of the loopback ports that the nodes take [default: 8500]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Interval between base blocks [default: 50]
    #[arg(long, value_name = "MS")]
    block_time_ms: Option<u64>,
    /// A base block is finalized once this many blocks follow it [default: 4]
    #[arg(long, value_name = "N")]
    finality_depth: Option<u64>,
    /// The base fee without congestion [default: 1]
    #[arg(long, value_name = "WEI", value_parser = parse_count)]
    min_base_fee: Option<u64>,
    /// The load above which a chain's base fee rises [default: 1,000,000,000]
    #[arg(long, value_name = "GAS", value_parser = parse_count)]
    target_gas_per_second: Option<u64>,
    /// TOML settings for every node
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let previous = Devnet::read_spec(&args.data_dir)?.unwrap_or_default();
    let spec = LocalSpec {
        rollup_loads: args.rollups.map_or(previous.rollup_loads, |count| vec![1.0; count.into()]),
        base_port: args.base_port.unwrap_or(previous.base_port),
        block_time_ms: args.block_time_ms.unwrap_or(previous.block_time_ms),
        finality_depth: args.finality_depth.unwrap_or(previous.finality_depth),
        fees: FeeSettings {
            min_base_fee: args.min_base_fee.or(previous.fees.min_base_fee),
            target_gas_per_second: args.target_gas_per_second.or(previous.fees.target_gas_per_second),
            ..previous.fees
        },
        settings: args.settings.map(|path| files::read_toml(&path)).transpose()?.unwrap_or_default(),
        ..previous
    };
    let (executable, mut termination) = (std::env::current_exe()?, pin!(listen_for_termination()?));
    let explorer_address = format!("127.0.0.1:{}", spec.base_port);
    let explorer_listener = crate::explorer::bind_listener(&explorer_address).await;
    let explorer_url = explorer_listener.is_ok().then(|| format!("http://{explorer_address}"));
    let devnet = Devnet::start_until(&executable, &args.data_dir, &spec, explorer_url, &mut termination).await?;
    let Some(mut devnet) = devnet else { return Ok(()) };
    let network_file = devnet.network_file.clone();
    let explorer = async { crate::explorer::serve_network(explorer_listener?, network_file).await };
    tokio::spawn(explorer.map_err(|error| writeln!(std::io::stderr(), "warning: {error:#}")));
    // The network keeps running if nothing reads the output.
    print_summary(&devnet).ok();
    let report_exits = async {
        join_all(devnet.processes.iter_mut().map(report_exit)).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = termination => {}
        () = report_exits => {}
    }
    devnet.stop().await;
    Ok(())
}

async fn report_exit(process: &mut NodeProcess) -> std::io::Result<()> {
    let status = process.wait_for_exit().await?;
    let (name, log_path) = (&process.node.name, process.node.log_path.display());
    writeln!(std::io::stderr(), "{name} stopped ({status}) and is not restarted. Its log is {log_path}")
}

fn print_summary(devnet: &Devnet) -> std::io::Result<()> {
    const MAX_LISTED_CHAINS: usize = 9;
    let (file, mut output) = (&devnet.network_file, std::io::stdout().lock());
    writeln!(
        output,
        "The devnet is ready: {} rollups, {} processes. Ctrl-C stops it.\n",
        file.rollups.len(),
        file.nodes.len()
    )?;
    for chain in file.iter_chains().take(MAX_LISTED_CHAINS) {
        writeln!(output, "  {:<13} {}  (chain id {})", chain.name, chain.rpc_urls[0], chain.chain_id)?;
    }
    writeln!(output, "\n  Network file  {}", devnet.get_network_path().display())?;
    if let Some(url) = &file.explorer_url {
        writeln!(output, "  Explorer      {url}")?;
    }
    let (account, account_count) = (&file.accounts[0], file.accounts.len());
    writeln!(output, "  Account       {}  (first of {account_count} funded accounts)", account.address)?;
    writeln!(output, "  Private key   {}  (public: for tests only)", account.private_key)
}
