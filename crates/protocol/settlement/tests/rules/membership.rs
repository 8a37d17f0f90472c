use std::sync::Arc;

use interlane_primitives::RegistryOperation::*;
use interlane_primitives::*;
use interlane_settlement::{SettlementError as Error, Transition};

use crate::harness::{Harness, ROLLUP_A, create_batch, create_forced};

const STORAGE: NodeGroup = NodeGroup::Storage(0);

fn create_key(index: u8) -> NodeKey {
    NodeKey::from_secret([100 + index; 32])
}

fn list_ids(keys: &[NodeKey]) -> Vec<NodeId> {
    keys.iter().map(NodeKey::id).collect()
}

fn set_address(key: &NodeKey) -> RegistryOperation {
    SetAddress { node: key.id(), address: format!("node-{}:1", &key.id().to_string()[..10]) }
}

fn set_validators(keys: &[NodeKey], is_immediate: bool) -> RegistryOperation {
    SetValidators { validators: list_ids(keys), parameters: ConsensusParameters::default(), is_immediate }
}

fn set_storage(keys: &[NodeKey]) -> RegistryOperation {
    SetStorageGroup { index: 0, members: list_ids(keys), is_immediate: true }
}

/// The validators, with `create_key(0)` in place of the last.
fn list_successors(harness: &Harness) -> Vec<NodeKey> {
    [&harness.network.validators[..3], &[create_key(0)]].concat()
}

fn create_replacement(harness: &Harness, is_immediate: bool) -> Vec<RegistryOperation> {
    let successors = list_successors(harness);
    vec![set_address(&create_key(0)), set_validators(&successors, is_immediate), set_storage(&successors)]
}

impl Harness {
    fn apply_signed(
        &mut self,
        operations: Vec<RegistryOperation>,
        signers: &[&[NodeKey]],
    ) -> Result<Transition, Error> {
        let approved = self.sign_change(operations, &signers.concat());
        self.append_with_fault(None, |_, builder| builder.add_change(approved))
    }

    /// Applies a change that the governors, the validators of the genesis and `new_keys` have signed.
    fn apply_unanimous(
        &mut self,
        operations: Vec<RegistryOperation>,
        new_keys: &[NodeKey],
    ) -> Result<Transition, Error> {
        let (governors, validators) = (self.network.governors.clone(), self.network.validators.clone());
        self.apply_signed(operations, &[&governors, &validators, new_keys])
    }

    /// Finalizes an immediate replacement of the last validator, and returns the pending members.
    fn approve_replacement(&mut self) -> Vec<NodeKey> {
        self.apply_unanimous(create_replacement(self, true), &[create_key(0)]).unwrap();
        self.append_empty(4);
        list_successors(self)
    }

    fn sign_readiness(&self, group: NodeGroup, keys: &[NodeKey]) -> Vec<Signed<Readiness>> {
        let sign =
            |key: &NodeKey| key.sign(self.network.id(), self.settlement.create_readiness(group, key.id()).unwrap());
        keys.iter().map(sign).collect()
    }

    fn hand_over(&mut self, group: NodeGroup, keys: &[NodeKey]) -> Transition {
        self.append(|harness, builder| builder.add_readiness(harness.sign_readiness(group, keys)))
    }

    fn refuse_signals(&self, signals: Vec<Signed<Readiness>>) -> Error {
        self.get_refusal(|builder| builder.add_readiness(signals))
    }

    fn sign_stored_slot(&self, storage_nodes: &[NodeKey], expiry_height: Height) -> Arc<Slot> {
        let manifest = Manifest { storage_group: 0, expiry_height, batches: vec![create_batch(ROLLUP_A, 1)] };
        let signatures = storage_nodes.iter().map(|key| key.sign_hash(self.network.id(), manifest.compute_hash()));
        let certificate = Arc::new(AvailabilityCertificate { signatures: signatures.collect(), manifest });
        self.sign_entries(vec![SlotEntry { certificate, batch_indexes: vec![0] }], |_| {})
    }
}

