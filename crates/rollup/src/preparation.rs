//! Divides the recovery of senders into compute jobs of about equal size.
//!
//! Small batches share a job, because checking more signer hints at once costs less for each. A large batch is split,
//! and each chain has a bounded number of such jobs, so that a flooded chain delays no other.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use alloy_primitives::keccak256;
use futures::FutureExt;
use futures::future::join_all;
use interlane_execution::{HINTED_ITEMS_PER_TASK, PreparedBatch, UnpreparedBatch, prepare_batches};
use interlane_primitives::{Bytes, ChainId, Item, NetworkId};
use interlane_wire::sequencer::{AnnouncedBatch, SignerHint};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::ChainHandle;
use crate::node::Node;

/// One chain's jobs that are running or in the process's queue.
const MAX_JOBS_PER_CHAIN: usize = 8;

/// A batch, and where its prepared form is awaited.
pub(crate) struct Preparation {
    handle: ChainHandle,
    items: Vec<Item>,
    signer_hints: Arc<[Option<SignerHint>]>,
    /// It is closed once the batch has left the cache.
    output: oneshot::Sender<Arc<PreparedBatch>>,
}

impl Preparation {
    pub fn new(handle: ChainHandle, announced: AnnouncedBatch, output: oneshot::Sender<Arc<PreparedBatch>>) -> Self {
        let AnnouncedBatch { batch, signer_hints } = announced;
        Self { handle, items: batch.decode_items().unwrap_or_default(), signer_hints, output }
    }
}

#[derive(Default)]
pub(crate) struct Preparer {
    job_permits: Mutex<BTreeMap<ChainId, Arc<Semaphore>>>,
}

impl Preparer {
    pub fn start_preparations(&self, node: &Node, preparations: impl IntoIterator<Item = Preparation>) {
        let network_id = node.network.network_id();
        let mut groups = Vec::<(Vec<Preparation>, usize)>::new();
        for preparation in preparations {
            let item_count = preparation.items.len();
            if item_count > HINTED_ITEMS_PER_TASK {
                let create_permits = || Arc::new(Semaphore::new(MAX_JOBS_PER_CHAIN));
                let permits =
                    self.job_permits.lock().entry(preparation.handle.id()).or_insert_with(create_permits).clone();
                node.runtime.spawn(prepare_large_batch(network_id, preparation, permits));
            } else if let Some((group, group_item_count)) =
                groups.last_mut().filter(|(_, count)| count + item_count <= HINTED_ITEMS_PER_TASK)
            {
                group.push(preparation);
                *group_item_count += item_count;
            } else {
                groups.push((vec![preparation], item_count));
            }
        }
        for (group, _) in groups {
            node.runtime.spawn(node.runtime.compute(move || prepare_small_batches(network_id, group)));
        }
    }
}

fn prepare_small_batches(network_id: NetworkId, preparations: Vec<Preparation>) {
    let ranges = Vec::from_iter(preparations.iter().map(|preparation| (preparation, 0..preparation.items.len())));
    let batches = prepare_ranges(network_id, &ranges);
    for (preparation, batch) in preparations.into_iter().zip(batches) {
        preparation.output.send(Arc::new(batch)).ok();
    }
}

async fn prepare_large_batch(network_id: NetworkId, preparation: Preparation, permits: Arc<Semaphore>) {
    let item_count = preparation.items.len();
    let job_count = item_count.div_ceil(HINTED_ITEMS_PER_TASK);
    let runtime = preparation.handle.node.runtime.clone();
    // Such a batch needs lookups instead of signature checks, and a low-priority thread would hold the pool's lock for long.
    let is_admitted_here = preparation.handle.chain.mempool.read().get_transaction_count() >= item_count;
    let preparation = Arc::new(preparation);
    let mut jobs = Vec::with_capacity(job_count);
    for index in 0..job_count {
        let (permit, shared) = (permits.clone().acquire_owned().await, preparation.clone());
        if preparation.output.is_closed() {
            return;
        }
        let job = move || {
            let (_permit, range) = (permit, item_count * index / job_count..item_count * (index + 1) / job_count);
            prepare_ranges(network_id, &[(&shared, range)])
        };
        jobs.push(match is_admitted_here {
            true => runtime.compute(job).left_future(),
            false => runtime.compute_at_low_priority(job).right_future(),
        });
    }
    let items = join_all(jobs).await.into_iter().flatten().flat_map(|batch| batch.items).collect();
    let preparation = Arc::into_inner(preparation).expect("a job drops its clone before it returns");
    preparation.output.send(Arc::new(PreparedBatch { items })).ok();
}

/// Prepares a range of the items of each batch.
fn prepare_ranges(network_id: NetworkId, ranges: &[(&Preparation, Range<usize>)]) -> Vec<PreparedBatch> {
    let batches = Vec::from_iter(ranges.iter().map(|(preparation, range)| UnpreparedBatch {
        chain: preparation.handle.id(),
        items: &preparation.items[range.clone()],
        signer_hints: preparation.signer_hints.get(range.start..).unwrap_or_default(),
    }));
    // The node that admitted a transaction has already recovered its sender.
    let mempools = ranges.iter().map(|(preparation, _)| &preparation.handle.chain.mempool);
    let mempools =
        Vec::from_iter(mempools.map(|mempool| (mempool.read().get_transaction_count() > 0).then_some(mempool)));
    let find_recovered = |index: usize, raw: &Bytes| {
        let (mempool, hash) = (mempools[index]?, keccak256(raw));
        mempool.read().get_transaction(&hash).cloned()
    };
    prepare_batches(network_id, &batches, find_recovered)
}
