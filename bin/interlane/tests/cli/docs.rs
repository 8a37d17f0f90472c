//! The manual's limits, settings, format versions and links are right. `sdk/typescript/test/docs.test.ts` runs its commands.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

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
    let page = read_page("reference/limits.md");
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
        interlane_wire::base::MAX_ATTESTED_COMMITMENTS as u128,
        MAX_REPORT_RELEASES as u128,
        MAX_SLOT_BYTES as u128,
        MAX_BODY_BYTES as u128,
        MAX_CHAINS as u128,
        MAX_ASSETS as u128,
        MAX_REGISTRY_BYTES as u128,
        MAX_SUPPLY,
        MAX_ISSUER_KEYS as u128,
        MAX_NAME_BYTES as u128,
        MAX_FINALITY_DEPTH.into(),
    ];
    assert_eq!(actual, expected);
}

#[test]
fn documented_rpc_limits_equal_the_defaults() {
    let (page, mut actual) = (read_page("reference/rpc.md"), BTreeMap::new());
    for row in page.split("## Limits").nth(1).unwrap().lines().filter(|line| line.starts_with("| `")) {
        let [keys, values] = [1, 2].map(|column| row.split('|').nth(column).unwrap().trim().split(", "));
        let parse_entry = |(key, value): (&str, _)| Some((key.replace('`', ""), parse_limit(value)?));
        actual.extend(keys.zip(values).filter_map(parse_entry));
    }
    let defaults = serde_json::json!(interlane_launcher::Settings::default().rpc);
    let numbers =
        defaults.as_object().unwrap().iter().filter_map(|(key, value)| Some((key.clone(), value.as_u64()?.into())));
    assert_eq!(actual, numbers.collect());
}

#[test]
fn documented_settings_equal_the_fields() {
    let page = read_page("reference/configuration.md");
    let rows = page.split_once("\n## Settings\n").unwrap().1.lines().filter(|line| line.starts_with("| `"));
    let names = rows.flat_map(|row| row.split('|').nth(1).unwrap().trim().split(", "));
    let actual = BTreeSet::from_iter(names.map(|name| name.replace('`', "")));
    let defaults = serde_json::json!(interlane_launcher::Settings::default());
    let mut expected = BTreeSet::new();
    for (key, value) in defaults.as_object().unwrap().iter().filter(|(key, _)| *key != "rpc") {
        match value.as_object() {
            Some(section) => expected.extend(section.keys().map(|field| format!("{key}.{field}"))),
            None => expected.extend([key.clone()]),
        }
    }
    assert_eq!(actual, expected);
}

