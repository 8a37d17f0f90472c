//! Amounts, addresses, names and durations as people type them.

use std::time::Duration;

use alloy_primitives::hex;
use interlane_api::NetworkFile;
use interlane_primitives::{Address, Amount, AssetIndex, AssetSpec, ChainId};

use crate::Deadline;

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
    ParseError::Unknown { kind, text: text.into(), choices: choices.join(", ") }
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

/// Parses an address. Mixed case is an EIP-55 checksum, and must be right.
pub fn parse_address(text: &str) -> Result<Address, ParseError> {
    let address = parse_hexadecimal(text).ok().and_then(|bytes| Address::try_from(&bytes[..]).ok());
    let address = address.ok_or_else(|| create_invalid_error("address", text, "expected 40 hexadecimal digits"))?;
    let digits = &text.trim()[text.trim().len() - 40..];
    if digits != digits.to_ascii_lowercase()
        && digits != digits.to_ascii_uppercase()
        && digits != &address.to_string()[2..]
    {
        return Err(create_invalid_error(
            "address",
            text,
            "its EIP-55 checksum is wrong, which suggests a typing error",
        ));
    }
    Ok(address)
}

/// Finds a chain by its id or its name, ignoring case and separators. `base` and `ledger` also name the base ledger.
pub fn parse_chain(text: &str, network: &NetworkFile) -> Result<ChainId, ParseError> {
    let normalize = |name: &str| name.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "");
    let key = normalize(text);
    let id = key.strip_prefix("0x").map_or_else(|| text.trim().parse(), |digits| u64::from_str_radix(digits, 16)).ok();
    if let Some(chain) = network.iter_chains().find(|chain| chain.name == text.trim() || Some(chain.chain_id.0) == id) {
        return Ok(chain.chain_id);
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
    let address =
        if text.trim().eq_ignore_ascii_case("native") { Some(Address::ZERO) } else { parse_address(text).ok() };
    let is_match = |spec: &AssetSpec| {
        address.map_or(spec.symbol.eq_ignore_ascii_case(text.trim()), |address| address == spec.address)
    };
    match &(0..).map(AssetIndex).zip(assets).filter(|(_, spec)| is_match(spec)).collect::<Vec<_>>()[..] {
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

/// Parses a duration with units, such as `500ms`, `1.5h` or `2 hours 30 min`. In either case, `m` is minutes.
pub fn parse_duration(text: &str) -> Result<Duration, ParseError> {
    humantime::parse_duration(&text.trim().to_lowercase())
        .map_err(|error| create_invalid_error("duration", text, error))
}

/// Parses `never`, a duration from now, or a UTC time such as `2030-01-31T12:00:00Z`.
pub fn parse_deadline(text: &str) -> Result<Deadline, ParseError> {
    if ["never", "none", "0"].contains(&&*text.trim().to_lowercase()) {
        return Ok(Deadline::Never);
    } else if !text.contains(':') {
        return parse_duration(text).map(Deadline::After);
    }
    let time = humantime::parse_rfc3339(&text.trim().to_uppercase().replacen(' ', "T", 1));
    let time =
        time.map_err(|_| create_invalid_error("deadline", text, "expected a UTC time such as 2030-01-31T12:00:00Z"))?;
    // Time 0 would mean no deadline.
    Ok(Deadline::At(time.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_millis().max(1) as u64))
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
    fn deadlines_need_units() {
        for text in ["90m", "90M", "1.5h", " 1 hour 30 min "] {
            assert_eq!(parse_deadline(text), Ok(Deadline::After(Duration::from_secs(5400))));
        }
        assert_eq!(parse_deadline("Never"), Ok(Deadline::Never));
        assert_eq!(parse_deadline("2001-09-09 01:46:40z"), Ok(Deadline::At(1_000_000_000_000)));
        assert!(parse_deadline("90").unwrap_err().to_string().contains("unit"));
    }
}
