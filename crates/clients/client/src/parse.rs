//! Amounts, addresses, names and durations as people type them.

use std::time::Duration;

use alloy_primitives::hex;
use interlane_primitives::{Address, Amount, AssetIndex, AssetSpec, ChainId, Hash, parse_checked_address};
use interlane_rpc_types::{ChainEntry, NetworkFile};

use crate::Deadline;
use crate::text::escape_text;

/// Why text could not be understood.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    #[error("invalid {kind} {text:?}: {cause}")]
    Invalid { kind: &'static str, text: String, cause: String },
    #[error("unknown {kind} {text:?}: expected one of {choices}")]
    Unknown { kind: &'static str, text: String, choices: String },
}

fn create_invalid_error(kind: &'static str, text: &str, cause: impl ToString) -> ParseError {
    ParseError::Invalid { kind, text: text.into(), cause: cause.to_string() }
}

fn create_unknown_error<'a>(kind: &'static str, text: &str, mut names: impl Iterator<Item = &'a str>) -> ParseError {
    let mut choices: Vec<_> = names.by_ref().take(12).collect();
    choices.extend(names.next().map(|_| "..."));
    ParseError::Unknown { kind, text: text.into(), choices: escape_text(&choices.join(", ")) }
}

/// Converts whole units, such as `1.5`, `1_000`, `1,000.50` or `2e-3`, to the smallest unit. It never rounds.
pub fn parse_amount(text: &str, decimals: u8) -> Result<Amount, ParseError> {
    let create_error = |cause: &str| create_invalid_error("amount", text, cause);
    let not_a_number = || create_error("expected a number that is not negative, such as 1.5");
    let number = text.trim().trim_start_matches('+');
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    if whole.matches(',').count() == 1 && !mantissa.contains('.') {
        return Err(create_error("a single comma is ambiguous; use a point for decimals and no thousands separator"));
    }
    if whole.split([',', ' ']).skip(1).any(|group| group.len() != 3) {
        return Err(create_error("each thousands separator must be followed by three digits"));
    }
    let fraction = fraction.replace('_', "");
    let digits = whole.replace([',', ' ', '_'], "") + &fraction;
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(not_a_number());
    }
    let exponent = i64::from(exponent.parse::<i16>().map_err(|_| not_a_number())?);
    let significand = digits.trim_end_matches('0');
    if significand.is_empty() {
        return Ok(0);
    }
    let scale = exponent + i64::from(decimals) + (digits.len() - significand.len()) as i64 - fraction.len() as i64;
    let scale = u32::try_from(scale).map_err(|_| create_error(&format!("the asset has only {decimals} decimals")))?;
    let amount =
        significand.parse::<Amount>().ok().and_then(|value| value.checked_mul(Amount::checked_pow(10, scale)?));
    amount.ok_or_else(|| create_error("it exceeds the supply of any asset"))
}

/// Parses a whole number, such as `100000`, `100_000`, `100,000` or `1e5`.
pub fn parse_count(text: &str) -> Result<u64, ParseError> {
    // The point makes a single comma a thousands separator, which is its only meaning in a whole number.
    let number = if text.contains(',') && !text.contains('.') { format!("{}.", text.trim()) } else { text.into() };
    let count = parse_amount(&number, 0).ok().and_then(|count| count.try_into().ok());
    count.ok_or_else(|| create_invalid_error("number", text, "expected a whole number below 2^64, such as 100_000"))
}

/// Splits an amount such as `25 USDC` or `10gwei` into its number and its unit, if it has one.
pub fn split_unit(text: &str) -> (&str, Option<&str>) {
    let is_digit = |character: char| character.is_ascii_digit();
    let is_exponent = |(number, suffix): (&str, &str)| {
        let digits = suffix.strip_prefix(['e', 'E']).map(|rest| rest.trim_start_matches(['+', '-']));
        !number.ends_with(' ') && digits.is_some_and(|digits| digits.starts_with(is_digit))
    };
    let starts_unit =
        |&(index, character): &(usize, char)| character.is_alphabetic() && !is_exponent(text.split_at(index));
    match text.char_indices().find(starts_unit).map(|(index, _)| text.split_at(index)) {
        Some((number, unit)) if !number.trim().is_empty() && !text.trim().starts_with("0x") => {
            (number, Some(unit.trim()))
        }
        _ => (text, None),
    }
}