#[test]
fn a_change_of_members_needs_the_governors_validators_and_each_added_key() {
    let mut harness = Harness::new();
    let (governors, validators) = (harness.network.governors.clone(), harness.network.validators.clone());
    let (new_key, grown) = ([create_key(0)], [&validators[..], &[create_key(0)]].concat());
    let grow_storage = |is_immediate| SetStorageGroup { index: 0, members: list_ids(&grown), is_immediate };
    for (operation, validator_count) in [
        (set_validators(&grown, false), 2),
        (set_validators(&grown, true), 3),
        (grow_storage(false), 2),
        (grow_storage(true), 3),
    ] {
        let operations = vec![set_address(&new_key[0]), operation];
        let mut apply = |signers: &[&[NodeKey]]| harness.apply_signed(operations.clone(), signers).map(drop);
        let (enough, too_few) = (&validators[..validator_count], &validators[..validator_count - 1]);
        assert!(matches!(apply(&[&governors, too_few, &new_key]), Err(Error::ValidatorApproval(_))));
        assert!(matches!(apply(&[&governors, too_few, &too_few[..1], &new_key]), Err(Error::ValidatorApproval(_))));
        assert!(matches!(apply(&[&governors[..1], &validators, &new_key]), Err(Error::Signature(_))));
        assert!(matches!(apply(&[&governors, enough, &new_key, &[create_key(1)]]), Err(Error::Signature(_))));
        assert_eq!(apply(&[&governors, enough]), Err(Error::UnprovedKey(new_key[0].id())));
        apply(&[&governors[..2], enough, &new_key]).unwrap();
    }
    let mut forged = harness.sign_change(vec![set_validators(&grown, true)], &[&governors[..], &grown].concat());
    forged.signatures.last_mut().unwrap().bytes = forged.signatures[0].bytes;
    assert!(matches!(harness.get_refusal(|builder| builder.add_change(forged)), Error::Signature(_)));
}

#[test]
fn a_change_cannot_be_replayed_and_needs_rules_version_4() {
    let mut harness = Harness::new();
    let transition = harness.apply_unanimous(create_replacement(&harness, true), &[create_key(0)]).unwrap();
    let replayed = transition.block.body.changes[0].clone();
    assert!(matches!(harness.get_refusal(|builder| builder.add_change(replayed)), Error::ChangeSequence { .. }));

    let mut old =
        Harness::with_genesis(|genesis| genesis.registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V3));
    let result = old.apply_unanimous(create_replacement(&old, true), &[create_key(0)]);
    assert_eq!(result.err(), Some(Error::InactiveRules(RulesVersion::V4)));
}

#[test]
fn a_handover_waits_until_the_end_of_its_notice_is_finalized() {
    for (is_immediate, due_height) in [(false, 11), (true, 1)] {
        let mut harness = Harness::new();
        harness.apply_unanimous(create_replacement(&harness, is_immediate), &[create_key(0)]).unwrap();
        let (successors, id) = (list_successors(&harness), harness.network.id());
        while harness.settlement.header().finalized.height < due_height {
            assert_eq!(harness.settlement.create_readiness(NodeGroup::Validators, successors[0].id()), None);
            let readiness =
                Readiness { group: NodeGroup::Validators, sequence: 0, height: harness.settlement.head().height };
            let error = harness.refuse_signals(successors.iter().map(|key| key.sign(id, readiness)).collect());
            assert!(matches!(error, Error::UnexpectedReadiness { .. } | Error::ChangeNotFinalized { .. }), "{error}");
            harness.append_empty(1);
        }
        assert!(harness.hand_over(NodeGroup::Validators, &successors).block.header.decode_next_epoch().is_some());
    }
}

