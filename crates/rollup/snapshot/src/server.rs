//! Answers `wire::snapshot` for all roles of a process. A validator both stores snapshots and executes the ledger.

use std::sync::Arc;

use futures::future::BoxFuture;
use interlane_network::{Network, PeerPermits};
use interlane_primitives::{Bytes, NodeId};
use interlane_wire::RequestError;
use interlane_wire::snapshot::{GetManifest, GetSnapshotPart, ManifestResponse};
use parking_lot::RwLock;

use crate::SnapshotError;

/// Parts that are read at one time. Each takes a core and up to 70 MB.
const MAX_READ_COUNT: usize = 4;

/// A role that holds snapshots.
pub trait SnapshotProvider: Send + Sync + 'static {
    /// Returns whether the snapshots are those of a running chain. Such a provider is asked first.
    fn is_live(&self) -> bool;

    fn get_manifest(&self, peer: NodeId, request: GetManifest)
    -> BoxFuture<'_, Result<ManifestResponse, RequestError>>;

    /// It may block on the disk.
    fn read_part(&self, peer: NodeId, request: &GetSnapshotPart) -> Result<Bytes, SnapshotError>;
}

struct Server {
    network: Network,
    providers: RwLock<Vec<Arc<dyn SnapshotProvider>>>,
    permits: PeerPermits,
}

/// Adds `provider` to those that answer on `network`.
pub fn serve_snapshots(network: &Network, provider: Arc<dyn SnapshotProvider>) {
    let permits = PeerPermits::new(MAX_READ_COUNT, MAX_READ_COUNT);
    let server = network
        .get_or_create_service(|| Arc::new(Server { network: network.clone(), providers: RwLock::default(), permits }));
    let mut providers = server.providers.write();
    if providers.is_empty() {
        let shared = server.clone();
        network.serve_calls(move |peer, request| shared.clone().get_manifest(peer, request));
        let shared = server.clone();
        network.serve_calls(move |peer, request| shared.clone().read_part(peer, request));
    }
    providers.push(provider);
    providers.sort_by_key(|provider| !provider.is_live());
}

impl Server {
    async fn get_manifest(
        self: Arc<Self>,
        peer: NodeId,
        request: GetManifest,
    ) -> Result<ManifestResponse, RequestError> {
        let (providers, mut result) =
            (self.providers.read().clone(), Err(RequestError::NotFound("no snapshots".into())));
        for provider in providers {
            if result.is_err() {
                result = provider.get_manifest(peer, request.clone()).await;
            }
        }
        result
    }

    async fn read_part(self: Arc<Self>, peer: NodeId, request: GetSnapshotPart) -> Result<Bytes, RequestError> {
        let (_permit, providers) =
            (self.permits.acquire_permit(&self.network, peer).await, self.providers.read().clone());
        let read_part = move || {
            let first_result = providers[0].read_part(peer, &request);
            providers[1..]
                .iter()
                .fold(first_result, |result, other| result.or_else(|_| other.read_part(peer, &request)))
        };
        let part = self.network.runtime().run_blocking(read_part).await?;
        metrics::counter!("interlane_snapshot_sent_bytes_total").increment(part.len() as u64);
        Ok(part)
    }
}
