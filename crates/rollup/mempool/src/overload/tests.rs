//! Tests of deferral and refusal, on a node that sends only when the test says so.

use std::net::IpAddr;
use std::ops::Range;

use alloy_primitives::keccak256;
use interlane_execution::{BlockHeader, ChainBlock, Origin, Receipt, Transaction, UnsignedTransaction};
use interlane_settlement::testing::TestNetwork;

use super::*;
use crate::test_node::*;
use crate::window::Allowance;
use crate::{Config, NotReady};

/// Enough transfers to take the test's chain over [`MAX_UNSENT_DURATION`].
const BACKLOG_COUNT: u64 = 10_000;
const UNFUNDED: u8 = WALLET_COUNT;
const REFUSAL: AdmissionResult = Err(AdmissionError::Overloaded(Overload::ClientBacklog));

fn create_options(client_index: u8, allows_deferral: bool) -> SubmitOptions {
    SubmitOptions { client: IpAddr::from([192, 0, 2, client_index]).into(), refuses_gaps: false, allows_deferral }
}

fn sign_transfers(wallet_index: u8, nonces: Range<u64>) -> Vec<Bytes> {
    let wallet = create_wallet(wallet_index);
    nonces.map(|nonce| sign_transfer(&wallet, nonce)).collect()
}

fn sign_priority_transfer(wallet_index: u8) -> Bytes {
    create_wallet(wallet_index).sign_transaction(UnsignedTransaction { priority_fee: 1, ..create_transfer(0) })
}

fn create_block(number: u64, transactions: &[Bytes]) -> Arc<ChainBlock> {
    let create_receipt = |raw: &Bytes| Receipt {
        hash: keccak256(raw),
        origin: Origin::Transaction(Transaction::recover(raw.clone(), CHAIN).unwrap().into()),
        is_success: true,
        gas_used: 0,
        logs: Vec::new(),
        revert_data: Bytes::new(),
        sent_messages: Vec::new(),
    };
    let (header, receipts) = (BlockHeader { number, ..Default::default() }, transactions.iter().map(create_receipt));
    Arc::new(ChainBlock { header, hash: Hash::ZERO, receipts: receipts.collect(), skipped: Vec::new() })
}

fn count_deferred(results: &[AdmissionResult]) -> usize {
    results.iter().filter(|result| **result == Err(AdmissionError::Deferred)).count()
}

impl TestNode {
    /// Admits a backlog of the wallet and the client with `index`.
    async fn create_backlog(&self, index: u8) {
        let transactions = sign_transfers(index, 0..BACKLOG_COUNT);
        let results = self.chain.submit_for_client(&transactions, create_options(index, true)).await;
        assert!(results.iter().all(Result::is_ok));
    }

    /// Admits gapped transactions of wallet 0, and then saturates the chain and the CPU. Returns the options of their client.
    async fn create_waste(&self) -> SubmitOptions {
        let options = create_options(0, false);
        for chunk in sign_transfers(0, 1..20_001).chunks(1_000) {
            assert!(self.chain.submit_for_client(chunk, options).await.iter().all(Result::is_ok));
        }
        *self.source.commit_lag.lock() = Duration::from_secs(1);
        *self.source.is_cpu_contended.lock() = true;
        self.sleep_ms(20).await;
        options
    }

    /// Records `count` further finalized hashes.
    fn finalize_hashes(&self, count: usize) {
        let hashes = Vec::from_iter((0..count).map(|index| keccak256(index.to_le_bytes())));
        self.chain.overload.apply_finalized(hashes.iter());
        hashes.iter().for_each(|hash| self.chain.context.finalized_filter.write().insert_hash(hash));
    }

    async fn sleep_ms(&self, duration_ms: u64) {
        self.runtime.sleep(Duration::from_millis(duration_ms)).await;
    }

    /// Takes everything from the pool, every 10 ms for `duration_ms`.
    async fn send_transactions(&self, duration_ms: u64) -> Vec<Bytes> {
        let (mut sent, allowance) = (Vec::new(), Allowance { work: u64::MAX, is_reserved: false });
        for _ in 0..duration_ms / 10 {
            let (taken, _) =
                self.chain.update_pool(|pool| pool.take_outgoing(usize::MAX, allowance, self.runtime.now()));
            sent.extend(taken.into_iter().map(|transaction| transaction.raw));
            self.sleep_ms(10).await;
        }
        sent
    }
}

