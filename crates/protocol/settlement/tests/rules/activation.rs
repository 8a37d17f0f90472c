use interlane_primitives::*;
use interlane_settlement::{SettlementError as Error, validate_genesis};

use crate::harness::*;

const PROOF_WINDOW: u64 = 12;

pub fn create_old_harness() -> Harness {
    Harness::with_genesis(|genesis| {
        genesis.registry.rules = RulesSchedule::default();
        (genesis.parameters.proof_window, genesis.parameters.max_anchor_lag) = (PROOF_WINDOW, 8);
    })
}

fn create_operations(version: RulesVersion, height: Height, limits: Option<Limits>) -> Vec<RegistryOperation> {
    vec![RegistryOperation::ActivateRules(RulesActivation { version, height, limits })]
}

pub fn append_signals(harness: &mut Harness, validator_indexes: std::ops::Range<usize>) {
    for index in validator_indexes {
        harness.append(|harness, builder| builder.signal_support(&harness.network.validators[index]));
    }
}

fn get_version(harness: &Harness) -> RulesVersion {
    harness.settlement.header().rules.version
}

fn count_blocks_until_activation(harness: &mut Harness) -> u64 {
    let start_height = harness.settlement.head().height;
    while harness.settlement.registry().rules.pending.is_some() {
        assert!(harness.settlement.head().height < start_height + 2_000, "the activation did not take effect");
        harness.append_empty(1);
    }
    harness.settlement.head().height - start_height
}

/// Appends blocks up to the first one under rules version 2 with `limits`.
pub fn activate_rules(harness: &mut Harness, limits: Option<Limits>) {
    harness.apply_change(create_operations(RulesVersion::V2, 0, limits)).unwrap();
    append_signals(harness, 0..3);
    count_blocks_until_activation(harness);
}

#[test]
fn rules_apply_a_proof_window_after_a_quorum_has_signalled() {
    let mut harness = create_old_harness();
    harness.apply_change(create_operations(RulesVersion::V2, 0, None)).unwrap();
    append_signals(&mut harness, 0..2);
    append_signals(&mut harness, 0..2);
    harness.append_empty(3 * PROOF_WINDOW);
    assert_eq!(get_version(&harness), RulesVersion::V1);

    append_signals(&mut harness, 2..4);
    assert_eq!(count_blocks_until_activation(&mut harness), PROOF_WINDOW - 1);
    let (rules, height) = (&harness.settlement.registry().rules, harness.settlement.head().height);
    assert_eq!([height - 1, height].map(|height| rules.get_version_at(height)), [RulesVersion::V1, RulesVersion::V2]);
    assert_eq!(get_version(&harness), RulesVersion::V2);
}

#[test]
fn rules_wait_for_their_height() {
    let mut harness = create_old_harness();
    harness.apply_change(create_operations(RulesVersion::V2, 50, None)).unwrap();
    append_signals(&mut harness, 0..3);
    count_blocks_until_activation(&mut harness);
    assert_eq!((harness.settlement.head().height, get_version(&harness)), (50, RulesVersion::V2));
}

#[test]
fn a_signal_counts_once_and_only_from_a_validator_for_the_pending_change() {
    let mut harness = create_old_harness();
    harness.apply_change(create_operations(RulesVersion::V2, 0, None)).unwrap();
    let hash = harness.settlement.registry().rules.pending.as_ref().unwrap().compute_signal_hash();
    let (validator, governor) = (&harness.network.validators[0], &harness.network.governors[0]);
    let [signal, foreign] = [validator, governor].map(|key| key.sign_hash(harness.network.id(), hash));
    assert!(matches!(harness.get_refusal(|builder| builder.add_rules_signal(foreign)), Error::Signature(_)));
    harness.append(|_, builder| builder.add_rules_signal(signal));
    assert_eq!(harness.get_refusal(|builder| builder.add_rules_signal(signal)), Error::RedundantSignal(signal.signer));

    harness.apply_change(create_operations(RulesVersion::V2, 0, None)).unwrap();
    assert!(harness.settlement.registry().rules.pending.as_ref().unwrap().supporters.is_empty());
    assert!(matches!(harness.get_refusal(|builder| builder.add_rules_signal(signal)), Error::Signature(_)));
}

#[test]
fn validators_approve_only_rules_and_only_without_governors() {
    let operations = create_operations(RulesVersion::V2, 0, None);
    let governed = create_old_harness();
    let approved = governed.sign_change(operations.clone(), &governed.network.validators);
    assert!(matches!(governed.get_refusal(|builder| builder.add_change(approved)), Error::Signature(_)));

    let mut harness = Harness::with_genesis(|genesis| {
        *genesis = governed.network.genesis.clone();
        (genesis.registry.governors, genesis.registry.governor_threshold) = (Vec::new(), 0);
    });
    let validators = &harness.network.validators;
    let by_minority = harness.sign_change(operations.clone(), &validators[..2]);
    assert!(matches!(harness.get_refusal(|builder| builder.add_change(by_minority)), Error::Signature(_)));
    let with_rollup = [operations.clone(), vec![RegistryOperation::AddChain(harness.create_rollup(9))]].concat();
    for refused in [with_rollup, Vec::new()].map(|operations| harness.sign_change(operations, validators)) {
        assert_eq!(harness.get_refusal(|builder| builder.add_change(refused)), Error::NoGovernors);
    }
    let approved = harness.sign_change(operations, &validators[1..]);
    harness.append(|_, builder| builder.add_change(approved));
    append_signals(&mut harness, 0..3);
    count_blocks_until_activation(&mut harness);
    assert_eq!(get_version(&harness), RulesVersion::V2);
}

