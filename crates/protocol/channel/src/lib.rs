//! The rules of cross-chain channels, shared by rollups and the base ledger. Nothing here performs I/O.
//!
//! A message takes this path:
//!
//! 1. The source appends it with [`ChannelsUpdater::send`], and stores the resulting [`QueueAppend`].
//! 2. Once a base header commits to the outbox root, [`build_delivery`] proves a range of the queue.
//! 3. A batcher or validator checks it with [`ProvenDelivery::new`] and queues it in a [`DeliveryPool`].
//! 4. The destination checks the proof again, and the header's finality with [`ProvenDelivery::verify_finality`].
//!    [`ChannelsUpdater::consume_next`] then yields each entry once, in order.
//! 5. If the message expired or its call reverted, a return takes the same path back.

mod channels;
mod construction;
mod error;
mod gas_window;
mod memory_store;
mod pool;
mod releases;
mod updater;
mod verification;

pub use channels::*;
pub use construction::*;
pub use error::*;
pub use gas_window::GasWindow;
pub use memory_store::*;
pub use pool::*;
pub use releases::append_releases;
pub use updater::*;
pub use verification::*;
