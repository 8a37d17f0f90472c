use interlane_primitives::RegistryOperation::{FreezeChain, ResumeChain, RevokeVerifier, SetVerifiers};
use interlane_primitives::*;
use interlane_settlement::{BlockBuilder, SettlementError as Error};

use crate::activation::append_signals;
use crate::harness::*;

fn create_harness(version: RulesVersion) -> Harness {
    Harness::with_genesis(|genesis| genesis.registry.rules = RulesSchedule::from_genesis_version(version))
}

fn get_verifiers(harness: &Harness) -> Vec<NodeId> {
    harness.settlement.registry().chains[1].verifiers.clone()
}

/// Returns a report of the newest block of [`ROLLUP_A`] that moves no value.
fn create_empty_report(harness: &Harness) -> CommitmentReport {
    harness.create_release_report(ROLLUP_A, &[], None)
}

#[test]
fn a_revoked_key_counts_neither_now_nor_in_a_scheduled_set() {
    let mut harness = create_harness(RulesVersion::V2);
    let (chain, verifiers) = (ROLLUP_A, get_verifiers(&harness));
    harness.apply_change(vec![SetVerifiers { chain, verifiers: verifiers.clone(), threshold: 2 }]).unwrap();
    harness.append(|_, builder| builder.add_forced(create_forced(chain)));
    harness.apply_change(vec![RevokeVerifier { chain, node: verifiers[0] }]).unwrap();

    let report = create_empty_report(&harness);
    let error = harness.get_refusal(|builder| builder.add_commitment(report.clone()));
    assert!(matches!(error, Error::TooFewAttestations { expected: 2, .. }), "{error}");
    let result = harness.append_with_fault(None, |harness, builder| {
        harness.add_attested(builder, report.clone(), &harness.network.verifiers[..2])
    });
    assert!(matches!(result, Err(Error::TooFewAttestations { expected: 2, actual: 1, .. })));
    harness.append(|harness, builder| harness.add_attested(builder, report, &harness.network.verifiers[1..]));

    harness.append_empty(10);
    assert!(harness.settlement.registry().scheduled.is_empty());
    assert_eq!(get_verifiers(&harness), verifiers[1..]);
    let validator = harness.network.validators[0].id();
    let ledger = harness.settlement.registry().chains[0].id;
    let mut revoke_key = |chain, node| harness.apply_change(vec![RevokeVerifier { chain, node }]).err().unwrap();
    assert!(matches!(revoke_key(chain, verifiers[1]), Error::RevocationBelowThreshold { threshold: 2, .. }));
    assert!(matches!(revoke_key(chain, verifiers[0]), Error::UnknownVerifier { .. }));
    assert!(matches!(revoke_key(ledger, validator), Error::UnknownVerifier { .. }));
}

#[test]
fn a_frozen_rollup_takes_no_input_or_commitment_until_it_resumes() {
    let mut harness = create_harness(RulesVersion::V2);
    let sign_slot = |harness: &Harness| harness.sign_slot(vec![create_batch(ROLLUP_A, 1), create_batch(ROLLUP_B, 2)]);
    let slot_in_flight = sign_slot(&harness);
    harness.apply_change(vec![FreezeChain(ROLLUP_A)]).unwrap();
    assert_eq!(Vec::from_iter(harness.settlement.header().rules.frozen_chains.iter()), [ChainIndex(1)]);
    harness.append(|_, builder| builder.add_slot(slot_in_flight));

    let report = create_empty_report(&harness);
    let add_commitment = |harness: &mut Harness| {
        harness.append_with_fault(None, |harness, builder| {
            harness.add_attested(builder, report.clone(), &harness.network.verifiers)
        })
    };
    assert!(matches!(add_commitment(&mut harness), Err(Error::Frozen(ROLLUP_A))));
    let error = harness.get_refusal(|builder| {
        assert_eq!(builder.get_forced_capacity(ChainIndex(1)), Usage::default());
        builder.add_forced(create_forced(ROLLUP_A))
    });
    assert!(matches!(error, Error::Frozen(ROLLUP_A)));
    harness.append_empty(harness.settlement.parameters().finality_depth);
    assert!(matches!(harness.get_refusal(|builder| builder.add_slot(sign_slot(&harness))), Error::Frozen(ROLLUP_A)));
    harness.append(|harness, builder| builder.add_slot(harness.sign_slot(vec![create_batch(ROLLUP_B, 3)])));

    harness.apply_change(vec![ResumeChain(ROLLUP_A)]).unwrap();
    assert_eq!(harness.settlement.header().rules.frozen_chains, ChainSet::default());
    add_commitment(&mut harness).unwrap();
    harness.append(|harness, builder| builder.add_slot(sign_slot(harness)));
}

