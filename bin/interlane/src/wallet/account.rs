//! Chooses the signing key. A key is never an argument, because other users can list a process's arguments.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use interlane_client::{NetworkFile, Wallet, parse};
use interlane_primitives::Address;

const KEY_VARIABLE: &str = "INTERLANE_PRIVATE_KEY";

#[derive(clap::Args)]
pub struct AccountArgs {
    /// A file that holds the private key in hexadecimal [default: the variable INTERLANE_PRIVATE_KEY]
    #[arg(long, value_name = "FILE", conflicts_with = "account")]
    key_file: Option<PathBuf>,
    /// A devnet account [default: 0, if no key is given]
    #[arg(long, value_name = "INDEX")]
    account: Option<usize>,
}

impl AccountArgs {
    pub fn load_wallet(&self, network: &NetworkFile) -> Result<Wallet> {
        match (&self.key_file, self.account, std::env::var_os(KEY_VARIABLE)) {
            (Some(path), ..) => read_key_file(path).with_context(|| format!("cannot use key file {}", path.display())),
            (None, None, Some(text)) => {
                parse_key(&text.to_string_lossy()).with_context(|| format!("cannot use {KEY_VARIABLE}"))
            }
            (None, None, None) => {
                load_account(network, 0).with_context(|| format!("no key: pass --key-file or set {KEY_VARIABLE}"))
            }
            (None, Some(index), _) => load_account(network, index),
        }
    }
}

/// Parses an address, or the index of a devnet account.
pub fn resolve_address(text: &str, network: &NetworkFile) -> Result<Address> {
    match text.trim().parse() {
        Ok(index) if text.trim().len() < 40 => Ok(load_account(network, index)?.address()),
        _ => Ok(parse::parse_address(text)?),
    }
}

fn load_account(network: &NetworkFile, index: usize) -> Result<Wallet> {
    let count = network.accounts.len();
    let account = network
        .accounts
        .get(index)
        .with_context(|| format!("there is no account {index}: the network file has {count} accounts"))?;
    Ok(Wallet::from_private_key(account.private_key)?)
}

fn read_key_file(path: &Path) -> Result<Wallet> {
    let mode = path.metadata()?.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "its mode {mode:o} gives other users access; run chmod 600 on it");
    parse_key(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}'))
}

/// The error never quotes `text`.
fn parse_key(text: &str) -> Result<Wallet> {
    Ok(Wallet::from_private_key(parse::parse_hash(text).ok().context("expected 64 hexadecimal digits")?)?)
}
