//! Divides the recovery of senders into compute jobs of about equal size.
//!
//! Small batches share a job, because checking more signer hints at once costs less for each. A large batch is split,
//! and each chain has a bounded number of such jobs.

use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use interlane_execution::{HINTED_ITEMS_PER_TASK, PreparedBatch, Transaction, UnpreparedBatch, prepare_batches};
use interlane_mempool::ChainPool;
use interlane_primitives::{Item, NetworkId};
use interlane_runtime::{JobClass, Runtime};
use interlane_signatures::compute_keccak_hashes;
use interlane_wire::sequencer::{AnnouncedBatch, SignerHint};
use tokio::sync::{Semaphore, oneshot};

use crate::context::NodeContext;
use crate::tracker::ChainTracker;

/// One chain's jobs that are running or in the process's queue.
const MAX_JOBS_PER_CHAIN: usize = 8;

/// What the preparations of one chain share.
pub(crate) struct Preparer {
    chain: Arc<ChainTracker>,
    pool: Arc<ChainPool>,
    job_permits: Arc<Semaphore>,
}

impl Preparer {
    pub fn new(chain: Arc<ChainTracker>, pool: Arc<ChainPool>) -> Self {
        Self { chain, pool, job_permits: Arc::new(Semaphore::new(MAX_JOBS_PER_CHAIN)) }
    }
}

/// A batch, and where its prepared form is awaited.
pub(crate) struct Preparation {
    preparer: Arc<Preparer>,
    items: Vec<Item>,
    signer_hints: Arc<[Option<SignerHint>]>,
    /// By item index, the transactions that this node has admitted, and so has already recovered.
    admitted: Vec<Option<Arc<Transaction>>>,
    /// It is closed once the batch has left the cache.
    output: oneshot::Sender<Arc<PreparedBatch>>,
}

impl Preparation {
    pub fn new(
        preparer: Arc<Preparer>,
        announced: AnnouncedBatch,
        output: oneshot::Sender<Arc<PreparedBatch>>,
    ) -> Self {
        let AnnouncedBatch { batch, signer_hints } = announced;
        Self { preparer, items: batch.decode_items().unwrap_or_default(), signer_hints, admitted: Vec::new(), output }
    }

    fn may_have_admitted(&self) -> bool {
        self.preparer.pool.get_transaction_count() > 0
    }

    /// Fills `admitted`. It takes the pool's lock, so it must not run on a low-priority thread.
    fn look_up_admitted(mut self) -> Self {
        if self.may_have_admitted() {
            // No pool holds the empty transaction.
            let hashes = compute_keccak_hashes(&Vec::from_iter(self.items.iter().map(|item| match item {
                Item::Transaction(raw) => &raw[..],
                Item::Delivery(_) => &[],
            })));
            self.admitted = self.preparer.pool.list_transactions(&hashes);
        }
        self
    }

    /// Returns ranges with about equal numbers of items that were not admitted here, or none if there is no such item.
    fn split_into_jobs(&self) -> Vec<Range<usize>> {
        let item_count = self.items.len();
        let indexes =
            Vec::from_iter((0..item_count).filter(|&index| self.admitted.get(index).is_none_or(Option::is_none)));
        let job_count = indexes.len().div_ceil(HINTED_ITEMS_PER_TASK);
        let ends = (1..=job_count).map(|job| *indexes.get(indexes.len() * job / job_count).unwrap_or(&item_count));
        ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end)).collect()
    }

    fn get_range(&self, range: Range<usize>) -> UnpreparedBatch<'_> {
        UnpreparedBatch {
            chain: self.preparer.chain.id(),
            signer_hints: self.signer_hints.get(range.start..).unwrap_or_default(),
            recovered: self.admitted.get(range.start..).unwrap_or_default(),
            items: &self.items[range],
        }
    }
}

pub(crate) fn start_preparations(node: &NodeContext, preparations: impl IntoIterator<Item = Preparation>) {
    let network_id = node.network.network_id();
    let mut groups = Vec::<(Vec<Preparation>, usize)>::new();
    for preparation in preparations {
        let item_count = preparation.items.len();
        if item_count > HINTED_ITEMS_PER_TASK {
            node.runtime.spawn(prepare_large_batch(node.runtime.clone(), network_id, preparation));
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
        node.runtime.spawn(node.runtime.compute(move || {
            prepare_whole_batches(network_id, group.into_iter().map(Preparation::look_up_admitted).collect())
        }));
    }
}

fn prepare_whole_batches(network_id: NetworkId, preparations: Vec<Preparation>) {
    let batches = preparations.iter().map(|preparation| preparation.get_range(0..preparation.items.len()));
    let batches = prepare_batches(network_id, &Vec::from_iter(batches));
    for (preparation, batch) in preparations.into_iter().zip(batches) {
        preparation.output.send(Arc::new(batch)).ok();
    }
}

async fn prepare_large_batch(runtime: Runtime, network_id: NetworkId, preparation: Preparation) {
    let (permits, may_have_admitted) = (preparation.preparer.job_permits.clone(), preparation.may_have_admitted());
    let split = move |preparation: Preparation| {
        let ranges = preparation.split_into_jobs();
        if ranges.is_empty() {
            prepare_whole_batches(network_id, vec![preparation]);
            return None;
        }
        Some((Arc::new(preparation), ranges))
    };
    let remainder = match may_have_admitted {
        true => runtime.compute(move || split(preparation.look_up_admitted())).await,
        false => split(preparation),
    };
    let Some((preparation, ranges)) = remainder else { return };
    let mut jobs = Vec::with_capacity(ranges.len());
    for range in ranges {
        let (permit, shared) = (permits.clone().acquire_owned().await, preparation.clone());
        if preparation.output.is_closed() {
            return;
        }
        jobs.push(preparation.preparer.chain.run_job(JobClass::Signatures, move || {
            let _permit = permit;
            prepare_batches(network_id, &[shared.get_range(range)])
        }));
    }
    let batch = PreparedBatch::from_parts(join_all(jobs).await.into_iter().flatten());
    let preparation = Arc::into_inner(preparation).expect("a job drops its clone before it returns");
    preparation.output.send(Arc::new(batch)).ok();
}
