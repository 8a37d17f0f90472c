//! What a node does about damaged data and refused resources. See `journal/decisions/damaged-data.md`.
//!
//! Whatever touches a file reports to the runtime's [`DiskHealth`](interlane_runtime::DiskHealth), and the node is not
//! ready while a report stands. The `monitor` then waits for the resource, or for peers that can supply the data, and
//! restarts the process. That start moves the damaged data aside (`rebuild`), and catches up as with an empty disk.

mod estimate;
mod monitor;
mod rebuild;
mod space;
mod upgrade;

pub use estimate::{DiskEstimate, estimate_disks};
pub(crate) use monitor::start_monitor;
pub(crate) use rebuild::{RebuildStage, prepare_data_directory};
pub(crate) use space::record_space;
pub(crate) use upgrade::check_upgrade_space;
