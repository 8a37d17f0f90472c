//! Tests of nonce order, limits and resubmission.

use interlane_execution::{AuthorizationList, UnsignedTransaction, Wallet};
use interlane_primitives::{Amount, FeeParameters};

use super::capacity::{FORCED_CHAIN_DIVISOR, MAX_DELEGATED_SIGNATURES};
use super::insertion::{MAX_NONCE_GAP, MAX_TEMPORARY_GAP};
use super::*;
use crate::window::Allowance;
use crate::{AdmissionError, Overload};

const SENDER: Address = Address::repeat_byte(7);
const TIMEOUT: Duration = Duration::from_secs(1);
const UNLIMITED: Allowance = Allowance { work: u64::MAX, is_reserved: false };
const FOOTPRINT: usize = TRANSACTION_OVERHEAD_BYTES + 1;

fn create_pool() -> Pool {
    Pool::new(
        PoolLimits {
            capacity_bytes: 8 * FOOTPRINT,
            resubmit_timeout: TIMEOUT,
            deferral_timeout: TIMEOUT,
            gap_timeout: 10 * TIMEOUT,
        },
        Arc::default(),
    )
}

fn create_transaction(nonce: u64, max_cost: Amount) -> Arc<Transaction> {
    let hash = interlane_primitives::hash_value("test", &(nonce, max_cost));
    let unsigned = UnsignedTransaction {
        chain: 1.into(),
        gas_limit: 21_000,
        to: Some(SENDER),
        value: U256::from(max_cost),
        ..UnsignedTransaction::default()
    };
    let raw = Wallet::from_private_key(hash).unwrap().sign_transaction(unsigned);
    let mut transaction = Transaction::recover(raw, 1.into()).unwrap();
    (transaction.raw, transaction.hash) = (vec![nonce as u8].into(), hash);
    (transaction.sender, transaction.nonce, transaction.gas_limit) = (SENDER, nonce, 0);
    Arc::new(transaction)
}

fn create_state(nonce: u64) -> Account {
    Account { nonce, balance: 100, has_code: false }
}

/// The last used nonce is not finalized.
fn create_candidate(nonce: u64, max_cost: Amount, state_nonce: u64) -> Candidate {
    let (transaction, account) = (create_transaction(nonce, max_cost), create_state(state_nonce));
    let is_nonce_finalized = nonce < state_nonce.saturating_sub(1);
    Candidate {
        transaction,
        client: ClientId::default(),
        account,
        is_nonce_finalized,
        finalized_number: 4,
        forced_chain: None,
        allows_gap: true,
    }
}

/// Returns a transaction of the sender with `sender_index`, which is not [`SENDER`].
fn create_other_candidate(sender_index: u8, nonce: u64) -> Candidate {
    let mut candidate = create_candidate(nonce, 0, 0);
    let transaction = Arc::make_mut(&mut candidate.transaction);
    transaction.sender = Address::with_last_byte(sender_index);
    transaction.hash = interlane_primitives::hash_value("test", &(sender_index, nonce));
    candidate
}

fn find_cause(pool: &Pool, nonce: u64, max_cost: Amount) -> Option<DropCause> {
    pool.find_dropped(1.into(), &create_transaction(nonce, max_cost).hash).map(|dropped| dropped.cause)
}

fn insert_nonces(pool: &mut Pool, nonces: impl IntoIterator<Item = u64>) -> Result<(), AdmissionError> {
    let mut insert = |nonce| pool.insert(create_candidate(nonce, 1, 0), Instant::default());
    nonces.into_iter().try_for_each(&mut insert)
}

fn take_nonces(pool: &mut Pool) -> Vec<u8> {
    take_nonces_at(pool, Instant::default(), UNLIMITED)
}

fn take_nonces_at(pool: &mut Pool, now: Instant, allowance: Allowance) -> Vec<u8> {
    pool.take_outgoing(1000, allowance, now).0.iter().map(|transaction| transaction.raw[0]).collect()
}

fn fire_timers(pool: &mut Pool, seconds: u32, state: Account) -> usize {
    let now = Instant::default() + TIMEOUT * seconds;
    pool.take_due_timers(now).into_iter().filter(|&timer| pool.fire_timer(timer, state, 0, now)).count()
}

fn resubmit_all(pool: &mut Pool, state: Account) {
    let accounts = pool.list_unexecuted_senders().into_iter().map(|sender| (sender, state));
    pool.resubmit_all(accounts, Instant::default());
}

/// Fires the timers in each second of `range`, while nothing executes. Returns the nonces that are sent.
fn run_timers(pool: &mut Pool, range: std::ops::RangeInclusive<u32>) -> Vec<u8> {
    let run_second = |seconds| {
        fire_timers(pool, seconds, create_state(0));
        take_nonces_at(pool, Instant::default() + TIMEOUT * seconds, UNLIMITED)
    };
    range.flat_map(run_second).collect()
}

#[test]
fn releases_each_transaction_once_in_nonce_order() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, [2, 1]).unwrap();
    assert!(take_nonces(&mut pool).is_empty());
    insert_nonces(&mut pool, [0, 1, 3]).unwrap();
    assert_eq!(take_nonces(&mut pool), [0, 1, 2, 3]);
    assert_eq!((pool.get_next_nonce(&SENDER), pool.gapped_bytes), (Some(4), 0));
}

