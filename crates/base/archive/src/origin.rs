//! The state from which a history without its beginning is replayed: each chain's certified snapshot, the inputs after
//! it, and the settlement state. The network supplies it at its floor, and an archive that starts there keeps a copy.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use interlane_follower::{BaseClient, FeedError, LightClient, VerificationError};
use interlane_network::{MAX_RESPONSE_BYTES, Network};
use interlane_primitives::{
    Bytes, ChainId, ChainIndex, Feature, FinalityProof, Hashable, Header, Height, HistoryTable, NodeGroup, NodeId,
    Registry, SETTLEMENT_SNAPSHOT_INTERVAL, SnapshotId, hash_settlement_snapshot, hash_value,
};
use interlane_settlement::Settlement;
use interlane_snapshot::{
    Manifest, ProvedManifest, SnapshotError, SnapshotItem, Sources, VerifiedManifest, download_snapshot,
    fetch_proved_manifests,
};
use interlane_wire::base::{ChainFilter, GetHistoryTable, HistoryProof};
use interlane_wire::snapshot::{GetSnapshotPart, ManifestSelector, SnapshotProof};

use crate::error::describe_malformed;
use crate::pinned::{fetch_cited_headers, verify_cited_headers};
use crate::segment::{MAX_BASE_BYTES, compress_value, decompress_value};
use crate::source::{FETCH_TIMEOUT, fetch_finality};
use crate::storage::ObjectStorage;
use crate::{ArchiveError, BaseState, SegmentError, SourceError};

pub(crate) const INDEX_NAME: &str = "v1/origin";
const FORMAT_VERSION: u8 = 1;
/// Chains whose parts are read at once.
const MAX_CONCURRENT_CHAINS: usize = 2;

#[derive(BorshSerialize, BorshDeserialize)]
struct OriginIndex {
    /// Of the next block, whose header has the hash of `settlement`.
    finality: FinalityProof,
    settlement: Bytes,
    /// A table whose floor is not above the origin.
    history: HistoryProof,
    /// From the origin's own down to the oldest that a later input can cite.
    headers: Vec<Header>,
    /// By chain index: the encoded manifest of the table's last snapshot up to the origin.
    snapshots: Vec<Option<(Bytes, SnapshotProof)>>,
}

struct VerifiedIndex {
    /// The contents of the index's object.
    bytes: Bytes,
    settlement: Settlement,
    headers: Vec<Header>,
    snapshots: Vec<Option<Arc<VerifiedManifest>>>,
    abandoned_chains: Vec<ChainId>,
}

#[derive(Clone)]
pub(crate) enum Provider {
    /// With a recent registry, which names the storage nodes.
    Network(BaseClient, Arc<Registry>),
    Archive(ObjectStorage),
}

/// A verified origin, whose snapshots and inputs are read on demand. Clones are cheap.
#[derive(Clone)]
pub struct Origin {
    pub(crate) network: Network,
    pub(crate) light_client: LightClient,
    pub(crate) provider: Provider,
    index: Arc<VerifiedIndex>,
    /// Gets a copy of every part that is read.
    copy_target: Option<ObjectStorage>,
    read_bytes: Arc<AtomicU64>,
}

fn find_snapshot(table: &HistoryTable, chain: ChainIndex, height: Height) -> Option<&SnapshotId> {
    table.get_snapshots(chain).iter().rfind(|snapshot| snapshot.base_height <= height)
}

/// Returns the members of the storage group that holds the snapshots and the batches of `chain`.
pub(crate) fn list_members(registry: &Registry, chain: ChainIndex) -> &[NodeId] {
    registry.find_snapshot_group(chain).map_or(&[], |group| registry.get_members(NodeGroup::Storage(group)))
}

