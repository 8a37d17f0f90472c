use interlane_primitives::*;
use interlane_settlement::testing::TestNetwork;
use interlane_settlement::{SettlementError as Error, preview_change, validate_genesis, verify_approval};

use crate::harness::*;

fn approve_operation(harness: &Harness, operation: RegistryOperation, signer_count: usize) -> ApprovedChange {
    harness.sign_change(vec![operation], &harness.network.governors[..signer_count])
}

#[test]
fn a_rollup_is_added_once_by_a_quorum_and_without_funds() {
    let mut harness = Harness::new();
    let funded = ChainSpec { id: ChainId(9), name: "new".into(), ..harness.settlement.registry().chains[1].clone() };
    let empty = RegistryOperation::AddChain(ChainSpec { genesis: ChainGenesis::default(), ..funded.clone() });

    let with_funds = approve_operation(&harness, RegistryOperation::AddChain(funded), 2);
    assert!(harness.get_refusal(|builder| builder.add_change(with_funds)).to_string().contains("holds funds"));
    let by_minority = approve_operation(&harness, empty.clone(), 1);
    assert!(matches!(harness.get_refusal(|builder| builder.add_change(by_minority)), Error::Signature(_)));

    let approved = approve_operation(&harness, empty, 2);
    harness.append(|_, builder| builder.add_change(approved.clone()));
    harness.append_empty(harness.settlement.parameters().verifier_change_delay);
    let header = harness.settlement.header();
    assert_eq!((header.chain_count, header.changed_chains.iter().collect()), (4, vec![ChainIndex(3)]));
    assert!(matches!(harness.get_refusal(|builder| builder.add_change(approved)), Error::ChangeSequence { .. }));
    harness.commit_totals(ChainId(9), 0, 0).unwrap();
}

#[test]
fn an_added_rollup_is_public_for_the_whole_delay_before_it_gets_input() {
    let mut harness = Harness::new();
    let spec = harness.create_rollup(9);
    harness.apply_change(vec![RegistryOperation::AddChain(spec.clone())]).unwrap();
    let again = harness.apply_change(vec![RegistryOperation::AddChain(spec.clone())]);
    assert!(again.err().unwrap().to_string().contains("9 appears twice"));
    for _ in 0..harness.settlement.parameters().verifier_change_delay {
        assert_eq!(harness.settlement.registry().iter_future_chains().last(), Some(&spec));
        assert_eq!(
            harness.get_refusal(|builder| builder.add_forced(create_forced(spec.id))),
            Error::UnknownChain(spec.id)
        );
        harness.append_empty(1);
    }
    harness.commit_totals(spec.id, 0, 0).unwrap();
}

#[test]
fn rules_version_1_adds_a_rollup_at_once() {
    let mut harness = Harness::with_genesis(|genesis| genesis.registry.rules = RulesSchedule::default());
    harness.apply_change(vec![RegistryOperation::AddChain(harness.create_rollup(9))]).unwrap();
    harness.commit_totals(ChainId(9), 0, 0).unwrap();
}

#[test]
fn f05_retired_verifiers_count_until_the_delay_ends_and_never_after() {
    let mut harness = Harness::new();
    let operation = RegistryOperation::SetVerifiers {
        chain: ROLLUP_A,
        verifiers: vec![harness.network.operator.id()],
        threshold: 1,
    };
    harness.append(|harness, builder| builder.add_change(approve_operation(harness, operation, 2)));
    harness.append_empty(8);
    harness.commit_totals(ROLLUP_A, 0, 0).unwrap();
    assert!(matches!(harness.commit_totals(ROLLUP_A, 0, 0), Err(Error::TooFewAttestations { actual: 0, .. })));
}