#[test]
fn execution_through_another_node_closes_a_gap() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, [1, 2]).unwrap();
    pool.apply_executed([(SENDER, 0), (SENDER, 1)].into_iter(), Instant::default());
    assert_eq!(take_nonces(&mut pool), [2]);
}

#[test]
fn refuses_used_nonces_and_overdrafts() {
    let mut pool = create_pool();
    let mut insert = |nonce, cost| pool.insert(create_candidate(nonce, cost, 5), Instant::default());
    assert_eq!(insert(3, 1), Err(AdmissionError::NonceTooLow { expected: 5, actual: 3 }));
    assert_eq!(insert(4, 1), Err(AdmissionError::NonceUsedSpeculatively(4)));
    assert!(matches!(insert(u64::MAX, 1), Err(AdmissionError::NonceTooHigh { .. })));
    assert_eq!(insert(5, 60), Ok(()));
    assert_eq!(insert(5, 2), Err(AdmissionError::NonceInUse { sender: SENDER, nonce: 5 }));
    assert_eq!(insert(6, 60), Err(AdmissionError::InsufficientFunds { expected: 120, actual: 100 }));
    assert_eq!(pool.insert(create_candidate(6, 60, 6), Instant::default()), Ok(()));
}

#[test]
fn funds_are_reserved_in_any_order_of_nonces() {
    let mut pool = create_pool();
    let mut insert = |nonce, cost| pool.insert(create_candidate(nonce, cost, 0), Instant::default());
    assert_eq!(insert(3, 60), Ok(()));
    assert_eq!(insert(2, 60), Err(AdmissionError::InsufficientFunds { expected: 120, actual: 100 }));
    assert_eq!(insert(3, 70), Ok(()));
    assert_eq!(insert(0, 100), Ok(()));
}

#[test]
fn gapped_transaction_can_be_replaced() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, [1]).unwrap();
    pool.insert(create_candidate(1, 2, 0), Instant::default()).unwrap();
    assert_eq!(pool.get_transaction(&create_transaction(1, 1).hash), None);
    assert_eq!((pool.get_transaction_count(), pool.gapped_bytes), (1, FOOTPRINT));
}

#[test]
fn f27_capacity_is_bounded_and_freed_by_finalization() {
    let mut pool = create_pool();
    assert_eq!(insert_nonces(&mut pool, 20..25), Err(Overload::GapQueueFull.into()));
    assert_eq!(insert_nonces(&mut pool, 0..7), Err(Overload::PoolFull.into()));
    assert_eq!(pool.get_transaction_count(), 8);
    pool.apply_finalized([&*create_transaction(23, 1)].into_iter());
    assert_eq!((pool.used_bytes, pool.gapped_bytes, pool.senders.len()), (0, 0, 0));
}

#[test]
fn f27_gapped_transactions_are_bounded_over_all_chains() {
    let mut first = create_pool();
    let [mut second, mut third] = [(); 2].map(|()| Pool::new(first.limits, first.shared.clone()));
    insert_nonces(&mut first, 20..24).unwrap();
    insert_nonces(&mut second, 20..24).unwrap();
    assert_eq!(insert_nonces(&mut third, [20]), Err(Overload::GapQueueFull.into()));
    assert_eq!(insert_nonces(&mut third, [0]), Ok(()));
    first.clear();
    assert_eq!(insert_nonces(&mut third, 20..24), Ok(()));
}

#[test]
fn resubmits_unexecuted_transactions_with_backoff() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, 0..3).unwrap();
    take_nonces(&mut pool);
    assert_eq!(fire_timers(&mut pool, 1, create_state(1)), 0);
    assert_eq!(fire_timers(&mut pool, 2, create_state(1)), 1);
    // The timeout counts from the send, and has doubled.
    assert_eq!(take_nonces_at(&mut pool, Instant::default() + 2 * TIMEOUT, UNLIMITED), [1, 2]);
    assert_eq!(fire_timers(&mut pool, 3, create_state(1)), 0);
    assert_eq!(fire_timers(&mut pool, 4, create_state(3)), 0);
    // A rollback undoes all three.
    assert_eq!(fire_timers(&mut pool, 5, create_state(0)), 1);
    assert_eq!(take_nonces(&mut pool), [0, 1, 2]);
}

#[test]
fn f26_queued_transactions_are_not_queued_again() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, 0..2).unwrap();
    assert_eq!(fire_timers(&mut pool, 100, create_state(0)), 0);
    resubmit_all(&mut pool, create_state(0));
    assert_eq!(take_nonces(&mut pool), [0, 1]);
}

#[test]
fn timer_removes_a_transaction_whose_finalization_was_missed() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, 0..2).unwrap();
    take_nonces(&mut pool);
    let now = Instant::default() + TIMEOUT;
    let timer = pool.take_due_timers(now)[0];
    pool.fire_timer(timer, create_state(2), 1, now);
    assert_eq!(pool.get_transaction_count(), 1);
}

