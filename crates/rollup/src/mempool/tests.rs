//! Tests of nonce order, limits and resubmission.

use interlane_execution::{UnsignedTransaction, Wallet};
use interlane_primitives::Amount;

use super::*;

const SENDER: Address = Address::repeat_byte(7);
const TIMEOUT: Duration = Duration::from_secs(1);
const FOOTPRINT: usize = TRANSACTION_OVERHEAD_BYTES + 1;

fn create_pool() -> Mempool {
    Mempool::new(
        PoolLimits { capacity_bytes: 8 * FOOTPRINT, resubmit_timeout: TIMEOUT, gap_timeout: 10 * TIMEOUT },
        Arc::default(),
    )
}

fn create_transaction(nonce: u64, max_cost: Amount) -> Arc<Transaction> {
    let hash = interlane_primitives::hash_value("test", &(nonce, max_cost));
    let unsigned = UnsignedTransaction {
        chain: 1.into(),
        nonce: 0,
        gas_limit: 21_000,
        to: Some(SENDER),
        value: U256::from(max_cost),
        input: Default::default(),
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
    Candidate { transaction, account, is_nonce_finalized: nonce < state_nonce.saturating_sub(1) }
}

fn insert_nonces(pool: &mut Mempool, nonces: impl IntoIterator<Item = u64>) -> Result<(), AdmissionError> {
    let mut insert = |nonce| pool.insert(create_candidate(nonce, 1, 0), Instant::default());
    nonces.into_iter().try_for_each(&mut insert)
}

fn take_nonces(pool: &mut Mempool) -> Vec<u8> {
    pool.take_outgoing(1000).iter().map(|transaction| transaction.raw[0]).collect()
}

fn fire_timers(pool: &mut Mempool, seconds: u32, state: Account) -> usize {
    let now = Instant::default() + TIMEOUT * seconds;
    pool.fire_timers(now, now, |_| state, |_| 0)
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
    pool.apply_finalized([(SENDER, 23)].into_iter());
    assert_eq!((pool.used_bytes, pool.gapped_bytes, pool.senders.len()), (0, 0, 0));
}

#[test]
fn f27_gapped_transactions_are_bounded_over_all_chains() {
    let mut first = create_pool();
    let [mut second, mut third] = [(); 2].map(|()| Mempool::new(first.limits, first.total_gapped_bytes.clone()));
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
    assert_eq!(take_nonces(&mut pool), [1, 2]);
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
    pool.resubmit_all(Instant::default(), |_| create_state(0));
    assert_eq!(take_nonces(&mut pool), [0, 1]);
}

#[test]
fn timer_removes_a_transaction_whose_finalization_was_missed() {
    let mut pool = create_pool();
    insert_nonces(&mut pool, 0..2).unwrap();
    take_nonces(&mut pool);
    let now = Instant::default() + TIMEOUT;
    pool.fire_timers(now, now, |_| create_state(2), |_| 1);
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
