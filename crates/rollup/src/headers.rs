//! The finalized base headers that anchors and delivery proofs refer to.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_follower::{BaseClient, FetchError};
use interlane_primitives::{BlockRef, Hash, Hashable, Header, Height, Registry};
use tokio::sync::watch;

/// A window of finalized headers, which one feed extends upwards and which extends itself downwards on demand.
pub(crate) struct FinalizedHeaders {
    client: BaseClient,
    headers: watch::Sender<BTreeMap<Height, (Hash, Arc<Header>)>>,
}

impl FinalizedHeaders {
    pub fn new(client: BaseClient) -> Self {
        Self { client, headers: watch::Sender::default() }
    }

    pub fn get_header(&self, height: Height) -> Option<(Hash, Arc<Header>)> {
        self.headers.borrow().get(&height).cloned()
    }

    pub fn get_newest_height(&self) -> Height {
        self.headers.borrow().last_key_value().map_or(0, |(&height, _)| height)
    }

    /// Adds a feed's newest finalized header, and drops those that no input of the feed's window can refer to.
    pub fn insert(&self, hash: Hash, header: &Header) {
        let parameters = self.client.light_client().parameters();
        let retained_count = crate::inputs::get_window_length(parameters)
            + parameters.max_unfinalized_blocks
            + parameters.max_anchor_lag
            + parameters.proof_window;
        self.headers.send_modify(|headers| {
            headers.insert(header.height, (hash, Arc::new(header.clone())));
            while headers.first_key_value().is_some_and(|(&height, _)| height + retained_count < header.height) {
                headers.pop_first();
            }
        });
    }

    /// Waits until `height` is finalized, and fetches its header if the feed started above it.
    pub async fn load_header(&self, height: Height) -> Result<(), FetchError> {
        let mut known = BlockRef::default();
        let find_known = |headers: &BTreeMap<Height, (Hash, _)>| {
            let found = headers.range(height..).next();
            found.inspect(|&(&height, &(hash, _))| known = BlockRef { height, hash }).is_some()
        };
        drop(self.headers.subscribe().wait_for(find_known).await);
        if known.height > height {
            let fetched = self.client.fetch_headers(known, known.height - height + 1).await?;
            let entries = fetched.into_iter().map(|header| (header.height, (header.compute_hash(), Arc::new(header))));
            self.headers.send_modify(|headers| headers.extend(entries));
        }
        Ok(())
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
