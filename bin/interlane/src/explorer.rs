//! `interlane explorer`.

use anyhow::Context;
use interlane_health::HealthProber;
use interlane_launcher::create_endpoint;
use interlane_rpc_types::NetworkFile;
use interlane_runtime::Runtime;
use tokio::net::TcpListener;

use crate::network_path::NetworkPath;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkPath,
    /// The address to serve the page on
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8400")]
    listen: String,
}

pub async fn bind_listener(address: &str) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot serve the explorer on {address}"))
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (network, listener) = (args.network.read_file()?, bind_listener(&args.listen).await?);
    println!("The explorer is at http://{}", listener.local_addr()?);
    serve_network(listener, network).await
}

pub async fn serve_network(listener: TcpListener, network: NetworkFile) -> anyhow::Result<()> {
    let prober = HealthProber::new(&create_endpoint(&Runtime::without_storage(), &network, None), &network.genesis)?;
    Ok(interlane_explorer::serve(listener, network, prober).await?)
}
