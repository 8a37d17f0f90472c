use interlane_primitives::*;
use interlane_settlement::{Settlement, SettlementError};

use crate::harness::*;

const ROLLUP: ChainIndex = ChainIndex(1);
const INTERVAL: u64 = SETTLEMENT_SNAPSHOT_INTERVAL;

/// Returns a policy with the shortest snapshot interval, and a retention of `interval_count` of those.
fn create_policy(interval_count: u64) -> HistoryPolicy {
    let retention_ms = Some(interval_count * INTERVAL * Parameters::default().block_time_ms);
    HistoryPolicy { retention_ms, snapshot_interval_ms: 1, ..HistoryPolicy::default() }
}

fn create_harness(policy: HistoryPolicy) -> Harness {
    Harness::with_genesis(|genesis| genesis.registry.rules.history = policy)
}

impl Harness {
    /// Appends blocks until the next one has a parent that finalizes `height`.
    fn finalize_height(&mut self, height: Height) {
        while self.settlement.header().finalized.height < height {
            let (id, timestamp_ms) = (self.network.id(), self.settlement.get_next_interval_ms());
            self.settlement = self.settlement.begin_block(timestamp_ms, None, &id).unwrap().finish().settlement;
        }
    }

    fn get_floor_after(&mut self, finalized_height: Height) -> Height {
        self.finalize_height(finalized_height);
        self.append_empty(1);
        assert_eq!(self.settlement.header().get_floor_height(), self.settlement.history().floor_height);
        self.settlement.history().floor_height
    }

    fn sign_claim(&self, claim: HistoryClaim, keys: &[NodeKey]) -> Vec<Signed<HistorySignal>> {
        let signal = HistorySignal { claim, height: self.settlement.header().finalized.height };
        keys.iter().map(|key| key.sign(self.network.id(), signal)).collect()
    }

    fn create_snapshot(&self, chain: ChainIndex, base_height: Height) -> SnapshotId {
        let block_number = self.settlement.get_record(chain).unwrap().commitment.block_number;
        SnapshotId { chain, base_height, block_number, manifest_hash: Hash::repeat_byte(1) }
    }

    fn certify_snapshot(&mut self, chain: ChainIndex, base_height: Height) {
        self.finalize_height(base_height);
        let claim = HistoryClaim::Snapshot(self.create_snapshot(chain, base_height));
        let signals = self.sign_claim(claim, &self.network.validators[..3]);
        self.append(|_, builder| builder.add_history_signals(signals));
    }

    fn signal_archive(&mut self, key: &NodeKey, height: Height) {
        let signals = self.sign_claim(HistoryClaim::Archive(height), std::slice::from_ref(key));
        self.append(|_, builder| builder.add_history_signals(signals));
    }

    /// Returns the heights of the rollup's snapshots, in intervals.
    fn list_snapshot_indexes(&self) -> Vec<u64> {
        self.settlement.history().get_snapshots(ROLLUP).iter().map(|id| id.base_height / INTERVAL).collect()
    }
}

