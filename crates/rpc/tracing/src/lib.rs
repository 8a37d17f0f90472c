//! Traces and simulations in the forms of the JSON-RPC methods (`journal/decisions/tracing.md`).
//!
//! Every function blocks its thread, and ends soon after the deadline of its [`Limits`].

mod access_list;
mod blocks;
mod geth;
mod hops;
mod limits;
mod overrides;
mod parameters;

use interlane_execution::{CallError, ReplayError};

pub use self::access_list::create_access_list;
pub use self::blocks::{BlockSimulation, simulate_blocks};
pub use self::geth::GethTracer;
pub use self::hops::{RouteEntry, describe_receipt, simulate_entry, simulate_transaction, trace_hop};
pub use self::limits::Limits;
pub use self::overrides::convert_overrides;
pub use self::parameters::*;

pub type Result<T> = std::result::Result<T, TraceError>;

#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error("{0}")]
    InvalidParameters(String),
    #[error("execution timeout: the trace or simulation exceeds {0:?}")]
    Timeout(std::time::Duration),
    #[error(
        "the trace exceeds {0} bytes; use callTracer, a step limit, or disableStack and disableStorage, or trace one transaction"
    )]
    TooLarge(usize),
    /// A failure for which the specification of `eth_simulateV1` has a code.
    #[error("{message}")]
    Simulation { code: i32, message: String },
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Replay(#[from] ReplayError),
}
