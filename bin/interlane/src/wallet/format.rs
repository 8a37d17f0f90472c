//! Text for people.

use std::time::{Duration, UNIX_EPOCH};

use interlane_client::NetworkFile;
use interlane_client::parse::format_amount;
use interlane_primitives::{Amount, AssetSpec, ChainId};

/// The first instant that RFC 3339 cannot express.
const YEAR_10000_MS: u64 = 253_402_300_800_000;

pub fn get_chain_name(network: &NetworkFile, chain: ChainId) -> String {
    network.find_chain(chain).map_or_else(|| chain.to_string(), |entry| entry.name.clone())
}

pub fn format_quantity(amount: Amount, asset: &AssetSpec) -> String {
    format!("{} {}", format_amount(amount, asset.decimals), asset.symbol)
}

pub fn format_time(timestamp_ms: u64) -> String {
    if timestamp_ms >= YEAR_10000_MS {
        return format!("{timestamp_ms} ms after 1970");
    }
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(timestamp_ms)).to_string()
}

/// Aligns `rows` in columns. Control characters, which a contract's revert reason can hold, become spaces.
pub fn format_table<const N: usize>(rows: &[[String; N]]) -> String {
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells =
            row.iter().zip(widths).map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.chars().count()));
        cells.collect::<String>().trim_end().replace(char::is_control, " ") + "\n"
    };
    rows.iter().map(format_row).collect()
}
