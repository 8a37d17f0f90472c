//! The manual's limits are those of the code. `sdk/typescript/test/docs.test.ts` runs its commands.

use std::collections::BTreeMap;

use interlane_execution::{MAX_REVERT_DATA_BYTES, gas::MAX_TRANSACTION_GAS};
use interlane_primitives::limits::*;

fn read_page(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../docs/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn parse_limit(text: &str) -> Option<u128> {
    if let Some(exponent) = text.strip_prefix("2^") {
        return Some(1 << exponent.parse::<u32>().ok()?);
    }
    let units = [(" KiB", 1 << 10), (" MiB", 1 << 20), (" GiB", 1 << 30), ("", 1)];
    let (number, factor) = units.into_iter().find_map(|(unit, factor)| Some((text.strip_suffix(unit)?, factor)))?;
    Some(number.replace(',', "").parse::<u128>().ok()? * factor)
}

#[test]
fn documented_limits_equal_the_constants() {
    let page = read_page("limits.md");
    let actual = Vec::from_iter(page.lines().filter_map(|line| parse_limit(line.split('|').nth(2)?.trim())));
    let expected = [
        MAX_TRANSACTION_BYTES as u128,
        MAX_TRANSACTION_GAS.into(),
        MAX_PAYLOAD_BYTES as u128,
        MAX_MESSAGE_GAS.into(),
        MAX_CALLBACK_GAS.into(),
        MAX_REVERT_DATA_BYTES as u128,
        MAX_DELIVERY_ENTRIES as u128,
        MAX_DELIVERY_BYTES as u128,
        MAX_DELIVERY_GAS.into(),
        MAX_BATCH_BYTES as u128,
        MAX_BATCH_GAS.into(),
        MAX_FORCED_BYTES as u128,
        MAX_FORCED_GAS.into(),
        MAX_SLOT_BYTES as u128,
        MAX_BODY_BYTES as u128,
        MAX_CHAINS as u128,
        MAX_ASSETS as u128,
        MAX_REGISTRY_BYTES as u128,
        MAX_SUPPLY,
        MAX_NAME_BYTES as u128,
        MAX_FINALITY_DEPTH.into(),
    ];
    assert_eq!(actual, expected);
}

#[test]
fn documented_rpc_limits_equal_the_defaults() {
    let (page, mut actual) = (read_page("rpc.md"), BTreeMap::new());
    for row in page.split("## Limits").nth(1).unwrap().lines().filter(|line| line.starts_with("| `")) {
        let [keys, values] = [1, 2].map(|column| row.split('|').nth(column).unwrap().trim().split(", "));
        let parse_entry = |(key, value): (&str, _)| Some((key.replace('`', ""), parse_limit(value)?));
        actual.extend(keys.zip(values).filter_map(parse_entry));
    }
    let defaults = serde_json::json!(interlane_node::Settings::default().rpc);
    let numbers =
        defaults.as_object().unwrap().iter().filter_map(|(key, value)| Some((key.clone(), value.as_u64()?.into())));
    assert_eq!(actual, numbers.collect());
}