#[test]
fn a_reorg_returns_to_the_old_rules_and_activates_at_the_same_height() {
    let mut harness = create_old_harness();
    activate_rules(&mut harness, None);
    let height = harness.settlement.head().height;
    harness.append_with_fault(Some(Fault::Reorg { depth: 3 }), |_, _| Ok(())).unwrap();
    assert_eq!(get_version(&harness), RulesVersion::V1);
    count_blocks_until_activation(&mut harness);
    assert_eq!((harness.settlement.head().height, get_version(&harness)), (height, RulesVersion::V2));
}

#[test]
fn an_unknown_version_gets_no_signal_and_stops_the_log_at_its_height() {
    let (mut harness, version) = (create_old_harness(), RulesVersion(RulesVersion::NEWEST.0 + 1));
    harness.apply_change(create_operations(version, 0, None)).unwrap();
    append_signals(&mut harness, 0..4);
    let pending = harness.settlement.registry().rules.pending.clone().unwrap();
    assert!(pending.supporters.is_empty());

    for key in &harness.network.validators.clone()[..3] {
        let signal = key.sign_hash(harness.network.id(), pending.compute_signal_hash());
        harness.append(|_, builder| builder.add_rules_signal(signal));
    }
    harness.append_empty(PROOF_WINDOW - 1);
    assert_eq!(harness.append_with_fault(None, |_, _| Ok(())).err(), Some(UnsupportedRules(version).into()));

    harness.network.genesis.registry.rules = RulesSchedule::from_genesis_version(version);
    assert!(validate_genesis(&harness.network.genesis).unwrap_err().to_string().contains("install a newer release"));
}

#[test]
fn no_activation_lowers_the_version_or_a_limit() {
    let mut harness = create_old_harness();
    let genesis_limits = harness.settlement.parameters().to_limits();
    let limits = Limits { verifier_change_delay: 20, ..genesis_limits };
    activate_rules(&mut harness, Some(limits));
    for (version, limits, expected) in [
        (RulesVersion::V1, limits, "rules version is 1, expected at least 2"),
        (RulesVersion::V2, genesis_limits, "verifier_change_delay is 10, expected at least the current 20"),
        (RulesVersion::V2, Limits { proof_window: 1 << 20, ..limits }, "proof_window is 1048576, expected at most"),
    ] {
        let message = harness.apply_change(create_operations(version, 0, Some(limits))).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn raised_limits_apply_from_the_activation_and_outlast_the_next() {
    let mut harness = create_old_harness();
    let genesis = harness.network.genesis.parameters;
    let max_uncommitted = genesis.max_uncommitted.saturating_add(genesis.max_uncommitted);
    let limits = Limits { max_uncommitted, verifier_change_delay: 30, ..genesis.to_limits() };
    let batch = BatchInfo { usage: limits::MAX_BATCH_USAGE, ..create_batch(ROLLUP_A, 1) };
    let batches = vec![batch; (max_uncommitted.gas / batch.usage.gas) as usize];
    let refusal = harness.get_refusal(|builder| builder.add_slot(harness.sign_slot(batches.clone())));
    assert!(matches!(refusal, Error::UncommittedCap { .. }));

    activate_rules(&mut harness, Some(limits));
    harness.append(|harness, builder| builder.add_slot(harness.sign_slot(batches)));
    activate_rules(&mut harness, None);
    assert_eq!(genesis.get_effective(harness.settlement.header()).to_limits(), limits);
    harness.apply_change(vec![RegistryOperation::AddChain(harness.create_rollup(9))]).unwrap();
    assert_eq!(harness.settlement.registry().scheduled[0].0, harness.settlement.head().height + 30);
}

#[test]
fn the_lower_end_of_a_raised_window_never_moves_back() {
    let mut harness = create_old_harness();
    let genesis_limits = harness.settlement.parameters().to_limits();
    let first = Limits { proof_window: 40, max_anchor_lag: 50, ..genesis_limits };
    let second = Limits { proof_window: 90, max_anchor_lag: 70, ..first };
    let (mut lowest_header, mut lowest_anchor) = (0, 0);
    for height in 1..200 {
        let fault = (height % 35 == 0).then_some(Fault::StallFinality { duration_ms: 500 });
        let limits = [(20, first), (40, second)].into_iter().find(|&(start, _)| start == height);
        let transition = harness.append_with_fault(fault, |harness, builder| {
            if let Some((_, limits)) = limits {
                let operations = create_operations(RulesVersion::V2, 0, Some(limits));
                builder.add_change(harness.sign_change(operations, &harness.network.governors))?;
            }
            builder.signal_support(&harness.network.validators[height as usize % 4])
        });
        let (header, parameters) = (transition.unwrap().block.header, harness.settlement.parameters());
        let header_end = header.height.saturating_sub(parameters.proof_window);
        let anchor_end = header.finalized.height.saturating_sub(parameters.max_anchor_lag);
        assert!(header_end >= lowest_header && anchor_end >= lowest_anchor, "a window moved back at height {height}");
        (lowest_header, lowest_anchor) = (header_end, anchor_end);
    }
    assert_eq!(harness.settlement.registry().rules.activations.len(), 2);
    assert_eq!(harness.settlement.parameters().to_limits(), second);
}
