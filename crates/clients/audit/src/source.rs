//! Fetches the finalized log and its batches in pages of bounded size.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use interlane_follower::{BaseBlock, BaseClient, BaseFeed, FinalizedState, VerificationError};
use interlane_network::Network;
use interlane_primitives::{Batch, Block, Genesis, Hash, Hashable, Height, NodeId};
use interlane_wire::base::{ChainFilter, GetBlocks};

use crate::replay::list_digests;
use crate::{AuditError, FinalizedBlock, LogPage};

const MAX_PAGE_BLOCKS: usize = 128;
/// A page ends with the block whose input passes this size.
const MAX_PAGE_INPUT_BYTES: u64 = 8 * 1024 * 1024;
/// How long, beyond a few block times, the base layer may give no answer.
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) struct LogSource {
    network: Network,
    client: BaseClient,
    feed: BaseFeed,
    /// Finalized blocks after `paged_height`.
    finalized: VecDeque<Arc<BaseBlock>>,
    paged_height: Height,
    timeout: Duration,
    /// Fetched after a failure, because the storage nodes of an old block may have been replaced.
    latest: Option<FinalizedState>,
}

impl LogSource {
    pub fn new(network: &Network, genesis: &Genesis) -> Result<Self, AuditError> {
        let client = BaseClient::new(network, genesis)?;
        let feed = client.follow(client.light_client().get_genesis_state(&ChainFilter::All), ChainFilter::All, true);
        let timeout = FETCH_TIMEOUT + 4 * genesis.parameters.block_time();
        Ok(Self {
            network: network.clone(),
            client,
            feed,
            finalized: VecDeque::new(),
            paged_height: 0,
            timeout,
            latest: None,
        })
    }

    pub fn fetch_finalized_height(&self) -> impl Future<Output = Result<Height, AuditError>> + use<> {
        let (client, no_chains) = (self.client.clone(), ChainFilter::Only(Default::default()));
        async move { Ok(client.fetch_confirmed_state(&no_chains).await?.header.block().height) }
    }

    /// Returns the next blocks up to `target_height`. The page is empty once that height has been returned.
    pub async fn fetch_page(&mut self, target_height: Height) -> Result<LogPage, AuditError> {
        let (mut bases, mut input_bytes) = (Vec::new(), 0);
        while self.paged_height < target_height && bases.len() < MAX_PAGE_BLOCKS && input_bytes < MAX_PAGE_INPUT_BYTES {
            let base = self.receive_finalized_block().await?;
            let inputs = base.chains.iter().flat_map(|update| &update.inputs);
            input_bytes += inputs.map(|input| input.content.compute_charge().bytes).sum::<u64>();
            self.paged_height = base.header.height;
            bases.push(base);
        }
        let runtime = self.network.runtime();
        let deadline = runtime.now() + self.timeout;
        loop {
            let batches = fetch_batches(&self.network, &bases, self.latest.as_ref());
            match futures::try_join!(fetch_bodies(&self.client, &bases), batches) {
                Ok((blocks, batches)) => return Ok(LogPage { blocks, batches: batches.into_iter().collect() }),
                Err(error) if runtime.now() >= deadline => return Err(error),
                Err(_) => runtime.sleep(RETRY_DELAY).await,
            }
            if let Ok(latest) = self.client.fetch_latest_state(&ChainFilter::Only(Default::default())).await {
                self.latest = Some(latest);
            }
        }
    }

    async fn receive_finalized_block(&mut self) -> Result<Arc<BaseBlock>, AuditError> {
        loop {
            if let Some(base) = self.finalized.pop_front() {
                return Ok(base);
            }
            let timeout_error =
                AuditError::FeedTimeout { height: self.paged_height, timeout_s: self.timeout.as_secs() };
            let event = self.network.runtime().timeout(self.timeout, self.feed.next()).await.or(Err(timeout_error))?;
            self.finalized.extend(event?.finalized);
        }
    }
}

async fn fetch_bodies(client: &BaseClient, bases: &[Arc<BaseBlock>]) -> Result<Vec<FinalizedBlock>, AuditError> {
    let mut blocks = Vec::new();
    while let remaining @ [first, ..] = &bases[blocks.len()..] {
        let request = GetBlocks { start_height: first.header.height, count: remaining.len() as u32 };
        let verify_bodies = |answer: Vec<Block>| {
            let pairs =
                remaining.iter().cloned().zip(answer).map(|(base, block)| FinalizedBlock { base, body: block.body });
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
) -> Result<Vec<(Hash, Batch)>, AuditError> {
    let mut digests_by_group = BTreeMap::<&[NodeId], Vec<Hash>>::new();
    for base in bases {
        let later = latest.filter(|latest| latest.header.block().height > base.header.height);
        let registry = later.map_or(&base.registry, |latest| &latest.registry);
        for update in &base.chains {
            let group_index = base.registry.chains[usize::from(update.chain.proof.index.0)].storage_group;
            let digests = digests_by_group.entry(&registry.storage_groups[usize::from(group_index)]).or_default();
            digests.extend(update.inputs.iter().flat_map(list_digests));
        }
    }
    let fetches = digests_by_group
        .iter()
        .map(|(members, digests)| interlane_availability::fetch_batches(network, members, digests));
    let batches = futures::future::try_join_all(fetches).await?;
    Ok(digests_by_group.into_values().flatten().zip(batches.into_iter().flatten()).collect())
}
