//! Initial balances in CSV, as spreadsheets export them.

use std::collections::BTreeMap;

use interlane_client::parse::parse_amount;
use interlane_execution::{AccountGroup, Allocation};
use interlane_primitives::{Address, Amount, AssetIndex, AssetSpec, is_reserved_address, parse_checked_address};

use crate::table::{DELIMITERS, read_rows};

/// The columns in their default order. A header row can name another order, and further columns, which are ignored.
const COLUMN_NAMES: [&str; 3] = ["address", "asset", "amount"];

/// Floating-point numbers hold every whole number below this.
const MAX_EXACT_FLOAT: Amount = 1 << f64::MANTISSA_DIGITS;

/// Returns the delimiter that divides the header into its columns or, without a header, the first one in `text`.
fn detect_delimiter(text: &str) -> u8 {
    let divides_header = |&delimiter: &u8| {
        let rows = read_rows(text, delimiter).map_while(Result::ok);
        rows.take_while(|row| !row.iter().any(contains_address))
            .any(|row| find_columns(&Vec::from_iter(row.iter().map(str::trim))).is_some())
    };
    let find_first = || text.bytes().find(|byte| DELIMITERS.contains(byte));
    DELIMITERS.into_iter().find(divides_header).or_else(find_first).unwrap_or(b',')
}

/// Returns the index of each of [`COLUMN_NAMES`] in `header`, if it has them all.
fn find_columns(header: &[&str]) -> Option<Vec<usize>> {
    COLUMN_NAMES.iter().map(|name| header.iter().position(|field| field.eq_ignore_ascii_case(name))).collect()
}

/// Returns whether `text` has as many consecutive hexadecimal digits as an address.
fn contains_address(text: &str) -> bool {
    text.split(|character: char| !character.is_ascii_hexdigit()).any(|digits| digits.len() >= 2 * Address::len_bytes())
}

/// Returns whether `amount` and the `next` field could be one number with an unquoted thousands separator.
fn is_split_number(amount: &str, next: &str) -> bool {
    amount.len() <= 3 && next.len() == 3 && [amount, next].iter().all(|group| group.parse::<u16>().is_ok())
}

/// Parses rows of an address, an asset symbol and an amount in the asset's smallest unit.
pub(crate) fn parse_balances(input: &[u8], assets: &[AssetSpec]) -> Result<Allocation, String> {
    // A byte order mark selects UTF-16. The columns that count are ASCII, so the others may be in a legacy encoding.
    let (text, ..) = encoding_rs::UTF_8.decode(input);
    let delimiter = detect_delimiter(&text);
    let mut balances: BTreeMap<(Address, AssetIndex), Amount> = BTreeMap::new();
    let (mut columns, mut column_count) = (vec![0, 1, 2], COLUMN_NAMES.len());
    for row in read_rows(&text, delimiter) {
        let row = row.map_err(|error| error.to_string())?;
        // A cell that starts with a quote runs to the next one, over any number of rows.
        let mut multiline_cells = row.iter().filter_map(|field| field.split_once(['\r', '\n']));
        if let Some((cell, _)) = multiline_cells.find(|(_, later_lines)| contains_address(later_lines)) {
            return Err(format!("the cell {cell:?} has an unmatched quote, or a further line with an address"));
        }
        let mut fields: Vec<_> = row.iter().map(str::trim).collect();
        while fields.pop_if(|field| field.is_empty()).is_some() {}
        if !fields.iter().any(|field| contains_address(field)) {
            if let Some(named_columns) = find_columns(&fields) {
                let count_columns = |name: &str| fields.iter().filter(|field| field.eq_ignore_ascii_case(name)).count();
                if let Some(name) = COLUMN_NAMES.into_iter().find(|name| count_columns(name) > 1) {
                    return Err(format!("the header has two columns named {name}"));
                }
                (columns, column_count) = (named_columns, fields.len());
                continue;
            }
            if fields.first().is_none_or(|field| columns[0] == 0 && field.eq_ignore_ascii_case(COLUMN_NAMES[0])) {
                continue;
            }
        }
        let describe_error = |cause: String| format!("row {:?}: {cause}", fields.join(","));
        // An unquoted thousands separator makes a row too long, or else fills the next column with three digits.
        let is_split = delimiter == b','
            && matches!(fields.get(columns[2]..), Some([amount, next, ..]) if is_split_number(amount, next));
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
    Ok(Allocation::new(
        groups.into_iter().map(|(balances, addresses)| AccountGroup::new(addresses, balances)).collect(),
    ))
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
    Ok((address, AssetIndex(index), parse_balance(amount)?))
}

fn parse_balance(text: &str) -> Result<Amount, String> {
    // Programs print a floating-point number with the sign of its exponent, or with all the digits that it holds.
    let is_rounded = text.split_once(['e', 'E']).is_some_and(|(mantissa, exponent)| {
        exponent.starts_with('+') || mantissa.bytes().filter(u8::is_ascii_digit).count() >= f64::DIGITS as usize
    });
    // A fraction of zeros is that of a whole number, unless it has the length of a group of thousands.
    let zero_fraction = text.split_once(['.', ',']).filter(|(_, fraction)| {
        !fraction.is_empty() && fraction.len() != 3 && fraction.bytes().all(|digit| digit == b'0')
    });
    let text = zero_fraction.map_or(text, |(whole, _)| whole);
    if is_rounded || (zero_fraction.is_some() && parse_amount(text, 0).is_ok_and(|amount| amount >= MAX_EXACT_FLOAT)) {
        return Err("a spreadsheet may have rounded the amount; format its column as text".into());
    }
    // Without an exponent, a point may be a thousands separator. A comma may be a decimal mark.
    let is_ambiguous = text.contains(',') || (text.contains('.') && !text.contains(['e', 'E']));
    let amount = parse_amount(text, 0).ok().filter(|_| !is_ambiguous);
    amount.ok_or_else(|| "the amount is not a whole number of the asset's smallest unit, without separators".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_printed_floating_point_number_is_refused() {
        for text in ["1.234568e+19", "1.2345678901234567E19"] {
            assert!(parse_balance(text).is_err_and(|error| error.contains("may have rounded")), "{text}");
        }
        assert_eq!(parse_balance("1.5e18"), Ok(1_500_000_000_000_000_000));
    }
}
