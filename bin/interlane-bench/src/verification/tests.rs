//! Plants a breach for each check that rests on the clients' record.

use interlane_execution::{BlockHeader, ChainBlock};
use interlane_primitives::{Address, AssetIndex, ChainId, ChainIndex, Hash};

use super::comparison::{RecordComparison, RecordIndex};
use super::expected_state::{Partition, StateKey, spawn_expected_states};
use super::finality::{FinalityComparison, FinalityTimes};
use super::outcomes::check_outcomes;
use super::replicas::{check_replicas, list_former_validator_urls};
use crate::fixture::{create_network_file, create_payment, create_record, load_workload, resolve_operation};
use crate::load::endpoints::ChainEndpoints;
use crate::load::history::HistoryPlan;
use crate::record::DeliveryOutcome::{Executed, Expired, Reverted};
use crate::record::{BlockRecord, ClientTotals, FinalityClaim, Invariant, OperationRecord, RecordChunk, Violations};
use crate::schedule::{Call, OperationKind, Recipient};
use crate::signing::Signer;
use crate::wallets::{FEE_ALLOWANCE, Wallets};
use crate::workload::Workload;

const REVERTING_CALL: Call = Call { contract_index: 0, write_count: 1, should_revert: true, payload_bytes: 0, seed: 0 };

fn run_with_signer(test: impl FnOnce(&Workload, &Signer)) {
    let workload = load_workload("smoke", &[]).unwrap();
    test(&workload, &Signer { network: &create_network_file(&workload), wallets: &Wallets::derive(&workload) });
}

fn list_invariants(violations: &Violations) -> Vec<Invariant> {
    violations.iter_examples().map(|(invariant, _)| invariant).collect()
}

#[test]
fn reports_altered_messages_wrong_expiry_and_missing_reverts() {
    run_with_signer(|_, signer| {
        let check = |mut entry: OperationRecord, added_amount| {
            entry.messages[0].id =
                signer.build_message(&entry.operation, 0).compute_id(signer.network.genesis.compute_network_id());
            entry.operation.amount += added_amount;
            list_invariants(&check_outcomes(signer, 0, &[entry]))
        };
        let resolve = |latency_ms, outcome| resolve_operation(create_payment(0), latency_ms, &[outcome]);
        assert_eq!(check(resolve(999, Executed), 0), []);
        assert_eq!(check(resolve(1000, Expired), 0), []);
        assert_eq!(check(resolve(999, Executed), 1), [Invariant::SentUnderFinalRoot]);
        assert_eq!(check(resolve(1000, Executed), 0), [Invariant::Deadline]);
        assert_eq!(check(resolve(999, Expired), 0), [Invariant::Deadline]);
        let mut call = resolve(1, Executed);
        call.operation.recipient = Recipient::Contract(REVERTING_CALL);
        assert_eq!(check(call, 0), [Invariant::RevertLeavesNoEffects]);
    });
}

#[test]
fn reports_lost_changed_repeated_and_invalid_transactions() {
    run_with_signer(|_, signer| {
        let (entry, invalid_hash) = (resolve_operation(create_payment(0), 1, &[]), Hash::repeat_byte(9));
        let hash = entry.transaction_hash;
        let record =
            RecordChunk { operations: vec![entry], invalid_hashes: vec![invalid_hash], ..RecordChunk::default() };
        let replay = |transactions: &[(Hash, bool)]| {
            let mut comparison = RecordComparison::default();
            comparison.add_chunk(&record, signer);
            for &(hash, is_success) in transactions {
                comparison.check_nonce(hash, ChainId(1), Address::from_word(hash), 0);
                comparison.compare_transaction(hash, 1, is_success, 7);
            }
            comparison.check_nothing_lost();
            list_invariants(&comparison.violations)
        };
        assert_eq!(replay(&[(hash, true), (invalid_hash, false)]), []);
        assert_eq!(replay(&[]), [Invariant::FinalResultsPersist]);
        assert_eq!(replay(&[(hash, false)]), [Invariant::FinalResultsPersist]);
        assert_eq!(replay(&[(hash, true), (hash, true)]), [Invariant::InvalidSubmissionsMoveNoFunds]);
        assert_eq!(replay(&[(hash, true), (invalid_hash, true)]), [Invariant::InvalidSubmissionsMoveNoFunds]);
    });
}

#[test]
fn reports_a_changed_block_and_outcomes_that_are_not_in_the_log() {
    run_with_signer(|_, signer| {
        let blocks = vec![BlockRecord { chain: ChainIndex(1), number: 1, hash: Hash::repeat_byte(1) }];
        let record = RecordChunk {
            blocks,
            operations: vec![resolve_operation(create_payment(0), 1, &[Reverted])],
            ..RecordChunk::default()
        };
        let mut comparison = RecordComparison::default();
        comparison.add_chunk(&record, signer);
        let header = BlockHeader { chain: signer.get_chain_id(ChainIndex(1)), number: 1, ..BlockHeader::default() };
        comparison.compare_block(&ChainBlock {
            header,
            hash: Hash::repeat_byte(2),
            receipts: Vec::new(),
            skipped: Vec::new(),
        });
        assert_eq!(comparison.violations.count(), 1);
        comparison.check_nothing_lost();
        assert_eq!(list_invariants(&comparison.violations), [Invariant::FinalResultsPersist; 4]);
    });
}