#[test]
fn governors_alone_cannot_replace_the_verifiers_of_users_who_cannot_withdraw() {
    let mut harness = create_harness(RulesVersion::V2);
    let (original, replacement) = (get_verifiers(&harness), vec![harness.network.operator.id()]);
    let set_verifiers = SetVerifiers { chain: ROLLUP_A, verifiers: replacement.clone(), threshold: 1 };
    let all_at_once = vec![FreezeChain(ROLLUP_A), set_verifiers.clone(), ResumeChain(ROLLUP_A)];
    assert!(matches!(harness.apply_change(all_at_once), Err(Error::ValidatorApproval(_))));
    harness.apply_change(vec![set_verifiers.clone(), FreezeChain(ROLLUP_A)]).unwrap();
    harness.append_empty(12);
    assert_eq!(get_verifiers(&harness), original);

    for (governor_count, validator_count, is_accepted) in [(3, 1, false), (1, 4, false), (2, 2, true)] {
        let network = &harness.network;
        let signers = [&network.governors[..governor_count], &network.validators[..validator_count]].concat();
        let approved = harness.sign_change(vec![set_verifiers.clone()], &signers);
        assert_eq!(harness.append_with_fault(None, |_, builder| builder.add_change(approved)).is_ok(), is_accepted);
    }
    assert_eq!(get_verifiers(&harness), replacement);
}

#[test]
fn only_a_running_rollup_is_frozen_and_only_under_version_2() {
    let mut harness = create_harness(RulesVersion::V2);
    let ledger = harness.settlement.registry().chains[0].id;
    assert!(matches!(harness.apply_change(vec![FreezeChain(ledger)]), Err(Error::UnknownChain(_))));
    assert!(matches!(harness.apply_change(vec![ResumeChain(ROLLUP_A)]), Err(Error::NotFrozen(ROLLUP_A))));
    assert!(matches!(harness.apply_change(vec![FreezeChain(ROLLUP_A); 2]), Err(Error::Frozen(ROLLUP_A))));
    let result = create_harness(RulesVersion::V1).apply_change(vec![FreezeChain(ROLLUP_A)]);
    assert!(matches!(result, Err(Error::InactiveRules(RulesVersion::V2))));
}

#[test]
fn freezing_a_scheduled_rollup_cancels_it_from_version_3() {
    for version in [RulesVersion::V2, RulesVersion::V3] {
        let mut harness = create_harness(version);
        let (chain, verifiers) = (ChainId(9), get_verifiers(&harness));
        let parameters = FeeParameters { min_base_fee: 7, ..FeeParameters::default() };
        let operations = vec![
            RegistryOperation::AddChain(harness.create_rollup(9)),
            RegistryOperation::AddChain(harness.create_rollup(10)),
            SetVerifiers { chain, verifiers, threshold: 3 },
            RegistryOperation::SetFees { chain: Some(chain), parameters },
        ];
        harness.apply_change(operations).unwrap();
        assert_eq!(harness.apply_change(vec![FreezeChain(chain)]).is_ok(), version == RulesVersion::V3);
        harness.append_empty(10);
        let actual = [9, 10].map(|id| harness.settlement.find_chain(ChainId(id)).is_some());
        assert_eq!(actual, [version == RulesVersion::V2, true]);
    }
}

#[test]
fn a_freeze_is_accepted_while_a_successor_is_scheduled_at_its_verifiers_address_from_version_3() {
    for version in [RulesVersion::V2, RulesVersion::V3] {
        let mut harness = create_harness(version);
        let (mut verifiers, successor) = (get_verifiers(&harness), harness.network.fault_key.id());
        let address = harness.settlement.registry().addresses[&verifiers[2]].clone();
        verifiers[2] = successor;
        let mut operations = vec![RegistryOperation::SetAddress { node: successor, address }];
        let replace_verifier = |chain| SetVerifiers { chain, verifiers: verifiers.clone(), threshold: 2 };
        operations.extend([ROLLUP_A, ROLLUP_B].map(replace_verifier));
        harness.apply_change(operations).unwrap();
        assert_eq!(harness.apply_change(vec![FreezeChain(ROLLUP_A)]).is_ok(), version == RulesVersion::V3);
        harness.append_empty(12);
        if version == RulesVersion::V3 {
            let signers = [&harness.network.governors[..], &harness.network.validators[..2]].concat();
            let approved = harness.sign_change(vec![replace_verifier(ROLLUP_A), ResumeChain(ROLLUP_A)], &signers);
            harness.append(|_, builder| builder.add_change(approved));
        }
        assert_eq!(get_verifiers(&harness), verifiers);
    }
}

