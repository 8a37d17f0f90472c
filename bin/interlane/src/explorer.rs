//! `interlane explorer`.

use std::path::PathBuf;

use anyhow::Context;
use interlane_api::NetworkFile;
use tokio::net::TcpListener;

#[derive(clap::Args)]
pub struct Args {
    /// The network's `network.json`
    #[arg(long, value_name = "FILE", env = "INTERLANE_NETWORK")]
    network: PathBuf,
    /// The address to serve the page on
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8400")]
    listen: String,
}

pub async fn bind_listener(address: &str) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot serve the explorer on {address}"))
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (network, listener) = (NetworkFile::read(&args.network)?, bind_listener(&args.listen).await?);
    println!("The explorer is at http://{}", listener.local_addr()?);
    Ok(interlane_explorer::serve(listener, network).await?)
}
