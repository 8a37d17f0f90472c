//! Keeps a saturated chain's CPU time for execution, by deciding from a transaction's hash that it is not checked now.
//!
//! Admission costs a quarter of a transaction's CPU time, and clients multiply an overload by their retries. So a client
//! with a backlog of its own gets no admission. Its transactions are `deferred` unchecked if it allows that, and else
//! refused. Other clients of the chain are admitted as usual. See `journal/decisions/overload-by-client.md`.

mod deferred;
mod finalized;
mod lag;
mod refill;
#[cfg(test)]
mod tests;
mod unchecked;
mod waste;

use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{Bytes, ChainIndex, Hash};
use interlane_runtime::Instant;
use interlane_signatures::compute_keccak_hashes;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use self::deferred::DeferredMemory;
use self::deferred::{DeferredQueues, Key, derive_key};
use self::finalized::FilterCoverage;
pub(crate) use self::finalized::FinalizedFilter;
use self::lag::LagController;
pub(crate) use self::unchecked::UncheckedFields;
use self::waste::WasteDebts;
use crate::admission::AdmissionResult;
use crate::generations::Generations;
use crate::{AdmissionError, ChainLoad, ChainPool, ClientId, Overload, SubmitOptions};

/// A client's transactions are deferred once its oldest request has waited this long for a signature check,
const MAX_CHECK_WAIT_BEFORE_DEFERRAL: Duration = Duration::from_millis(100);
/// or once its admitted and unsent ones take the chain this long.
const MAX_UNSENT_DURATION: Duration = Duration::from_millis(200);
/// A refusal opens nonce gaps, so it comes later, but well before a client's timeout.
const MAX_CHECK_WAIT_BEFORE_REFUSAL: Duration = Duration::from_millis(500);
/// A client with fewer waiting transactions is not the cause of their wait.
const MIN_CHECK_BACKLOG: usize = 1_024;
/// Of the transactions that would be refused, one in this many is still checked if it offers a higher fee.
const PRIORITY_DIVISOR: usize = 16;
/// The chain is throttled once its pool would take one execution thread this long. A burst drains faster without that.
const MAX_UNTHROTTLED_BACKLOG: Duration = Duration::from_secs(2);
/// That limit while the chain is flooded. Its retries then compete with its execution, and with the other chains.
const MAX_FLOODED_BACKLOG: Duration = Duration::from_millis(250);
/// See [`ChainPool::is_overloaded`].
const OVERLOAD_WAIT: Duration = Duration::from_secs(1);
/// The load is measured again for a request after this time.
const LOAD_LIFETIME: Duration = Duration::from_millis(10);
/// Fills a hash table of 4 MiB. A retry crosses its transaction's receipt by a second at most.
const RECENT_GENERATION_LENGTH: usize = 7 << 14;

/// How far a transaction has come that may be in neither the queues nor the pool.
#[derive(Clone, Copy)]
enum Stage {
    /// It has left its queue, or a revocable block has executed it. Only admission knows its result.
    Unfinalized,
    Finalized,
}

struct UncheckedState {
    deferred: DeferredQueues,
    recent: Generations<Key, Stage>,
}

/// One chain's state of overload. None of its locks is held together with another one.
pub(crate) struct OverloadControl {
    lag: Mutex<LagController>,
    waste: Mutex<WasteDebts>,
    unchecked: Mutex<UncheckedState>,
    deferral_started: Notify,
    coverage: FilterCoverage,
}

impl OverloadControl {
    pub fn new(memory: Arc<DeferredMemory>) -> Self {
        let (lag, waste, deferral_started, coverage) = Default::default();
        let (deferred, recent) = (DeferredQueues::new(memory), Generations::new(RECENT_GENERATION_LENGTH));
        Self { lag, waste, unchecked: Mutex::new(UncheckedState { deferred, recent }), deferral_started, coverage }
    }

    pub fn get_deferred_count(&self) -> usize {
        self.unchecked.lock().deferred.get_transaction_count()
    }

    pub fn has_deferred(&self) -> bool {
        self.unchecked.lock().deferred.get_client_count() > 0
    }

    pub fn record_waste(&self, client: ClientId, byte_count: isize, now: Instant) {
        self.waste.lock().record_waste(client, byte_count, now);
    }

    pub fn record_admission(&self, client: ClientId, count: usize, now: Instant) {
        self.waste.lock().record_admission(client, count, now);
    }

