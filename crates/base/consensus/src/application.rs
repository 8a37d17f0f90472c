//! What the log asks of the state machine that it replicates.

use std::sync::Arc;

use commonware_consensus::Handoff;
use commonware_consensus::marshal::ancestry;
use commonware_consensus::simplex::types;
use commonware_cryptography::sha256::Digest;
use commonware_cryptography::{Digested, ed25519};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use interlane_primitives::Block;
use interlane_runtime::Instant;

use crate::adapter::Context;
use crate::boundaries::TentativeEnd;
use crate::certificate::Scheme;
use crate::entry::Entry;

/// A block, then each earlier entry of its branch of the log. The first few need not be committed, and may never be.
pub type Ancestry = BoxStream<'static, Arc<Block>>;

/// Builds and judges entries. The log drops either future when the view ends.
///
/// An entry whose header names the next validator epoch is the last that the current validators commit.
pub trait Application: Send + Sync + 'static {
    /// Returns the entry that follows the first block of `ancestry`, once its time has come. `None` ends the view.
    fn propose(&self, ancestry: Ancestry) -> BoxFuture<'_, Option<Arc<Block>>>;

    /// Returns whether to vote for the first block of `ancestry`. The log has checked its `log_index`,
    /// `log_parent_hash` and `body_hash`. A block that a quorum accepts is committed whatever this returns.
    fn verify(&self, ancestry: Ancestry) -> BoxFuture<'_, bool>;
}

#[derive(Clone)]
pub(crate) struct ApplicationAdapter {
    pub application: Arc<dyn Application>,
    /// Until then the node ends its own views. Some peers may still skip them, and a split vote ends only by timeout.
    pub first_proposal_at: Instant,
    pub end: TentativeEnd,
}

fn convert_ancestry(ancestry: impl ancestry::Ancestry<Entry>) -> Ancestry {
    ancestry.map(|entry| entry.inner().block.clone()).boxed()
}

impl commonware_consensus::Application<Context> for ApplicationAdapter {
    type SigningScheme = Scheme;
    type Context = types::Context<Digest, ed25519::PublicKey>;
    type Block = Entry;
    type Input = ();

    async fn propose(
        &mut self,
        (context, _): (Context, Self::Context),
        ancestry: impl ancestry::Ancestry<Entry>,
        (): (),
    ) -> Option<Digested<Entry>> {
        let mut ancestry = convert_ancestry(ancestry);
        let parent = ancestry.next().await?;
        self.end.observe_header(&parent.header);
        if self.end.is_last_entry(&parent.header) || context.runtime().now() < self.first_proposal_at {
            return None;
        }
        let block = self.application.propose(stream::iter([parent]).chain(ancestry).boxed()).await?;
        self.end.observe_header(&block.header);
        Some(Entry::from_block(block))
    }

    /// Proposes on a parent that this node has voted for, without waiting for its certificate. That halves the shortest
    /// block interval, from a round trip to one way (journal/decisions/log-leader-schedule.md).
    async fn prepare(
        &mut self,
        context: (Context, Self::Context),
        ancestry: impl ancestry::Ancestry<Entry>,
        (): (),
    ) -> Handoff<Digested<Entry>> {
        self.propose(context, ancestry, ()).await.map_or(Handoff::Wait, Handoff::Vote)
    }

    async fn verify(&mut self, _context: (Context, Self::Context), ancestry: impl ancestry::Ancestry<Entry>) -> bool {
        let mut ancestry = convert_ancestry(ancestry);
        let (Some(block), Some(parent)) = (ancestry.next().await, ancestry.next().await) else { return false };
        if self.end.is_last_entry(&parent.header) {
            self.end.observe_header(&parent.header);
            return false;
        }
        let is_valid = self.application.verify(stream::iter([block.clone(), parent]).chain(ancestry).boxed()).await;
        if is_valid {
            self.end.observe_header(&block.header);
        }
        is_valid
    }
}
