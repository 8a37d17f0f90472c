//! The clock, tasks, randomness, sockets and storage of one process, behind the cloneable [`Runtime`] handle.
//!
//! Services take everything that is not deterministic from this handle, so the same code runs on tokio with real
//! files ([`Runtime::new`]) and in a seeded simulation (the `simulation` feature).

mod directory;
mod handle;
mod job_pool;
mod priority;
mod segment_log;
mod segment_scan;
#[cfg(feature = "simulation")]
pub mod simulation;
mod socket;
mod store;
mod task;
mod time;

pub use directory::{Directory, File};
pub use handle::{Runtime, RuntimeConfig};
pub use job_pool::start_job_threads;
pub use priority::{Priority, add_thread_niceness};
pub use segment_log::{RecordLocation, SegmentLog};
pub use segment_scan::{SCAN_INTERVAL, SegmentScan};
pub use socket::{Listener, Socket, SocketReader, SocketWriter, get_host_prefix};
pub use store::{Entries, Keyspace, Store, WriteBatch};
pub use task::{Aborted, Task};
pub use time::{Instant, Sleep, TimedOut};