/// Returns the oldest height from which the network must be able to replay: its floor, or else 0 for its genesis.
///
/// If an earlier release has pruned the log, or with `skips_genesis`, it is the first height with all needed snapshots.
pub async fn find_network_start(
    network: &Network,
    client: &BaseClient,
    skips_genesis: bool,
) -> Result<Height, SourceError> {
    let no_chains = ChainFilter::Only(Default::default());
    let latest = client.fetch_latest_state(&no_chains).await?;
    let header = latest.header.header();
    if header.get_floor_height() > 0 {
        return Ok(header.get_floor_height());
    }
    if !skips_genesis {
        // A feed reports pruning only once f+1 validators agree.
        let mut feed = client.follow(client.light_client().get_genesis_state(&no_chains), no_chains, false);
        let timeout_error = SourceError::FeedTimeout { height: 0, timeout_s: FETCH_TIMEOUT.as_secs() };
        match network.runtime().timeout(FETCH_TIMEOUT, feed.next()).await.or(Err(timeout_error))? {
            Err(FeedError::Pruned { .. }) => {}
            result => return result.map(|_| 0).map_err(SourceError::from),
        }
    }
    let recent_height = header.height.saturating_sub(1) / SETTLEMENT_SNAPSHOT_INTERVAL * SETTLEMENT_SNAPSHOT_INTERVAL;
    if recent_height == 0 || !latest.registry.rules.get_version_at(recent_height).has(Feature::CertifiedHistory) {
        return Err(SourceError::NoOrigin);
    }
    let (_, table) = client.fetch_history(header.height).await?;
    let uncertified = table.chains.iter().filter(|chain| chain.has_uncertified_start);
    let heights = uncertified.map(|chain| chain.snapshots.first().map(|first| first.base_height));
    Ok(heights.collect::<Option<Vec<_>>>().ok_or(SourceError::NoOrigin)?.into_iter().max().unwrap_or(recent_height))
}

impl Origin {
    /// Fetches the origin at `height`, which is a result of [`find_network_start`] above 0.
    pub async fn fetch(network: &Network, client: &BaseClient, height: Height) -> Result<Self, SourceError> {
        let (light_client, latest) =
            (client.light_client(), client.fetch_latest_state(&ChainFilter::Only(Default::default())).await?);
        let verify_history = |proof: HistoryProof| match light_client.verify_history(&proof)?.block().height {
            actual if actual < latest.header.block().height => {
                Err(VerificationError::WrongHeight { expected: latest.header.block().height, actual })
            }
            _ => Ok(proof),
        };
        let history = client.fetch(&GetHistoryTable, verify_history).await?;
        if history.history.floor_height > height {
            return Err(FeedError::Pruned { height }.into());
        }
        let settlement = client.fetch_settlement(height).await?;
        let mut snapshots = Vec::new();
        for (index, spec) in settlement.registry().iter_chains() {
            let Some(id) = find_snapshot(&history.history, index, height).filter(|id| id.block_number > 0) else {
                snapshots.push(None);
                continue;
            };
            let (members, selector) = (list_members(&latest.registry, index), ManifestSelector::Hash(id.manifest_hash));
            let found = fetch_proved_manifests(network, light_client, members, spec.id, selector, Duration::ZERO).await;
            let missing = SnapshotError::NoSource { chain: spec.id, block_number: id.block_number };
            let (_, ProvedManifest { manifest, proof }) = found.into_iter().next().ok_or(missing)?;
            snapshots.push(Some((manifest.manifest().encode(), proof)));
        }
        let index = OriginIndex {
            finality: fetch_finality(client, height + 1).await?,
            headers: fetch_cited_headers(client, settlement.head(), get_lowest_anchor(&settlement), None).await?,
            settlement: settlement.encode_snapshot().into(),
            history,
            snapshots,
        };
        let bytes = [vec![FORMAT_VERSION], compress_value(&index)].concat().into();
        let provider = Provider::Network(client.clone(), latest.registry);
        Self::open(network, light_client, provider, bytes).await.map_err(SourceError::Invalid)
    }

    /// Reads the origin of the archive at `storage`.
    pub(crate) async fn read(
        network: &Network,
        light_client: &LightClient,
        storage: &ObjectStorage,
    ) -> Result<Self, ArchiveError> {
        let bytes = storage.read_object(INDEX_NAME, MAX_BASE_BYTES).await?;
        let result = Self::open(network, light_client, Provider::Archive(storage.clone()), bytes).await;
        result.map_err(|cause| storage.describe_invalid(INDEX_NAME, cause))
    }

    async fn open(
        network: &Network,
        light_client: &LightClient,
        provider: Provider,
        bytes: Bytes,
    ) -> Result<Self, SegmentError> {
        let (network, light_client, verifier) = (network.clone(), light_client.clone(), light_client.clone());
        let index = network.runtime().compute(move || verify_index(&verifier, bytes)).await?.into();
        Ok(Self { network, light_client, provider, index, copy_target: None, read_bytes: Arc::default() })
    }