#[test]
fn documented_format_versions_equal_the_constants() {
    let page = read_page("reference/formats.md").to_lowercase();
    let table = page.split_once("| format | version written |").unwrap().1.split("\n\n").next().unwrap();
    // Most of the constants are private to their modules.
    for (format, path, constant) in [
        ("wire", "crates/platform/wire/src/lib.rs", "WIRE_VERSION"),
        ("snapshot manifest and parts", "crates/rollup/snapshot/src/manifest.rs", "MANIFEST_VERSION"),
        ("execution checkpoint", "crates/protocol/execution/src/snapshot.rs", "CHECKPOINT_VERSION"),
        ("vote record", "crates/base/consensus/src/vote_mark.rs", "FORMAT_VERSION"),
        ("settlement snapshot", "crates/protocol/settlement/src/log.rs", "SNAPSHOT_VERSION"),
        ("head record of a state", "crates/rollup/state/src/node.rs", "HEAD_VERSION"),
        ("state manifest and log", "crates/rollup/state-store/src/manifest.rs", "STORE_VERSION"),
        ("state shards, contract code", "crates/rollup/state-store/src/shard_file.rs", "SHARD_VERSION"),
        ("transaction log and filters (`rpc/`)", "crates/rollup/mempool/src/log/store.rs", "VERSION"),
        ("old state", "crates/rollup/history/src/past_state/run.rs", "FORMAT_VERSION"),
        ("protocol: hashes and signatures", "crates/protocol/primitives/src/codec.rs", "PROTOCOL_VERSION"),
        ("block archive", "crates/base/validator/src/archive/mod.rs", "FORMAT_VERSION"),
        ("batch store", "crates/base/availability/src/batch_store/mod.rs", "FORMAT_VERSION"),
        ("record of a batch", "crates/base/availability/src/batch_store/record.rs", "RECORD_VERSION"),
        ("progress of a storage node", "crates/base/availability/src/batch_store/mod.rs", "GAP_VERSION"),
        ("record of a certified snapshot, and its code", "crates/rollup/snapshot/src/store/chain.rs", "RECORD_VERSION"),
        ("archive manifest", "crates/base/archive/src/manifest.rs", "FORMAT_VERSION"),
        ("archive origin", "crates/base/archive/src/origin.rs", "FORMAT_VERSION"),
        ("archive segment", "crates/base/archive/src/segment.rs", "FORMAT_VERSION"),
        ("checkpoint of an audit", "crates/clients/audit/src/checkpoint.rs", "FORMAT_VERSION"),
        ("history", "crates/rollup/history/src/tables.rs", "FORMAT_VERSION"),
        ("allocation of balances", "crates/protocol/execution/src/allocation.rs", "ALLOCATION_VERSION"),
        ("allocation of an imported state", "crates/protocol/execution/src/allocation.rs", "IMPORT_VERSION"),
        ("stored registry, finalization and handovers", "crates/base/follower/src/discovery.rs", "FORMAT_VERSION"),
        ("network file", "crates/rpc/types/src/network.rs", "NETWORK_FILE_VERSION"),
        ("topology", "crates/launcher/src/topology/mod.rs", "TOPOLOGY_VERSION"),
        ("node configuration", "crates/launcher/src/config.rs", "CONFIG_VERSION"),
        ("payment record", "bin/interlane/src/wallet/state.rs", "RECORD_VERSION"),
        ("statement", "crates/clients/client/src/statement/mod.rs", "FORMAT_VERSION"),
    ] {
        let source = read_page(&format!("../{path}"));
        let declaration = source.split_once(&format!("const {constant}: ")).expect(path).1;
        let expected = declaration.split(['=', ';']).nth(1).unwrap().trim();
        let actual = table.split_once(&format!("\n| {format} | ")).expect(format).1.split(" |").next().unwrap();
        assert_eq!(actual, expected, "the version of {format}");
    }
}

/// Returns the lines of a Markdown file that are outside its code blocks.
fn list_prose_lines(path: &Path) -> Vec<String> {
    let text = std::fs::read_to_string(path).unwrap();
    text.split("```").step_by(2).flat_map(str::lines).map(str::to_owned).collect()
}

/// Returns the anchor that GitHub gives to each heading of a Markdown file.
fn list_anchors(path: &Path) -> Vec<String> {
    let is_kept = |character: &char| character.is_alphanumeric() || "-_ ".contains(*character);
    let lines = list_prose_lines(path);
    let headings = lines.iter().filter_map(|line| Some(line.strip_prefix('#')?.trim_start_matches('#').trim()));
    headings
        .map(|heading| String::from_iter(heading.to_lowercase().chars().filter(is_kept)).replace(' ', "-"))
        .collect()
}

fn list_pages(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.flat_map(|path| if path.is_dir() { list_pages(&path) } else { vec![path] });
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "md")).collect()
}

#[test]
fn links_of_the_manual_name_existing_files_and_headings() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut pages = list_pages(&root.join("docs"));
    let other_pages = ["README.md", "CHANGELOG.md", "sdk/typescript/README.md", "workloads/README.md"];
    pages.extend(other_pages.map(|name| root.join(name)));
    let (mut link_count, mut broken_links) = (0, Vec::new());
    for page in pages {
        let text = list_prose_lines(&page).join("\n");
        let links = text.split("](").skip(1).map(|rest| rest.split(')').next().unwrap());
        for link in links.filter(|link| !link.contains("://")) {
            let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if path.is_empty() { page.clone() } else { page.with_file_name(path) };
            if !target.exists() || !(anchor.is_empty() || list_anchors(&target).iter().any(|name| name == anchor)) {
                broken_links.push(format!("{}: {link}", page.strip_prefix(&root).unwrap().display()));
            }
            link_count += 1;
        }
    }
    assert!(link_count > 100, "link_count is {link_count}");
    assert!(broken_links.is_empty(), "broken links: {broken_links:#?}");
}