#[test]
fn a_proposer_cannot_hand_over_to_members_that_stopped_signalling_seconds_ago() {
    for (group, delay_ms) in
        [NodeGroup::Validators, STORAGE].into_iter().flat_map(|group| [(group, 2_000), (group, 2_200)])
    {
        let mut harness = Harness::with_genesis(|genesis| genesis.parameters.proof_window = 1_000);
        let successors = harness.approve_replacement();
        let signals = harness.sign_readiness(group, &successors);
        harness.append_empty(delay_ms / harness.settlement.parameters().block_time_ms);
        if delay_ms == 2_000 {
            harness.append(|_, builder| builder.add_readiness(signals));
        } else {
            assert!(matches!(harness.refuse_signals(signals), Error::ReadinessHeight { .. }));
        }
    }
}

#[test]
fn a_handover_needs_recent_signals_of_each_added_key_and_of_a_quorum() {
    for group in [NodeGroup::Validators, STORAGE] {
        let mut harness = Harness::with_genesis(|genesis| genesis.parameters.proof_window = 8);
        let successors = harness.approve_replacement();
        let (signals, id) = (harness.sign_readiness(group, &successors), harness.network.id());
        let refuse_with = |signal: Signed<Readiness>| harness.refuse_signals([&signals[2..], &[signal]].concat());
        assert_eq!(
            harness.refuse_signals(signals[..3].into()),
            Error::MemberNotReady { group, node: create_key(0).id() }
        );
        assert_eq!(
            harness.refuse_signals(signals[2..].into()),
            Error::TooFewReadyMembers { group, expected: 3, actual: 2 }
        );
        let removed_signal = harness.network.validators[3].sign(id, signals[0].value);
        let other_change = successors[0].sign(id, Readiness { sequence: 1, ..signals[0].value });
        for signal in [signals[2].clone(), removed_signal, other_change] {
            assert!(matches!(refuse_with(signal), Error::UnexpectedReadiness { .. }));
        }
        let early = successors[0].sign(id, Readiness { height: 1_000, ..signals[0].value });
        assert!(matches!(refuse_with(early), Error::ReadinessHeight { .. }));
        assert!(matches!(refuse_with(successors[0].sign(NetworkId::default(), signals[0].value)), Error::Signature(_)));

        harness.append_empty(5);
        assert!(matches!(harness.refuse_signals(signals), Error::ReadinessHeight { .. }));
        assert_eq!(harness.settlement.registry().get_members(group), list_ids(&harness.network.validators));
        harness.hand_over(group, &successors[1..]);
        harness.append_empty(1);
        assert_eq!(harness.settlement.registry().get_members(group), list_ids(&successors));
    }
}

#[test]
fn signals_of_a_replaced_or_cancelled_change_do_not_count() {
    for is_cancelled in [false, true] {
        let mut harness = Harness::new();
        let successors = harness.approve_replacement();
        let signals = harness.sign_readiness(NodeGroup::Validators, &successors);
        if is_cancelled {
            harness.apply_change(vec![CancelMembers(NodeGroup::Validators)]).unwrap();
            let repeated = harness.apply_change(vec![CancelMembers(NodeGroup::Validators)]);
            assert_eq!(repeated.err(), Some(Error::NoPendingMembers(NodeGroup::Validators)));
        } else {
            harness.approve_replacement();
        }
        assert!(matches!(harness.refuse_signals(signals), Error::UnexpectedReadiness { .. }));
    }
}

