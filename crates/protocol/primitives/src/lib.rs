//! Identifiers, messages, slots, commitments and their encodings.
//!
//! Every type here is plain data with one canonical borsh encoding. The rules that judge the data are in the
//! `channel`, `settlement` and `execution` crates.

mod address;
mod batch;
mod block;
pub mod codec;
mod commitment;
mod delivery;
pub mod extension;
mod features;
mod fees;
mod genesis;
mod hash;
mod history;
mod identifiers;
mod input;
mod issuer;
mod keys;
pub mod limits;
mod log_certificate;
mod membership;
mod message;
mod prefetch;
mod registry;
mod release;
mod rules;
mod slot;
mod validator_epoch;
pub mod varint;

pub use address::*;
pub use alloy_primitives::Address;
pub use batch::*;
pub use block::*;
pub use bytes::Bytes;
pub use commitment::*;
pub use delivery::*;
pub use features::Feature;
pub use fees::*;
pub use genesis::*;
pub use hash::*;
pub use history::*;
pub use identifiers::*;
pub use input::*;
pub use issuer::*;
pub use keys::*;
pub use log_certificate::*;
pub use membership::*;
pub use message::*;
pub use prefetch::prefetch_memory;
pub use registry::*;
pub use release::*;
pub use rules::*;
pub use slot::*;
pub use validator_epoch::*;
