//! Requests and subscriptions that nodes exchange, in one module for each role that answers them.
//!
//! Method ids are grouped by role: 1xx base validators, 2xx storage nodes, 3xx sequencers, 4xx rollup nodes,
//! 5xx read replicas, 6xx any node with snapshots, 7xx the transport, 9xx every role.

pub mod base;
pub mod compression;
pub mod health;
pub mod log;
pub mod replica;
pub mod rollup;
pub mod sequencer;
pub mod snapshot;
pub mod storage;
mod undecoded;

use borsh::{BorshDeserialize, BorshSerialize};
pub use undecoded::Undecoded;

/// Version of the formats in this crate. Peers with different versions do not connect.
pub const WIRE_VERSION: u8 = 3;

/// A value that can be sent to a peer.
pub trait Payload: BorshSerialize + BorshDeserialize + Send + Sync + 'static {}

impl<T: BorshSerialize + BorshDeserialize + Send + Sync + 'static> Payload for T {}

/// A request. A call has one response, a subscription has a stream of them, and a notification has none.
pub trait Method: Payload {
    const ID: u16;
    const NAME: &'static str;
    /// The maximum length of a response that is a list. It is checked before decoding, because an element that is one
    /// encoded byte can take 32 bytes of memory.
    const MAX_RESPONSE_ELEMENTS: Option<usize> = None;
    type Response: Payload;
}

/// Call, which every listener answers at once.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Ping;

crate::define_methods! {
    700: Ping => (),
}

/// Why a peer refused a request or ended a subscription.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum RequestError {
    /// The request will never succeed.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// The peer is overloaded or has not caught up. Retry later, or elsewhere.
    #[error("temporarily unavailable: {0}")]
    Unavailable(String),
    /// The peer does not have the data, or does not serve the chain.
    #[error("not found: {0}")]
    NotFound(String),
    /// The data is older than the peer's retention. Start from a snapshot.
    #[error("pruned: {0}")]
    Pruned(String),
}

/// Implements [`Method`]: `define_methods! { 100: Request => Response, }`.
///
/// `Vec<Element>; max_elements = 8` as the response also sets [`Method::MAX_RESPONSE_ELEMENTS`].
#[macro_export]
macro_rules! define_methods {
    ($($id:literal: $request:ty => $response:ty $(; max_elements = $max_elements:expr)?,)*) => {$(
        impl $crate::Method for $request {
            const ID: u16 = $id;
            const NAME: &'static str = stringify!($request);
            $(const MAX_RESPONSE_ELEMENTS: Option<usize> = Some($max_elements);)?
            type Response = $response;
        }
    )*};
}