#[test]
fn a_rollup_with_the_id_of_a_cancelled_one_gets_the_default_fees() {
    let defaults = FeeParameters::default();
    for default_min_base_fee in [defaults.min_base_fee, 7] {
        let mut harness = create_harness(RulesVersion::V3);
        let (chain, addition) = (ChainId(9), RegistryOperation::AddChain(harness.create_rollup(9)));
        let parameters = FeeParameters { target_gas_per_second: 2 * defaults.target_gas_per_second, ..defaults };
        let own_fees = RegistryOperation::SetFees { chain: Some(chain), parameters };
        harness.apply_change(vec![addition.clone(), own_fees]).unwrap();
        harness.apply_change(vec![FreezeChain(chain)]).unwrap();
        // A raise is still scheduled when the rollup is added again.
        let parameters = FeeParameters { min_base_fee: default_min_base_fee, ..defaults };
        harness.apply_change(vec![RegistryOperation::SetFees { chain: None, parameters }, addition]).unwrap();
        harness.append_empty(10);
        assert!(harness.settlement.find_chain(chain).is_some());
        assert_eq!(harness.settlement.registry().rules.get_fee_parameters(chain), parameters);
    }
}

// Expected to fail: STUCK-46 in `docs/known-issues.md`.
#[test]
#[should_panic(expected = "STUCK-46")]
fn a_successor_takes_effect_while_a_second_verifier_is_lost() {
    let mut harness = create_harness(RulesVersion::V3);
    let (chain, node) = (ROLLUP_A, harness.network.verifiers[0].id());
    let verifiers = vec![harness.network.verifiers[1].id(), harness.network.operator.id()];
    let replacement = SetVerifiers { chain, verifiers: verifiers.clone(), threshold: 2 };
    harness.apply_change(vec![RevokeVerifier { chain, node }, replacement]).unwrap();
    // Without the lost verifier, this input is never committed.
    harness.append(|_, builder| builder.add_forced(create_forced(chain)));
    harness.append_empty(200);
    assert_eq!(get_verifiers(&harness), verifiers, "STUCK-46: the successor is still scheduled after 200 blocks");
}

#[test]
fn a_freeze_installs_the_successor_whose_notice_a_lost_verifier_has_paused() {
    let mut harness = create_harness(RulesVersion::V3);
    let (chain, node) = (ROLLUP_A, harness.network.verifiers[0].id());
    let verifiers = vec![harness.network.verifiers[1].id(), harness.network.operator.id()];
    let replacement = SetVerifiers { chain, verifiers: verifiers.clone(), threshold: 2 };
    harness.apply_change(vec![RevokeVerifier { chain, node }, replacement.clone()]).unwrap();
    harness.append(|_, builder| builder.add_forced(create_forced(chain)));
    harness.append_empty(30);
    assert_ne!(get_verifiers(&harness), verifiers);

    let signers = [&harness.network.governors[..], &harness.network.validators[..2]].concat();
    let approved = harness.sign_change(vec![FreezeChain(chain), replacement, ResumeChain(chain)], &signers);
    harness.append(|_, builder| builder.add_change(approved));
    let (report, attesters) =
        (create_empty_report(&harness), [harness.network.verifiers[1].clone(), harness.network.operator.clone()]);
    harness.append(|harness, builder| harness.add_attested(builder, report, &attesters));
}