#[test]
fn drops_unpayable_and_expired_gapped_transactions() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, 0..2).unwrap();
    take_nonces(&mut pool);
    assert_eq!(fire_timers(&mut pool, 1, Account::default()), 0);
    assert_eq!((pool.get_transaction_count(), pool.gapped_bytes), (1, FOOTPRINT));
    fire_timers(&mut pool, 20, Account::default());
    assert_eq!((pool.used_bytes, pool.senders.len()), (0, 0));
}

#[test]
fn records_why_each_unexecuted_transaction_left() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, [0, 1, 2, 3, 4]).unwrap();
    take_nonces(&mut pool);
    pool.insert(create_candidate(6, 1, 0), Instant::default()).unwrap();
    pool.insert(create_candidate(6, 2, 0), Instant::default()).unwrap();
    pool.apply_finalized([&*create_transaction(0, 1), &*create_transaction(1, 9)].into_iter());
    fire_timers(&mut pool, 1, create_state(2));
    fire_timers(&mut pool, 2, Account { balance: 0, ..create_state(2) });
    assert_eq!(find_cause(&pool, 3, 1), None);
    fire_timers(&mut pool, 20, create_state(2));
    let causes = [(0, 1), (1, 1), (2, 1), (3, 1), (6, 1), (6, 2)].map(|(nonce, cost)| find_cause(&pool, nonce, cost));
    use DropCause::*;
    assert_eq!(causes, [None, Some(NonceUsed), Some(InsufficientFunds), Some(Expired), Some(Replaced), Some(Expired)]);
    let hash = create_transaction(3, 1).hash;
    let expected = DroppedTransaction { sender: SENDER, nonce: 3, cause: Expired, first_block: 5 };
    assert_eq!([1, 2].map(|chain| pool.find_dropped(chain.into(), &hash)), [Some(expected), None]);
    assert_eq!(pool.find_superseded(1.into(), &hash), Some(expected));

    insert_nonces(&mut pool, [3]).unwrap();
    assert_eq!(find_cause(&pool, 3, 1), None);
    assert_eq!(pool.find_superseded(1.into(), &hash), Some(DroppedTransaction { cause: NonceUsed, ..expected }));
    pool.clear();
    assert_eq!(find_cause(&pool, 3, 1), Some(ChainStopped));
}

#[test]
fn the_newest_900_000_drops_outlast_any_number_of_replacements() {
    let (mut log, mut transaction) = (DropLog::default(), (*create_transaction(0, 0)).clone());
    let create_hash = |index: u64| Hash::right_padding_from(&index.to_le_bytes());
    for (indexes, cause) in [(0..2_000_000, DropCause::Expired), (2_000_000..4_000_000, DropCause::Replaced)] {
        for index in indexes {
            transaction.hash = create_hash(index);
            log.record_drop(&transaction, cause, 1);
        }
    }
    let is_recorded = |index| log.find_drop(1.into(), &create_hash(index)).is_some();
    assert!((1_100_000..2_000_000).chain(3_900_000..4_000_000).all(is_recorded));
    assert!(!(0..100_000).chain(2_000_000..2_100_000).any(is_recorded));
}

#[test]
fn a_sender_that_fills_the_gap_capacity_yields_its_highest_nonces_to_others() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, 20..24).unwrap();
    let results = [5, 6, 7].map(|nonce| pool.insert(create_other_candidate(1, nonce), Instant::default()));
    assert_eq!(results, [Ok(()), Ok(()), Err(Overload::GapQueueFull.into())]);
    let evicted = Some(DropCause::Evicted);
    assert_eq!([20, 21, 22, 23].map(|nonce| find_cause(&pool, nonce, 1)), [None, None, evicted, evicted]);
    assert_eq!(insert_nonces(&mut pool, [22]), Err(Overload::GapQueueFull.into()));
    assert_eq!(pool.gapped_bytes, 4 * FOOTPRINT);
}

#[test]
fn a_transaction_that_allows_no_gap_is_not_pooled_behind_one() {
    let mut pool = create_pool();
    let mut insert =
        |nonce| pool.insert(Candidate { allows_gap: false, ..create_candidate(nonce, 1, 0) }, Instant::default());
    let gap = AdmissionError::NonceGap { sender: SENDER, expected: 1, actual: 2 };
    assert_eq!([0, 2, 1].map(&mut insert), [Ok(()), Err(gap), Ok(())]);
    assert_eq!(take_nonces(&mut pool), [0, 1]);
}

#[test]
fn calls_that_wait_for_one_rollup_leave_the_ledger_pool_to_others() {
    let limits = PoolLimits { capacity_bytes: 3 * FORCED_CHAIN_DIVISOR * FOOTPRINT, ..create_pool().limits };
    let mut pool = Pool::new(limits, Arc::default());
    let insert = |pool: &mut Pool, sender_index, nonce, forced_chain: Option<u64>| {
        let candidate =
            Candidate { forced_chain: forced_chain.map(ChainId), ..create_other_candidate(sender_index, nonce) };
        pool.insert(candidate, Instant::default())
    };
    let refusal = Err(Overload::ForcedQueueFull { chain: ChainId(8) }.into());
    for (sender_index, nonce, forced_chain, expected) in [
        (1, 0, Some(8), Ok(())),
        (1, 1, None, Ok(())),
        (2, 0, Some(8), Ok(())),
        (1, 2, None, refusal.clone()),
        (3, 0, Some(8), refusal),
        (3, 0, Some(9), Ok(())),
        (4, 0, None, Ok(())),
        (4, 1, None, Ok(())),
    ] {
        assert_eq!(insert(&mut pool, sender_index, nonce, forced_chain), expected, "{sender_index} {nonce}");
    }
    pool.apply_finalized([&*create_other_candidate(1, 0).transaction].into_iter());
    assert_eq!(pool.shares.get_forced_bytes(ChainId(8)), (FOOTPRINT, 2 * FOOTPRINT));
}

