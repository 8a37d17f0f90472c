//! The JSON that nodes and clients exchange: `network.json` and the `interlane_` RPC namespace.
//!
//! Counts, ids and times are JSON numbers, amounts are decimal strings, and proofs are hexadecimal borsh.

mod encoded;
mod error;
mod message;
mod methods;
mod network;
mod outcome;
mod payment;
mod proof;
mod route;
mod status;
mod transaction;

pub use encoded::Encoded;
pub use error::ErrorCode;
pub use message::*;
pub use methods::{InterlaneApiClient, InterlaneApiServer};
pub use network::*;
pub use outcome::*;
pub use payment::*;
pub use proof::*;
pub use route::*;
pub use status::*;
pub use transaction::*;