#[test]
fn new_verifiers_wait_while_a_revocation_keeps_users_from_withdrawing() {
    for (version, is_revoked, is_flooded, is_extended) in [
        (RulesVersion::V3, true, false, true),
        (RulesVersion::V3, true, true, true),
        (RulesVersion::V3, false, false, false),
        (RulesVersion::V2, true, false, false),
    ] {
        let mut harness = create_harness(version);
        let (chain, node, successor) = (ROLLUP_A, harness.network.verifiers[0].id(), harness.network.operator.id());
        let mut operations = Vec::from_iter(is_revoked.then_some(RevokeVerifier { chain, node }));
        operations.push(SetVerifiers { chain, verifiers: vec![successor], threshold: 1 });
        harness.apply_change(operations).unwrap();
        // One of the two remaining verifiers is silent, so this forced withdrawal is not committed.
        harness.append(|_, builder| builder.add_forced(create_forced(chain)));
        let mut extensions = Vec::new();
        for index in 0..30 {
            let parent = harness.settlement.registry().clone();
            let batch = ForcedBatch { gas: if index < 6 { limits::MAX_FORCED_GAS } else { 0 }, ..create_forced(chain) };
            harness.append(|_, builder| if is_flooded { builder.add_forced(batch) } else { Ok(()) });
            extensions.extend(interlane_settlement::list_extended_notices(&parent, harness.settlement.registry()));
        }
        let scheduled = harness.settlement.registry().scheduled.first().map(|(due_height, _)| (chain, *due_height));
        assert_eq!(extensions.last().copied(), scheduled);
        assert!(extensions.is_sorted_by(|earlier, later| earlier < later), "{extensions:?}");
        assert_eq!(get_verifiers(&harness) != [successor], is_extended, "version {version}, is_flooded {is_flooded}");
        if is_extended {
            let report = create_empty_report(&harness);
            harness.append(|harness, builder| harness.add_attested(builder, report, &harness.network.verifiers[1..]));
            harness.append_empty(10);
            assert_eq!(get_verifiers(&harness), [successor]);
        }
    }
}

/// Returns whether new verifiers of a rollup with 3 of 3 take effect within 40 blocks. Each block has what `add_input`
/// adds, which is committed `commitment_lag` blocks later. The cap holds the gas of `cap_batch_count` batches.
fn run_notice(
    commitment_lag: usize,
    cap_batch_count: u64,
    add_input: impl Fn(&Harness, &mut BlockBuilder) -> Result<(), Error>,
) -> bool {
    let mut harness = Harness::with_genesis(|genesis| {
        genesis.registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V3);
        genesis.registry.chains[1].threshold = 3;
        genesis.parameters.max_uncommitted.gas = cap_batch_count * limits::MAX_BATCH_GAS;
    });
    let verifiers = vec![harness.network.operator.id()];
    harness.apply_change(vec![SetVerifiers { chain: ROLLUP_A, verifiers: verifiers.clone(), threshold: 1 }]).unwrap();
    let mut reports = Vec::<CommitmentReport>::new();
    for index in 0..40usize {
        if get_verifiers(&harness) == verifiers {
            return true;
        }
        harness.append(|harness, builder| {
            add_input(harness, builder)?;
            let Some(report_index) = index.checked_sub(commitment_lag) else { return Ok(()) };
            harness.add_attested(builder, reports[report_index].clone(), &harness.network.verifiers)
        });
        reports.push(create_empty_report(&harness));
    }
    false
}

/// Adds a slot with one batch that declares the most gas.
fn add_full_batch(harness: &Harness, builder: &mut BlockBuilder) -> Result<(), Error> {
    let usage = Usage { bytes: 100, gas: limits::MAX_BATCH_GAS };
    builder.add_slot(harness.sign_slot(vec![BatchInfo { usage, ..create_batch(ROLLUP_A, 1) }]))
}

#[test]
fn batches_that_are_committed_promptly_do_not_postpone_new_verifiers() {
    // Three quarters of the cap stay in use, which is as much as a correct leader gives to transactions.
    assert!(run_notice(3, 4, add_full_batch), "STUCK-74: the new verifiers are still scheduled after 40 blocks");
}

#[test]
fn a_leader_that_fills_the_cap_before_each_check_does_not_postpone_new_verifiers() {
    assert!(run_notice(1, 1, |harness, builder| {
        // The change is in block 1, and its notice is checked every 5 blocks.
        let is_checked = harness.settlement.head().height.is_multiple_of(5);
        if is_checked {
            add_full_batch(harness, builder)?;
        }
        builder.add_forced(ForcedBatch { gas: u64::from(is_checked) * 21_000, ..create_forced(ROLLUP_A) })
    }));
}

#[test]
fn new_verifiers_wait_while_commitments_trail_the_input_by_more_than_the_period() {
    // The period is 5 blocks, and a block's commitment precedes its check.
    for (commitment_lag, expected) in [(5, true), (6, false), (15, false)] {
        let actual = run_notice(commitment_lag, 10, |_, builder| builder.add_forced(create_forced(ROLLUP_A)));
        assert_eq!(actual, expected, "commitment_lag is {commitment_lag}");
    }
}

