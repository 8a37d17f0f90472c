//! Authenticated calls, notifications and subscriptions between nodes.
//!
//! A node dials a peer on first use and multiplexes everything over that one encrypted connection. Requests of one
//! method reach the peer's handler in the order in which they were made. Different methods are interleaved in small
//! chunks, so a bulk transfer does not delay a vote, and they have no order relative to each other.
//!
//! Nothing is retried here. When a connection fails, its calls and subscriptions end with
//! [`NetworkError::Disconnected`] and its queued notifications are lost; the next use dials again, at a bounded rate.
//! So a caller recovers by repeating its call, or by subscribing again from its cursor.

mod budget;
mod client;
mod dial_failures;
mod distances;
mod frame;
mod handshake;
mod hedging;
mod interceptor;
mod outbox;
mod peer_permits;
mod progress;
mod routing;
mod server;
mod transport;

use std::any::{Any, TypeId};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::{Arc, Weak};

use bytes::Bytes;
pub use client::Subscription;
pub use frame::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
pub use hedging::Hedge;
pub use interceptor::Direction;
use interlane_primitives::{Genesis, NetworkId, NodeId, NodeKey, codec};
use interlane_runtime::{Runtime, TimedOut};
use interlane_wire::{Payload, RequestError};
use parking_lot::{Mutex, RwLock};
pub use peer_permits::PeerPermits;
use rand::Rng;
pub use server::Publisher;

