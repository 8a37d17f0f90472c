//! State dumps of other chains.

use alloy_primitives::{U256, keccak256};
use interlane_execution::{Account, Allocation, ChainState, ImportedAccount, find_delegate};
use interlane_launcher::topology::Topology;
use interlane_launcher::{NodeError, OldChain, import_allocations, read_allocation};
use interlane_primitives::{
    Address, AssetSpec, ChainId, ChainSpec, GATEWAY_ADDRESS, Hash, Hashable, NetworkId, Registry,
};
use serde_json::{Value, json};

use crate::{assert_error, read_example};

const OLD_CHAIN: OldChain = OldChain { chain_id: ChainId(10), block_number: Some(7), is_stopped: false };
const WALLET: Address = Address::repeat_byte(0xaa);
const CONTRACT: Address = Address::repeat_byte(0xbb);

fn read_bytes(bytes: &[u8], old_chain: Option<OldChain>) -> Result<Allocation, NodeError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    read_allocation(file.path(), &[], old_chain.as_ref())
}

fn read_dump(dump: impl ToString) -> Result<Allocation, NodeError> {
    read_bytes(dump.to_string().as_bytes(), Some(OLD_CHAIN))
}

fn create_genesis() -> Value {
    let contract =
        json!({ "balance": "0", "nonce": "0x1", "code": "0x6000", "storage": { "0x01": "0x10", "0x02": "0x00" } });
    let accounts =
        json!({ format!("{WALLET:x}"): { "balance": "1000", "nonce": "0x2" }, CONTRACT.to_string(): contract });
    json!({ "config": { "chainId": 10 }, "nonce": "0x0000000000000042", "gasLimit": "0x1", "alloc": accounts })
}

#[test]
fn every_format_and_encoding_gives_the_same_allocation() {
    let expected = read_dump(create_genesis()).unwrap();
    let state = expected.imported.as_ref().unwrap();
    assert_eq!(state.wallets, [ImportedAccount { address: WALLET, nonce: 2, balance: 1000 }]);
    assert_eq!(state.contracts[0].storage, [(U256::from(1).into(), U256::from(16).into())]);
    assert_eq!((state.last_block_number, expected.compute_genesis().unwrap().supplies), (7, vec![1000]));

    let wallet = json!({ "address": WALLET, "balance": "0x3e8", "nonce": 2, "code": "0x", "storage": null });
    let storage = json!({ Hash::with_last_byte(1).to_string(): "10" });
    let contract = json!({
        "address": CONTRACT, "balance": 0, "nonce": 1, "code": "0x6000", "codeHash": keccak256([0x60, 0]), "storage": storage
    });
    let accounts = json!({ CONTRACT.to_string(): contract, WALLET.to_string(): wallet });
    let indented = format!("\u{feff}{:#}\n\n", create_genesis()).replace('\n', "\r\n");
    for bytes in [
        accounts.to_string().into_bytes(),
        json!({ "jsonrpc": "2.0", "id": 1, "result": { "accounts": accounts } }).to_string().into_bytes(),
        format!("{contract}\n{wallet}\n").into_bytes(),
        indented.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        indented.into_bytes(),
        expected.encode(),
    ] {
        assert_eq!(read_bytes(&bytes, Some(OLD_CHAIN)).unwrap(), expected, "{}", String::from_utf8_lossy(&bytes));
    }
}

#[test]
fn an_allocation_without_an_import_keeps_its_encoding_and_hash() {
    assert_eq!(Allocation::default().encode(), [1, 0, 0, 0, 0]);
    assert_eq!(Allocation::default().compute_hash(), interlane_primitives::hash_value("allocation", &0_u32));
}

#[test]
fn a_wallet_keeps_its_delegation_and_the_storage_of_a_cleared_one() {
    for (code, expected) in [(format!("0xef0100{CONTRACT:x}"), Some(CONTRACT)), ("0x".into(), None)] {
        let account = json!({ "balance": "5", "nonce": 1, "code": code, "storage": { "0x01": "0x10" } });
        let allocation = read_dump(json!({ WALLET.to_string(): account })).unwrap();
        let (id, genesis) = (ChainId(1), allocation.compute_genesis().unwrap());
        let chains = vec![ChainSpec::default(), ChainSpec { id, genesis, ..ChainSpec::default() }];
        let registry = Registry { chains, assets: vec![AssetSpec::default()], ..Registry::default() };
        let state = ChainState::from_genesis(NetworkId::default(), &registry, id, &allocation).unwrap();
        assert_eq!(state.get_account(WALLET), Account { has_code: expected.is_some(), nonce: 1, balance: 5 });
        assert_eq!(find_delegate(&state.get_code(WALLET, &registry)), expected);
        assert_eq!(state.get_storage(WALLET, U256::ONE), Hash::with_last_byte(0x10));
    }
}

