//! Hooks that alter or drop messages. Fault tests wrap an honest service in them; nodes install none.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use interlane_primitives::{NodeId, codec};
use interlane_wire::{Method, Payload};
use parking_lot::RwLock;

use crate::Network;

/// Selects the messages that an interceptor sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    /// Messages that this endpoint receives.
    Incoming,
    /// Messages that this endpoint sends.
    Outgoing,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target {
    Request(Direction, u16),
    Response(Direction, u16),
}

type Interceptor = Arc<dyn Fn(NodeId, Bytes) -> Option<Bytes> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Interceptors(RwLock<BTreeMap<Target, Vec<Interceptor>>>);

impl Interceptors {
    fn add<T: Payload>(&self, target: Target, interceptor: impl Fn(NodeId, T) -> Option<T> + Send + Sync + 'static) {
        self.0.write().entry(target).or_default().push(Arc::new(move |peer, payload| match codec::decode(&payload) {
            Ok(value) => interceptor(peer, value).map(|value| codec::encode(&value).into()),
            Err(_) => Some(payload),
        }));
    }

    pub fn apply(&self, target: Target, peer: NodeId, payload: Bytes) -> Option<Bytes> {
        let interceptors = self.0.read().get(&target).cloned().unwrap_or_default();
        interceptors.iter().try_fold(payload, |payload, interceptor| interceptor(peer, payload))
    }
}

impl Network {
    /// Passes each request of `M` through `interceptor`, with the peer's id, after any earlier interceptors. `None`
    /// drops the request, so that a call times out. An interceptor may itself use the network.
    pub fn intercept_requests<M: Method>(
        &self,
        direction: Direction,
        interceptor: impl Fn(NodeId, M) -> Option<M> + Send + Sync + 'static,
    ) {
        self.0.interceptors.add(Target::Request(direction, M::ID), interceptor);
    }

    /// Like [`Network::intercept_requests`], for the responses and subscription items of `M`.
    pub fn intercept_responses<M: Method>(
        &self,
        direction: Direction,
        interceptor: impl Fn(NodeId, M::Response) -> Option<M::Response> + Send + Sync + 'static,
    ) {
        self.0.interceptors.add(Target::Response(direction, M::ID), interceptor);
    }
}