    pub fn apply_executed<'a>(&self, hashes: impl Iterator<Item = &'a Hash>) {
        self.record_stage(hashes, Stage::Unfinalized);
    }

    pub fn apply_finalized<'a>(&self, hashes: impl Iterator<Item = &'a Hash>) {
        self.record_stage(hashes, Stage::Finalized);
    }

    fn record_stage<'a>(&self, hashes: impl Iterator<Item = &'a Hash>, stage: Stage) {
        let mut state = self.unchecked.lock();
        for key in hashes.map(derive_key) {
            state.recent.insert_record(key, stage);
            state.deferred.remove_transaction(key);
        }
    }

    pub fn clear_deferred(&self, memory: Arc<DeferredMemory>) {
        // They are freed after the lock is released.
        let _deferred = std::mem::replace(&mut self.unchecked.lock().deferred, DeferredQueues::new(memory));
    }
}

fn compute_hashes(transactions: &[Bytes]) -> Vec<Hash> {
    compute_keccak_hashes(&Vec::from_iter(transactions.iter().map(|raw| &raw[..])))
}

/// What a chain can take now.
#[derive(Clone, Copy)]
struct Pressure {
    work_per_second: f64,
    is_saturated: bool,
}

impl Pressure {
    fn convert_to_work(self, duration: Duration) -> u64 {
        (self.work_per_second * duration.as_secs_f64()) as u64
    }
}

impl ChainPool {
    /// Returns the chain's load, with the capacity that its recent commitments support.
    pub(crate) fn measure_load(&self, now: Instant) -> ChainLoad {
        let load = self.source.measure_load(now);
        let max_backlog = if self.is_flooded() { MAX_FLOODED_BACKLOG } else { MAX_UNTHROTTLED_BACKLOG };
        let max_gas = load.work_per_second * max_backlog.as_secs_f64();
        let queued_gas = self.lock_pool().get_queued_gas();
        let has_backlog = queued_gas as f64 > max_gas || self.overload.has_deferred();
        let mut lag = self.overload.lag.lock();
        lag.record_load(load, has_backlog, self.context.get_block_time(), now);
        ChainLoad { work_per_second: lag.get_capacity(), ..load }
    }

    /// Returns whether a transaction has waited long to be sent, or has recently been refused unchecked.
    pub fn is_overloaded(&self) -> bool {
        let (now, pool) = (self.context.runtime.now(), self.lock_pool());
        pool.has_recent_refusal(now) || pool.get_oldest_outgoing_time().is_some_and(|time| now > time + OVERLOAD_WAIT)
    }

    /// Returns whether the chain's commitments are late, no core is idle, and it has recently refused transactions unchecked.
    pub(crate) fn is_flooded(&self) -> bool {
        let now = self.context.runtime.now();
        let is_saturated = self.overload.lag.lock().is_saturated(now);
        is_saturated && self.context.source.is_cpu_contended() && self.lock_pool().has_recent_refusal(now)
    }

    fn get_pressure(&self, now: Instant) -> Pressure {
        let observed_at = self.overload.lag.lock().get_observation_time();
        if now >= observed_at + LOAD_LIFETIME || observed_at == Instant::default() {
            self.measure_load(now);
        }
        let lag = self.overload.lag.lock();
        Pressure { work_per_second: lag.get_capacity(), is_saturated: lag.is_saturated(now) }
    }

    /// Returns whether checking the client's transactions takes CPU time that the chain needs, to no effect.
    ///
    /// A check on an idle core takes none. Refusing it would open the gaps that count as waste, and reject the retries
    /// that close them (`journal/decisions/refusals-with-idle-cores.md`).
    fn is_wasteful(&self, client: ClientId, pressure: Pressure, now: Instant) -> bool {
        pressure.is_saturated
            && self.context.source.is_cpu_contended()
            && self.overload.waste.lock().is_wasteful(client, now)
    }

    fn has_client_backlog(&self, SubmitOptions { client, allows_deferral, .. }: SubmitOptions, now: Instant) -> bool {
        let pressure = self.get_pressure(now);
        let max_wait = if allows_deferral { MAX_CHECK_WAIT_BEFORE_DEFERRAL } else { MAX_CHECK_WAIT_BEFORE_REFUSAL };
        let (waiting_count, oldest_time) = self.admission.get_client_backlog(client);
        if waiting_count >= MIN_CHECK_BACKLOG && oldest_time.is_some_and(|time| now > time + max_wait) {
            return true;
        }
        if self.is_wasteful(client, pressure, now) {
            return true;
        }
        if !allows_deferral {
            return pressure.is_saturated && self.lock_pool().is_filled_by(client);
        }
        let has_queue = self.overload.unchecked.lock().deferred.has_queue(client);
        has_queue
            || !self.admission.has_capacity(client)
            || self.lock_pool().get_client_gas(client) > pressure.convert_to_work(MAX_UNSENT_DURATION)
    }