/// Inserts a transaction whose one byte is `10 * sender + nonce`.
fn insert_from(pool: &mut Pool, sender: u8, nonce: u8, priority_fee: u128, now: Instant) -> Result<(), AdmissionError> {
    let (mut candidate, id) = (create_candidate(nonce.into(), 1, 0), 10 * sender + nonce);
    let transaction = Arc::get_mut(&mut candidate.transaction).unwrap();
    (transaction.sender, transaction.raw, transaction.hash) =
        (Address::repeat_byte(sender), vec![id].into(), Hash::repeat_byte(id));
    (transaction.max_fee_per_gas, transaction.max_priority_fee_per_gas) = (100, Some(priority_fee));
    pool.insert(candidate, now)
}

#[test]
fn new_transactions_overtake_a_backlog_with_their_lower_nonces() {
    let (mut pool, start) = (create_pool(), Instant::default());
    (1..=3).for_each(|sender| insert_from(&mut pool, sender, 0, 0, start).unwrap());
    let now = start + 2 * TIMEOUT;
    insert_from(&mut pool, 4, 0, 0, now).unwrap();
    insert_from(&mut pool, 3, 1, 0, now).unwrap();
    assert_eq!(take_nonces_at(&mut pool, now, Allowance { work: 0, is_reserved: false }), [0; 0]);
    assert_eq!(take_nonces_at(&mut pool, now, Allowance { is_reserved: true, ..UNLIMITED }), [40, 30, 31]);
    assert_eq!(take_nonces_at(&mut pool, now, Allowance { work: 1, is_reserved: false }), [10]);
    assert_eq!(take_nonces_at(&mut pool, now, UNLIMITED), [20]);
}

#[test]
fn priority_fee_passes_a_flood_but_does_not_pay_for_lower_nonces() {
    let (mut pool, now) = (create_pool(), Instant::default());
    for (sender, nonce, fee) in [(1, 0, 0), (2, 0, 0), (2, 1, 9), (3, 0, 1), (4, 0, 2)] {
        insert_from(&mut pool, sender, nonce, fee, now).unwrap();
    }
    assert_eq!(take_nonces(&mut pool), [40, 30, 10, 20, 21]);
}

#[test]
fn f27_refusals_open_no_gap_below_an_admitted_nonce() {
    let (mut pool, now) = (create_pool(), Instant::default());
    (1..=7).for_each(|sender| insert_from(&mut pool, sender, 0, 0, now).unwrap());
    assert_eq!(insert_from(&mut pool, 8, 0, 0, now), Err(Overload::NewSender.into()));
    assert_eq!(insert_from(&mut pool, 1, 1, 0, now), Ok(()));
    assert_eq!(insert_from(&mut pool, 1, 2, 0, now), Err(Overload::PoolFull.into()));
    let finalized =
        Vec::from_iter((2..=7).map(|sender| pool.get_transaction(&Hash::repeat_byte(10 * sender)).unwrap().clone()));
    pool.apply_finalized(finalized.iter().map(|transaction| &**transaction));
    for (sender, nonce) in [(8, 0), (1, 2)] {
        let expected = Overload::PredecessorRefused { nonce: nonce.into() };
        assert_eq!(insert_from(&mut pool, sender, nonce + 1, 0, now), Err(expected.into()));
        assert_eq!([nonce, nonce + 1].map(|nonce| insert_from(&mut pool, sender, nonce, 0, now)), [Ok(()), Ok(())]);
    }
}

#[test]
fn one_sender_leaves_half_of_the_pool_to_others() {
    let mut pool = Pool::new(PoolLimits { capacity_bytes: 4 << 20, ..create_pool().limits }, Arc::default());
    let mut insert_large = |nonce| {
        let mut candidate = create_candidate(nonce, 0, 0);
        Arc::get_mut(&mut candidate.transaction).unwrap().raw = vec![0; 600_000].into();
        pool.insert(candidate, Instant::default())
    };
    assert_eq!(
        [0, 1, 2, 3].map(&mut insert_large),
        [Ok(()), Ok(()), Ok(()), Err(Overload::SenderShareFull { limit: 1 << 20 }.into())]
    );
    assert_eq!(insert_from(&mut pool, 1, 0, 0, Instant::default()), Ok(()));
}

