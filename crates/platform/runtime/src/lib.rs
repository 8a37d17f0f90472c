//! The clock, tasks, randomness, sockets and storage of one process, behind the cloneable [`Runtime`] handle.
//!
//! Services take everything that is not deterministic from this handle, so the same code runs on tokio with real
//! files ([`Runtime::new`]) and in a seeded simulation (the `simulation` feature).

mod batching;
mod checksum;
mod contention;
mod dialing;
mod directory;
mod exit;
mod file_system;
mod handle;
mod health;
mod job_class;
mod job_pool;
mod priority;
mod record;
mod scan;
mod segment_log;
#[cfg(feature = "simulation")]
pub mod simulation;
mod socket;
mod store;
mod sync_delay;
mod task;
mod time;
mod watch;

pub use batching::{build_batching_executor, record_batched_event};
pub use checksum::{decode_with_checksum, encode_with_checksum};
pub use directory::Directory;
pub use exit::ExitRequest;
pub use file_system::{File, FileAdvice};
pub use handle::{Runtime, RuntimeConfig};
pub use health::{Damage, DiskHealth, ResourceError, catch_panic, is_panic_caught, is_resource_error};
pub use job_class::{CpuShare, JobClass};
pub use job_pool::start_job_threads;
pub use priority::{Priority, add_thread_niceness};
pub use record::RecordFormat;
pub use scan::{FIRST_SCAN_DELAY, SCAN_INTERVAL, START_CHECK_BYTES, Scan, SegmentScan, scan_store, start_store_scan};
pub use segment_log::{RecordLocation, SegmentLog};
pub use socket::{LinkFilter, Listener, Socket, SocketReader, SocketWriter, TransferDirection, get_host_prefix};
pub use store::{Entries, Keyspace, STORE_DIRECTORY, Store, WriteBatch};
pub use sync_delay::set_sync_delay_ms;
pub use task::{Aborted, Task};
pub use time::{Instant, Sleep, TimedOut};
pub use watch::Watch;