#[test]
fn new_verifiers_wait_for_an_input_from_before_version_3() {
    let mut harness = Harness::with_genesis(|genesis| {
        genesis.registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V2);
        genesis.registry.chains[1].threshold = 3;
        (genesis.parameters.proof_window, genesis.parameters.max_anchor_lag) = (12, 8);
        genesis.parameters.verifier_change_delay = 24;
    });
    let (chain, verifiers) = (ROLLUP_A, vec![harness.network.operator.id()]);
    let activation = RulesActivation { version: RulesVersion::V3, height: 24, limits: None };
    let replacement = SetVerifiers { chain, verifiers: verifiers.clone(), threshold: 1 };
    harness.apply_change(vec![RegistryOperation::ActivateRules(activation), replacement]).unwrap();
    append_signals(&mut harness, 0..3);
    harness.append(|_, builder| builder.add_forced(create_forced(chain)));
    let report = create_empty_report(&harness);
    harness.append_empty(18);
    let get_due_height = |harness: &Harness| harness.settlement.registry().scheduled[0].0;
    assert_eq!((harness.settlement.encode_snapshot()[0], get_due_height(&harness)), (2, 25));

    // The reorg returns to a state of version 2, and repeats the activation.
    for fault in [None, None, Some(Fault::Reorg { depth: 2 }), None] {
        harness.append_with_fault(fault, |_, builder| builder.add_forced(create_forced(chain))).unwrap();
    }
    assert_eq!((harness.settlement.encode_snapshot()[0], get_due_height(&harness)), (3, 37));

    // The inputs of heights 24 and 25 are then the oldest.
    harness.append(|harness, builder| harness.add_attested(builder, report, &harness.network.verifiers));
    harness.append_empty(11);
    assert_eq!(get_due_height(&harness), 49);
    let report = create_empty_report(&harness);
    harness.append(|harness, builder| harness.add_attested(builder, report, &harness.network.verifiers));
    harness.append_empty(11);
    assert_eq!(get_verifiers(&harness), verifiers);
}

#[test]
fn new_verifiers_wait_while_a_few_forced_batches_exceed_the_cap() {
    let batch = ForcedBatch { gas: limits::MAX_FORCED_GAS, ..create_forced(ROLLUP_A) };
    // Each new batch fills twice the cap, so no withdrawal fits beside it.
    assert!(!run_notice(3, 2, |_, builder| builder.add_forced(batch.clone())));
}

#[test]
fn new_verifiers_wait_while_a_few_uncommitted_batches_fill_half_of_the_cap() {
    assert!(!run_notice(usize::MAX, 3, |harness, builder| {
        // An input in every fourth block keeps the newest one younger than the period of 5 blocks.
        let height = harness.settlement.head().height;
        let gas = if height <= 5 { limits::MAX_FORCED_GAS } else { 0 };
        if height % 4 == 1 { builder.add_forced(ForcedBatch { gas, ..create_forced(ROLLUP_A) }) } else { Ok(()) }
    }));
}

#[test]
fn new_verifiers_wait_while_a_rollup_gets_small_inputs_and_commits_none() {
    let is_replaced = run_notice(usize::MAX, 10, |_, builder| builder.add_forced(create_forced(ROLLUP_A)));
    assert!(!is_replaced, "SEC-49: the new verifiers took effect without any commitment during their notice");
}

#[test]
fn validators_revoke_freeze_and_resume_on_a_network_without_governors_from_version_3() {
    for version in [RulesVersion::V2, RulesVersion::V3] {
        let mut harness = Harness::with_genesis(|genesis| {
            (genesis.registry.governors, genesis.registry.governor_threshold) = (Vec::new(), 0);
            genesis.registry.rules = RulesSchedule::from_genesis_version(version);
        });
        let (chain, verifiers, is_version_3) = (ROLLUP_A, get_verifiers(&harness), version == RulesVersion::V3);
        for (operation, signer_count, expected) in [
            (RevokeVerifier { chain, node: verifiers[0] }, 2, false),
            (RevokeVerifier { chain, node: verifiers[0] }, 3, is_version_3),
            (FreezeChain(chain), 3, is_version_3),
            (SetVerifiers { chain, verifiers: verifiers.clone(), threshold: 2 }, 4, false),
            (ResumeChain(chain), 3, is_version_3),
        ] {
            let approved = harness.sign_change(vec![operation.clone()], &harness.network.validators[..signer_count]);
            let actual = harness.append_with_fault(None, |_, builder| builder.add_change(approved)).is_ok();
            assert_eq!(actual, expected, "version {version}, {operation:?}");
        }
    }
}
