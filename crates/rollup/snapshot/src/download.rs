//! Fetches manifests and verified parts, and a whole snapshot as a stream.

use std::collections::BTreeSet;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{Stream, StreamExt, TryStreamExt};
use interlane_execution::{BlockHeader, find_code_hash};
use interlane_history::HashedReceipts;
use interlane_light_client::LightClient;
use interlane_merkle::KeyPrefix;
use interlane_network::Network;
use interlane_primitives::{Bytes, ChainId, Commitment, Hash, Hashable, NodeId, QueueHead, QueueId, codec};
use interlane_runtime::Runtime;
use interlane_state_store::Entry;
use interlane_wire::snapshot::{
    GetManifest, MAX_REQUESTED_CODES, ManifestResponse, ManifestSelector, SnapshotPart, SnapshotProof,
};
use tracing::debug;

use crate::parts::{MAX_RECEIPT_PAGES, RECEIPT_PAGE_BYTES};
use crate::queue_chunk::{QueuePart, iter_segments};
use crate::sources::{IDLE_TIMEOUT, list_routes};
use crate::{
    Manifest, QueueChunk, SnapshotError, Sources, VerifiedManifest, verify_codes, verify_receipts, verify_state_chunk,
};

/// Chunks that a download requests or holds at one time. Each takes about 8 MB, and at most 32.
const DOWNLOAD_WINDOW: usize = 12;

/// A manifest whose commitment is finalized.
#[derive(Clone)]
pub struct ProvedManifest {
    pub manifest: Arc<VerifiedManifest>,
    pub proof: SnapshotProof,
}

/// One item of [`download_snapshot`].
#[derive(BorshSerialize, BorshDeserialize)]
pub enum SnapshotItem {
    /// The entries that follow all earlier ones.
    State(Vec<Entry>),
    /// Code that an earlier entry names.
    Code(Vec<Bytes>),
    /// The entries that follow the earlier ones of their queue.
    Queue(QueueChunk),
    Receipts(HashedReceipts),
}

impl ProvedManifest {
    /// Checks the untrusted `manifest` against the finalized commitment in `proof`.
    pub fn verify(light_client: &LightClient, manifest: Manifest, proof: SnapshotProof) -> Result<Self, SnapshotError> {
        light_client.verify_finality(&proof.finality)?.verify_record(&proof.record)?;
        Ok(Self {
            manifest: Arc::new(manifest.verify(light_client.network_id(), &proof.record.record.commitment)?),
            proof,
        })
    }
}

/// Asks all `peers` for a manifest of the block of `commitment`, and returns the valid ones with their senders.
///
/// After the first of them it waits at most `grace_period` for the others.
pub async fn fetch_manifests(
    network: &Network,
    peers: &[NodeId],
    commitment: Commitment,
    grace_period: Duration,
) -> Vec<(NodeId, Arc<VerifiedManifest>)> {
    let request = GetManifest { chain: commitment.chain, selector: ManifestSelector::Block(commitment.block_number) };
    let network_id = network.network_id();
    let verify = move |manifest: Manifest, _| Ok(Arc::new(manifest.verify(network_id, &commitment)?));
    collect_manifests(network, peers, request, grace_period, verify).await
}

/// Like [`fetch_manifests`], for those of `chain` that match `selector` and come with a proof.
pub async fn fetch_proved_manifests(
    network: &Network,
    light_client: &LightClient,
    peers: &[NodeId],
    chain: ChainId,
    selector: ManifestSelector,
    grace_period: Duration,
) -> Vec<(NodeId, ProvedManifest)> {
    let light_client = light_client.clone();
    let verify = move |manifest, proof: Option<SnapshotProof>| {
        let proved = ProvedManifest::verify(
            &light_client,
            manifest,
            proof.ok_or(SnapshotError::InvalidManifest("it has no proof"))?,
        )?;
        let commitment = proved.manifest.commitment();
        let is_match = match selector {
            ManifestSelector::NewestAbove(number) => commitment.block_number > number,
            ManifestSelector::Hash(hash) => proved.manifest.manifest().compute_hash() == hash,
            ManifestSelector::Block(number) => commitment.block_number == number,
        };
        (is_match && commitment.chain == chain)
            .then_some(proved)
            .ok_or(SnapshotError::InvalidManifest("it is not the requested one"))
    };
    collect_manifests(network, peers, GetManifest { chain, selector }, grace_period, verify).await
}

