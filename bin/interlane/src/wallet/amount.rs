//! The options `--amount` and `--asset`.

use anyhow::{Result, ensure};
use interlane_client::{ClientError, parse};
use interlane_primitives::{Address, Amount, AssetIndex, AssetSpec};

/// Returns the amount `text` in the smallest unit, or `None` for `max`, and the asset that its unit or `--asset` names.
pub async fn resolve_amount(
    text: &str,
    asset_option: Option<&str>,
    find_asset: impl AsyncFn(&str) -> Result<(AssetIndex, AssetSpec), ClientError>,
) -> Result<(Option<Amount>, AssetSpec)> {
    let (first_word, suffix) = text.trim().split_once(char::is_whitespace).unwrap_or((text.trim(), ""));
    let is_max = ["max", "all"].contains(&&*first_word.to_lowercase());
    let (number, unit) = if is_max {
        (first_word, Some(suffix.trim()).filter(|unit| !unit.is_empty()))
    } else {
        parse::split_unit(text)
    };
    let native_decimals = unit.and_then(parse::get_native_unit_decimals);
    let other_units = if is_max { Vec::new() } else { parse::list_other_units(text) };
    for symbol in other_units.into_iter().chain(native_decimals.and(unit)) {
        match find_asset(symbol).await {
            Err(ClientError::Parse(parse::ParseError::Unknown { .. })) => {}
            Err(error) => return Err(error.into()),
            Ok(_) => anyhow::bail!(
                "{symbol:?} in {text:?} is also the symbol of an asset; give a number and --asset ADDRESS"
            ),
        }
    }
    let native_address = Address::ZERO.to_string();
    let unit_asset = if native_decimals.is_some() { Some(&*native_address) } else { unit };
    let (index, asset) = find_asset(unit_asset.or(asset_option).unwrap_or(&native_address)).await?;
    if let Some(option) = asset_option {
        ensure!(find_asset(option).await?.0 == index, "the amount {text:?} is not in --asset {option}");
    }
    ensure!(
        native_decimals.is_none() || asset.decimals == 18,
        "the unit of {text:?} needs a native asset of 18 decimals, actual {}",
        asset.decimals
    );
    let decimals = native_decimals.unwrap_or(asset.decimals);
    Ok(((!is_max).then(|| parse::parse_amount(number, decimals)).transpose()?, asset))
}
