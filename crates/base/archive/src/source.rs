//! Fetches the finalized log and its batches from the validators and the storage nodes, in pages of bounded size.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use interlane_availability::FetchError;
use interlane_follower::{BaseBlock, BaseClient, BaseFeed, FinalizedState, VerificationError};
use interlane_network::Network;
use interlane_primitives::{Batch, Block, FinalityProof, Hash, Hashable, Height, NodeId, codec};
use interlane_wire::base::{ChainFilter, Checkpoint, GetBlocks};
use interlane_wire::storage::GetBatches;

use crate::{BaseState, FinalizedBlock, LogPage, MAX_SEGMENT_BLOCKS, SourceError, list_batches};

/// How long, beyond a few block times, the base layer may give no answer.
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The batches of one request, which goes to a random member of their group.
const REQUEST_BYTES: u64 = 2 << 20;
const MAX_CONCURRENT_REQUESTS: usize = 8;

/// Reads consecutive pages. After an error, the next call starts the same page again.
pub struct LogSource {
    network: Network,
    client: BaseClient,
    /// The end of the last page.
    state: BaseState,
    /// With its finalized blocks after `state`.
    feed: Option<(BaseFeed, VecDeque<Arc<BaseBlock>>)>,
    timeout: Duration,
    /// Fetched after a failure, because the storage nodes of an old block may have been replaced.
    latest: Option<FinalizedState>,
}

impl LogSource {
    /// Continues after `start`, without I/O.
    pub fn new(network: &Network, client: &BaseClient, start: BaseState) -> Self {
        let timeout = FETCH_TIMEOUT + 4 * client.light_client().parameters().block_time();
        Self { network: network.clone(), client: client.clone(), state: start, feed: None, timeout, latest: None }
    }

    /// Returns the end of the last page.
    pub fn state(&self) -> &BaseState {
        &self.state
    }

    /// Returns the next blocks up to `target_height`, once they are finalized. The page is empty after that height.
    ///
    /// It ends at a multiple of [`MAX_SEGMENT_BLOCKS`], or with the block that brings it to `max_bytes`.
    pub async fn fetch_page(&mut self, target_height: Height, max_bytes: u64) -> Result<LogPage, SourceError> {
        let last_height = target_height.min((self.state.height() + 1).next_multiple_of(MAX_SEGMENT_BLOCKS));
        let (mut feed, mut finalized) = self.feed.take().unwrap_or_else(|| {
            (self.client.follow(self.state.to_finalized(), ChainFilter::All, true), VecDeque::new())
        });
        let (mut bases, mut byte_count) = (Vec::new(), 0);
        while let height = self.state.height() + bases.len() as u64
            && height < last_height
            && byte_count < max_bytes
        {
            if let Some(base) = finalized.pop_front() {
                byte_count +=
                    measure_block(&base, bases.last().map_or(&self.state.header, |last: &Arc<BaseBlock>| &last.header));
                bases.push(base);
            } else {
                let timeout_error = SourceError::FeedTimeout { height, timeout_s: self.timeout.as_secs() };
                let event = self.network.runtime().timeout(self.timeout, feed.next()).await.or(Err(timeout_error))?;
                finalized.extend(event?.finalized);
            }
        }
        let page = self.fetch_contents(&bases).await?;
        bases.iter().for_each(|base| self.state.apply_block(base));
        self.feed = Some((feed, finalized));
        Ok(page)
    }

    async fn fetch_contents(&mut self, bases: &[Arc<BaseBlock>]) -> Result<LogPage, SourceError> {
        let runtime = self.network.runtime();
        let deadline = runtime.now() + self.timeout;
        loop {
            let batches = fetch_batches(&self.network, bases, self.latest.as_ref());
            match futures::try_join!(fetch_bodies(&self.client, bases), batches) {
                Ok((blocks, batches)) => return Ok(LogPage { blocks, batches: batches.into_iter().collect() }),
                // Former members may have deleted what the present ones hold.
                Err(error) if runtime.now() >= deadline || (error.is_pruned() && self.latest.is_some()) => {
                    return Err(error);
                }
                Err(_) => runtime.sleep(RETRY_DELAY).await,
            }
            if let Ok(latest) = self.client.fetch_latest_state(&ChainFilter::Only(Default::default())).await {
                self.latest = Some(latest);
            }
        }
    }