#[test]
fn no_reorg_undoes_or_repeats_a_handover() {
    for (block_count, depth) in (0..4).flat_map(|block_count| (1..=4).map(move |depth| (block_count, depth))) {
        let mut harness = Harness::new();
        let parameters = ConsensusParameters { term_length: 8, round_trip_ms: 140 };
        let (successors, mut operations) = (list_successors(&harness), create_replacement(&harness, true));
        operations[1] = SetValidators { validators: list_ids(&successors), parameters, is_immediate: true };
        harness.apply_unanimous(operations, &[create_key(0)]).unwrap();
        harness.append_empty(4);
        let signals = harness.sign_readiness(NodeGroup::Validators, &successors);
        let header = harness.hand_over(NodeGroup::Validators, &successors).block.header;
        let first_log_index = header.log_index + 1;
        let expected = ValidatorEpoch { number: 1, first_log_index, validators: list_ids(&successors), parameters };
        assert_eq!(header.decode_next_epoch().as_ref(), Some(&expected));
        assert_eq!(harness.settlement.registry().get_validator_epoch().number, 0);

        for fault in (0..block_count).map(|_| None).chain([Some(Fault::Reorg { depth }), None]) {
            assert_eq!(harness.settlement.get_next_entry_epoch(), expected);
            let transition = harness.append_with_fault(fault, |_, builder| {
                assert!(matches!(builder.add_readiness(signals.clone()), Err(Error::UnexpectedReadiness { .. })));
                Ok(())
            });
            assert_eq!(transition.unwrap().block.header.decode_next_epoch(), None);
            assert_eq!(harness.settlement.registry().get_validator_epoch(), expected);
        }
    }
}

#[test]
fn the_ledger_and_later_changes_follow_the_new_validators() {
    let mut harness = Harness::new();
    let (ledger, old) = (harness.settlement.registry().chains[0].clone(), harness.network.validators.clone());
    let new = Vec::from_iter((0..7).map(create_key));
    let mut operations = Vec::from_iter(new.iter().map(set_address));
    operations.push(set_validators(&[&old[..], &new[..3]].concat(), true));
    let activation = RulesActivation { version: RulesVersion::NEWEST, height: 0, limits: None };
    harness.apply_unanimous([operations, vec![ActivateRules(activation)]].concat(), &new[..3]).unwrap();
    assert!(harness.settlement.registry().is_chain_node(&ledger, new[0].id()));
    harness.append(|_, builder| builder.add_forced(create_forced(ledger.id)));
    harness.append(|_, builder| builder.signal_support(&old[0]));
    harness.append_empty(2);
    let report = harness.create_report(ledger.id, 0, 0);
    let attest = |harness: &mut Harness, keys: &[NodeKey]| {
        harness.append_with_fault(None, |harness, builder| harness.add_attested(builder, report.clone(), keys)).err()
    };
    assert!(matches!(attest(&mut harness, &new[..3]), Some(Error::TooFewAttestations { actual: 0, .. })));

    harness.hand_over(NodeGroup::Validators, &[&old[..2], &new[..3]].concat());
    assert!(matches!(attest(&mut harness, &old[..2]), Some(Error::TooFewAttestations { expected: 3, .. })));
    assert_eq!(attest(&mut harness, &new[..3]), None);
    assert_eq!(harness.settlement.registry().rules.pending.as_ref().unwrap().supporters, []);
    let result = harness.apply_unanimous(vec![set_validators(&old, true)], &[]);
    let too_few = SignatureError::BelowThreshold { expected: 5, actual: 4 };
    assert_eq!(result.err(), Some(Error::ValidatorApproval(too_few)));
}

