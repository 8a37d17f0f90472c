//! The option `--network`.

use std::convert::Infallible;
use std::path::{Path, PathBuf};

use interlane_rpc_types::{NetworkFile, NetworkFileError};

#[derive(clap::Args, Default)]
pub struct NetworkPath {
    /// The network's network.json, or the directory that holds it
    #[arg(long = "network", value_name = "FILE", env = "INTERLANE_NETWORK", value_parser = resolve_path)]
    pub path: PathBuf,
}

impl NetworkPath {
    pub fn read_file(&self) -> Result<NetworkFile, NetworkFileError> {
        NetworkFile::read(&self.path)
    }
}

pub fn resolve_path(text: &str) -> Result<PathBuf, Infallible> {
    let path = Path::new(text);
    Ok(if path.is_dir() { path.join("network.json") } else { path.into() })
}