    /// Returns the height of the origin's base block.
    pub fn height(&self) -> Height {
        self.settlement().head().height
    }

    /// Returns the settlement state after that block.
    pub fn settlement(&self) -> &Settlement {
        &self.index.settlement
    }

    /// Returns the part of it from which the log continues.
    pub fn to_base_state(&self) -> BaseState {
        let (settlement, registry) = (self.settlement(), self.settlement().registry().clone());
        let records = registry.iter_chains().filter_map(|(index, _)| settlement.get_record(index).copied()).collect();
        BaseState { header: settlement.header().clone(), registry, records }
    }

    /// Returns the headers up to the origin that later inputs can cite, newest first.
    pub fn headers(&self) -> &[Header] {
        &self.index.headers
    }

    /// Returns the snapshot of `chain`. Without one, its inputs start at its genesis, unless it is abandoned.
    pub fn find_snapshot(&self, chain: ChainIndex) -> Option<&Arc<VerifiedManifest>> {
        self.index.snapshots.get(usize::from(chain.0))?.as_ref()
    }

    /// Returns the rollups that have neither a snapshot nor their first inputs, and so no state at the origin.
    pub fn list_abandoned_chains(&self) -> &[ChainId] {
        &self.index.abandoned_chains
    }

    /// Returns the verified items of the snapshot of `chain`, if it has one.
    pub fn download_snapshot(&self, chain: ChainIndex) -> BoxStream<'static, Result<SnapshotItem, SnapshotError>> {
        let Some(manifest) = self.find_snapshot(chain) else { return futures::stream::empty().boxed() };
        let peers = match &self.provider {
            Provider::Network(_, registry) => list_members(registry, chain),
            Provider::Archive(_) => &[NodeId::default()],
        };
        let origin = self.clone();
        let transport = move |peer, request| origin.clone().read_snapshot_part(peer, request).boxed();
        let sources = Sources::new(&self.network, manifest.commitment(), peers).with_transport(Arc::new(transport));
        download_snapshot(Arc::new(sources), manifest.clone())
    }

    /// An archive holds each response under the hash of its request. One that fails its check is replaced by the next.
    async fn read_snapshot_part(self, peer: NodeId, request: GetSnapshotPart) -> Result<Bytes, SnapshotError> {
        let name = format!("snapshot-{:x}", hash_value("archive-part", &request));
        let wrap_error = |error: ArchiveError| SnapshotError::Io(std::io::Error::other(error));
        let bytes = match &self.provider {
            Provider::Network(..) => Sources::call_peer(&self.network, peer, &request).await?,
            Provider::Archive(storage) => {
                self.read_part(storage, &name, 2 * MAX_RESPONSE_BYTES as u64).await.map_err(wrap_error)?
            }
        };
        self.copy_part(&name, bytes).await.map_err(wrap_error)
    }

    pub(crate) fn get_part_name(&self, name: &str) -> String {
        format!("v1/origin-parts/{}/{name}", self.height())
    }

    pub(crate) async fn read_part<T: BorshDeserialize + Send + 'static>(
        &self,
        storage: &ObjectStorage,
        name: &str,
        max_length: u64,
    ) -> Result<T, ArchiveError> {
        let name = self.get_part_name(name);
        let frame = storage.read_object(&name, max_length).await?;
        self.read_bytes.fetch_add(frame.len() as u64, Relaxed);
        let result = self.network.runtime().compute(move || decompress_value(&frame, max_length)).await;
        result.map_err(|cause| storage.describe_invalid(&name, cause))
    }

    /// Returns `part`, once the target of a copy has it.
    pub(crate) async fn copy_part<T: BorshSerialize + Send + 'static>(
        &self,
        name: &str,
        part: T,
    ) -> Result<T, ArchiveError> {
        let Some(target) = &self.copy_target else { return Ok(part) };
        let (frame, part) = self.network.runtime().compute(move || (compress_value(&part), part)).await;
        target.write_object(&self.get_part_name(name), frame.into()).await.map(|()| part)
    }

    /// Returns the cause of a failed [`Self::download_snapshot`].
    pub fn convert_snapshot_error(&self, error: SnapshotError) -> ArchiveError {
        let error = match error {
            SnapshotError::Io(error) => match error.downcast::<ArchiveError>() {
                Ok(error) => return error,
                Err(error) => error.into(),
            },
            error => error,
        };
        match &self.provider {
            Provider::Network(..) => SourceError::from(error).into(),
            Provider::Archive(storage) => {
                storage.describe_invalid(&self.get_part_name("snapshot-*"), describe_malformed(error))
            }
        }
    }

    /// Reads and verifies every part, and returns the bytes that have come from an archive.
    pub(crate) async fn verify_parts(&self) -> Result<u64, ArchiveError> {
        let verify_chain = |chain| async move {
            let download = self.download_snapshot(chain).try_for_each(|_| std::future::ready(Ok(())));
            download.await.map_err(|error| self.convert_snapshot_error(error))?;
            let mut inputs = self.open_inputs(chain);
            while !inputs.read_page().await?.is_empty() {}
            Ok::<_, ArchiveError>(())
        };
        let chains = futures::stream::iter((0..self.settlement().header().chain_count).map(ChainIndex));
        chains.map(verify_chain).buffered(MAX_CONCURRENT_CHAINS).try_collect::<()>().await?;
        Ok(self.read_bytes.load(Relaxed))
    }

    /// Writes every part to `target`, and then the index.
    pub(crate) async fn copy_to(self, target: &ObjectStorage) -> Result<(), ArchiveError> {
        let origin = Self { copy_target: Some(target.clone()), ..self };
        origin.verify_parts().await?;
        target.write_object(INDEX_NAME, origin.index.bytes.clone()).await
    }
}

