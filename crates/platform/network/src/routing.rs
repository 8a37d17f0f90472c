//! Sends every request to one upstream peer in place of its addressee. Read replicas follow each other this way.

use interlane_primitives::NodeId;

use crate::Network;

impl Network {
    /// Sends all later requests to `upstream`, and ends those that a different upstream has open.
    ///
    /// No answer is then authenticated as its addressee's, so every caller must verify what it receives.
    pub fn set_upstream(&self, upstream: NodeId) {
        let previous = self.0.upstream.write().replace(upstream);
        if let Some(previous) = previous.filter(|&previous| previous != upstream) {
            self.disconnect(previous);
        }
    }

    /// Returns whether [`Self::set_upstream`] has been called.
    pub fn has_upstream(&self) -> bool {
        self.0.upstream.read().is_some()
    }

    /// Returns those of `peers` that reach different endpoints: all of them, or with an upstream only the first.
    ///
    /// A replica that passes a request on must use it, or each level of replicas would multiply the failed attempts.
    pub fn list_distinct_routes(&self, peers: &[NodeId]) -> Vec<NodeId> {
        peers.iter().copied().take(if self.has_upstream() { 1 } else { usize::MAX }).collect()
    }

    /// Returns the endpoint that receives the requests for `peer`.
    pub(crate) fn get_route(&self, peer: NodeId) -> NodeId {
        self.0.upstream.read().unwrap_or(peer)
    }
}