#[test]
fn an_incomplete_or_unusable_dump_is_refused_with_its_cause() {
    let with_account = |account| json!({ "accounts": { WALLET.to_string(): account } }).to_string();
    let whole = create_genesis().to_string();
    for (dump, expected) in [
        (whole[..whole.len() - 9].to_owned(), "EOF while parsing"),
        (String::new(), "has no account"),
        ("address,asset,amount".into(), "line 1 column 1"),
        (json!({ "error": { "code": -32601 } }).to_string(), "has no account"),
        (json!({ "root": Hash::ZERO, "accounts": create_genesis()["alloc"] }).to_string(), "the dump is cut off"),
        (format!("{}\n{}", json!({ "root": Hash::ZERO }), json!({ "address": WALLET })), "the dump is cut off"),
        (json!({ "accounts": { "pre(0x12)": {} } }).to_string(), "--cache.preimages"),
        (json!({ "balance": "1", "key": Hash::ZERO }).to_string(), "--cache.preimages"),
        (json!({ "alloc": { "0x1234": {} } }).to_string(), "invalid address \"0x1234\""),
        (json!({ GATEWAY_ADDRESS.to_string(): { "balance": "1" } }).to_string(), "the gateway or an asset"),
        (with_account(json!({ "codeHash": Hash::ZERO })), "--nocode"),
        (with_account(json!({ "root": Hash::ZERO })), "--nostorage"),
        (with_account(json!({ "balance": U256::MAX })), "does not fit 128 bits"),
        (with_account(json!({ "code": "00".repeat(24_577) })), "maximum 24576"),
        (with_account(json!({ "storage": { "0x1": "0x1", "01": "0x2" } })), "occurs more than once"),
        (with_account(json!({ "storage": { "0x1": "one" } })), "invalid storage word \"one\""),
        (whole.replace("\"chainId\":10", "\"chainId\":11"), "the file has the chain id 11"),
    ] {
        assert_error(read_dump(dump), expected);
    }
    assert_error(read_bytes(whole.as_bytes(), None), "needs old_chain");
    assert_error(read_bytes(&read_dump(&whole).unwrap().encode(), None), "must have old_chain");
    let without_number = Some(OldChain { block_number: None, ..OLD_CHAIN });
    assert_error(read_bytes(with_account(json!({})).as_bytes(), without_number), "needs old_chain.block_number");
    let twice = read_dump(format!("{0}\n{0}", json!({ "address": WALLET, "balance": "1" }))).unwrap();
    assert!(twice.compute_genesis().is_err_and(|error| error.to_string().contains("occurs more than once")));
}

#[test]
fn only_the_rollup_itself_may_take_its_old_chains_id_and_only_if_that_has_stopped() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("genesis.json");
    std::fs::write(&path, create_genesis().to_string()).unwrap();
    let import = |is_stopped, change: fn(&mut Topology)| {
        let mut topology = read_example();
        topology.rollups[0].allocation = Some(path.clone());
        topology.rollups[0].old_chain = Some(OldChain { is_stopped, ..OLD_CHAIN });
        change(&mut topology);
        import_allocations(&topology, directory.path())
    };
    assert_eq!(import(false, |_| {}).unwrap()[1].supplies, [1000]);
    import(true, |topology| topology.rollups[0].chain_id = ChainId(10)).unwrap();
    assert_error(import(false, |topology| topology.rollups[0].chain_id = ChainId(10)), "or set old_chain.is_stopped");
    assert_error(import(true, |topology| topology.rollups[1].chain_id = ChainId(10)), "chain market has the id 10");
    assert_error(import(true, |topology| topology.ledger.chain_id = ChainId(10)), "chain base has the id 10");
    assert_error(import(false, |topology| topology.rollups[0].allocation = None), "has old_chain and no allocation");
}