#[test]
fn replacing_the_leaders_key_ends_its_epoch() {
    let mut harness = Harness::new();
    let (old, new) = (harness.get_leader().id(), harness.network.operator.id());
    let operation = RegistryOperation::ReplaceSequencer { old, new };
    harness.append(|harness, builder| builder.add_change(approve_operation(harness, operation, 2)));
    let epoch = harness.settlement.header().epoch;
    assert_eq!((epoch.number, epoch.leader), (1, new));
}

#[test]
fn f05_an_unsafe_genesis_is_refused_with_its_cause() {
    let assert_refused = |cause: &str, alter: fn(&mut Genesis)| {
        let mut genesis = TestNetwork::new(2).genesis;
        alter(&mut genesis);
        let message = validate_genesis(&genesis).unwrap_err().to_string();
        assert!(message.contains(cause), "{message}");
    };
    assert_refused("threshold of chain 42001 is 0", |genesis| genesis.registry.chains[1].threshold = 0);
    assert_refused("threshold 1 of the ledger", |genesis| genesis.registry.chains[0].threshold = 1);
    assert_refused("twice in verifiers", |genesis| genesis.registry.chains[1].verifiers.extend_from_within(..1));
    assert_refused("twice in chain ids", |genesis| genesis.registry.chains[2].id = ROLLUP_A);
    assert_refused("has no address", |genesis| genesis.registry.addresses.clear());
    assert_refused("unknown storage group 1", |genesis| genesis.registry.chains[1].storage_group = 1);
    assert_refused("exceeds the limit", |genesis| genesis.registry.chains[1].genesis.supplies[0] = u128::MAX);
    assert_refused("size in bytes", |genesis| genesis.registry.chains[1].genesis.supplies.resize(3 << 20, 0));
    assert_refused("block_time_ms is 0", |genesis| genesis.parameters = Parameters::new(0, 4));
}

#[test]
fn an_ambiguous_symbol_is_refused_from_version_3_and_by_every_preview() {
    for symbol in ["NATIVE", "100USD", ".5X", "E2X", "e-2X", "US D", "US\u{421}", "USD\u{3164}", "USD\u{fe0f}"] {
        for version in [RulesVersion::V2, RulesVersion::V3] {
            let mut harness =
                Harness::with_genesis(|genesis| genesis.registry.rules = RulesSchedule::from_genesis_version(version));
            let address = derive_asset_address(AssetIndex(1));
            let operation =
                RegistryOperation::AddAsset(AssetSpec { symbol: symbol.into(), address, ..AssetSpec::default() });
            let (change, settlement) = (approve_operation(&harness, operation, 2).change, &harness.settlement);
            let preview = preview_change(&harness.network.genesis, settlement.header(), settlement.registry(), &change);
            assert!(preview.is_err_and(|error| error.to_string().contains("its symbol")), "{symbol}");
            assert_eq!(harness.apply_change(change.operations).is_ok(), version == RulesVersion::V2, "{symbol}");
        }
    }
}

/// With a pass over the earlier operations for each one, this takes 5 × 10^11 steps.
#[test]
fn an_unsigned_change_of_a_million_operations_is_refused() {
    let harness = Harness::new();
    let operation = RegistryOperation::SetVerifiers { chain: ROLLUP_A, verifiers: Vec::new(), threshold: 1 };
    let approved = harness.sign_change(vec![operation; 1_000_000], &[]);
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        sender.send(verify_approval(&harness.network.id(), harness.settlement.registry(), &approved))
    });
    assert!(matches!(receiver.recv_timeout(std::time::Duration::from_secs(60)), Ok(Err(Error::Signature(_)))));
}

#[test]
fn a_key_of_small_order_is_refused() {
    let mut harness = Harness::new();
    // The neutral element, and a point of order 4.
    for key in [Hash::right_padding_from(&[1]), Hash::left_padding_from(&[0x80])] {
        let result =
            harness.apply_change(vec![RegistryOperation::SetAddress { node: NodeId(key), address: "new:1".into() }]);
        assert!(result.is_err_and(|error| error.to_string().contains("small order")), "{key}");
    }
}
