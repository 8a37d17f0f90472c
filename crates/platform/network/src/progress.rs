//! Tells a transfer that is slow from one that has stopped, so that no timeout depends on a message's size.

use std::{collections::BTreeMap, pin::pin, time::Duration};

use interlane_primitives::NodeId;
use interlane_wire::Method;
use parking_lot::Mutex;

use crate::{Network, NetworkError};

/// A peer cannot extend a call beyond this multiple of its idle timeout by sending chunks that never complete it.
const MAX_IDLE_TIMEOUT_COUNT: u32 = 20;

/// The full chunks received, by peer and method. It has only the keys that [`Network::get_chunk_count`] was asked for.
#[derive(Default)]
pub(crate) struct ChunkCounts(Mutex<BTreeMap<(NodeId, u16), u64>>);

impl ChunkCounts {
    pub fn record_chunk(&self, peer: NodeId, method: u16) {
        self.0.lock().entry((peer, method)).and_modify(|count| *count += 1);
    }
}

impl Network {
    /// Returns a count that rises with each 64 KiB of a large request or response of `M` that arrives from `peer`.
    pub fn get_chunk_count<M: Method>(&self, peer: NodeId) -> u64 {
        *self.0.chunk_counts.0.lock().entry((self.get_route(peer), M::ID)).or_default()
    }

    /// Like [`Network::call`], but goes on waiting while a large response of `M` is arriving from `peer`.
    pub async fn call_with_idle_timeout<M: Method>(
        &self,
        peer: NodeId,
        request: &M,
        idle_timeout: Duration,
    ) -> Result<M::Response, NetworkError> {
        let mut call = pin!(self.call(peer, request, idle_timeout * MAX_IDLE_TIMEOUT_COUNT));
        loop {
            let chunk_count = self.get_chunk_count::<M>(peer);
            match self.runtime().timeout(idle_timeout, &mut call).await {
                Err(_) if self.get_chunk_count::<M>(peer) > chunk_count => {}
                result => return result?,
            }
        }
    }
}
