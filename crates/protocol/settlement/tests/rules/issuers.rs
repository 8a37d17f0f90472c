//! Assets with issuer keys: who can add one, and who can release it.

use interlane_primitives::limits::MAX_SUPPLY;
use interlane_primitives::*;
use interlane_settlement::safety::PUBLIC_ACCOUNTS;
use interlane_settlement::testing::TestNetwork;
use interlane_settlement::{SettlementError as Error, validate_genesis};

use crate::harness::*;

const LEDGER: ChainId = TestNetwork::LEDGER;
const ASSET: AssetIndex = AssetIndex(1);
const SIGNER: Address = Address::repeat_byte(1);

fn create_asset(signers: &[Address], threshold: u16) -> AssetSpec {
    let issuer_keys = Some(IssuerKeys { signers: signers.into(), threshold });
    AssetSpec { symbol: "USD".into(), address: derive_asset_address(ASSET), issuer_keys, ..AssetSpec::default() }
}

fn create_token_release(consumer: u16, amount: Amount) -> Release {
    Release { asset: ASSET, ..create_release(ChainIndex(consumer), amount) }
}

/// Appends a block of `chain`, and has `signer_count` of its verifiers commit it with the whole release log `releases`.
fn commit_releases(
    harness: &mut Harness,
    chain: ChainId,
    releases: &[Release],
    signer_count: usize,
) -> Result<(), Error> {
    harness.append(|_, builder| builder.add_forced(create_forced(chain)));
    let (report, index) = (harness.create_release_report(chain, releases, None), harness.settlement.find_chain(chain));
    let result = harness.append_with_fault(None, |harness, builder| {
        let report = report.trim_releases(builder.get_release_count(index.unwrap())).unwrap();
        let signers = if chain == LEDGER { &harness.network.validators } else { &harness.network.verifiers };
        harness.add_attested(builder, report, &signers[..signer_count])
    });
    result.map(drop)
}

#[test]
fn only_a_quorum_of_validators_releases_a_mintable_asset_and_a_rollup_only_its_balance() {
    let mut harness = Harness::new();
    harness.apply_change(vec![RegistryOperation::AddAsset(create_asset(&[SIGNER], 1))]).unwrap();
    let mut log = vec![create_release(ChainIndex(1), 5)];
    commit_releases(&mut harness, LEDGER, &log, 2).unwrap();
    log.push(create_token_release(1, 100));
    let too_few = Err(Error::TooFewAttestations { chain: LEDGER, expected: 3, actual: 2 });
    assert_eq!(commit_releases(&mut harness, LEDGER, &log, 2), too_few);
    commit_releases(&mut harness, LEDGER, &log, 3).unwrap();

    let result = commit_releases(&mut harness, ROLLUP_A, &[create_token_release(2, 101)], 3);
    assert!(matches!(result, Err(Error::Overdraft { balance: 100, .. })));
    commit_releases(&mut harness, ROLLUP_A, &[create_token_release(0, 40)], 2).unwrap();

    // What has come back may have been burned.
    assert_eq!(commit_releases(&mut harness, LEDGER, &[&log[..], &[create_token_release(1, 1)]].concat(), 2), too_few);
    commit_releases(&mut harness, LEDGER, &log, 2).unwrap();
    log.push(create_token_release(2, MAX_SUPPLY - 59));
    assert!(matches!(commit_releases(&mut harness, LEDGER, &log, 4), Err(Error::Overdraft { .. })));
    log[2].amount -= 1;
    commit_releases(&mut harness, LEDGER, &log, 3).unwrap();
}

/// Every release could register this asset from an edited change file.
#[test]
fn an_asset_with_an_issuer_and_no_supply_stays_fixed() {
    let mut harness = Harness::new();
    let asset = AssetSpec { issuer: SIGNER, issuer_keys: None, ..create_asset(&[], 0) };
    harness.apply_change(vec![RegistryOperation::AddAsset(asset)]).unwrap();
    let result = commit_releases(&mut harness, LEDGER, &[create_token_release(1, 1)], 4);
    assert!(matches!(result, Err(Error::Overdraft { balance: 0, .. })));
}

#[test]
fn a_change_and_a_genesis_refuse_unusable_issuer_keys() {
    for (version, asset, expected) in [
        (RulesVersion::V3, create_asset(&[SIGNER], 1), "need rules version 4"),
        (RulesVersion::V4, create_asset(&[], 0), "number of issuer keys is 0"),
        (RulesVersion::V4, create_asset(&[SIGNER], 0), "threshold of the issuer keys is 0"),
        (RulesVersion::V4, create_asset(&[SIGNER], 2), "threshold of the issuer keys is 2"),
        (RulesVersion::V4, create_asset(&[SIGNER, SIGNER], 2), "appears twice"),
        (RulesVersion::V4, create_asset(&[Address::ZERO], 1), "nobody can sign"),
    ] {
        let mut harness = Harness::with_genesis(|genesis| {
            genesis.registry.rules = RulesSchedule::from_genesis_version(version);
        });
        let mut genesis = harness.network.genesis.clone();
        genesis.registry.assets.push(asset.clone());
        let change_error = harness.apply_change(vec![RegistryOperation::AddAsset(asset)]).err().expect(expected);
        for message in [change_error.to_string(), validate_genesis(&genesis).unwrap_err().to_string()] {
            assert!(message.contains(expected), "expected {expected:?}, actual {message:?}");
        }
    }
    let mut genesis = Harness::new().network.genesis;
    genesis.registry.assets[0].issuer_keys = create_asset(&[SIGNER], 1).issuer_keys;
    assert!(validate_genesis(&genesis).unwrap_err().to_string().contains("native asset"));

    let mut production = Harness::with_genesis(|genesis| genesis.fault_key = None);
    let result = production.apply_change(vec![RegistryOperation::AddAsset(create_asset(&PUBLIC_ACCOUNTS[..1], 1))]);
    assert!(result.err().unwrap().to_string().contains("private key is public"));
}