#[test]
fn only_a_client_with_a_backlog_that_opts_in_is_deferred_and_its_transactions_are_sent_once_in_order() {
    run_node(async |node| {
        node.create_backlog(0).await;
        let deferred = sign_transfers(0, BACKLOG_COUNT..3 * BACKLOG_COUNT);
        for chunk in deferred.chunks(1_000).flat_map(|chunk| [chunk; 2]) {
            assert_eq!(count_deferred(&node.chain.submit_for_client(chunk, create_options(0, true)).await), 1_000);
        }
        let pooled = sign_transfers(0, 0..1);
        assert_eq!(node.chain.submit_for_client(&pooled, create_options(0, true)).await, [Ok(keccak256(&pooled[0]))]);
        let malformed = node.chain.submit_for_client(&[deferred[0].slice(..50)], create_options(0, true)).await;
        assert!(matches!(malformed[..], [Err(AdmissionError::Invalid(_))]));
        let others = [1, 2].map(|index| sign_transfers(index, 0..1).remove(0));
        for (raw, options) in others.iter().zip([create_options(1, true), create_options(0, false)]) {
            assert_eq!(node.chain.submit_for_client(std::slice::from_ref(raw), options).await, [Ok(keccak256(raw))]);
        }
        node.sleep_ms(500).await;
        assert_eq!(node.chain.overload.get_deferred_count(), deferred.len());

        let mut sent = node.send_transactions(1_000).await;
        assert!(sent[..2].contains(&others[0]), "another client waits behind the backlog");
        sent.retain(|raw| !others.contains(raw));
        assert!(sent[BACKLOG_COUNT as usize..] == deferred);
        let next = sign_transfers(0, 3 * BACKLOG_COUNT..3 * BACKLOG_COUNT + 1);
        assert!(node.chain.submit_for_client(&next, create_options(0, true)).await[0].is_ok());
    });
}

#[test]
fn a_client_without_funds_leaves_others_memory_and_turns() {
    let configure = |config: &mut Config, _: &mut TestNetwork| config.deferred_capacity_bytes = 2 << 20;
    run_configured_node(configure, async |node| {
        node.create_backlog(0).await;
        node.create_backlog(1).await;
        let (unfunded, funded) =
            (sign_transfers(UNFUNDED, 0..12_000), sign_transfers(1, BACKLOG_COUNT..BACKLOG_COUNT + 500));
        let results = node.chain.submit_for_client(&unfunded, create_options(0, true)).await;
        let deferred_count = count_deferred(&results);
        assert!((7_000..9_000).contains(&deferred_count), "{deferred_count}");
        assert!(results[deferred_count..].iter().all(|result| *result == REFUSAL));
        assert_eq!(count_deferred(&node.chain.submit_for_client(&funded, create_options(1, true)).await), 500);
        assert_eq!(node.chain.overload.get_deferred_count(), deferred_count + 500);

        let sent = node.send_transactions(500).await;
        assert!(sent[2 * BACKLOG_COUNT as usize..] == funded);
        // All memory is free again.
        node.create_backlog(2).await;
        let unfunded = sign_transfers(UNFUNDED + 1, 0..12_000);
        assert_eq!(
            count_deferred(&node.chain.submit_for_client(&unfunded, create_options(2, true)).await),
            deferred_count
        );
    });
}

#[test]
fn a_priority_fee_overtakes_the_deferred_transactions_of_its_own_address() {
    run_node(async |node| {
        node.create_backlog(0).await;
        node.chain
            .submit_for_client(&sign_transfers(0, BACKLOG_COUNT..4 * BACKLOG_COUNT), create_options(0, true))
            .await;
        node.sleep_ms(10).await;
        let transactions = [UNFUNDED, 1].map(sign_priority_transfer);
        assert_eq!(count_deferred(&node.chain.submit_for_client(&transactions, create_options(0, true)).await), 2);
        let sent = node.send_transactions(100).await;
        let positions = transactions.map(|raw| sent.iter().position(|other| *other == raw));
        assert!(positions[0].is_none() && positions[1].unwrap() <= BACKLOG_COUNT as usize, "{positions:?}");
    });
}

#[test]
fn a_verifier_checks_its_queue_only_once_no_other_node_serves_it() {
    let configure = |_: &mut Config, keys: &mut TestNetwork| keys.operator = keys.verifiers[0].clone();
    run_configured_node(configure, async |node| {
        node.create_backlog(0).await;
        let deferred = sign_transfers(1, 0..20_000);
        node.chain.submit_for_client(&deferred, create_options(0, true)).await;
        let mut sent = Vec::new();
        let (served, remaining) = (deferred[..3_000].chunks(100), sign_transfers(2, 0..20_000));
        for chunk in served {
            node.chain.overload.apply_executed(Vec::from_iter(chunk.iter().map(keccak256)).iter());
            sent.extend(node.send_transactions(100).await);
        }
        assert_eq!((sent.len() as u64, node.chain.overload.get_deferred_count()), (BACKLOG_COUNT, 17_000));

        node.chain.submit_for_client(&remaining, create_options(0, true)).await;
        // The test's state never advances, so the rest of the first wallet's transactions stays gapped.
        assert!(node.send_transactions(3_000).await == remaining);
        assert_eq!(node.chain.get_transaction_count() as u64, BACKLOG_COUNT + 17_000 + 20_000);
    });
}