/// Returns the other symbols that the amount `text` could end in, besides the unit of [`split_unit`]: `100USD` for
/// `5 100USD`. Earlier rules admitted such symbols.
pub fn list_other_units(text: &str) -> Vec<&str> {
    let text = text.trim();
    let could_start_symbol = |&(index, character): &(usize, char)| {
        let word = text[index..].split(char::is_whitespace).next().unwrap_or_default();
        !character.is_whitespace()
            && (text[..index].ends_with(char::is_whitespace) || word.contains(char::is_alphabetic))
    };
    split_unit(text).0.char_indices().skip(1).filter(could_start_symbol).map(|(index, _)| &text[index..]).collect()
}

/// Returns the decimals of `wei`, `gwei` or `ether`, which are units of the native asset.
pub fn get_native_unit_decimals(unit: &str) -> Option<u8> {
    let units = [("wei", 0), ("gwei", 9), ("ether", 18)];
    units.into_iter().find_map(|(name, decimals)| unit.eq_ignore_ascii_case(name).then_some(decimals))
}

/// Formats `amount` in whole units, without trailing zeros.
pub fn format_amount(amount: Amount, decimals: u8) -> String {
    let digits = format!("{amount:0>width$}", width = usize::from(decimals) + 1);
    let (whole, fraction) = digits.split_at(digits.len() - usize::from(decimals));
    format!("{whole}.{}", fraction.trim_end_matches('0')).trim_end_matches('.').to_owned()
}

/// Decodes hexadecimal bytes in either case, with or without `0x`.
pub fn parse_hexadecimal(text: &str) -> Result<Vec<u8>, ParseError> {
    hex::decode(text.trim().to_ascii_lowercase())
        .map_err(|error| create_invalid_error("hexadecimal value", text, error))
}

/// Parses a message id or a transaction hash.
pub fn parse_hash(text: &str) -> Result<Hash, ParseError> {
    let hash = parse_hexadecimal(text).ok().and_then(|bytes| Hash::try_from(&bytes[..]).ok());
    hash.ok_or_else(|| create_invalid_error("hash", text, "expected 64 hexadecimal digits"))
}

/// Parses an address. Mixed case is an EIP-55 checksum, and must be right.
pub fn parse_address(text: &str) -> Result<Address, ParseError> {
    parse_checked_address(text).map_err(|error| create_invalid_error("address", text, error))
}

/// Finds a chain by its id, its CAIP-2 id or its name, ignoring case and separators. `base` and `ledger` also name the base ledger.
pub fn parse_chain(text: &str, network: &NetworkFile) -> Result<ChainId, ParseError> {
    let normalize = |name: &str| name.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "");
    let key = normalize(text);
    let number = text.trim().to_lowercase();
    let decimal_id = || number.strip_prefix("eip155:").unwrap_or(&number).parse();
    let id = number.strip_prefix("0x").map_or_else(decimal_id, |digits| u64::from_str_radix(digits, 16)).ok();
    let is_exact = |chain: &&ChainEntry| chain.name == text.trim() || Some(chain.chain_id.0) == id;
    match Vec::from_iter(network.iter_chains().filter(is_exact))[..] {
        [] => {}
        [chain] => return Ok(chain.chain_id),
        _ => return Err(create_invalid_error("chain", text, "it is the name or id of several chains; use eip155:ID")),
    }
    match network.iter_chains().filter(|chain| normalize(&chain.name) == key).collect::<Vec<_>>()[..] {
        [chain] => Ok(chain.chain_id),
        [] if key == "base" || key == "ledger" => Ok(network.base.chain_id),
        [] => Err(create_unknown_error("chain", text, network.iter_chains().map(|chain| &*chain.name))),
        _ => Err(create_invalid_error("chain", text, "several chains have such a name; use the chain id")),
    }
}

