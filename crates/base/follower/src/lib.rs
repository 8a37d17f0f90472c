//! Verified access to the base layer, for everyone who is not a validator.
//!
//! [`LightClient`] and [`BaseView`] check data from the genesis alone and perform no I/O. [`BaseClient`] and
//! [`BaseFeed`] fetch that data, and move on from any validator that is silent or fails a check.

mod client;
mod consumed_counts;
mod discovery;
mod error;
mod feed;
mod history;
mod newest_finalization;
mod next_proposers;
mod source_selection;
mod update_queue;
mod watch;

pub use client::BaseClient;
pub use consumed_counts::{fetch_consumed_counts, refresh_stale_queues, verify_channel_proofs};
pub use error::{FeedError, FetchError};
pub use feed::BaseFeed;
pub use history::InputReader;
pub use interlane_light_client::{
    BaseBlock, BaseEvent, BaseView, FinalizedHeader, FinalizedState, LightClient, VerificationError,
};
pub use watch::ViewWatch;