#[test]
fn flood_of_new_wallets_alternates_with_a_sender_of_another_cohort() {
    let (mut pool, now) = (create_pool(), Instant::default());
    insert_from(&mut pool, 9, 0, 0, now).unwrap();
    take_nonces(&mut pool);
    for (sender, nonce) in [(1, 0), (2, 0), (3, 0), (9, 1), (9, 2)] {
        insert_from(&mut pool, sender, nonce, 0, now).unwrap();
    }
    assert_eq!(take_nonces(&mut pool), [10, 91, 20, 92, 30]);
}

fn set_base_fee(pool: &mut Pool, min_base_fee: u64) {
    pool.set_price(Price { parameters: FeeParameters { min_base_fee, ..FeeParameters::default() }, backlog_ms: 0 });
}

fn create_priced_candidate(sender_index: u8, nonce: u64, fee_cap: u128, priority_fee: u128) -> Candidate {
    let mut candidate = create_other_candidate(sender_index, nonce);
    let transaction = Arc::make_mut(&mut candidate.transaction);
    (transaction.max_fee_per_gas, transaction.max_priority_fee_per_gas) = (fee_cap, Some(priority_fee));
    (transaction.gas_limit, candidate.account.balance) = (16_000_000, Amount::MAX);
    transaction.raw = vec![10 * sender_index + nonce as u8].into();
    transaction.hash = interlane_primitives::hash_value("test", &(sender_index, nonce, fee_cap, priority_fee));
    candidate
}

fn insert_priced(pool: &mut Pool, sender_index: u8, nonce: u64, fees: (u128, u128)) -> Result<(), AdmissionError> {
    pool.insert(create_priced_candidate(sender_index, nonce, fees.0, fees.1), Instant::default())
}

#[test]
fn fee_cap_must_cover_the_price_after_the_queued_work_up_to_a_bound() {
    let mut pool = create_pool();
    let parameters = FeeParameters { min_base_fee: 1000, target_gas_per_second: 4_000_000, ..Default::default() };
    pool.set_price(Price { parameters, backlog_ms: 0 });
    // Each transaction adds 4 s.
    for (nonce, expected) in (0..).zip([1000, 1047, 1096, 1122, 1122]) {
        let actual = u128::from(expected) - 1;
        assert_eq!(
            insert_priced(&mut pool, 1, nonce, (actual, 0)),
            Err(AdmissionError::FeeCapTooLow { expected, actual })
        );
        insert_priced(&mut pool, 1, nonce, (expected.into(), 0)).unwrap();
    }
    assert_eq!(take_nonces(&mut pool).len(), 5);
    assert_eq!(insert_priced(&mut pool, 2, 0, (1000, 0)), Ok(()));
}

#[test]
fn underpriced_transaction_is_dropped_instead_of_sent_and_frees_its_nonce() {
    let mut pool = create_pool();
    for (nonce, fee_cap) in (0..).zip([90, 10, 90, 10]) {
        insert_priced(&mut pool, 1, nonce, (fee_cap, 0)).unwrap();
    }
    set_base_fee(&mut pool, 50);
    assert_eq!(take_nonces(&mut pool), [10]);
    let dropped = pool.find_dropped(1.into(), &create_priced_candidate(1, 1, 10, 0).transaction.hash);
    assert_eq!(dropped.unwrap().cause, DropCause::Underpriced);
    assert_eq!((pool.get_next_nonce(&Address::with_last_byte(1)), pool.gapped_bytes), (Some(1), FOOTPRINT));
    insert_priced(&mut pool, 1, 1, (90, 0)).unwrap();
    assert_eq!(take_nonces(&mut pool), [11, 12]);
}

#[test]
fn transaction_that_the_price_passed_after_its_send_is_no_timeout_of_the_batcher() {
    let mut pool = create_pool();
    insert_priced(&mut pool, 1, 0, (10, 0)).unwrap();
    assert_eq!(take_nonces(&mut pool), [10]);
    set_base_fee(&mut pool, 11);
    assert_eq!(fire_timers(&mut pool, 1, Account { balance: Amount::MAX, ..create_state(0) }), 0);
    assert_eq!(pool.get_transaction_count(), 0);
}

#[test]
fn higher_priority_fee_replaces_only_an_unsent_transaction() {
    let mut pool = create_pool();
    insert_priced(&mut pool, 2, 0, (900, 105)).unwrap();
    insert_priced(&mut pool, 1, 0, (900, 100)).unwrap();
    let refusal = Err(AdmissionError::NonceInUse { sender: Address::with_last_byte(1), nonce: 0 });
    assert_eq!(insert_priced(&mut pool, 1, 0, (900, 110)), refusal);
    insert_priced(&mut pool, 1, 0, (900, 111)).unwrap();
    assert_eq!((take_nonces(&mut pool), pool.get_transaction_count()), (vec![10, 20], 2));
    assert_eq!(insert_priced(&mut pool, 1, 0, (900, 800)), refusal);
}