/// Finds an asset by its address or its symbol, ignoring case. `native` also names asset 0.
pub fn parse_asset(text: &str, assets: &[AssetSpec]) -> Result<(AssetIndex, AssetSpec), ParseError> {
    let is_address = parse_hexadecimal(text).is_ok_and(|bytes| bytes.len() == Address::len_bytes());
    let (address, symbol) = (is_address.then(|| parse_address(text)).transpose()?, text.trim().to_lowercase());
    let is_match = |spec: &AssetSpec| match address {
        Some(address) => address == spec.address,
        None => spec.symbol.to_lowercase() == symbol || (symbol == "native" && spec.address.is_zero()),
    };
    match &(0..=u16::MAX).map(AssetIndex).zip(assets).filter(|(_, spec)| is_match(spec)).collect::<Vec<_>>()[..] {
        &[(index, spec)] => Ok((index, spec.clone())),
        [] => Err(create_unknown_error("asset", text, assets.iter().map(|spec| &*spec.symbol))),
        matches => {
            let addresses: Vec<_> = matches.iter().map(|(_, spec)| spec.address.to_string()).collect();
            Err(create_invalid_error(
                "asset",
                text,
                format!("several assets have this symbol; use {}", addresses.join(" or ")),
            ))
        }
    }
}

/// Parses a duration with units, such as `500ms`, `1.5h` or `2 hours and 30 min`. In either case, `m` is minutes.
pub fn parse_duration(text: &str) -> Result<Duration, ParseError> {
    let normalized = text.to_lowercase().replace(", ", " ");
    let words: Vec<_> = normalized.split_whitespace().filter(|word| !["in", "and"].contains(word)).collect();
    // humantime joins the digits around a space, so it would read `1 30m` as 130 minutes.
    if words.windows(2).any(|pair| pair[0].ends_with(char::is_numeric) && pair[1].starts_with(char::is_numeric)) {
        return Err(create_invalid_error("duration", text, "each number needs a unit, as in 1h 30m"));
    }
    humantime::parse_duration(&words.join(" ")).map_err(|error| create_invalid_error("duration", text, error))
}