/// Why a call or a subscription ended without a response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetworkError {
    /// The peer's handler refused the request.
    #[error(transparent)]
    Refused(#[from] RequestError),
    /// The peer may or may not have handled the request.
    #[error(transparent)]
    TimedOut(#[from] TimedOut),
    /// The connection could not be established, or it failed. The peer may or may not have handled the request.
    #[error("no connection to {peer}: {cause}")]
    Disconnected { peer: NodeId, cause: String },
    /// The request was not sent, because earlier requests of its method are still queued.
    #[error("the send queue of {method} to {peer} is full")]
    QueueFull { peer: NodeId, method: &'static str },
    /// The request was not sent.
    #[error("{method} has {length} bytes, the maximum is {MAX_REQUEST_BYTES}")]
    TooLarge { method: &'static str, length: usize },
    /// The peer sent bytes that do not decode.
    #[error("malformed response from {peer}: {cause}")]
    Malformed { peer: NodeId, cause: String },
    /// The peer's subscription handler returned `Ok`.
    #[error("the peer ended the subscription")]
    Ended,
}

/// A value that is encoded once and then sent to many peers.
pub struct Encoded<T> {
    bytes: Bytes,
    marker: PhantomData<fn() -> T>,
}

impl<T: Payload> Encoded<T> {
    /// Encodes `value`.
    pub fn new(value: &T) -> Self {
        Self { bytes: codec::encode(value).into(), marker: PhantomData }
    }
}

impl<T> Clone for Encoded<T> {
    fn clone(&self) -> Self {
        Self { bytes: self.bytes.clone(), marker: PhantomData }
    }
}

struct Inner {
    identity: handshake::Identity,
    addresses: RwLock<BTreeMap<NodeId, String>>,
    /// The `change_count` of the newest registry that `addresses` reflect.
    change_count: Mutex<u64>,
    /// See [`Network::set_upstream`].
    upstream: RwLock<Option<NodeId>>,
    connections: client::Connections,
    dial_failures: Arc<dial_failures::DialFailures>,
    distances: distances::Distances,
    chunk_counts: Arc<progress::ChunkCounts>,
    latencies: hedging::Latencies,
    handlers: server::Handlers,
    interceptors: interceptor::Interceptors,
    /// See [`Network::get_or_create_service`].
    services: Mutex<BTreeMap<TypeId, Weak<dyn Any + Send + Sync>>>,
}

/// One process's endpoint: its identity, its peers' addresses, its connections and its handlers. Clones share them.
#[derive(Clone)]
pub struct Network(Arc<Inner>);

impl Network {
    /// Creates an endpoint that knows no addresses. It accepts connections only after [`Network::listen`].
    pub fn new(runtime: &Runtime, network_id: NetworkId, key: NodeKey) -> Self {
        Self(Arc::new(Inner {
            identity: handshake::Identity { runtime: runtime.clone(), network_id, key },
            addresses: RwLock::default(),
            change_count: Mutex::default(),
            upstream: RwLock::default(),
            connections: client::Connections::default(),
            dial_failures: Arc::default(),
            distances: distances::Distances::default(),
            chunk_counts: Arc::default(),
            latencies: hedging::Latencies::default(),
            handlers: server::Handlers::default(),
            interceptors: interceptor::Interceptors::default(),
            services: Mutex::default(),
        }))
    }

    /// Creates an endpoint that knows the addresses in `genesis`. Without `key` it uses an ephemeral one.
    pub fn from_genesis(runtime: &Runtime, genesis: &Genesis, key: Option<NodeKey>) -> Self {
        let key = key.unwrap_or_else(|| NodeKey::from_secret(runtime.create_rng().random()));
        let network = Self::new(runtime, genesis.compute_network_id(), key);
        network.set_addresses(&genesis.registry.addresses);
        *network.0.change_count.lock() = genesis.registry.change_count;
        network
    }

    /// Returns the runtime that the endpoint's tasks run on.
    pub fn runtime(&self) -> &Runtime {
        &self.0.identity.runtime
    }

    /// Returns the key that peers see.
    pub fn key(&self) -> &NodeKey {
        &self.0.identity.key
    }

    /// Returns the public key that peers see.
    pub fn node_id(&self) -> NodeId {
        self.key().id()
    }

    /// Returns the id of the network. Endpoints of different networks do not connect.
    pub fn network_id(&self) -> NetworkId {
        self.0.identity.network_id
    }

    /// Returns the one `T` that this endpoint's users share. `create` makes it if none of them holds one.
    pub fn get_or_create_service<T: Any + Send + Sync>(&self, create: impl FnOnce() -> Arc<T>) -> Arc<T> {
        let mut services = self.0.services.lock();
        let existing = services.get(&TypeId::of::<T>()).and_then(|service| service.upgrade()?.downcast().ok());
        existing.unwrap_or_else(|| {
            let service = create();
            services.insert(TypeId::of::<T>(), Arc::<T>::downgrade(&service));
            service
        })
    }

    /// Sets the `host:port` of `peer`. A change closes the connection to its old address.
    pub fn set_address(&self, peer: NodeId, address: &str) {
        let previous = self.0.addresses.write().insert(peer, address.to_owned());
        if previous.is_some_and(|previous| previous != address) {
            self.disconnect(peer);
        }
    }

    /// Calls [`Network::set_address`] for each entry, such as those of a registry.
    pub fn set_addresses<'a>(&self, addresses: impl IntoIterator<Item = (&'a NodeId, &'a String)>) {
        addresses.into_iter().for_each(|(peer, address)| self.set_address(*peer, address));
    }

    /// Sets the `addresses` of the finalized registry with `change_count`, unless the endpoint has those of a later one.
    pub fn learn_addresses(&self, change_count: u64, addresses: &BTreeMap<NodeId, String>) {
        let mut known_count = self.0.change_count.lock();
        if *known_count < change_count {
            *known_count = change_count;
            self.set_addresses(addresses);
        }
    }

    /// Returns the `change_count` of the newest registry whose addresses the endpoint has.
    pub fn get_change_count(&self) -> u64 {
        *self.0.change_count.lock()
    }

    /// Returns every known `host:port`.
    pub fn get_addresses(&self) -> BTreeMap<NodeId, String> {
        self.0.addresses.read().clone()
    }

    /// Returns whether `peer` has a known address. Anyone can create any number of other keys.
    pub fn is_registered(&self, peer: NodeId) -> bool {
        self.0.addresses.read().contains_key(&peer)
    }
}

impl std::fmt::Debug for Network {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Network").field("node_id", &self.node_id()).finish_non_exhaustive()
    }
}