#[test]
fn a_change_that_endangers_stored_batches_or_cannot_work_is_refused() {
    let mut harness = Harness::new();
    let (old, new) = (harness.network.validators.clone(), Vec::from_iter((0..6).map(create_key)));
    harness.apply_change(new[..5].iter().map(set_address).collect()).unwrap();
    let long_terms = ConsensusParameters { term_length: 65, round_trip_ms: 0 };
    for (operation, new_keys, expected) in [
        (set_validators(&list_successors(&harness), true), &new[..1], "stays in storage group 0"),
        (set_storage(&[&old[..2], &new[..2]].concat()), &new[..2], "only 1 of its 4 new members"),
        (set_storage(&[&old[..3], &new[..4]].concat()), &new[..4], "only 2 of its 7 new members"),
        (set_validators(&[], true), &[], "is 0, expected 1 to 256"),
        (set_validators(&[&old[..], &old[..1]].concat(), true), &[], "appears twice"),
        (set_validators(&[&old[..], &new[5..]].concat(), true), &new[5..], "has no address"),
        (SetValidators { validators: list_ids(&old), parameters: long_terms, is_immediate: true }, &[], "term_length"),
        (SetStorageGroup { index: 1, members: list_ids(&old), is_immediate: true }, &[], "does not exist"),
    ] {
        let error = harness.apply_unanimous(vec![operation], new_keys).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
    harness.approve_replacement();
    let error = harness.apply_change(vec![CancelMembers(STORAGE)]).err().unwrap().to_string();
    assert!(error.contains("stays in storage group 0"), "{error}");
}

#[test]
fn a_production_network_keeps_its_fault_tolerance() {
    let mut harness = Harness::with_genesis(|genesis| genesis.fault_key = None);
    let old = harness.network.validators.clone();
    let error = harness.apply_unanimous(vec![set_validators(&old[..3], true), set_storage(&old[..3])], &[]);
    assert!(error.err().unwrap().to_string().contains("tolerate no fault"));
    let mut operations = create_replacement(&harness, true);
    operations[0] = SetAddress { node: create_key(0).id(), address: "base-0:2".into() };
    let error = harness.apply_unanimous(operations, &[create_key(0)]).err().unwrap().to_string();
    assert!(error.contains("host base-0 holds 2 of the 4 keys"), "{error}");
}

#[test]
fn certificates_in_flight_outlive_a_storage_handover_and_delay_the_next() {
    let mut harness = Harness::new();
    let (old, new) = (harness.network.validators[1..].to_vec(), harness.approve_replacement());
    let refuse_slot = |harness: &Harness, signers: &[NodeKey], expiry_height| {
        let slot = harness.sign_stored_slot(signers, expiry_height);
        assert!(matches!(harness.get_refusal(|builder| builder.add_slot(slot)), Error::Signature(_)));
    };
    refuse_slot(&harness, &new[1..], 100);
    let height = harness.hand_over(STORAGE, &new).block.header.height;
    let max_expiry_height = harness.settlement.parameters().get_max_expiry_height(height);
    harness.append(|harness, builder| builder.add_slot(harness.sign_stored_slot(&old, max_expiry_height)));
    harness.append(|harness, builder| builder.add_slot(harness.sign_stored_slot(&new[1..], max_expiry_height + 1)));
    refuse_slot(&harness, &old, max_expiry_height + 1);
    refuse_slot(&harness, &[&old[1..], &new[3..]].concat(), max_expiry_height);

    harness.apply_unanimous(vec![set_storage(&new[..3])], &[]).unwrap();
    assert_eq!(harness.settlement.registry().find_pending_members(STORAGE).unwrap().due_height, max_expiry_height);
}

#[test]
fn governors_hand_over_to_keys_that_have_signed() {
    let mut harness = Harness::new();
    let (old, new) = (harness.network.governors.clone(), [create_key(0), create_key(1)]);
    let set_governors = |keys: &[NodeKey], threshold| vec![SetGovernors { governors: list_ids(keys), threshold }];
    let result = harness.apply_signed(set_governors(&new, 2), &[&old, &new[..1]]);
    assert_eq!(result.err(), Some(Error::UnprovedKey(new[1].id())));
    assert!(matches!(harness.apply_signed(set_governors(&new, 2), &[&old[..1], &new]), Err(Error::Signature(_))));
    for (keys, threshold) in [(&new[..], 0), (&new[..], 3), (&[], 1)] {
        let result = harness.apply_signed(set_governors(keys, threshold), &[&old, keys]);
        assert!(matches!(result, Err(Error::Configuration(_))));
    }
    harness.apply_signed(set_governors(&new, 2), &[&old[..2], &new]).unwrap();
    assert!(matches!(harness.apply_signed(Vec::new(), &[&old]), Err(Error::Signature(_))));
    harness.apply_signed(Vec::new(), &[&new]).unwrap();
}

#[test]
fn without_governors_a_quorum_of_validators_replaces_members_but_appoints_none() {
    let mut harness = Harness::with_genesis(|genesis| genesis.registry.governors.clear());
    let (validators, new_key) = (harness.network.validators.clone(), [create_key(0)]);
    let operations = create_replacement(&harness, false);
    assert!(matches!(
        harness.apply_signed(operations.clone(), &[&validators[..2], &new_key]),
        Err(Error::Signature(_))
    ));
    harness.apply_signed(operations, &[&validators[..3], &new_key]).unwrap();
    let operations = vec![SetGovernors { governors: list_ids(&new_key), threshold: 1 }];
    assert_eq!(harness.apply_signed(operations, &[&validators, &new_key]).err(), Some(Error::NoGovernors));
}

#[test]
fn no_change_gives_one_member_enough_keys_to_break_safety() {
    let mut harness = Harness::with_genesis(|genesis| genesis.fault_key = None);
    let (validators, verifiers) = (harness.network.validators.clone(), harness.network.verifiers.clone());
    let name = |key: &NodeKey, member: &str| SetKeyHolder { node: key.id(), member: member.into() };
    harness.apply_change(vec![name(&validators[0], "North"), name(&verifiers[0], "north")]).unwrap();
    let (new_key, replacement) = ([create_key(0)], create_replacement(&harness, false));
    let beside_verifier = SetAddress { node: new_key[0].id(), address: "verifier-0:2".into() };
    for (operation, expected) in [
        (name(&new_key[0], "NORTH"), "member north holds 2 of the 4 keys of the base validators"),
        (beside_verifier, "member north holds 2 of the 4 keys of the base validators"),
        (name(&verifiers[1], "north"), "member north holds 2 of the 3 keys of the verifiers of rollup-0"),
        (name(&new_key[0], "north\u{200b}"), "invisible character"),
        (name(&new_key[0], ""), "is 0, expected 1"),
        (name(&create_key(1), "south"), "has no address"),
    ] {
        let result = harness.apply_unanimous([replacement.clone(), vec![operation]].concat(), &new_key);
        let error = result.err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
    harness.apply_unanimous([replacement, vec![name(&new_key[0], "south")]].concat(), &new_key).unwrap();
    // The check also covers the members that are only pending.
    let error = harness.apply_change(vec![name(&validators[1], "south")]).err().unwrap().to_string();
    assert!(error.contains("member south holds 2 of the 4 keys"), "{error}");
}

#[test]
fn a_signed_change_is_valid_up_to_its_expiry() {
    for has_governors in [true, false] {
        let mut harness = Harness::with_genesis(|genesis| genesis.registry.governors.retain(|_| has_governors));
        let signers = if has_governors { &harness.network.governors } else { &harness.network.validators };
        let timestamp_ms = harness.settlement.get_next_interval_ms();
        let [expired, valid] = [timestamp_ms - 1, timestamp_ms].map(|timestamp_ms| {
            harness.sign_change(vec![set_address(&create_key(0)), ExpireAt { timestamp_ms }], signers)
        });
        let mut stripped = expired.clone();
        stripped.change.operations.pop();
        assert!(matches!(harness.get_refusal(|builder| builder.add_change(stripped)), Error::Signature(_)));
        let expected = Error::ChangeExpired { expiry_ms: timestamp_ms - 1, timestamp_ms };
        assert_eq!(harness.get_refusal(|builder| builder.add_change(expired)), expected);
        harness.append(|_, builder| builder.add_change(valid));
        assert!(harness.settlement.registry().addresses.contains_key(&create_key(0).id()));
    }
}
