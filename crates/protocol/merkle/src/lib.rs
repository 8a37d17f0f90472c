//! The authenticated data structures of the protocol.
//!
//! | Structure | Commits to |
//! |---|---|
//! | [`IndexTree`] | the chains under a base header, and the channels under an outbox root |
//! | [`MountainRange`] | one append-only queue of messages or returns |
//! | [`compute_list_root`] | a fixed list, such as a block's receipts |
//! | [`StateTrie`] | a chain's accounts and storage |
//!
//! Every empty structure has the zero root. That is not the hash of any known input, so no inclusion proof reaches it.

mod error;
mod index_tree;
mod list;
mod mountain_range;
mod node_hash;
mod scattered_leaves;
mod state_trie;

pub use error::*;
pub use index_tree::*;
pub use list::*;
pub use mountain_range::*;
pub use scattered_leaves::*;
pub use state_trie::*;