fn get_lowest_anchor(settlement: &Settlement) -> Height {
    settlement.parameters().get_lowest_anchor_height(settlement.header())
}

/// Returns the height of the origin whose untrusted index is `bytes`. A fuzzer calls it.
pub fn verify_origin_index(light_client: &LightClient, bytes: &[u8]) -> Result<Height, SegmentError> {
    Ok(verify_index(light_client, Bytes::copy_from_slice(bytes))?.settlement.head().height)
}

fn verify_index(light_client: &LightClient, bytes: Bytes) -> Result<VerifiedIndex, SegmentError> {
    let frame =
        bytes.strip_prefix(&[FORMAT_VERSION]).ok_or_else(|| describe_malformed("unsupported format version"))?;
    let OriginIndex { finality, settlement, history, headers, snapshots } = decompress_value(frame, MAX_BASE_BYTES)?;
    let child = light_client.verify_finality(&finality)?;
    let height = child.block().height.saturating_sub(1);
    if child.header().decode_added_fields().settlement_hash != Some(hash_settlement_snapshot(&settlement)) {
        return Err(VerificationError::WrongSettlement { height }.into());
    }
    let settlement = Settlement::decode_snapshot(&settlement).map_err(describe_malformed)?;
    verify_cited_headers(light_client.parameters(), &headers, settlement.head(), get_lowest_anchor(&settlement), None)?;
    light_client.verify_history(&history)?;
    if history.history.floor_height > height || snapshots.len() != usize::from(settlement.header().chain_count) {
        return Err(describe_malformed(format!("the snapshots are not those of height {height}")));
    }
    let verify_snapshot = |(chain, snapshot): (ChainIndex, Option<(Bytes, SnapshotProof)>)| {
        let expected = find_snapshot(&history.history, chain, height).filter(|id| id.block_number > 0);
        let verify =
            |(manifest, proof): (Bytes, _)| ProvedManifest::verify(light_client, Manifest::decode(&manifest)?, proof);
        let manifest = snapshot.map(verify).transpose().map_err(describe_malformed)?.map(|proved| proved.manifest);
        let is_certified =
            manifest.as_ref().map(|manifest| manifest.manifest().compute_hash()) == expected.map(|id| id.manifest_hash);
        is_certified
            .then_some(manifest)
            .ok_or_else(|| describe_malformed(format!("wrong snapshot of chain index {chain}")))
    };
    let snapshots = (0..).map(ChainIndex).zip(snapshots).map(verify_snapshot).collect::<Result<_, _>>()?;
    let is_abandoned = |&(chain, _): &_| {
        let table = &history.history;
        find_snapshot(table, chain, height).is_none() && table.get_origin_number(chain) > 0
    };
    let abandoned_chains = settlement.registry().iter_chains().filter(is_abandoned).map(|(_, spec)| spec.id).collect();
    Ok(VerifiedIndex { bytes, settlement, headers, snapshots, abandoned_chains })
}
