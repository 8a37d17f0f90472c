//! Tables in CSV with named columns, as spreadsheets export them.

use std::io::Read;
use std::path::Path;

use crate::NodeError;

/// Spreadsheets use semicolons where the comma is the decimal mark.
pub(crate) const DELIMITERS: [u8; 3] = *b",;\t";
const MAX_TABLE_BYTES: usize = 64 << 20;

pub(crate) fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = csv::Result<csv::StringRecord>> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes()).into_records()
}

/// Returns the letters and digits of `name` in lower case, which all spellings of one name share.
pub(crate) fn normalize_name(name: &str) -> String {
    name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// A column, which the header may give any of its `names`.
pub struct Column {
    pub names: &'static [&'static str],
    pub is_required: bool,
}

impl Column {
    /// A unit in parentheses does not count.
    fn matches_heading(&self, heading: &str) -> bool {
        let heading = normalize_name(heading.split(['(', '[']).next().unwrap_or_default());
        self.names.iter().any(|name| normalize_name(name) == heading)
    }
}

/// The text of one row in one column.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub text: &'a str,
    column_name: &'static str,
    delimiter: u8,
}

impl Cell<'_> {
    /// Describes the cell, followed by `cause`.
    pub fn describe_error(&self, cause: impl std::fmt::Display) -> String {
        format!("{} is {:?}, {cause}", self.column_name, self.text)
    }

    /// Refuses an exact amount whose point may be a thousands separator, or which a spreadsheet may have rounded.
    pub fn check_decimal_point(&self) -> Result<(), String> {
        let is_grouped = self.text.rsplit_once('.').is_some_and(|(whole, fraction)| {
            fraction.len() == 3 && (1..=3).contains(&whole.len()) && !whole.starts_with('0')
        });
        if self.delimiter == b';' && is_grouped {
            Err(self.describe_error("whose point may mark thousands or decimals; write it without one, or add a digit"))
        } else if self.text.to_lowercase().contains("e+") {
            Err(self.describe_error("which a spreadsheet may have rounded; format its column as text"))
        } else {
            Ok(())
        }
    }

    /// Parses a number that is not negative, and that may be followed by one of `units`.
    pub fn parse_number(&self, units: &[&str]) -> Result<f64, String> {
        let mut text = self.text.to_lowercase().replace([' ', '_', '\'', '\u{2019}'], "");
        text.truncate(units.iter().find_map(|unit| text.strip_suffix(unit)).map_or(text.len(), str::len));
        let separators = Vec::from_iter(text.matches(['.', ',']));
        let groups = Vec::from_iter(text.split(['.', ',']));
        let is_grouped = |groups: &[&str]| {
            let has_three_digits = |group: &&str| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit());
            (1..=3).contains(&groups[0].len())
                && !groups[0].starts_with('0')
                && groups[1..].iter().all(has_three_digits)
        };
        let plain_text = match separators[..] {
            [] => text.clone(),
            // A file with commas between its columns has no decimal commas.
            [","] if is_grouped(&groups) && self.delimiter == b',' => groups.concat(),
            [_] if is_grouped(&groups) => {
                return Err(self.describe_error(
                    "whose separator may mark thousands or decimals; write a whole number without it",
                ));
            }
            [_] => groups.join("."),
            [first, .., last] if first == last && is_grouped(&groups) => groups.concat(),
            [first, .., last] if first != last && is_grouped(&groups[..separators.len()]) => {
                format!("{}.{}", groups[..separators.len()].concat(), groups[separators.len()])
            }
            _ => String::new(),
        };
        let number = plain_text.parse::<f64>().ok().filter(|number| number.is_finite() && number.is_sign_positive());
        number.ok_or_else(|| self.describe_error("expected a number that is not negative"))
    }
}

