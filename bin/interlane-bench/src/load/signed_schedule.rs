//! Signs a schedule: its start before the run, so that signing takes no CPU from the nodes, and any rest during it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};
use std::time::{Duration, Instant};

use anyhow::Result;
use foldhash::HashSet;
use interlane_primitives::ChainIndex;
use itertools::Itertools;
use rayon::prelude::*;

use super::source_address::StreamAddresses;
use super::transport::ClientKey;
use crate::schedule::{Operation, ScheduledOperation, SenderSet, iter_schedule};
use crate::signing::{SignedTransaction, Signer};
use crate::wallets::Wallets;
use crate::workload::Workload;

/// The operations that each client machine signs before the run, at about 280 bytes each.
pub const MAX_PRESIGNED_COUNT: usize = 16_000_000;
const CHUNK_LENGTH: usize = 4096;
/// How far signing during the run is ahead of sending.
const MAX_QUEUED_CHUNKS: usize = 64;

/// An operation and its transaction.
pub type SignedOperation = (ScheduledOperation, SignedTransaction);
type Chunk = VecDeque<SignedOperation>;

/// The operations of one set of senders, before the start time is chosen.
pub struct SignedSchedule {
    /// Every chain that the operations start on.
    pub sources: HashSet<ChainIndex>,
    /// Every client that makes a request for them.
    pub clients: HashSet<ClientKey>,
    senders: SenderSet,
    chunks: VecDeque<Chunk>,
    /// The index in the whole schedule of the first operation that `chunks` lacks.
    unsigned_index: Option<usize>,
}

impl SignedSchedule {
    /// Signs the local operations among the schedule's first `presigned_count`. The others carry a deadline, so they
    /// wait until the start time is chosen.
    pub fn sign_local_operations(
        workload: &Workload,
        senders: SenderSet,
        signer: &Signer,
        presigned_count: usize,
    ) -> Result<Self> {
        let addresses = StreamAddresses::new(workload, senders.zone_index);
        let (sources, clients) = Default::default();
        let mut schedule = Self { sources, clients, senders, chunks: VecDeque::new(), unsigned_index: None };
        let is_polling = workload.client.poll_interval_ms > 0;
        for (index, scheduled) in iter_schedule(workload)?.enumerate() {
            let scheduled = scheduled?;
            let operation = &scheduled.operation;
            if !schedule.senders.contains(operation) {
                continue;
            }
            let address = addresses.get_address(operation);
            schedule.sources.insert(operation.source);
            schedule.clients.insert((operation.source, address));
            schedule.clients.extend(operation.iter_hops().filter(|_| is_polling).map(|(_, chain)| (chain, address)));
            let entry = (scheduled, SignedTransaction::default());
            match schedule.chunks.back_mut() {
                _ if index >= presigned_count => schedule.unsigned_index = schedule.unsigned_index.or(Some(index)),
                Some(chunk) if chunk.len() < CHUNK_LENGTH => chunk.push_back(entry),
                _ => schedule.chunks.push_back([entry].into()),
            }
        }
        schedule.sign_selected(signer, 0, |_, operation| operation.kind.is_local());
        Ok(schedule)
    }

    /// Estimates the time that [`Self::start_queue`] takes, from a sample.
    pub fn estimate_message_signing_time(&mut self, signer: &Signer) -> Duration {
        const SAMPLE_STRIDE: u32 = 4;
        let start = Instant::now();
        self.sign_selected(signer, 0, |index, operation| {
            !operation.kind.is_local() && index % SAMPLE_STRIDE as usize == 0
        });
        start.elapsed() * SAMPLE_STRIDE
    }

    /// Signs the operations that have a deadline, for a warm-up that ends at `origin_unix_ms`. A thread signs the rest
    /// of the schedule as the queue needs it. `wallets` are those of `signer`.
    pub fn start_queue(
        &mut self,
        workload: &Workload,
        signer: &Signer,
        wallets: &Arc<Wallets>,
        origin_unix_ms: u64,
    ) -> OperationQueue {
        self.sign_selected(signer, origin_unix_ms, |_, operation| !operation.kind.is_local());
        let (sender, receiver) = sync_channel(MAX_QUEUED_CHUNKS);
        if let Some(unsigned_index) = self.unsigned_index {
            let (workload, network) = (workload.clone(), signer.network.clone());
            let (wallets, senders) = (wallets.clone(), self.senders.clone());
            std::thread::spawn(move || {
                let signer = Signer { network: &network, wallets: &wallets };
                // `sign_local_operations` has generated the same schedule without an error.
                let schedule = iter_schedule(&workload).into_iter().flatten().skip(unsigned_index).flatten();
                for chunk in &schedule.filter(|scheduled| senders.contains(&scheduled.operation)).chunks(CHUNK_LENGTH) {
                    let signed = Vec::from_iter(chunk).into_par_iter().map(|scheduled| {
                        let transaction = signer.sign_operation(&scheduled.operation, origin_unix_ms);
                        (scheduled, transaction)
                    });
                    if sender.send(signed.collect()).is_err() {
                        return;
                    }
                }
            });
        }
        OperationQueue { chunks: std::mem::take(&mut self.chunks), later_chunks: Some(receiver) }
    }

    fn sign_selected(
        &mut self,
        signer: &Signer,
        origin_unix_ms: u64,
        is_selected: impl Fn(usize, &Operation) -> bool + Sync,
    ) {
        let entries = self.chunks.par_iter_mut().flat_map(|chunk| chunk.par_iter_mut().enumerate());
        entries.for_each(|(index, (ScheduledOperation { operation, .. }, transaction))| {
            if is_selected(index, operation) {
                *transaction = signer.sign_operation(operation, origin_unix_ms);
            }
        });
    }
}

/// The operations that have not been sent, in order of time.
pub struct OperationQueue {
    /// None is empty.
    chunks: VecDeque<Chunk>,
    /// Absent once signing has ended.
    later_chunks: Option<Receiver<Chunk>>,
}

impl OperationQueue {
    /// Removes the next operation, if it is due at `now_us` and signed.
    pub fn pop_due(&mut self, now_us: i64) -> Option<SignedOperation> {
        if self.chunks.is_empty() {
            match self.later_chunks.as_ref()?.try_recv() {
                Ok(chunk) => self.chunks.push_back(chunk),
                Err(TryRecvError::Disconnected) => self.later_chunks = None,
                Err(TryRecvError::Empty) => {}
            }
        }
        let entry = self.chunks.front_mut()?.pop_front_if(|(scheduled, _)| scheduled.operation.time_us <= now_us);
        self.chunks.pop_front_if(|chunk| chunk.is_empty());
        entry
    }

    /// Returns whether every operation has been removed.
    pub fn is_finished(&self) -> bool {
        self.chunks.is_empty() && self.later_chunks.is_none()
    }
}

#[cfg(test)]
impl From<SignedOperation> for OperationQueue {
    fn from(entry: SignedOperation) -> Self {
        Self { chunks: [[entry].into()].into(), later_chunks: None }
    }
}