async fn collect_manifests<T: Send + 'static>(
    network: &Network,
    peers: &[NodeId],
    request: GetManifest,
    grace_period: Duration,
    verify: impl Fn(Manifest, Option<SnapshotProof>) -> Result<T, SnapshotError> + Send + Sync + 'static,
) -> Vec<(NodeId, T)> {
    let (request, verify, runtime) = (&request, &Arc::new(verify), network.runtime());
    let fetch_manifest = |peer| async move {
        let fetch = async {
            let (ManifestResponse { manifest, proof }, verify) =
                (network.call_with_idle_timeout(peer, request, IDLE_TIMEOUT).await?, verify.clone());
            runtime.run_blocking(move || verify(Manifest::decode(&manifest)?, proof)).await
        };
        let result = fetch.await.inspect_err(|error| debug!(%peer, chain = %request.chain, %error, "got no manifest"));
        result.ok().map(|manifest| (peer, manifest))
    };
    let mut manifests =
        FuturesUnordered::from_iter(list_routes(network, peers).into_iter().map(fetch_manifest)).filter_map(ready);
    let Some(first) = manifests.next().await else { return Vec::new() };
    stream::iter([first]).chain(manifests.take_until(runtime.sleep(grace_period))).collect().await
}

impl Sources {
    /// Returns the entries of a state chunk. `base` is a block's number and its entries with `prefix`, which spares their
    /// transfer if any source knows the changes since.
    pub(crate) async fn fetch_state_chunk(
        &self,
        prefix: KeyPrefix,
        hash: Hash,
        base: Option<(u64, Arc<Vec<Entry>>)>,
    ) -> Result<Vec<Entry>, SnapshotError> {
        if hash.is_zero() {
            return Ok(Vec::new());
        }
        let describe_part =
            |base_number| SnapshotPart::State { key: *prefix.first_key(), depth: prefix.depth() as u8, base_number };
        if let Some((number, base)) = base {
            let verify = move |bytes: Bytes| verify_state_chunk(prefix, hash, &base, &bytes);
            match self.fetch_part(describe_part(Some(number)), verify).await {
                Ok(entries) => return Ok(entries),
                Err(error) => debug!(base_number = number, %error, "no source has the changes of a state chunk"),
            }
        }
        self.fetch_part(describe_part(None), move |bytes| verify_state_chunk(prefix, hash, &[], &bytes)).await
    }

    /// Returns the code with `hashes`, which are at most [`MAX_REQUESTED_CODES`].
    pub(crate) async fn fetch_codes(&self, hashes: Vec<Hash>) -> Result<Vec<Bytes>, SnapshotError> {
        self.fetch_part(SnapshotPart::Code(hashes.clone()), move |bytes| verify_codes(&hashes, &bytes)).await
    }

    /// Returns the chunk of `queue` that starts at `start`. `known_content` is that chunk's, from an earlier block.
    pub(crate) async fn fetch_queue_chunk(
        &self,
        manifest: Arc<VerifiedManifest>,
        queue: QueueId,
        start: u64,
        known_content: Option<Bytes>,
    ) -> Result<(QueueChunk, QueuePart), SnapshotError> {
        let request = SnapshotPart::Queue { queue, index: start, is_known: known_content.is_some() };
        let verify = move |bytes: Bytes| {
            let QueuePart { link, content } = codec::decode(&bytes)?;
            let part = QueuePart { link, content: known_content.clone().unwrap_or(content) };
            match part.verify(&manifest, queue, start)? {
                chunk if chunk.entries.start == start => Ok((chunk, part)),
                _ => Err(SnapshotError::InvalidQueueChunk { queue, cause: "it starts below the requested entry" }),
            }
        };
        self.fetch_part(request, verify).await
    }

    /// Only all pages together can be verified, so they come from one source.
    pub(crate) async fn fetch_receipts(&self, header: BlockHeader) -> Result<HashedReceipts, SnapshotError> {
        let fetch_from = |peer| async move {
            let mut bytes = Vec::new();
            for page_index in 0..MAX_RECEIPT_PAGES {
                let page = self.request_part(peer, SnapshotPart::Receipts { page_index }).await?;
                bytes.extend_from_slice(&page[..page.len().min(RECEIPT_PAGE_BYTES)]);
                if page.len() < RECEIPT_PAGE_BYTES {
                    break;
                }
            }
            self.runtime().run_blocking(move || verify_receipts(&header, &bytes)).await
        };
        self.try_sources(fetch_from).await
    }
}

