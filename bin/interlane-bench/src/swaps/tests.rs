//! Runs swaps on the EVM, and plants wrong results for the model to find.

use std::sync::Arc;

use interlane_execution::{Allocation, BaseView, ChainState, PreparedBatch, PreparedItem, Transaction};
use interlane_primitives::*;

use super::SwapModel;
use crate::cluster::genesis::build_allocation;
use crate::fixture::{create_network_file, load_workload, resolve_operation};
use crate::record::{Invariant, OperationRecord, Violations};
use crate::schedule::{OperationKind, iter_schedule};
use crate::signing::Signer;
use crate::wallets::Wallets;

const ROLLUP: ChainIndex = ChainIndex(1);
const ONLY_SWAPS: [&str; 6] = [
    "rollups={count=1, traffic_share=[{count=1, share=1.0}]}",
    "wallets.count=100",
    "swaps={pools_per_rollup=5, holders_per_token=3}",
    "streams.0.mix={swap=1.0}",
    "streams.0.arrival.rate_tps=[[0, 100], [1, 100]]",
    "warmup_s=0",
];

struct Base(Registry);

impl BaseView for Base {
    fn get_finalized_header(&self, _: Height) -> Option<(Hash, Arc<Header>)> {
        Some((Hash::ZERO, Arc::new(Header { chain_count: 2, asset_count: 16, ..Header::default() })))
    }

    fn get_registry(&self) -> &Registry {
        &self.0
    }

    fn get_proof_window(&self) -> u64 {
        0
    }
}

/// Executes about 100 swaps in one block, and returns the invariants that the model finds breached after `alter`.
fn check_swaps(
    alter: impl FnOnce(&mut Vec<OperationRecord>, &mut Vec<interlane_execution::Receipt>),
) -> Vec<Invariant> {
    let workload = load_workload("swaps", &ONLY_SWAPS).unwrap();
    let (network, wallets) = (create_network_file(&workload), Wallets::derive(&workload));
    let signer = Signer { network: &network, wallets: &wallets };
    let (chain, mut registry) = (signer.get_chain_id(ROLLUP), network.genesis.registry.clone());
    let allocation: Allocation = build_allocation(&workload, &wallets, ROLLUP);
    registry.chains[1].genesis = allocation.compute_genesis().unwrap();
    let genesis = ChainState::from_genesis(NetworkId::default(), &registry, chain, &allocation).unwrap();

    let (mut operations, mut batch) = (Vec::new(), PreparedBatch::default());
    for operation in iter_schedule(&workload).unwrap().map(|entry| entry.unwrap().operation) {
        assert_eq!(operation.kind, OperationKind::Swap);
        let signed = signer.sign_operation(&operation, 0);
        batch.items.push(PreparedItem::Transaction(Transaction::recover(signed.bytes.0, chain).unwrap().into()));
        operations.push(resolve_operation(OperationRecord::new(operation, signed.hash), 1, &[]));
    }
    let info = BatchInfo { chain, digest: Hash::ZERO, usage: Usage { bytes: 0, gas: u64::MAX }, min_anchor: 0 };
    let input = genesis.header().input_cursor().advance(0, BlockRef::default(), InputContent::Batches(vec![info]));
    let executed = genesis.execute_block(&input, &[batch.into()], &Base(registry)).unwrap();
    let mut block = Arc::unwrap_or_clone(executed.block);
    assert!(block.receipts.len() > 50 && block.receipts.iter().all(|receipt| receipt.is_success));

    alter(&mut operations, &mut block.receipts);
    let (mut model, mut violations) = (SwapModel::new(workload.swaps.unwrap(), 1, &wallets), Violations::default());
    model.add_operations(&operations);
    let swaps = model.apply_block(&block);
    let summary = model.compare_states(|_| &executed.state, &mut violations);
    assert_eq!(summary.local_count, block.receipts.len() as u64);
    assert!(swaps.iter().all(|(_, gas)| (100_000..=200_000).contains(gas)), "{swaps:?}");
    let mut invariants = Vec::from_iter(violations.iter_examples().map(|(invariant, _)| invariant));
    invariants.dedup();
    invariants
}

#[test]
fn model_agrees_with_the_contracts() {
    assert_eq!(check_swaps(|_, _| {}), []);
}

#[test]
fn model_reports_a_wrong_amount_a_wrong_order_and_a_missing_swap() {
    assert_eq!(check_swaps(|operations, _| operations[7].operation.amount += 1), [Invariant::FinalBalances]);
    assert_eq!(check_swaps(|_, receipts| receipts.reverse()), [Invariant::FinalBalances]);
    let expected = [Invariant::FinalResultsPersist, Invariant::FinalBalances];
    assert_eq!(check_swaps(|_, receipts| drop(receipts.pop())), expected);
}

#[test]
fn refuses_markets_that_cannot_serve_the_swaps() {
    for (assignment, expected) in [
        ("swaps.pools_per_rollup=1", "swaps.pools_per_rollup must be at least 2"),
        ("swaps.holders_per_token=21", "swaps.holders_per_token must be from 1 to 20"),
        ("streams.0.pool={dist='constant', value=3}", "pool always draws 3"),
    ] {
        let workload = load_workload("swaps", &[&ONLY_SWAPS[..], &[assignment]].concat());
        let error = workload.and_then(|workload| iter_schedule(&workload)?.collect::<Result<Vec<_>, _>>()).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}