/// Parses `never`, a duration from now, or a time with its zone, such as `2030-01-31T12:00:00+02:00`.
pub fn parse_deadline(text: &str) -> Result<Deadline, ParseError> {
    if ["never", "none", "0"].contains(&&*text.trim().to_lowercase()) {
        return Ok(Deadline::Never);
    } else if !text.contains([':', '-', '/']) {
        return parse_duration(text).map(Deadline::After);
    }
    let normalized = text.trim().to_uppercase().replace(" UTC", "Z").replace(" +", "+").replace(" -", "-");
    let expected = "expected a duration, or a date with a time and a zone, such as 2030-01-31 12:00 UTC";
    let time: jiff::Timestamp = normalized.parse().map_err(|_| create_invalid_error("deadline", text, expected))?;
    // Time 0 would mean no deadline.
    Ok(Deadline::At(time.as_millisecond().max(1) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_exact_or_refused() {
        for text in ["1000.5", " 1,000.50 ", "1_000.5", "1 000.500000000", "+1.0005E3", "10005e-1"] {
            assert_eq!(parse_amount(text, 6), Ok(1_000_500_000), "{text}");
        }
        assert_eq!(
            [".5", "5.", "0.00", "1,000,000"].map(|text| parse_amount(text, 1).unwrap()),
            [5, 50, 0, 10_000_000]
        );
        for (text, expected) in [
            ("1,000", "ambiguous"),
            ("1,5", "ambiguous"),
            ("1 5", "three digits"),
            ("1.000,5", "a number"),
            ("-1", "a number"),
            (".", "a number"),
            ("", "a number"),
            ("0.0000001", "6 decimals"),
            ("1e40", "exceeds"),
        ] {
            assert!(parse_amount(text, 6).unwrap_err().to_string().contains(expected), "{text}");
        }
        for (amount, decimals) in [(0, 0), (0, 6), (100, 0), (1, 18), (1_500_000, 6), (Amount::MAX, 18), (7, 255)] {
            assert_eq!(parse_amount(&format_amount(amount, decimals), decimals), Ok(amount));
        }
        assert_eq!([format_amount(1_500_000, 6), format_amount(10_000_000, 6)], ["1.5", "10"]);
    }

    #[test]
    fn address_case_is_free_unless_it_is_a_wrong_checksum() {
        let text = "0xd8dA6BF26964aF9D7eEd9e03E53415D37aA96045";
        for variant in [format!(" {text}\r\n"), text.to_lowercase(), text.to_uppercase(), text[2..].into()] {
            assert_eq!(parse_address(&variant).unwrap().to_string(), text);
        }
        assert!(parse_address(&text.replace("45", "46")).unwrap_err().to_string().contains("checksum"));
        assert!(parse_address(&text[..40]).is_err());
    }

    #[test]
    fn f13_shared_symbol_needs_an_address() {
        let create_asset = |symbol: &str, byte| AssetSpec {
            symbol: symbol.into(),
            address: Address::repeat_byte(byte),
            ..AssetSpec::default()
        };
        let assets = [create_asset("ETH", 0), create_asset("USD", 1), create_asset("usd", 2)];
        let find_index = |text: &str| parse_asset(text, &assets).map(|(index, _)| index.0);
        assert_eq!([" eth", "Native", &"02".repeat(20)].map(find_index), [Ok(0), Ok(0), Ok(2)]);
        assert!(find_index("USD").unwrap_err().to_string().contains("several assets"));
    }

    #[test]
    fn native_is_ambiguous_if_a_token_has_that_symbol() {
        let token = AssetSpec { symbol: "NATIVE".into(), address: Address::repeat_byte(1), ..AssetSpec::default() };
        let error = parse_asset("native", &[AssetSpec::default(), token]).unwrap_err();
        assert!(error.to_string().contains("several assets"), "{error}");
    }

    #[test]
    fn a_symbol_can_start_within_the_number() {
        for (text, expected) in [
            ("5 100USD", &["100USD", "00USD", "0USD"][..]),
            ("51INCH", &["1INCH"]),
            ("5E2X", &["E2X", "2X"]),
            ("5 100", &["100"]),
            (" 25.5 USD ", &[]),
            ("1000", &[]),
        ] {
            assert_eq!(list_other_units(text), expected, "{text}");
        }
    }

    #[test]
    fn an_asset_address_with_a_wrong_checksum_names_the_cause() {
        let error = parse_asset("0xd8dA6BF26964aF9D7eEd9e03E53415D37aA96046", &[]).unwrap_err();
        assert!(error.to_string().contains("checksum"), "{error}");
    }

    #[test]
    fn counts_accept_separators() {
        for text in ["100000", "100_000", " 100,000 ", "100 000", "1e5"] {
            assert_eq!(parse_count(text), Ok(100_000), "{text}");
        }
        for text in ["1,5", "1.5", "-1", "", "1e20"] {
            assert!(parse_count(text).is_err(), "{text}");
        }
    }

    #[test]
    fn deadlines_need_units() {
        for text in ["90m", "90M", "1.5h", " 1 hour 30 min ", "1 hour, 30 minutes", "in 1 hour and 30 minutes"] {
            assert_eq!(parse_deadline(text), Ok(Deadline::After(Duration::from_secs(5400))));
        }
        assert_eq!(parse_deadline("Never"), Ok(Deadline::Never));
        for text in [
            "2001-09-09 01:46:40z",
            "2001-09-09 01:46:40 UTC",
            "2001-09-09T03:46:40+02:00",
            "2001-09-08 20:46:40 -0500",
        ] {
            assert_eq!(parse_deadline(text), Ok(Deadline::At(1_000_000_000_000)), "{text}");
        }
        assert_eq!(parse_deadline("2001-09-09 01:47 utc"), Ok(Deadline::At(1_000_000_020_000)));
        for (text, expected) in
            [("90", "unit"), ("1 30m", "unit"), ("2030-01-31", "zone"), ("2030-01-31 12:00", "zone")]
        {
            assert!(parse_deadline(text).unwrap_err().to_string().contains(expected), "{text}");
        }
    }

    #[test]
    fn a_unit_is_not_confused_with_an_exponent() {
        for (text, expected) in [
            ("25 USDC ", ("25 ", Some("USDC"))),
            ("1ether", ("1", Some("ether"))),
            ("2e-3ETH", ("2e-3", Some("ETH"))),
            ("1 000 E2E", ("1 000 ", Some("E2E"))),
            ("1E3", ("1E3", None)),
            ("0x10", ("0x10", None)),
            ("all", ("all", None)),
        ] {
            assert_eq!(split_unit(text), expected);
        }
    }
}