#[test]
fn gapped_retries_are_refused_unchecked_only_while_the_chain_is_saturated() {
    run_node(async |node| {
        let (options, pooled) = (node.create_waste().await, sign_transfers(0, 1..2).remove(0));
        let [new, finalized, executed] = sign_transfers(1, 0..3).try_into().unwrap();
        node.chain.overload.apply_finalized([keccak256(&finalized)].iter());
        node.chain.overload.apply_executed([keccak256(&executed)].iter());
        let transactions = [new, pooled, finalized, executed, sign_priority_transfer(2)];
        let mut expected = transactions.each_ref().map(|raw| Ok(keccak256(raw)));
        expected[0] = REFUSAL;
        assert_eq!(node.chain.submit_for_client(&transactions, options).await, expected);
        // The executed one goes to admission, which pools it in this unchanging state.
        assert!(node.chain.get_transaction(&keccak256(&transactions[3])).is_some());
        assert_eq!((node.chain.overload.get_deferred_count(), node.chain.get_transaction_count()), (0, 20_002));
        for (nonces, options) in [(0..1, options), (1..3, create_options(1, false))] {
            assert!(node.chain.submit_for_client(&sign_transfers(3, nonces), options).await.iter().all(Result::is_ok));
        }

        node.sleep_ms(1_100).await;
        assert!(node.chain.submit_for_client(&transactions[..2], options).await[0].is_ok());
    });
}

#[test]
fn a_chain_is_flooded_only_while_it_is_saturated_and_refuses() {
    run_node(async |node| {
        let options = node.create_waste().await;
        node.chain.measure_load(node.runtime.now());
        assert!(!node.chain.is_flooded());
        assert_eq!(node.chain.submit_for_client(&sign_transfers(1, 0..2), options).await, [REFUSAL; 2]);
        assert!(node.chain.is_flooded());
        // Its one job still admits other clients.
        let results = node.chain.submit_for_client(&sign_transfers(2, 0..1_000), create_options(1, false)).await;
        assert!(results.iter().all(Result::is_ok));
        *node.source.commit_lag.lock() = Duration::ZERO;
        node.sleep_ms(2_100).await;
        assert!(!node.chain.is_flooded());
    });
}

#[test]
fn refusals_end_once_a_core_is_idle_although_commitments_stay_late() {
    run_node(async |node| {
        // The client's first transaction is missing, so all of its admitted ones count as waste.
        let (options, missing) = (node.create_waste().await, sign_transfers(0, 0..2));
        assert_eq!(node.chain.submit_for_client(&missing, options).await[0], REFUSAL);
        assert!(node.chain.is_flooded());
        *node.source.is_cpu_contended.lock() = false;
        assert!(!node.chain.is_flooded(), "SURGE-COLLAPSE: admission is limited to one job");
        // The client sends 10,000 tx/s for a second before it retries. Refusing these would open further gaps.
        let successors = sign_transfers(0, 20_001..30_001);
        for chunk in successors.chunks(1_000).chain([&missing[..]]) {
            let results = node.chain.submit_for_client(chunk, options).await;
            assert_eq!(results.iter().find(|result| result.is_err()), None, "SURGE-COLLAPSE");
            node.sleep_ms(100).await;
        }
        assert_eq!(node.send_transactions(100).await.len(), 30_001);
    });
}

#[test]
#[should_panic(expected = "KNOWN-14")]
fn a_node_without_an_idle_core_admits_the_retry_for_which_its_gapped_transactions_wait() {
    run_node(async |node| {
        let (options, missing) = (node.create_waste().await, sign_transfers(0, 0..2));
        assert_eq!(node.chain.submit_for_client(&missing, options).await[0], Ok(keccak256(&missing[0])), "KNOWN-14");
    });
}

#[test]
fn a_short_backlog_throttles_a_late_chain_only_while_it_refuses_without_an_idle_core() {
    for (is_cpu_contended, has_refusal) in [(false, true), (true, false), (true, true)] {
        run_node(async move |node| {
            // They take 420 ms.
            node.chain.submit_transactions(sign_transfers(0, 0..20_000)).await;
            *node.source.commit_lag.lock() = Duration::from_secs(1);
            *node.source.is_cpu_contended.lock() = is_cpu_contended;
            if has_refusal {
                node.chain.lock_pool().record_unchecked_refusal(node.runtime.now());
            }
            node.chain.measure_load(node.runtime.now());
            node.sleep_ms(100).await;
            let capacity = node.chain.measure_load(node.runtime.now()).work_per_second;
            assert_eq!(capacity < 1e9, is_cpu_contended && has_refusal, "the capacity is {capacity}");
        });
    }
}