#[test]
fn full_pool_evicts_for_a_sender_that_pays_more_and_serves_it_first() {
    let mut pool = create_pool();
    for nonce in 0..8 {
        insert_priced(&mut pool, 1, nonce, (900, 5)).unwrap();
    }
    assert_eq!(insert_priced(&mut pool, 2, 0, (900, 5)), Err(Overload::PoolFull.into()));
    // The fee cap limits the priority fee, and a gapped transaction evicts nothing.
    assert_eq!(insert_priced(&mut pool, 2, 0, (6, 6)), Err(Overload::PoolFull.into()));
    assert_eq!(insert_priced(&mut pool, 3, 1, (900, 6)), Err(Overload::PoolFull.into()));
    insert_priced(&mut pool, 2, 0, (900, 6)).unwrap();
    assert_eq!(pool.get_next_nonce(&Address::with_last_byte(1)), Some(7));
    assert_eq!(take_nonces(&mut pool), [20, 10, 11, 12, 13, 14, 15, 16]);
    assert_eq!((pool.get_queued_gas(), pool.gapped_bytes), (0, 0));
}

#[test]
fn a_resubmitted_transaction_cannot_be_replaced() {
    let mut pool = create_pool();
    insert_priced(&mut pool, 1, 0, (900, 100)).unwrap();
    assert_eq!(take_nonces(&mut pool), [10]);
    resubmit_all(&mut pool, Account { balance: Amount::MAX, ..create_state(0) });
    let refusal = Err(AdmissionError::NonceInUse { sender: Address::with_last_byte(1), nonce: 0 });
    assert_eq!(insert_priced(&mut pool, 1, 0, (900, 200)), refusal);
}

#[test]
fn a_released_transaction_is_not_provisional_after_a_rollback() {
    let mut pool = create_pool();
    let hash = create_transaction(1, 1).hash;
    pool.record_unattributed_refusals(&[0], Instant::default());
    insert_nonces(&mut pool, [1]).unwrap();
    assert_eq!(pool.find_provisional_gap(&hash), Some(0));
    pool.apply_executed([(SENDER, 0)].into_iter(), Instant::default());
    assert_eq!(take_nonces(&mut pool), [1]);
    fire_timers(&mut pool, 2, create_state(0));
    assert_eq!((pool.get_next_nonce(&SENDER), pool.find_provisional_gap(&hash)), (Some(0), None));
}

#[test]
fn a_rollback_of_another_nodes_transaction_lowers_the_pending_nonce() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, [5]).unwrap();
    pool.apply_executed([(SENDER, 0)].into_iter(), Instant::default());
    assert_eq!([1, 0].map(|state_nonce| pool.get_pending_nonce(&SENDER, state_nonce)), [1, 0]);
    fire_timers(&mut pool, 2, create_state(0));
    assert_eq!(pool.get_next_nonce(&SENDER), Some(0));
}

#[test]
fn each_gapped_transaction_has_the_whole_gap_timeout() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, [2]).unwrap();
    pool.insert(create_candidate(1, 1, 0), Instant::default() + 9 * TIMEOUT).unwrap();
    fire_timers(&mut pool, 11, create_state(0));
    assert_eq!([1, 2].map(|nonce| find_cause(&pool, nonce, 1)), [None, Some(DropCause::Expired)]);
    fire_timers(&mut pool, 20, create_state(0));
    assert_eq!(find_cause(&pool, 1, 1), Some(DropCause::Expired));
}

#[test]
fn a_freeze_frees_the_nonce_of_a_transaction_that_forces_an_item() {
    let mut pool = create_pool();
    pool.limits.capacity_bytes *= FORCED_CHAIN_DIVISOR;
    pool.insert(Candidate { forced_chain: Some(2.into()), ..create_candidate(0, 2, 0) }, Instant::default()).unwrap();
    insert_nonces(&mut pool, [1]).unwrap();
    assert_eq!(take_nonces(&mut pool), [0, 1]);
    pool.set_frozen_chains(vec![2.into()]);
    fire_timers(&mut pool, 2, create_state(0));
    assert_eq!((find_cause(&pool, 0, 2), pool.get_next_nonce(&SENDER)), (Some(DropCause::ChainStopped), Some(0)));
    insert_nonces(&mut pool, [0]).unwrap();
    assert_eq!(take_nonces(&mut pool), [0, 1]);
}

#[test]
fn transaction_behind_a_held_call_is_sent_after_another_node_uses_that_nonce() {
    for is_snapshot in [false, true] {
        let (mut pool, now) = (create_pool(), Instant::default());
        pool.limits.capacity_bytes *= FORCED_CHAIN_DIVISOR;
        for (nonce, forced_chain) in [(0, None), (1, Some(2.into())), (2, None)] {
            pool.insert(Candidate { forced_chain, ..create_candidate(nonce, 10, 0) }, now).unwrap();
        }
        assert_eq!(take_nonces(&mut pool), [0]);
        if !is_snapshot {
            pool.apply_executed([(SENDER, 0), (SENDER, 1)].into_iter(), now);
        }
        fire_timers(&mut pool, if is_snapshot { 2 } else { 0 }, create_state(2));
        assert_eq!(take_nonces(&mut pool), [2], "is_snapshot {is_snapshot}");
    }
}