#[test]
fn a_snapshot_needs_unexpired_signals_of_a_quorum_for_a_finalized_height_and_a_committed_block() {
    let mut harness = Harness::new();
    harness.commit_totals(ROLLUP_A, 0, 0).unwrap();
    harness.certify_snapshot(ROLLUP, INTERVAL);
    harness.finalize_height(2 * INTERVAL + 1);
    let (valid, keys) = (harness.create_snapshot(ROLLUP, 2 * INTERVAL), harness.network.validators.clone());
    let sign_snapshot = |snapshot, keys: &[NodeKey]| harness.sign_claim(HistoryClaim::Snapshot(snapshot), keys);
    let get_refusal = |signals| harness.get_refusal(|builder| builder.add_history_signals(signals));

    for snapshot in [
        SnapshotId { base_height: INTERVAL, ..valid },
        SnapshotId { base_height: 2 * INTERVAL + 1, ..valid },
        SnapshotId { base_height: 3 * INTERVAL, ..valid },
        SnapshotId { block_number: 0, ..valid },
        SnapshotId { block_number: 2, ..valid },
    ] {
        let error = get_refusal(sign_snapshot(snapshot, &keys));
        assert!(matches!(error, SettlementError::InvalidHistoryClaim(_)), "{snapshot:?}: {error}");
    }
    for signals in [
        sign_snapshot(SnapshotId { chain: ChainIndex(9), ..valid }, &keys),
        sign_snapshot(valid, &harness.network.verifiers),
        sign_snapshot(valid, &[&keys[..2], &keys[..1]].concat()),
    ] {
        assert!(matches!(get_refusal(signals), SettlementError::UnexpectedHistorySigner(_)));
    }
    let too_few = sign_snapshot(valid, &keys[..2]);
    assert!(matches!(get_refusal(too_few.clone()), SettlementError::TooFewSnapshotSignals { actual: 2, .. }));
    let other = sign_snapshot(SnapshotId { manifest_hash: Hash::ZERO, ..valid }, &keys[2..3]);
    assert!(matches!(get_refusal([too_few.clone(), other.clone()].concat()), SettlementError::OperationOrder));
    let forged = Signed { value: too_few[0].value, signature: other[0].signature };
    assert!(matches!(get_refusal([too_few, vec![forged]].concat()), SettlementError::Signature(_)));

    let signals = sign_snapshot(valid, &keys);
    harness.finalize_height(2 * INTERVAL + 2 + harness.settlement.parameters().max_anchor_lag);
    let error = harness.get_refusal(|builder| builder.add_history_signals(signals));
    assert!(matches!(error, SettlementError::HistorySignalHeight { .. }), "{error}");
    harness.certify_snapshot(ROLLUP, 2 * INTERVAL);
    assert_eq!(harness.list_snapshot_indexes(), [2], "without a retention, only the newest snapshot stays");
    assert_eq!(harness.get_floor_after(4 * INTERVAL), 0);
}

#[test]
fn the_floor_passes_frozen_and_idle_chains_and_keeps_one_snapshot_for_each_step() {
    let mut harness = create_harness(create_policy(16));
    harness.append(|_, builder| builder.add_forced(create_forced(ROLLUP_A)));
    harness.apply_change(vec![RegistryOperation::FreezeChain(ROLLUP_A)]).unwrap();
    (1..=17).for_each(|index| harness.certify_snapshot(ROLLUP, index * INTERVAL));
    assert_eq!(harness.list_snapshot_indexes(), [2, 4, 6, 8, 10, 12, 14, 16, 17]);
    assert_eq!(harness.get_floor_after(18 * INTERVAL - 1), 0);
    assert_eq!(harness.settlement.history().find_origin(ROLLUP), None);
    assert_eq!(harness.get_floor_after(18 * INTERVAL), 2 * INTERVAL);
    assert_eq!(harness.get_floor_after(21 * INTERVAL), 4 * INTERVAL);
    assert_eq!(harness.list_snapshot_indexes(), [4, 6, 8, 10, 12, 14, 16, 17]);
    assert_eq!(harness.settlement.history().find_origin(ROLLUP).unwrap().base_height, 4 * INTERVAL);

    // Neither a longer retention nor none lowers the floor, or drops the origin.
    for policy in [create_policy(1000), HistoryPolicy::default()] {
        harness.apply_change(vec![RegistryOperation::SetHistoryPolicy(policy)]).unwrap();
        let height = harness.settlement.head().height.next_multiple_of(INTERVAL);
        harness.certify_snapshot(ROLLUP, height);
        assert_eq!((harness.settlement.history().floor_height, harness.list_snapshot_indexes()[0]), (4 * INTERVAL, 4));
    }
}

#[test]
fn a_new_retention_moves_the_floor_only_past_its_own_start() {
    let mut harness = Harness::new();
    harness.certify_snapshot(ROLLUP, 3 * INTERVAL);
    harness.apply_change(vec![RegistryOperation::SetHistoryPolicy(create_policy(1))]).unwrap();
    assert_eq!(harness.get_floor_after(5 * INTERVAL - 1), 0);
    assert_eq!(harness.get_floor_after(5 * INTERVAL), 4 * INTERVAL);
    assert_eq!(harness.settlement.history().find_origin(ROLLUP).unwrap().base_height, 3 * INTERVAL);
}