/// Calls `handle_row` with the `columns` of each row of the file at `path`. Rows before the header, empty rows, comments
/// and totals are skipped, and so are other columns.
pub fn read_table<const COUNT: usize>(
    path: &Path,
    columns: &[Column; COUNT],
    handle_row: impl FnMut([Cell<'_>; COUNT]) -> Result<(), String>,
) -> Result<(), NodeError> {
    let mut bytes = Vec::new();
    let file = std::fs::File::open(path).map_err(NodeError::for_path(path))?;
    file.take(MAX_TABLE_BYTES as u64 + 1).read_to_end(&mut bytes).map_err(NodeError::for_path(path))?;
    require!(bytes.len() <= MAX_TABLE_BYTES, "{} has more than {MAX_TABLE_BYTES} bytes", path.display());
    // A byte order mark selects UTF-16.
    parse_table(&encoding_rs::UTF_8.decode(&bytes).0, columns, handle_row).map_err(NodeError::for_contents(path))
}

fn parse_table<const COUNT: usize>(
    text: &str,
    columns: &[Column; COUNT],
    mut handle_row: impl FnMut([Cell<'_>; COUNT]) -> Result<(), String>,
) -> Result<(), String> {
    let required_columns = || columns.iter().filter(|column| column.is_required);
    let is_header = |row: &csv::StringRecord| {
        required_columns().all(|column| row.iter().any(|heading| column.matches_heading(heading)))
    };
    let find_header = |delimiter| {
        let mut rows = read_rows(text, delimiter).map_while(Result::ok);
        Some((delimiter, rows.find(is_header)?, rows))
    };
    let (delimiter, header, rows) = DELIMITERS.into_iter().find_map(find_header).ok_or_else(|| {
        let names = Vec::from_iter(required_columns().map(|column| column.names[0])).join(", ");
        format!("expected CSV with a header row that has the columns {names}")
    })?;
    let mut indexes = [None; COUNT];
    for (column, index) in columns.iter().zip(&mut indexes) {
        let mut matches = (0..header.len()).filter(|&index| column.matches_heading(&header[index]));
        *index = matches.next();
        if let (Some(first), Some(second)) = (*index, matches.next()) {
            return Err(format!(
                "the columns {:?} and {:?} both give the {}",
                &header[first], &header[second], column.names[0]
            ));
        }
    }
    let column_count = Vec::from_iter(&header).iter().rposition(|heading| !heading.trim().is_empty()).unwrap_or(0) + 1;
    for row in rows.filter(|row| !is_header(row)) {
        let fields = Vec::from_iter(row.iter().map(clean_field));
        let cells: [Cell<'_>; COUNT] = std::array::from_fn(|position| Cell {
            text: indexes[position].and_then(|index| fields.get(index)).map_or("", String::as_str),
            column_name: columns[position].names[0],
            delimiter,
        });
        let missing_column =
            columns.iter().zip(cells).find(|(column, cell)| column.is_required && cell.text.is_empty());
        let Some(first_field) = fields.iter().find(|field| !field.is_empty()) else { continue };
        let (is_total, is_comment) =
            (["total", "sum"].contains(&&*normalize_name(first_field)), first_field.starts_with('#'));
        if missing_column.is_some() && (is_total || is_comment) {
            continue;
        }
        // A cell that starts with a quote runs to the next one, over any number of rows.
        let encloses_row = |field: &str| {
            let mut later_lines = field.split(['\r', '\n']).skip(1);
            later_lines.any(|line| line.split(char::from(delimiter)).count() >= required_columns().count())
        };
        let result = if row.iter().any(encloses_row) {
            Err("a quote is not closed on its line".into())
        } else if fields.iter().skip(column_count).any(|field| !field.is_empty()) {
            Err(format!("expected {column_count} fields; put a value that contains the separator in quotes"))
        } else if is_comment {
            Err("it starts with # but is complete; delete the row, or the #".into())
        } else if let Some((column, _)) = missing_column {
            Err(format!("{} is empty", column.names[0]))
        } else if let Some(cell) = cells.iter().find(|cell| cell.text.contains(char::REPLACEMENT_CHARACTER)) {
            Err(cell.describe_error("which is not UTF-8; save the file as CSV in UTF-8"))
        } else {
            handle_row(cells)
        };
        result.map_err(|cause| format!("row {:?}: {cause}", String::from_iter(fields.join(",").chars().take(200))))?;
    }
    Ok(())
}

/// Returns `field` without invisible characters, and with single spaces between its words.
fn clean_field(field: &str) -> String {
    let visible = field.replace(['\u{200b}', '\u{200e}', '\u{200f}', '\u{2060}', '\u{feff}'], "");
    let text = Vec::from_iter(visible.split_whitespace()).join(" ");
    // The reader keeps the quotes of a field that follows a space.
    text.strip_prefix('"').and_then(|text| text.strip_suffix('"')).unwrap_or(&text).to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_read_in_either_notation_unless_it_is_ambiguous() {
        let parse_number = |text, delimiter| Cell { text, column_name: "load", delimiter }.parse_number(&["tx/s"]);
        for text in
            ["15000", "15,000", "15 000", "15'000", "15000.0", "15,000.00", "15.000,00", "1.5E+04", "15000 TX/s"]
        {
            assert_eq!(parse_number(text, b','), Ok(15_000.0), "{text}");
        }
        assert_eq!(parse_number("57,5", b';'), Ok(57.5));
        assert_eq!(parse_number("1.500.000", b';'), Ok(1_500_000.0));
        for (text, delimiter) in [("15.000", b','), ("15,000", b';')] {
            assert!(parse_number(text, delimiter).unwrap_err().contains("thousands or decimals"), "{text}");
        }
        for text in ["-1", "NaN", "inf", "1,2,3", "many", "5%", "1e999"] {
            assert!(parse_number(text, b',').unwrap_err().contains("expected a number"), "{text}");
        }
    }
}
