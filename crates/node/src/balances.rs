//! Initial balances in CSV, as spreadsheets export them.

use std::collections::BTreeMap;

use interlane_execution::{AccountGroup, Allocation};
use interlane_primitives::{Address, Amount, AssetIndex, AssetSpec, is_reserved_address, parse_checked_address};

/// The columns in their default order. A header row can name another order, and further columns, which are ignored.
const COLUMN_NAMES: [&str; 3] = ["address", "asset", "amount"];

/// The first row's first separator is the file's. Spreadsheets use semicolons where the comma is the decimal mark.
fn detect_delimiter(input: &[u8]) -> u8 {
    input.iter().copied().find(|byte| b",;\t".contains(byte)).unwrap_or(b',')
}

/// Returns the index of each of [`COLUMN_NAMES`] in `header`, if it has them all.
fn find_columns(header: &[&str]) -> Option<Vec<usize>> {
    COLUMN_NAMES.iter().map(|name| header.iter().position(|field| field.eq_ignore_ascii_case(name))).collect()
}

/// Parses rows of an address, an asset symbol and an amount in the asset's smallest unit.
pub(crate) fn parse_balances(input: &[u8], assets: &[AssetSpec]) -> Result<Allocation, String> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).trim(csv::Trim::All).delimiter(detect_delimiter(input));
    let mut balances: BTreeMap<(Address, AssetIndex), Amount> = BTreeMap::new();
    let (mut columns, mut column_count) = (vec![0, 1, 2], COLUMN_NAMES.len());
    for row in builder.from_reader(input).records() {
        let row = row.map_err(|error| error.to_string())?;
        let mut fields: Vec<_> = row.iter().collect();
        while fields.pop_if(|field| field.is_empty()).is_some() {}
        if let Some(named_columns) = find_columns(&fields) {
            (columns, column_count) = (named_columns, fields.len());
            continue;
        }
        if fields.first().is_none_or(|field| field.eq_ignore_ascii_case(COLUMN_NAMES[0])) {
            continue;
        }
        let describe_error = |cause: String| format!("row {:?}: {cause}", fields.join(","));
        // An unquoted thousands separator makes a row too long, or else fills the next column with three digits.
        let is_split = fields.get(columns[2] + 1).is_some_and(|next| next.len() == 3 && next.parse::<u16>().is_ok());
        if fields.len() > column_count || is_split {
            let cause = format!("expected {column_count} fields, and an amount without thousands separators");
            return Err(describe_error(cause));
        }
        let values = Vec::from_iter(columns.iter().filter_map(|&index| fields.get(index).copied()));
        let (address, asset, amount) = parse_row(&values, assets).map_err(describe_error)?;
        if balances.insert((address, asset), amount).is_some() {
            return Err(describe_error("an earlier row has the same address and asset".into()));
        }
    }
    if balances.values().all(|&amount| amount == 0) {
        return Err("the file has no balance; to start a chain empty, remove its allocation from the topology".into());
    }
    let mut groups: BTreeMap<Vec<(AssetIndex, Amount)>, Vec<Address>> = BTreeMap::new();
    for rows in Vec::from_iter(balances).chunk_by(|left, right| left.0.0 == right.0.0) {
        groups.entry(rows.iter().map(|&((_, asset), amount)| (asset, amount)).collect()).or_default().push(rows[0].0.0);
    }
    Ok(Allocation {
        groups: groups.into_iter().map(|(balances, addresses)| AccountGroup::new(addresses, balances)).collect(),
    })
}

fn parse_row(fields: &[&str], assets: &[AssetSpec]) -> Result<(Address, AssetIndex, Amount), String> {
    let [address, symbol, amount] = fields else { return Err("expected 3 fields: address, asset, amount".into()) };
    let address = parse_checked_address(address).map_err(|error| format!("invalid address: {error}"))?;
    if is_reserved_address(address) {
        return Err("nobody can spend from the address".into());
    }
    let mut matches = (0..=u16::MAX).zip(assets).filter(|(_, asset)| asset.symbol.eq_ignore_ascii_case(symbol));
    let (index, _) = matches.next().ok_or("unknown asset symbol")?;
    if matches.next().is_some() {
        return Err("several assets have the same symbol, ignoring case".into());
    }
    let amount = amount.parse().map_err(|_| "the amount is not a whole number of the asset's smallest unit")?;
    Ok((address, AssetIndex(index), amount))
}