#[test]
fn the_floor_waits_for_the_threshold_of_archivers_and_stops_when_one_takes_its_height_back() {
    let keys = [1, 2, 3].map(|byte| NodeKey::from_secret([200 + byte; 32]));
    let policy =
        HistoryPolicy { archivers: keys.iter().map(NodeKey::id).collect(), archive_threshold: 2, ..create_policy(1) };
    let mut harness = create_harness(policy.clone());
    assert_eq!(harness.get_floor_after(4 * INTERVAL), 0);
    harness.signal_archive(&keys[0], 4 * INTERVAL);
    assert_eq!(harness.settlement.history().floor_height, 0);
    harness.signal_archive(&keys[1], 2 * INTERVAL - 1);
    assert_eq!(harness.settlement.history().floor_height, INTERVAL);

    let replayed = harness.sign_claim(HistoryClaim::Archive(4 * INTERVAL), &keys[..1]);
    harness.append_empty(1);
    harness.signal_archive(&keys[0], 0);
    harness.signal_archive(&keys[1], 4 * INTERVAL);
    let unfinalized = harness.sign_claim(HistoryClaim::Archive(harness.settlement.head().height), &keys[2..]);
    for signals in [replayed, unfinalized] {
        let error = harness.get_refusal(|builder| builder.add_history_signals(signals));
        assert!(matches!(error, SettlementError::InvalidHistoryClaim(_)), "{error}");
    }
    let stranger = harness.sign_claim(HistoryClaim::Archive(1), &harness.network.validators[..1]);
    let error = harness.get_refusal(|builder| builder.add_history_signals(stranger));
    assert!(matches!(error, SettlementError::UnexpectedHistorySigner(_)), "{error}");
    assert_eq!(harness.get_floor_after(5 * INTERVAL), INTERVAL);

    let policy = HistoryPolicy { archivers: vec![keys[1].id()], archive_threshold: 1, ..policy };
    harness.apply_change(vec![RegistryOperation::SetHistoryPolicy(policy)]).unwrap();
    assert_eq!(
        (harness.settlement.history().floor_height, harness.settlement.history().archives.len()),
        (4 * INTERVAL, 1)
    );
}

/// Returns a network with a retention, on which [`ROLLUP_A`] committed before rules version 4, and [`ROLLUP_B`] afterwards.
fn create_upgraded_harness() -> Harness {
    let mut harness = Harness::with_genesis(|genesis| {
        (genesis.registry.rules, genesis.parameters.proof_window) =
            (RulesSchedule::from_genesis_version(RulesVersion::V3), 10);
    });
    harness.commit_totals(ROLLUP_A, 0, 0).unwrap();
    let set_policy = vec![RegistryOperation::SetHistoryPolicy(create_policy(1))];
    assert!(matches!(harness.apply_change(set_policy.clone()), Err(SettlementError::InactiveRules(RulesVersion::V4))));
    let activation = RulesActivation { version: RulesVersion::V4, height: 0, limits: None };
    harness.apply_change(vec![RegistryOperation::ActivateRules(activation)]).unwrap();
    (0..3).for_each(|index| {
        drop(harness.append(|harness, builder| builder.signal_support(&harness.network.validators[index])))
    });
    harness.append_empty(10);
    harness.commit_totals(ROLLUP_B, 0, 0).unwrap();
    harness.apply_change(set_policy).unwrap();
    harness
}

