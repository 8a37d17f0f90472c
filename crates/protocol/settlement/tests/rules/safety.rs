//! A change is refused for whatever a genesis would be refused for.

use interlane_primitives::RegistryOperation::*;
use interlane_primitives::*;
use interlane_settlement::safety::PUBLIC_ACCOUNTS;
use interlane_settlement::{preview_change, validate_genesis};

use crate::harness::*;

type Case = (Vec<RegistryOperation>, &'static str);

fn create_asset(symbol: &str) -> AssetSpec {
    let (address, issuer) = (derive_asset_address(AssetIndex(1)), Address::repeat_byte(1));
    AssetSpec { symbol: symbol.into(), address, issuer, issued_amount: 1, ..AssetSpec::default() }
}

fn move_node(key: &NodeKey, address: &str) -> RegistryOperation {
    SetAddress { node: key.id(), address: address.into() }
}

fn list_defective_changes(harness: &Harness) -> Vec<Case> {
    let (rollup, operator) = (harness.create_rollup(9), &harness.network.operator);
    let add_named = |name: &str| vec![AddChain(ChainSpec { name: name.into(), ..rollup.clone() })];
    vec![
        (vec![AddAsset(create_asset("eth"))], "asset 0 has the same symbol"),
        (vec![AddAsset(create_asset("ETH "))], "a space at one end"),
        (vec![AddAsset(create_asset("E\u{200b}TH"))], "invisible character"),
        (vec![AddAsset(create_asset("Gwei"))], "unit of the native asset"),
        (vec![AddAsset(create_asset(&GATEWAY_ADDRESS.to_string()))], "reads as an address"),
        (vec![AddAsset(AssetSpec { decimals: 37, ..create_asset("A") })], "decimals is 37"),
        (vec![AddAsset(AssetSpec { issuer: Address::ZERO, ..create_asset("A") })], "its issuer"),
        (vec![AddAsset(AssetSpec { issuer: GATEWAY_ADDRESS, ..create_asset("A") })], "its issuer"),
        (vec![AddChain(ChainSpec { fee_account: Address::ZERO, ..rollup.clone() })], "its fee account"),
        (vec![AddChain(harness.create_rollup(1 << 53))], "JavaScript"),
        (add_named("Rollup_0"), "only in case or separators"),
        (add_named("42001"), "reads as a chain id"),
        (add_named("0xA411"), "reads as a chain id"),
        (add_named("Ledger"), "reserved for the ledger"),
        (add_named("a\u{1b}[2J"), "invisible character"),
        (vec![move_node(operator, "0.0.0.0:1")], "not a reachable host"),
        (vec![move_node(operator, "10.0.0.256:1")], "not a reachable host"),
        (vec![move_node(operator, "operator:0")], "not a reachable host"),
        (vec![move_node(operator, "[::1]:1")], "loopback"),
        (vec![move_node(operator, "Verifier-0.:1")], "both have port 1"),
        (vec![SetAddress { node: NodeId::default(), address: "new:1".into() }], "not a usable Ed25519"),
    ]
}

fn list_unsafe_changes(harness: &Harness) -> Vec<Case> {
    let (rollup, keys) = (harness.create_rollup(9), &harness.network);
    let verifiers = rollup.verifiers.clone();
    vec![
        (
            vec![AddChain(ChainSpec { verifiers: verifiers[..1].into(), threshold: 1, ..rollup.clone() })],
            "1 of the 1 keys",
        ),
        (vec![SetVerifiers { chain: ROLLUP_A, verifiers, threshold: 1 }], "1 of the 3 keys"),
        (vec![move_node(&keys.verifiers[1], "verifier-0:4")], "host verifier-0 holds 2 of the 3 keys"),
        (vec![move_node(&keys.validators[1], "base-0:4")], "2 of the 4 keys of the base validators"),
        (vec![AddChain(ChainSpec { fee_account: PUBLIC_ACCOUNTS[0], ..rollup })], "private key is public"),
        (vec![AddAsset(AssetSpec { issuer: PUBLIC_ACCOUNTS[0], ..create_asset("A") })], "private key is public"),
        (vec![ReplaceSequencer { old: keys.sequencers[0].id(), new: keys.operator.id() }], "is both a sequencer"),
    ]
}

fn create_production_harness(version: RulesVersion) -> Harness {
    Harness::with_genesis(|genesis| {
        (genesis.fault_key, genesis.registry.rules) = (None, RulesSchedule::from_genesis_version(version));
    })
}

fn assert_refused(harness: &mut Harness, (operations, expected): Case) {
    let message = harness.apply_change(operations).err().expect(expected).to_string();
    assert!(message.contains(expected), "expected {expected:?}, actual {message:?}");
}

#[test]
fn a_defective_change_is_refused_on_every_network() {
    for mut harness in [Harness::new(), create_production_harness(RulesVersion::V2)] {
        list_defective_changes(&harness).into_iter().for_each(|case| assert_refused(&mut harness, case));
    }
}

#[test]
fn an_unsafe_change_is_refused_except_on_a_test_network() {
    let mut harness = create_production_harness(RulesVersion::V2);
    for case in list_unsafe_changes(&harness) {
        Harness::new().apply_change(case.0.clone()).unwrap();
        assert_refused(&mut harness, case);
    }
}

#[test]
fn rules_version_1_admits_those_changes_but_their_preview_refuses_them() {
    let harness = create_production_harness(RulesVersion::V1);
    for (operations, expected) in [list_defective_changes(&harness), list_unsafe_changes(&harness)].concat() {
        let (change, settlement) = (RegistryChange { sequence: 0, operations }, &harness.settlement);
        let preview = preview_change(&harness.network.genesis, settlement.header(), settlement.registry(), &change);
        assert!(preview.unwrap_err().to_string().contains(expected), "{expected}");
        create_production_harness(RulesVersion::V1).apply_change(change.operations).unwrap();
    }
}

#[test]
fn a_problem_from_older_rules_blocks_no_change_and_admits_no_other() {
    let mut harness = create_production_harness(RulesVersion::V1);
    let create_unsafe_rollup =
        |harness: &Harness, id| AddChain(ChainSpec { threshold: 1, ..harness.create_rollup(id) });
    harness.apply_change(vec![AddAsset(create_asset("eth")), create_unsafe_rollup(&harness, 8)]).unwrap();
    crate::activation::activate_rules(&mut harness, None);

    harness.apply_change(vec![AddChain(harness.create_rollup(9))]).unwrap();
    let third_asset = AssetSpec { address: derive_asset_address(AssetIndex(2)), ..create_asset("Eth") };
    assert_refused(&mut harness, (vec![AddAsset(third_asset)], "same symbol"));
    let second_rollup = create_unsafe_rollup(&harness, 10);
    assert_refused(&mut harness, (vec![second_rollup], "1 of the 3 keys"));
}

#[test]
fn a_new_key_can_take_the_address_of_the_verifier_that_it_replaces() {
    let mut harness = create_production_harness(RulesVersion::V2);
    let key = NodeKey::from_secret([99; 32]);
    let verifiers = vec![key.id(), harness.network.verifiers[1].id(), harness.network.verifiers[2].id()];
    let set_verifiers = |chain| SetVerifiers { chain, verifiers: verifiers.clone(), threshold: 2 };
    harness
        .apply_change(vec![move_node(&key, "verifier-0:1"), set_verifiers(ROLLUP_A), set_verifiers(ROLLUP_B)])
        .unwrap();
}

#[test]
fn only_a_genesis_of_rules_version_1_may_have_a_defect() {
    let mut genesis = Harness::new().network.genesis;
    genesis.registry.assets.push(AssetSpec { issued_amount: 0, ..create_asset("eth") });
    assert!(validate_genesis(&genesis).unwrap_err().to_string().contains("same symbol"));
    genesis.registry.rules = RulesSchedule::default();
    validate_genesis(&genesis).unwrap();
}

#[test]
fn a_production_network_cannot_lower_its_base_fee_below_that_of_a_genesis() {
    let mut harness = create_production_harness(RulesVersion::V3);
    for (chain, min_base_fee, expected) in
        [(None, 50, true), (None, 100, true), (Some(ROLLUP_A), 99, false), (None, 99, false)]
    {
        let parameters = FeeParameters { min_base_fee, ..FeeParameters::default() };
        assert_eq!(harness.apply_change(vec![SetFees { chain, parameters }]).is_ok(), expected, "{min_base_fee}");
        harness.append_empty(10);
    }
}