#[test]
fn queued_bytes_are_not_refused_to_a_call_that_does_not_opt_in() {
    run_node(async |node| {
        let options = node.create_waste().await;
        // Admission would refuse them too, for their gap.
        let transactions = sign_transfers(1, 70_000..70_002);
        assert_eq!(count_deferred(&node.chain.submit_for_client(&transactions, create_options(0, true)).await), 2);
        for transactions in [&transactions[..], &transactions[..1]] {
            let expected = transactions.iter().map(|raw| Err(AdmissionError::AlreadyDeferred(keccak256(raw))));
            assert_eq!(node.chain.submit_for_client(transactions, options).await, Vec::from_iter(expected));
        }
    });
}

/// Checks that finalized bytes reach admission after `later_count` further ones, and that new bytes do not.
fn check_old_finalized_bytes(later_count: usize) {
    run_node(async |node| {
        let options = node.create_waste().await;
        let transactions = [1, 2].map(|index| sign_transfers(index, 0..1).remove(0));
        node.chain.apply_finalized(&create_block(1, &transactions[..1]));
        node.finalize_hashes(later_count);
        // The test's state never advances, so admission accepts them.
        let expected = [Ok(keccak256(&transactions[0])), REFUSAL];
        assert_eq!(node.chain.submit_for_client(&transactions, options).await, expected, "PAY-51");
    });
}

#[test]
fn a_batch_of_an_address_with_a_backlog_recognizes_old_finalized_bytes() {
    check_old_finalized_bytes(finalized::GENERATION_LENGTH.max(2 * RECENT_GENERATION_LENGTH));
}

#[test]
#[should_panic(expected = "PAY-51")]
fn a_batch_of_an_address_with_a_backlog_recognizes_bytes_that_have_left_the_filter() {
    check_old_finalized_bytes(2 * finalized::GENERATION_LENGTH);
}

#[test]
fn bytes_from_before_the_start_or_a_snapshot_are_not_refused_unchecked() {
    run_node(async |node| {
        let (options, new) = (node.create_waste().await, sign_transfers(UNFUNDED, 0..1).remove(0));
        for (number, wallet_index) in [(1, 1), (3, 2)] {
            let (unread, next) = (sign_transfers(wallet_index, 0..2), create_block(number + 1, &[]));
            node.source.history.lock().extend([create_block(number, &unread), next.clone()]);
            node.chain.apply_finalized(&next);
            // Everything is checked until the history has been read.
            let results = node.chain.submit_for_client(&[unread[0].clone(), new.clone()], options).await;
            assert!(matches!(results[..], [Ok(_), Err(AdmissionError::InsufficientFunds { .. })]), "{results:?}");
            node.sleep_ms(100).await;
            let results = node.chain.submit_for_client(&[unread[1].clone(), new.clone()], options).await;
            assert_eq!(results, [Ok(keccak256(&unread[1])), REFUSAL]);
        }
    });
}

#[test]
fn a_full_admission_queue_does_not_refuse_finalized_bytes() {
    run_node(async |node| {
        let transactions = [1, 2].map(|index| sign_transfers(index, 0..1).remove(0));
        node.chain.apply_finalized(&create_block(1, &transactions[..1]));
        node.finalize_hashes(2 * RECENT_GENERATION_LENGTH);
        let _receiver = node.chain.queue_request(vec![Bytes::new(); 50_000], create_options(0, false)).unwrap();
        let results = node.chain.submit_for_client(&transactions, create_options(1, false)).await;
        let refusal = Overload::AdmissionQueueFull { limit: 32_768 }.into();
        assert_eq!(results, [Err(AdmissionError::PossiblyExecuted(keccak256(&transactions[0]))), Err(refusal)]);
    });
}

#[test]
fn an_unready_node_defers_nothing_and_keeps_its_queue() {
    run_node(async |node| {
        node.create_backlog(0).await;
        let transactions = sign_transfers(1, 0..2);
        node.chain.submit_for_client(&transactions[..1], create_options(0, true)).await;
        *node.source.readiness.lock() = Err(NotReady::Starting);
        let results = node.chain.submit_for_client(&transactions[1..], create_options(0, true)).await;
        assert_eq!(results, [Err(NotReady::Starting.into())]);
        assert_eq!(node.send_transactions(100).await.len() as u64, BACKLOG_COUNT);
        *node.source.readiness.lock() = Ok(());
        assert_eq!(node.send_transactions(100).await, transactions[..1]);
    });
}