#[test]
fn forced_call_that_validators_do_not_order_frees_its_nonce() {
    for (forced_chain, expected) in [(Some(2.into()), Some(DropCause::Expired)), (None, None)] {
        let mut pool = create_pool();
        pool.limits.capacity_bytes *= FORCED_CHAIN_DIVISOR;
        pool.insert(Candidate { forced_chain, ..create_candidate(0, 10, 0) }, Instant::default()).unwrap();
        assert_eq!(run_timers(&mut pool, 0..=2), [0, 0]);
        assert_eq!(find_cause(&pool, 0, 10), None);
        assert_eq!(run_timers(&mut pool, 3..=9), [0, 0]);
        assert_eq!(find_cause(&pool, 0, 10), None);
        for seconds in [10..=20, 21..=40] {
            run_timers(&mut pool, seconds);
            assert_eq!(find_cause(&pool, 0, 10), expected);
        }
    }
}

#[test]
fn a_halt_does_not_count_toward_the_timeout_of_a_forced_call() {
    let mut pool = create_pool();
    pool.limits.capacity_bytes *= FORCED_CHAIN_DIVISOR;
    pool.insert(Candidate { forced_chain: Some(2.into()), ..create_candidate(0, 10, 0) }, Instant::default()).unwrap();
    run_timers(&mut pool, 0..=2);
    run_timers(&mut pool, 100..=105);
    assert_eq!(find_cause(&pool, 0, 10), None);
    run_timers(&mut pool, 106..=120);
    assert_eq!(find_cause(&pool, 0, 10), Some(DropCause::Expired));
}

#[test]
fn forced_call_is_sent_only_if_the_state_after_its_lower_nonces_can_pay() {
    let (mut pool, now) = (create_pool(), Instant::default());
    pool.limits.capacity_bytes *= FORCED_CHAIN_DIVISOR;
    let insert_call = |pool: &mut Pool, nonce, state_nonce| {
        pool.insert(Candidate { forced_chain: Some(2.into()), ..create_candidate(nonce, 10, state_nonce) }, now)
            .unwrap()
    };
    [1, 2, 0].into_iter().for_each(|nonce| insert_call(&mut pool, nonce, 0));
    assert_eq!(take_nonces(&mut pool), [0]);

    pool.apply_executed([(SENDER, 0)].into_iter(), now);
    assert_eq!(fire_timers(&mut pool, 0, create_state(1)), 0);
    assert_eq!(take_nonces(&mut pool), [1]);

    // Another node's transaction uses nonce 1, and spends the balance.
    insert_call(&mut pool, 3, 1);
    pool.apply_executed([(SENDER, 1)].into_iter(), now);
    assert!(take_nonces(&mut pool).is_empty());
    fire_timers(&mut pool, 0, Account { balance: 9, ..create_state(2) });
    assert!(take_nonces(&mut pool).is_empty());
    assert_eq!(find_cause(&pool, 2, 10), Some(DropCause::InsufficientFunds));

    insert_call(&mut pool, 2, 2);
    assert_eq!(take_nonces(&mut pool), [2]);
    assert_eq!(fire_timers(&mut pool, 2, create_state(2)), 1);
    assert_eq!(take_nonces(&mut pool), [2]);
    // A snapshot advances the state without `apply_executed`.
    fire_timers(&mut pool, 5, create_state(3));
    assert_eq!(take_nonces(&mut pool), [3]);
}

#[test]
fn a_capped_transaction_is_served_by_the_priority_fee_that_it_pays_now() {
    let mut pool = create_pool();
    insert_priced(&mut pool, 1, 0, (60, 60)).unwrap();
    insert_priced(&mut pool, 2, 0, (900, 20)).unwrap();
    set_base_fee(&mut pool, 50);
    assert_eq!(take_nonces(&mut pool), [20, 10]);
}

#[test]
fn a_transaction_that_was_pooled_after_its_execution_is_sent_only_after_a_rollback() {
    for pooled_nonces in [&[][..], &[1]] {
        let mut pool = create_pool();
        insert_nonces(&mut pool, pooled_nonces.iter().copied()).unwrap();
        pool.insert_executed(create_transaction(0, 1), None, 4, Instant::default());
        assert_eq!(take_nonces(&mut pool).len(), pooled_nonces.len());
        fire_timers(&mut pool, 1, create_state(1 + pooled_nonces.len() as u64));
        assert!(take_nonces(&mut pool).is_empty());
        fire_timers(&mut pool, 3, create_state(0));
        assert_eq!(take_nonces(&mut pool), [0, 1][..1 + pooled_nonces.len()]);
        pool.apply_finalized([&*create_transaction(1, 1)].into_iter());
        assert_eq!((pool.used_bytes, pool.gapped_bytes), (0, 0));
    }
}

#[test]
fn a_refusal_holds_back_successors_for_seconds_only() {
    let (mut pool, start) = (create_pool(), Instant::default());
    pool.record_unattributed_refusals(&[0], start);
    pool.refused.record_refusal(Address::repeat_byte(1), 0, 0, start);
    let refusal = Err(Overload::PredecessorRefused { nonce: 0 }.into());
    assert_eq!(insert_from(&mut pool, 1, 1, 0, start + 4 * TIMEOUT), refusal);
    assert_eq!(insert_from(&mut pool, 1, 2, 0, start + 5 * TIMEOUT), Ok(()));
    assert_eq!(pool.find_provisional_gap(&Hash::repeat_byte(12)), None);
}

