//! The finalized base headers that anchors and delivery proofs refer to.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_follower::{BaseClient, FetchError};
use interlane_primitives::{BlockRef, Hash, Hashable, Header, Height, Registry};
use parking_lot::RwLock;
use tokio::sync::Notify;

use crate::timing::wait_until;

/// A window of finalized headers, which one feed extends upwards and which extends itself downwards on demand.
pub(crate) struct FinalizedHeaders {
    client: BaseClient,
    headers: RwLock<BTreeMap<Height, (Hash, Arc<Header>)>>,
    inserted: Notify,
}

impl FinalizedHeaders {
    pub fn new(client: BaseClient) -> Self {
        Self { client, headers: RwLock::default(), inserted: Notify::new() }
    }

    pub fn get_header(&self, height: Height) -> Option<(Hash, Arc<Header>)> {
        self.headers.read().get(&height).cloned()
    }

    pub fn get_newest_height(&self) -> Height {
        self.headers.read().last_key_value().map_or(0, |(&height, _)| height)
    }

    /// Adds a feed's newest finalized header, and drops those that no input of the feed's window can refer to.
    pub fn insert(&self, hash: Hash, header: &Header) {
        let parameters = self.client.light_client().parameters().get_effective(header);
        let retained_count = crate::inputs::get_window_length(&parameters)
            + parameters.max_unfinalized_blocks
            + parameters.max_anchor_lag
            + parameters.proof_window;
        let mut headers = self.headers.write();
        headers.insert(header.height, (hash, Arc::new(header.clone())));
        while headers.first_key_value().is_some_and(|(&height, _)| height + retained_count < header.height) {
            headers.pop_first();
        }
        self.inserted.notify_waiters();
    }

    /// Waits until `height` is finalized, and fetches its header if the feed started above it.
    pub async fn load_header(&self, height: Height) -> Result<(), FetchError> {
        let find_known =
            || self.headers.read().range(height..).next().map(|(&height, &(hash, _))| BlockRef { height, hash });
        let known = wait_until(&self.inserted, find_known).await;
        if known.height > height { self.load_ancestors(known, height).await } else { Ok(()) }
    }

    /// Like [`Self::load_header`], for a finalized input with `anchor`. That input can be far below the window.
    pub async fn load_cited_header(&self, height: Height, anchor: BlockRef) -> Result<(), FetchError> {
        match (height..self.get_newest_height()).contains(&anchor.height) {
            true => self.load_ancestors(anchor, height).await,
            false => self.load_header(height).await,
        }
    }

    async fn load_ancestors(&self, trusted: BlockRef, first_height: Height) -> Result<(), FetchError> {
        let fetched = self.client.fetch_headers(trusted, trusted.height - first_height + 1).await?;
        self.insert_older(fetched);
        Ok(())
    }

    /// Adds those of the finalized `headers` that are not above the newest one.
    pub fn insert_older(&self, mut headers: Vec<Header>) {
        let newest_height = self.get_newest_height();
        headers.retain(|header| header.height <= newest_height);
        let entries = headers.into_iter().map(|header| (header.height, (header.compute_hash(), Arc::new(header))));
        self.headers.write().extend(entries);
    }
}

/// What execution reads of the base layer.
pub(crate) struct ExecutionView {
    pub headers: Arc<FinalizedHeaders>,
    pub registry: Arc<Registry>,
}

impl interlane_execution::BaseView for ExecutionView {
    fn get_finalized_header(&self, height: Height) -> Option<(Hash, Arc<Header>)> {
        self.headers.get_header(height)
    }

    fn get_registry(&self) -> &Registry {
        &self.registry
    }

    fn get_proof_window(&self) -> u64 {
        self.headers.client.light_client().parameters().proof_window
    }
}