    /// Returns the evidence that the end of the last page is finalized.
    pub(crate) fn fetch_finality(&self) -> impl Future<Output = Result<FinalityProof, SourceError>> + use<> {
        let (client, height) = (self.client.clone(), self.state.height());
        async move { fetch_finality(&client, height).await }
    }
}

pub(crate) async fn fetch_finality(client: &BaseClient, height: Height) -> Result<FinalityProof, SourceError> {
    let request = client.light_client().create_checkpoint_request(Some(height), &ChainFilter::Only(Default::default()));
    let verify =
        |checkpoint: Checkpoint| match client.light_client().verify_finality(&checkpoint.finality)?.block().height {
            actual if actual == height => Ok(checkpoint.finality),
            actual => Err(VerificationError::WrongHeight { expected: height, actual }),
        };
    Ok(client.fetch(&request, verify).await?)
}

/// Counts what every node sees alike, so that all archives end their segments at the same heights.
fn measure_block(base: &BaseBlock, parent: &interlane_primitives::Header) -> u64 {
    let inputs = base.chains.iter().flat_map(|update| &update.inputs);
    let batch_bytes: u64 = inputs.flat_map(list_batches).map(|batch| batch.usage.bytes).sum();
    let registry = (base.header.registry_hash != parent.registry_hash).then_some(&base.registry);
    batch_bytes + codec::get_encoded_length(&(&base.chains, registry)) as u64
}

async fn fetch_bodies(client: &BaseClient, bases: &[Arc<BaseBlock>]) -> Result<Vec<FinalizedBlock>, SourceError> {
    let mut blocks = Vec::new();
    while let remaining @ [first, ..] = &bases[blocks.len()..] {
        let request = GetBlocks { start_height: first.header.height, count: remaining.len() as u32 };
        let verify_bodies = |response: Vec<Block>| {
            let pairs =
                remaining.iter().cloned().zip(response).map(|(base, block)| FinalizedBlock { base, body: block.body });
            let verified: Vec<_> =
                pairs.take_while(|block| block.body.compute_hash() == block.base.header.body_hash).collect();
            if verified.is_empty() {
                Err(VerificationError::BrokenLink { height: request.start_height })
            } else {
                Ok(verified)
            }
        };
        blocks.extend(client.fetch(&request, verify_bodies).await?);
    }
    Ok(blocks)
}

async fn fetch_batches(
    network: &Network,
    bases: &[Arc<BaseBlock>],
    latest: Option<&FinalizedState>,
) -> Result<Vec<(Hash, Batch)>, SourceError> {
    let (mut requests, mut open_requests) = (Vec::new(), BTreeMap::<&[NodeId], (Vec<Hash>, u64)>::new());
    for base in bases {
        let later = latest.filter(|latest| latest.header.block().height > base.header.height);
        let registry = later.map_or(&base.registry, |latest| &latest.registry);
        for update in &base.chains {
            let group_index = base.registry.chains[usize::from(update.chain.proof.index.0)].storage_group;
            let members = &registry.storage_groups[usize::from(group_index)][..];
            for batch in update.inputs.iter().flat_map(list_batches) {
                let (digests, byte_count) = open_requests.entry(members).or_default();
                digests.push(batch.digest);
                *byte_count += batch.usage.bytes;
                if *byte_count >= REQUEST_BYTES {
                    requests.extend(open_requests.remove(members).map(|(digests, _)| (members.to_vec(), digests)));
                }
            }
        }
    }
    requests.extend(open_requests.into_iter().map(|(members, (digests, _))| (members.to_vec(), digests)));
    let fetch_request = |(members, digests): (Vec<NodeId>, Vec<Hash>)| async move {
        let batches = match interlane_availability::fetch_batches(network, &members, &digests).await {
            Err(FetchError::Batch(digest)) if is_batch_pruned(network, &members, digest).await => {
                return Err(SourceError::BatchPruned(digest));
            }
            result => result?,
        };
        Ok::<_, SourceError>(Vec::from_iter(digests.into_iter().zip(batches)))
    };
    futures::stream::iter(requests).map(fetch_request).buffered(MAX_CONCURRENT_REQUESTS).try_concat().await
}

/// A member that does not answer may hold the last copy, so all must say that they lack it.
async fn is_batch_pruned(network: &Network, members: &[NodeId], digest: Hash) -> bool {
    let request = GetBatches(vec![digest]);
    let responses =
        futures::future::join_all(members.iter().map(|&member| network.call(member, &request, QUERY_TIMEOUT))).await;
    responses.into_iter().all(|response| response.is_ok_and(|batches| batches == [None]))
}
