//! The text files that users bring: state dumps, lists of balances, and tables such as those of payouts.

use std::os::unix::fs::FileExt;
use std::path::Path;

use interlane_execution::Allocation;
use interlane_launcher::table::{Column, read_table};
use interlane_launcher::{OldChain, local::create_asset, read_allocation};
use interlane_primitives::ChainId;

use crate::Target;

const ADDRESS: &str = "0x00000000000000000000000000000000000b0b00";

fn read_as_file<T>(bytes: &[u8], suffix: &str, read: impl FnOnce(&Path) -> T) -> T {
    let file = tempfile::NamedTempFile::with_suffix(suffix).unwrap();
    file.as_file().write_all_at(bytes, 0).unwrap();
    read(file.path())
}

/// What the import accepts, the nodes must read back unchanged.
fn check_allocation(bytes: &[u8], suffix: &str, old_chain: Option<&OldChain>) -> bool {
    let result = read_as_file(bytes, suffix, |path| read_allocation(path, &[0, 1].map(create_asset), old_chain));
    let Ok(allocation) = result else { return false };
    assert_eq!(Allocation::decode(&allocation.encode()).unwrap(), allocation);
    allocation.compute_genesis().is_ok()
}

pub const STATE_DUMPS: Target = Target {
    check: |bytes| {
        let old_chain = OldChain { chain_id: ChainId(7), block_number: Some(1), is_stopped: false };
        check_allocation(bytes, ".json", Some(&old_chain))
    },
    list_seeds: || {
        let fields = r#""balance":"0x10","nonce":1,"code":"0x5f","storage":{"0x01":"02"}"#;
        let genesis = format!(r#"{{"config":{{"chainId":7}},"number":"0x0","alloc":{{"{ADDRESS}":{{{fields}}}}}}}"#);
        vec![genesis.into(), format!(r#"{{"address":"{ADDRESS}",{fields}}}"#).into()]
    },
};

pub const BALANCE_FILES: Target = Target {
    check: |bytes| check_allocation(bytes, ".csv", None),
    list_seeds: || vec![format!("address;asset;amount\r\n{ADDRESS};ETH;1e3\r\n{ADDRESS};\"USDC\";5.0").into()],
};

/// No row with an empty required cell reaches the caller.
pub const TABLES: Target = Target {
    check: |bytes| {
        let columns = [&["reference"], &["amount"]].map(|names| Column { names, is_required: true });
        let read_rows = |path: &Path| {
            read_table(path, &columns, |[reference, amount]| {
                assert!(!reference.text.is_empty() && !amount.text.is_empty());
                amount.check_decimal_point()?;
                amount.parse_number(&["ms"]).map(drop)
            })
        };
        read_as_file(bytes, ".csv", read_rows).is_ok()
    },
    list_seeds: || vec!["# note\nReference,Amount\n\"a,b\",1.5\n\nc,2 ms\n".into()],
};
