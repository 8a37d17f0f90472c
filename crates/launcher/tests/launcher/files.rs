//! Allocation, key and configuration files as users write them.

use std::{fs, os::unix::fs::PermissionsExt};

use interlane_launcher::{NodeConfig, keys, read_allocation, topology::Topology};
use interlane_primitives::{Address, GATEWAY_ADDRESS};

use crate::{assert_error, read_example};

const ADDRESS: &str = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";

#[test]
fn balances_from_a_spreadsheet_equal_clean_ones_and_bad_rows_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let read_rows = |text: String| {
        let path = directory.path().join("Balances.CSV");
        fs::write(&path, text).unwrap();
        read_allocation(&path, &read_example().list_assets(), None)
    };
    let clean = read_rows(format!("{ADDRESS},ETH,1\n{ADDRESS},USD,2\n")).unwrap();
    let exported = format!(
        "\u{feff}Address,Asset,Amount\r\n\r\n {} , usd ,\"2\"\r\n,,\r\n{ADDRESS},Eth,1",
        ADDRESS.to_lowercase()
    );
    assert_eq!(read_rows(exported).unwrap(), clean);
    for text in [
        format!("{ADDRESS};ETH;1;\n{ADDRESS};USD;2;\n"),
        format!("{ADDRESS}\tETH\t1\n{ADDRESS}\tUSD\t2\n"),
        format!("Amount,Address,Asset,Note\n1,{ADDRESS},ETH,treasury\n2,{ADDRESS},USD\n"),
        format!("type,address,asset,amount\nwallet,{ADDRESS},ETH,1\naddress,{ADDRESS},USD,2\n"),
        format!("Address,Token,Balance\n{ADDRESS},ETH,1e0\n{ADDRESS},USD,0.2E1\n"),
        format!("address,asset,amount,note\n{ADDRESS},ETH,1,\"two\nlines\"\n{ADDRESS},USD,2,5\" disk\n"),
        format!("address;asset;amount;branch\n{ADDRESS};ETH;1;100\n{ADDRESS};USD;2;200\n"),
        format!("\"Name, role\";address;asset;amount\nA;{ADDRESS};ETH;1\n\"B, C\";{ADDRESS};USD;2\n"),
        format!("Name, role;address;asset;amount\nA;{ADDRESS};ETH;1,00\nB, C;{ADDRESS};USD;2,0\n"),
        format!("{ADDRESS},ETH,1.0\n{ADDRESS},USD,2.00\n"),
    ] {
        assert_eq!(read_rows(text).unwrap(), clean);
    }
    let accented = format!("address,asset,amount,Prénom\r\n{ADDRESS},ETH,1,Zoë\r\n{ADDRESS},USD,2,André\r\n");
    let windows_1252 = Vec::from_iter(accented.chars().map(|character| character as u8));
    let utf_16 = Vec::from_iter(format!("\u{feff}{accented}").encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [windows_1252, utf_16] {
        let path = directory.path().join("encoded.csv");
        fs::write(&path, bytes).unwrap();
        assert_eq!(read_allocation(&path, &read_example().list_assets(), None).unwrap(), clean);
    }
    assert_eq!(clean.compute_genesis().unwrap().supplies, [1, 2]);
    let numbered = read_rows(format!("address,asset,amount,id\n{ADDRESS},ETH,1000,100\n{ADDRESS},USD,1e6,101"));
    assert_eq!(numbered.unwrap().compute_genesis().unwrap().supplies, [1_000, 1_000_000]);
    let quoted = format!("address,asset,amount,name\n{ADDRESS},ETH,1,\"Big Co\n{ADDRESS},USD,2,Other");
    for (text, expected) in [
        (quoted.clone(), "unmatched quote"),
        (quoted.replace(',', "\t").replace('\n', "\r") + "\"", "unmatched quote"),
        (format!("address,asset,amount,amount\n{ADDRESS},ETH,1,2"), "two columns named amount"),
        (format!("{ADDRESS};ETH;1.000"), "not a whole number"),
        (format!("{ADDRESS},ETH,1.23457E+18"), "a spreadsheet may have rounded"),
        (format!("{ADDRESS},ETH,1E+18"), "a spreadsheet may have rounded"),
        (format!("{ADDRESS},ETH,12345678901234568.0"), "a spreadsheet may have rounded"),
        (format!("{ADDRESS},ETH,1.50"), "not a whole number"),
        (format!("{ADDRESS};ETH;1,000"), "not a whole number"),
        (format!("{ADDRESS},ETH,1,000"), "expected 3 fields"),
        (format!("address,asset,amount,note\n{ADDRESS},ETH,1,000"), "without thousands separators"),
        (format!("{ADDRESS},BTC,1"), "unknown asset"),
        (format!("{ADDRESS},ETH,1\n{ADDRESS},eth,1"), "same address and asset"),
        (format!("{},ETH,1", ADDRESS.replace("Aed", "Aee")), "checksum is wrong"),
        (format!("{},ETH,1", Address::ZERO), "nobody can spend"),
        (format!("{GATEWAY_ADDRESS},ETH,1"), "nobody can spend"),
        (String::new(), "has no balance"),
        ("address,asset,amount\r\n,,\r\n".into(), "has no balance"),
        (format!("{ADDRESS},ETH,0"), "has no balance"),
        ("0x12,ETH,1".into(), "row \"0x12,ETH,1\""),
    ] {
        assert_error(read_rows(text), expected);
    }
}

