//! `interlane explorer`.

use anyhow::Context;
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
    Ok(interlane_explorer::serve(listener, network).await?)
}