impl VerifiedManifest {
    /// Returns the least number of items that [`download_snapshot`] has.
    pub fn count_min_items(&self) -> usize {
        let count_segments =
            |(queue, head): (QueueId, QueueHead)| iter_segments(self.queue_starts()[&queue]..head.leaf_count).count();
        1 + self.iter_queues().map(count_segments).sum::<usize>() + self.iter_chunks().count()
    }
}

/// Runs up to `window` of `jobs` as tasks, so that they continue while the stream's consumer is busy.
fn run_ahead<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    runtime: Runtime,
    jobs: impl Iterator<Item = F> + Send + 'static,
    window: usize,
) -> impl Stream<Item = T> + Send + 'static {
    // A task is aborted only with the process, or with this stream.
    stream::iter(jobs)
        .map(move |job| runtime.spawn(job).abort_on_drop())
        .buffered(window)
        .filter_map(|output| ready(output.ok()))
}

/// Returns all of the snapshot with `manifest` as verified items, up to the first error. Its memory is bounded, apart from
/// 32 bytes for each distinct code.
pub fn download_snapshot(
    sources: Arc<Sources>,
    manifest: Arc<VerifiedManifest>,
) -> BoxStream<'static, Result<SnapshotItem, SnapshotError>> {
    let (receipt_sources, header) = (sources.clone(), *manifest.header());
    let receipts =
        stream::once(async move { receipt_sources.fetch_receipts(header).await.map(SnapshotItem::Receipts) });
    // The small parts come first, so that a source which lacks them wastes no long download.
    receipts.chain(download_queues(sources.clone(), manifest.clone())).chain(download_state(sources, &manifest)).boxed()
}

fn download_state(
    sources: Arc<Sources>,
    manifest: &VerifiedManifest,
) -> BoxStream<'static, Result<SnapshotItem, SnapshotError>> {
    let shared = sources.clone();
    let fetch_chunk = move |(prefix, hash)| {
        let sources = shared.clone();
        async move { sources.fetch_state_chunk(prefix, hash, None).await }
    };
    let chunks = run_ahead(
        sources.runtime().clone(),
        Vec::from_iter(manifest.iter_chunks()).into_iter().map(fetch_chunk),
        DOWNLOAD_WINDOW,
    );
    let mut known_codes = BTreeSet::new();
    let add_codes = move |entries: Vec<Entry>| {
        let hashes = Vec::from_iter(entries.iter().filter_map(find_code_hash).filter(|&hash| known_codes.insert(hash)));
        let (pages, shared) = (Vec::from_iter(hashes.chunks(MAX_REQUESTED_CODES).map(<[_]>::to_vec)), sources.clone());
        let fetch_codes = move |hashes| {
            let sources = shared.clone();
            async move { sources.fetch_codes(hashes).await.map(SnapshotItem::Code) }
        };
        let codes = run_ahead(sources.runtime().clone(), pages.into_iter().map(fetch_codes), DOWNLOAD_WINDOW);
        stream::iter([Ok(SnapshotItem::State(entries))]).chain(codes)
    };
    chunks.map_ok(add_codes).try_flatten().boxed()
}

fn download_queues(
    sources: Arc<Sources>,
    manifest: Arc<VerifiedManifest>,
) -> BoxStream<'static, Result<SnapshotItem, SnapshotError>> {
    let queues = Vec::from_iter(
        manifest.iter_queues().map(|(queue, head)| (queue, manifest.queue_starts()[&queue]..head.leaf_count)),
    );
    let segments =
        queues.into_iter().flat_map(|(queue, indexes)| iter_segments(indexes).map(move |segment| (queue, segment)));
    let shared = sources.clone();
    let start_segment = move |(queue, segment): (QueueId, Range<u64>)| {
        let (sources, manifest) = (shared.clone(), manifest.clone());
        let fetch_next_chunk = move |start| {
            let (sources, manifest) = (sources.clone(), manifest.clone());
            async move {
                if start == segment.end {
                    return Ok(None);
                }
                let (chunk, _) = sources.fetch_queue_chunk(manifest, queue, start, None).await?;
                let end = chunk.get_indexes().end;
                Ok(Some((SnapshotItem::Queue(chunk), end)))
            }
        };
        // Usually the first chunk is the only one. The others wait for the consumer, because they can be large.
        stream::try_unfold(segment.start, fetch_next_chunk).boxed().into_future()
    };
    let segments = run_ahead(sources.runtime().clone(), segments.map(start_segment), DOWNLOAD_WINDOW);
    segments.flat_map(|(first, others)| stream::iter(first).chain(others)).boxed()
}
