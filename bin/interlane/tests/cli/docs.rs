//! The manual's commands run, and its limits are those of the code.

use interlane_execution::{MAX_REVERT_DATA_BYTES, gas::MAX_TRANSACTION_GAS};
use interlane_primitives::limits::*;

use crate::support::*;

fn read_page(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../docs/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// Runs the commands of the page `name` on a new devnet, apart from those that start a network. Returns their outputs.
async fn run_page_commands(name: &str) -> Vec<String> {
    let (network, page, mut outputs) = (TestDevnet::start().await, read_page(name), Vec::new());
    let commands = page.lines().filter_map(|line| line.strip_prefix("interlane "));
    for command in commands.filter(|&command| !command.starts_with("devnet") && command != "demo") {
        let output = expect_success(network.run_command(command).await);
        assert_ne!(output, "", "{command}");
        outputs.push(output);
    }
    outputs
}

#[tokio::test]
async fn command_line_reference_runs() {
    assert!(run_page_commands("cli.md").await.len() >= 7);
}

#[tokio::test]
async fn quick_start_runs() {
    let audit = run_page_commands("quick-start.md").await.pop().unwrap();
    assert!(audit.contains("2 sent"), "{audit}");
}

fn parse_limit(text: &str) -> Option<u128> {
    if let Some(exponent) = text.strip_prefix("2^") {
        return Some(1 << exponent.parse::<u32>().ok()?);
    }
    let units = [(" KiB", 1 << 10), (" MiB", 1 << 20), ("", 1)];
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
        MAX_SUPPLY,
        MAX_NAME_BYTES as u128,
        MAX_FINALITY_DEPTH.into(),
    ];
    assert_eq!(actual, expected);
}