#[test]
fn each_chunk_is_loaded_once_before_the_first_block_that_it_names() {
    run_with_signer(|_, signer| {
        let create_entry = |block_number| {
            let mut entry = resolve_operation(create_payment(0), 1, &[Executed]);
            entry.receipt.as_mut().unwrap().block_number = block_number;
            entry
        };
        let finality_claims = vec![FinalityClaim { chain: ChainIndex(1), number: 2, time_us: 0 }];
        let mut index = RecordIndex::default();
        for chunk in [
            RecordChunk { operations: vec![create_entry(3), create_entry(1), create_payment(0)], ..Default::default() },
            RecordChunk { operations: vec![create_entry(3)], finality_claims, ..Default::default() },
            RecordChunk { operations: vec![create_entry(9)], ..Default::default() },
        ] {
            index.add_chunk(chunk, signer);
        }
        let blocks = [1, 2, 3].map(|number| Some((signer.get_chain_id(ChainIndex(1)), number)));
        assert_eq!(blocks.map(|block| index.take_chunk_indexes(block)), [vec![0], vec![1], vec![]]);
        assert_eq!((index.take_chunk_indexes(None), index.unclaimed.operations.len()), (vec![2], 1));
    });
}

#[test]
fn expected_balances_follow_the_value_along_its_route() {
    run_with_signer(|workload, Signer { wallets, .. }| {
        let mut entry = create_payment(0);
        entry.operation.kind = OperationKind::MultiHop;
        entry.operation.intermediates = [ChainIndex(3)].into();
        entry.operation.recipient = Recipient::Contract(REVERTING_CALL);
        let (sender, contract) = (wallets.get_address(ChainIndex(1), 1), crate::contract::get_contract_address(0));
        let [sender, recipient] =
            [sender, contract].map(|holder| StateKey::Balance { holder, asset: AssetIndex::NATIVE });
        let shared_wallets = Wallets::derive(workload).into();
        let compute_values = |outcomes: &[_]| {
            let operations = [resolve_operation(entry.clone(), 1, outcomes)];
            let (record, mut state) = (create_record(&operations), vec![foldhash::HashMap::default(); 4]);
            let partitions = (0..3).map(|index| Partition { index, count: 3 }).collect();
            for part in spawn_expected_states(workload, &shared_wallets, &HistoryPlan::default(), &record, partitions) {
                for (values, part) in state.iter_mut().zip(part.unwrap()) {
                    part.into_iter().for_each(|(key, value)| assert_eq!(values.insert(key, value), None));
                }
            }
            [
                state[1][&sender],
                state[3][&sender],
                state[2][&recipient],
                state[2][&StateKey::Storage { contract, slot: 0 }],
            ]
        };
        let after_gas = i128::from(workload.wallets.initial_balance) + FEE_ALLOWANCE as i128 - 7 * 3;
        assert_eq!(compute_values(&[Executed, Executed]), [after_gas - 100, 0, 100, 1].map(Some));
        assert_eq!(compute_values(&[Executed, Reverted]), [after_gas - 100, 100, 0, 0].map(Some));
        assert_eq!(compute_values(&[Expired]), [after_gas, 0, 0, 0].map(Some));
        assert_eq!(compute_values(&[Executed]), [None; 4]);
    });
}

#[test]
fn reports_a_result_that_precedes_its_finality() {
    run_with_signer(|_, signer| {
        let create_claim =
            |number, time_ms: i64| FinalityClaim { chain: ChainIndex(1), number, time_us: time_ms * 1000 };
        let finality_claims = [create_claim(1, 400), create_claim(1, 250), create_claim(2, 300)];
        let count_violations = |number, height| {
            let mut comparison = FinalityComparison::new(FinalityTimes(vec![(5, 1250), (8, 1300)]), 1000);
            comparison.add_claims(&finality_claims, signer);
            let mut violations = Violations::default();
            comparison.compare_block(signer.get_chain_id(ChainIndex(1)), number, height, &mut violations);
            violations.count()
        };
        let cases = [(1, 5), (1, 6), (2, 8), (2, 9), (3, 9)];
        assert_eq!(cases.map(|(number, height)| count_violations(number, height)), [0, 1, 0, 1, 0]);
    });
}

#[tokio::test]
async fn an_endpoint_that_never_responds_is_listed_even_if_its_chain_was_idle() {
    let workload = load_workload("smoke", &[]).unwrap();
    let signer = Signer { network: &create_network_file(&workload), wallets: &Wallets::derive(&workload) };
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let chains =
        [ChainEndpoints::new(ChainIndex(0), signer.get_chain_id(ChainIndex(0)), std::slice::from_ref(&url)).into()];
    let uncompared = check_replicas(
        &chains,
        &[],
        &signer,
        &vec![Default::default()],
        &Default::default(),
        &mut ClientTotals::default(),
    )
    .await;
    assert!(matches!(&uncompared[..], [description] if description.contains(&url)), "{uncompared:?}");
}

#[test]
fn only_the_endpoint_of_a_removed_validator_is_exempt() {
    let mut network = create_network_file(&load_workload("smoke", &[]).unwrap());
    network.base.rpc_urls.push("http://127.0.0.1:1/new-validator".into());
    let mut validators = network.genesis.registry.chains[0].verifiers.clone();
    assert!(list_former_validator_urls(&network, &validators).is_empty());
    validators.remove(1);
    assert_eq!(list_former_validator_urls(&network, &validators), [&network.base.rpc_urls[1]]);
}