#[test]
fn a_backlog_refuses_no_valid_transaction_for_good() {
    let (mut pool, start) = (create_pool(), Instant::default());
    pool.insert(create_candidate(0, 60, 0), start).unwrap();
    let mut is_retryable =
        |nonce, cost| pool.insert(create_candidate(nonce, cost, 0), start + TIMEOUT).unwrap_err().is_retryable();
    assert!(is_retryable(MAX_NONCE_GAP + 2, 1) && is_retryable(1, 60));
    assert!(!is_retryable(MAX_TEMPORARY_GAP + 2, 1) && !is_retryable(1, 101));
}

/// Returns a transaction with `nonce` whose sender also signs an authorization with the next one.
fn create_self_authorization(nonce: u64) -> Candidate {
    let (wallet, mut candidate) =
        (Wallet::from_private_key(Hash::repeat_byte(1)).unwrap(), create_candidate(nonce, 1, 0));
    let list = AuthorizationList::new(vec![wallet.sign_authorization(1.into(), SENDER, nonce + 1)], 1.into());
    let transaction = Arc::make_mut(&mut candidate.transaction);
    (transaction.sender, transaction.authorizations) = (wallet.address(), Some(Arc::new(list.unwrap())));
    candidate
}

#[test]
fn an_own_authorization_uses_a_nonce_and_leaves_no_gap() {
    let (mut pool, now, delegation) = (create_pool(), Instant::default(), create_self_authorization(0));
    let (transaction, sender) = (delegation.transaction.clone(), delegation.transaction.sender);
    let insert_nonce = |pool: &mut Pool, nonce| {
        let mut candidate = create_candidate(nonce, 1, 0);
        Arc::make_mut(&mut candidate.transaction).sender = sender;
        pool.insert(Candidate { allows_gap: false, ..candidate }, now)
    };
    pool.insert(delegation, now).unwrap();
    assert_eq!(pool.get_pending_nonce(&sender, 0), 2);
    assert_eq!(insert_nonce(&mut pool, 1), Err(AdmissionError::NonceInAuthorization { sender, nonce: 1 }));
    insert_nonce(&mut pool, 2).unwrap();
    assert_eq!(take_nonces(&mut pool), [0, 2]);
    // After a rollback both are sent again.
    pool.apply_executed([(sender, 1), (sender, 2)].into_iter(), now);
    assert_eq!(run_timers(&mut pool, 1..=1), [0, 2]);
    pool.apply_finalized([&*transaction].into_iter());
    assert_eq!((pool.get_transaction_count(), pool.gapped_bytes, pool.get_pending_nonce(&sender, 2)), (1, 0, 3));
}

#[test]
fn a_nonce_or_a_balance_that_another_sender_has_changed_strands_nothing() {
    let (mut pool, now) = (create_pool(), Instant::default());
    insert_nonces(&mut pool, [0, 1, 2]).unwrap();
    assert_eq!(take_nonces(&mut pool), [0, 1, 2]);
    // A sponsor has used nonce 0, and the delegate has spent the balance.
    // The first timer was started for nonce 0 alone, and so sees progress.
    for time in [now + TIMEOUT, now + 2 * TIMEOUT] {
        let timer = pool.take_due_timers(time)[0];
        pool.fire_timer(timer, Account { has_code: true, nonce: 1, balance: 0 }, 1, time);
    }
    assert_eq!(
        [0, 1].map(|nonce| find_cause(&pool, nonce, 1)),
        [Some(DropCause::NonceUsed), Some(DropCause::InsufficientFunds)]
    );
    assert_eq!((take_nonces(&mut pool), pool.get_pending_nonce(&SENDER, 1)), (vec![], 1));
}

#[test]
fn a_sender_whose_delegate_could_spend_its_balance_has_few_pending_signatures() {
    let (sender, limit) = (create_self_authorization(0).transaction.sender, MAX_DELEGATED_SIGNATURES);
    let insert_nonce = |pool: &mut Pool, nonce, has_code| {
        let mut candidate = create_candidate(nonce, 0, 0);
        (Arc::make_mut(&mut candidate.transaction).sender, candidate.account.has_code) = (sender, has_code);
        pool.insert(candidate, Instant::default())
    };
    let create_large_pool =
        || Pool::new(PoolLimits { capacity_bytes: 1 << 30, ..create_pool().limits }, Arc::default());
    let (refusal, last_nonce) = (Err(Overload::DelegatedSenderFull { limit }.into()), limit as u64 + 2);
    for (has_code, is_delegating) in [(true, false), (false, true), (false, false)] {
        let mut pool = create_large_pool();
        if is_delegating {
            pool.insert(create_self_authorization(0), Instant::default()).unwrap();
        }
        (2..last_nonce).for_each(|nonce| insert_nonce(&mut pool, nonce, has_code).unwrap());
        if has_code || is_delegating {
            assert_eq!(insert_nonce(&mut pool, last_nonce, has_code), refusal);
        } else {
            insert_nonce(&mut pool, last_nonce, false).unwrap();
            assert_eq!(pool.insert(create_self_authorization(0), Instant::default()), refusal);
        }
        assert_eq!(insert_nonce(&mut pool, 0, has_code).is_ok(), !is_delegating);
    }
}