    /// Replaces each refusal for overload of a transaction that an earlier call has queued, and each unchecked refusal
    /// of one that may have executed.
    pub(crate) fn resolve_overload_errors(&self, transactions: &[Bytes], results: &mut [AdmissionResult]) {
        let is_refusal = |result: &AdmissionResult| matches!(result, Err(AdmissionError::Overloaded(_)));
        // A full queue refuses all transactions of a request.
        let is_unchecked =
            matches!(results, [Err(AdmissionError::Overloaded(Overload::AdmissionQueueFull { .. })), ..]);
        let may_be_deferred = results.iter().any(is_refusal) && self.overload.has_deferred();
        if !is_unchecked && !may_be_deferred {
            return;
        }
        let hashes = compute_hashes(transactions);
        let may_be_finalized = if is_unchecked { self.match_finalized_hashes(&hashes) } else { Vec::new() };
        let mut state = self.overload.unchecked.lock();
        for (index, result) in results.iter_mut().enumerate().filter(|(_, result)| is_refusal(result)) {
            let key = derive_key(&hashes[index]);
            if state.deferred.contains_transaction(key) {
                *result = Err(AdmissionError::AlreadyDeferred(hashes[index]));
            } else if is_unchecked && (may_be_finalized[index] || state.recent.find_record(&key).is_some()) {
                *result = Err(AdmissionError::PossiblyExecuted(hashes[index]));
            }
        }
    }

    /// If the client has a backlog, returns the result of each of `transactions` that needs no check.
    pub(crate) fn shed_transactions(
        &self,
        transactions: &[Bytes],
        options: SubmitOptions,
    ) -> Option<Vec<Option<AdmissionResult>>> {
        let now = self.context.runtime.now();
        // A wallet's request costs more than its check, and only that check recognizes an old transaction.
        let is_from_wallet = transactions.len() == 1 && !options.allows_deferral;
        if is_from_wallet || self.index == ChainIndex::LEDGER || !self.has_client_backlog(options, now) {
            return None;
        }
        // An unready node refuses by itself, so that its clients move to another one.
        self.source.get_admission_states().ok()?;
        let hashes = compute_hashes(transactions);
        let base_fee = self.get_price().compute_base_fee();
        let fields = Vec::from_iter(transactions.iter().map(|raw| UncheckedFields::parse(raw, base_fee)));
        // A transaction is among the recent ones before it leaves the pool, so the pool is read first.
        let (mut results, lowest_fee) = {
            let mut pool = self.lock_pool();
            let results = hashes.iter().map(|hash| pool.acknowledge_transaction(hash).then_some(Ok(*hash)));
            (Vec::from_iter(results), pool.get_lowest_fee())
        };
        let may_be_finalized = self.match_finalized_hashes(&hashes);
        let (mut priority_count, mut has_refusal) = (transactions.len().div_ceil(PRIORITY_DIVISOR), false);
        let mut state = self.overload.unchecked.lock();
        let had_deferred = state.deferred.get_client_count() > 0;
        for (index, result) in results.iter_mut().enumerate().filter(|(_, result)| result.is_none()) {
            let key = derive_key(&hashes[index]);
            // Admission names the defect of malformed bytes, without a signature check.
            let Some(UncheckedFields { priority_fee, .. }) = fields[index] else { continue };
            *result = if let Some(stage) = state.recent.find_record(&key) {
                matches!(stage, Stage::Finalized).then_some(Ok(hashes[index]))
            } else if options.allows_deferral
                && state.deferred.push_transaction(options.client, key, &transactions[index], priority_fee, now)
            {
                Some(Err(AdmissionError::Deferred))
            } else if state.deferred.contains_transaction(key) {
                Some(Err(AdmissionError::AlreadyDeferred(hashes[index])))
            } else if may_be_finalized[index] {
                None
            } else if priority_fee > lowest_fee && priority_count > 0 {
                priority_count -= 1;
                None
            } else {
                has_refusal = true;
                Some(Err(Overload::ClientBacklog.into()))
            };
        }
        drop(state);
        if options.allows_deferral && !had_deferred {
            self.overload.deferral_started.notify_one();
        }
        if has_refusal {
            self.lock_pool().record_unchecked_refusal(now);
        }
        Some(results)
    }
}
