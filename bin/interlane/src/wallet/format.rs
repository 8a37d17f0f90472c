//! Text for people.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use interlane_client::parse::format_amount;
use interlane_client::text::escape_text;
use interlane_client::{ClientError, NetworkFile};
use interlane_primitives::{Amount, AssetSpec, ChainId};

use crate::output::print_diagnostic;

/// The first instant that RFC 3339 cannot express.
const YEAR_10000_MS: u64 = 253_402_300_800_000;

pub fn get_chain_name(network: &NetworkFile, chain: ChainId) -> String {
    network.find_chain(chain).map_or_else(|| chain.to_string(), |entry| escape_text(&entry.name))
}

pub fn format_quantity(amount: Amount, asset: &AssetSpec) -> String {
    format!("{} {}", format_amount(amount, asset.decimals), escape_text(&asset.symbol))
}

pub fn format_time(timestamp_ms: u64) -> String {
    if timestamp_ms >= YEAR_10000_MS {
        return format!("{timestamp_ms} ms after 1970");
    }
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(timestamp_ms)).to_string()
}

/// Aligns `rows` in columns, and escapes their cells.
pub fn format_table<const N: usize>(rows: &[[String; N]]) -> String {
    let rows = Vec::from_iter(rows.iter().map(|row| row.each_ref().map(|cell| escape_text(cell))));
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells =
            row.iter().zip(widths).map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.chars().count()));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(format_row).collect()
}

/// Names the chains that a result omits. Fails if it omits all `chain_count` chains that were asked.
pub fn report_omissions(
    network: &NetworkFile,
    failures: BTreeMap<ChainId, ClientError>,
    chain_count: usize,
) -> anyhow::Result<()> {
    let is_total = failures.keys().filter(|&&chain| network.find_chain(chain).is_some()).count() >= chain_count;
    for (chain, error) in failures {
        let name = get_chain_name(network, chain);
        anyhow::ensure!(!is_total, "cannot read {name}: {error}");
        print_diagnostic(format!("warning: the result omits {name}: {error}"));
    }
    Ok(())
}
