//! The stored states of a rollup node's chains. A method blocks on the disk unless it says otherwise.
//!
//! | Part of a state | Where it is |
//! |---|---|
//! | Keys and values, including those of the genesis | The state store, in `state/` |
//! | The head and the channels | Records of the state store, committed atomically with the keys |
//! | Contract code | The key-value store, written before the commit that refers to it |
//!
//! The caller syncs a chain's history before it commits a state. A crash therefore leaves each state at a finalized block
//! that the history reaches. `journal/decisions/state-in-nodes.md` has the alternatives.

mod chain;
mod code;
mod damage;
mod error;
mod head;
mod migration;
mod node;
mod transfer;

pub use chain::{AllocationLoader, ChainStore};
pub use error::StorageError;
pub use head::{FinalizedBlock, StoredHead};
pub use node::{ChainCheckpoint, NodeStore, STATE_DIRECTORY};