#[test]
fn governors_and_validators_can_abandon_the_history_of_a_frozen_rollup_that_holds_the_first_floor() {
    let mut harness = create_upgraded_harness();
    harness.append(|_, builder| builder.add_forced(create_forced(ROLLUP_A)));
    let operations = [ROLLUP_A, ROLLUP_B].map(RegistryOperation::AbandonHistory).to_vec();
    let signers = [&harness.network.governors[..], &harness.network.validators[..2]].concat();
    let approved = harness.sign_change(operations.clone(), &signers);
    assert!(matches!(
        harness.get_refusal(|builder| builder.add_change(approved)),
        SettlementError::NotFrozen(ROLLUP_A)
    ));
    harness.apply_change([ROLLUP_A, ROLLUP_B].map(RegistryOperation::FreezeChain).into()).unwrap();
    assert!(matches!(harness.apply_change(operations.clone()), Err(SettlementError::ValidatorApproval(_))));
    assert_eq!(harness.get_floor_after(3 * INTERVAL), 0);
    assert!(harness.settlement.history().awaits_snapshot(ROLLUP));

    let approved = harness.sign_change(operations, &signers);
    harness.append(|_, builder| builder.add_change(approved));
    let history = harness.settlement.history();
    assert_eq!(history.floor_height, 2 * INTERVAL);
    // The uncommitted input stays pinned, and so does every input of the rollup that was not awaited.
    assert_eq!([ROLLUP, ChainIndex(2)].map(|chain| history.get_origin_number(chain)), [1, 0]);
}

#[test]
fn the_first_floor_of_an_upgraded_network_waits_only_for_the_chains_that_committed_before() {
    let mut harness = create_upgraded_harness();
    assert_eq!(harness.get_floor_after(4 * INTERVAL), 0);
    harness.certify_snapshot(ROLLUP, 4 * INTERVAL);
    assert_eq!(harness.get_floor_after(5 * INTERVAL - 1), 0);
    assert_eq!(harness.get_floor_after(5 * INTERVAL), 4 * INTERVAL);
}

#[test]
fn every_child_of_a_snapshot_height_has_the_hash_of_its_state_also_after_a_reorg() {
    let mut harness = create_harness(create_policy(1));
    harness.certify_snapshot(ROLLUP, INTERVAL);
    harness.finalize_height(2 * INTERVAL - harness.settlement.parameters().finality_depth);
    let get_hash = |settlement: &Settlement| settlement.header().decode_added_fields().settlement_hash;
    let mut hashes = Vec::new();
    // The second round replaces the block at the snapshot height itself.
    for _ in 0..2 {
        assert_eq!((harness.settlement.head().height, get_hash(&harness.settlement)), (2 * INTERVAL, None));
        let expected = hash_settlement_snapshot(&harness.settlement.encode_snapshot());
        assert_eq!(get_hash(&harness.append(|_, _| Ok(())).settlement), Some(expected));
        assert_eq!(get_hash(&harness.append(|_, _| Ok(())).settlement), None);
        let reorg = harness.append_with_fault(Some(Fault::Reorg { depth: 2 }), |_, _| Ok(())).unwrap();
        assert_eq!(get_hash(&reorg.settlement), Some(expected));
        harness.append_with_fault(Some(Fault::Reorg { depth: 2 }), |_, _| Ok(())).unwrap();
        hashes.push(expected);
    }
    assert_ne!(hashes[0], hashes[1]);
}

#[test]
fn an_invalid_policy_is_refused_with_its_field() {
    let archivers = vec![NodeKey::from_secret([200; 32]).id()];
    for (policy, expected) in [
        (HistoryPolicy { retention_ms: Some(0), ..create_policy(1) }, "retention_ms is 0"),
        (HistoryPolicy { snapshot_interval_ms: u64::MAX, ..create_policy(1) }, "snapshot_interval_ms is"),
        (HistoryPolicy { archive_threshold: 1, ..create_policy(1) }, "expected 0 without archivers"),
        (HistoryPolicy { archivers: archivers.clone(), ..create_policy(1) }, "archive_threshold is 0"),
        (
            HistoryPolicy { archivers: archivers.repeat(2), archive_threshold: 2, ..create_policy(1) },
            "twice in archivers",
        ),
    ] {
        let error = Harness::new().apply_change(vec![RegistryOperation::SetHistoryPolicy(policy)]).err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
