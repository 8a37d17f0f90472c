use interlane_primitives::*;
use interlane_settlement::Settlement;

use crate::harness::*;

/// Returns a harness with committed and uncommitted input.
fn create_used_harness(version: RulesVersion) -> Harness {
    let mut harness =
        Harness::with_genesis(|genesis| genesis.registry.rules = RulesSchedule::from_genesis_version(version));
    harness.commit_totals(ROLLUP_A, 5, 0).unwrap();
    for chain in [ROLLUP_A, ROLLUP_B, ROLLUP_A] {
        harness.append(|_, builder| builder.add_forced(create_forced(chain)));
    }
    harness
}

/// A validator trusts a snapshot whose hash f+1 peers list, and those can run an earlier program, which wrote these.
#[test]
fn snapshots_before_rules_version_3_keep_the_bytes_of_format_2() {
    let actual = [RulesVersion::V1, RulesVersion::V2]
        .map(|version| hash_value("snapshot", &create_used_harness(version).settlement.encode_snapshot()).to_string());
    assert_eq!(
        actual,
        [
            "0x148ccba50a0d48dadf800c613e43a0e3d6e2d631613f8e544e5e8bf2d12f31e4",
            "0x98d196009bebc76f3e126d6f8ff7c43a6d6c7266e9b3c31a9a1023b6f3d690e7"
        ]
    );
}

#[test]
fn snapshot_of_an_unknown_version_or_without_its_input_heights_is_refused() {
    for (version, first_byte) in [(RulesVersion::V3, 0), (RulesVersion::V3, 4), (RulesVersion::V2, 3)] {
        let mut bytes = create_used_harness(version).settlement.encode_snapshot();
        bytes[0] = first_byte;
        assert!(Settlement::decode_snapshot(&bytes).is_err(), "first_byte is {first_byte}");
    }
}