#[test]
fn a_balance_row_never_picks_among_assets_with_one_symbol() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("balances.csv");
    fs::write(&path, format!("{ADDRESS},USD,1")).unwrap();
    let mut assets = read_example().list_assets();
    assets[0].symbol = "usd".into();
    assert_error(read_allocation(&path, &assets, None), "several assets have the same symbol");
}

#[test]
fn a_fee_account_with_a_wrong_checksum_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let read_topology = |address: &str| {
        let path = directory.path().join("topology.toml");
        fs::write(&path, format!("ledger = {{ name = 'base', chain_id = 1, fee_account = '{address}' }}")).unwrap();
        Topology::read(&path)
    };
    for text in [ADDRESS.into(), ADDRESS.to_lowercase(), ADDRESS.to_uppercase()] {
        assert_eq!(read_topology(&text).unwrap().ledger.fee_account.to_string(), ADDRESS);
    }
    assert_error(read_topology(&ADDRESS.replace("Aed", "Aee")), "checksum is wrong");
}

#[test]
fn key_files_are_random_private_and_never_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys/first.key");
    let id = keys::read_or_generate_key(&path).unwrap().id();
    assert_eq!(keys::read_or_generate_key(&path).unwrap().id(), id);
    assert_ne!(keys::read_or_generate_key(&directory.path().join("second.key")).unwrap().id(), id);
    fs::write(&path, "0x1234").unwrap();
    assert_error(keys::read_or_generate_key(&path), "expected 64 hexadecimal digits");
    fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
    assert_error(keys::read_key(&path), "expected mode 600, actual 644");
}

#[test]
fn documented_node_configuration_parses_and_wrong_ones_are_refused() {
    let manual =
        fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/configuration.md")).unwrap();
    let example = manual
        .split("```")
        .filter_map(|block| block.strip_prefix("toml"))
        .find(|block| block.contains("key_file"))
        .unwrap();
    let directory = tempfile::tempdir().unwrap();
    let read_config = |text: &str| {
        let path = directory.path().join("node.toml");
        fs::write(&path, text).unwrap();
        NodeConfig::read(&path)
    };
    let config = read_config(&format!("\u{feff}{}", example.replace('\n', "\r\n"))).unwrap();
    assert_eq!(config.data_directory, directory.path().join("data/verifier-0"));
    for (old, new, expected) in [
        ("version = 1", "version = 7", "expected 1, actual 7"),
        ("role = \"verifier\"", "role = \"sequencer\"", "serves no JSON-RPC"),
        ("peer =", "# peer =", "needs listen.peer"),
        ("keys/verifier-0", "data/verifier-0", "inside data_directory"),
        ("retention_ms", "retention", "unknown field `retention`"),
    ] {
        assert_error(read_config(&example.replace(old, new)), expected);
    }
    std::fs::create_dir_all(config.data_directory.join("keys")).unwrap();
    std::os::unix::fs::symlink(config.data_directory.join("keys"), directory.path().join("linked")).unwrap();
    assert_error(read_config(&example.replace("keys/verifier-0", "linked")), "inside data_directory");
    for name in
        ["rpc.max_request_bytes", "rpc.max_response_bytes", "rpc.max_queued_queries", "rollup.pool_capacity_bytes"]
    {
        let settings = toml::from_str(&format!("{name} = 0")).unwrap();
        let text = toml::to_string(&NodeConfig { settings, ..config.clone() }).unwrap();
        assert_error(read_config(&text), &format!("{name} is 0, expected at least"));
    }
}

#[test]
fn an_unchanged_file_is_not_written_again() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("genesis.json");
    let write_value = |value: u8| {
        interlane_launcher::files::write_json(&path, &value).unwrap();
        std::os::unix::fs::MetadataExt::ino(&path.metadata().unwrap())
    };
    let [first, unchanged, changed] = [1, 1, 2].map(write_value);
    assert!(first == unchanged && first != changed, "the inodes are {first}, {unchanged} and {changed}");
}
