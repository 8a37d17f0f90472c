//! Verified access to the base layer, for everyone who is not a validator.
//!
//! [`LightClient`] and [`BaseView`] check data from the genesis alone and perform no I/O. [`BaseClient`] and
//! [`BaseFeed`] fetch that data, and move on from any validator that is silent or fails a check.

mod client;
mod consumed_counts;
mod discovery;
mod error;
mod feed;
mod light_client;
mod newest_finalization;
mod update_queue;
mod view;
mod watch;

pub use client::BaseClient;
pub use consumed_counts::{fetch_consumed_counts, refresh_stale_queues, verify_channel_proofs};
pub use error::{FeedError, FetchError, VerificationError};
pub use feed::BaseFeed;
pub use light_client::{FinalizedHeader, FinalizedState, LightClient};
pub use view::{BaseBlock, BaseEvent, BaseView};
pub use watch::ViewWatch;
