//! Serves the snapshots of the hosted chains.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use interlane_primitives::{Bytes, NodeId};
use interlane_snapshot::{SnapshotError, SnapshotProvider, serve_snapshots};
use interlane_wire::RequestError;
use interlane_wire::snapshot::{GetManifest, GetSnapshotPart, ManifestResponse, ManifestSelector};

use crate::node::Node;

struct Exporter(Arc<Node>);

pub(super) fn register_handlers(node: &Arc<Node>) {
    serve_snapshots(&node.context.network, Arc::new(Exporter(node.clone())));
}

impl Exporter {
    /// An export keeps files on disk, so only registered nodes get one. A replica serves anyone, as one peer.
    fn identify_peer(&self, peer: NodeId) -> Result<NodeId, RequestError> {
        match &self.0.context {
            context if context.is_replica() => Ok(context.network.node_id()),
            context if context.base.get_head().registry.addresses.contains_key(&peer) => Ok(peer),
            _ => Err(RequestError::Invalid(format!("node {peer} is not in the registry"))),
        }
    }
}

impl SnapshotProvider for Exporter {
    fn is_live(&self) -> bool {
        true
    }

    fn get_manifest(
        &self,
        peer: NodeId,
        GetManifest { chain, selector }: GetManifest,
    ) -> BoxFuture<'_, Result<ManifestResponse, RequestError>> {
        let open_export = async move {
            let (peer, snapshots) =
                (self.identify_peer(peer)?, self.0.require_chain(chain)?.services().snapshots.clone());
            match selector {
                ManifestSelector::NewestAbove(number) => snapshots.open_newest(peer, number).await,
                ManifestSelector::Block(number) => snapshots.open_block(peer, number).await,
                ManifestSelector::Hash(_) => {
                    Err(RequestError::NotFound("only storage nodes have certified snapshots".into()))
                }
            }
        };
        open_export.boxed()
    }

    fn read_part(
        &self,
        peer: NodeId,
        &GetSnapshotPart { chain, block_number, ref part }: &GetSnapshotPart,
    ) -> Result<Bytes, SnapshotError> {
        let (peer, handle) = (self.identify_peer(peer)?, self.0.require_chain(chain)?);
        let export = handle.services().snapshots.renew_lease(peer, block_number);
        export
            .ok_or_else(|| RequestError::NotFound(format!("block {block_number} of chain {chain} is not exported")))?
            .read_part(part)
    }
}
