//! The archive: finalized base blocks and their batches, compressed, in a directory or in S3-compatible storage.
//!
//! The storage is not trusted. Each segment carries a finality proof, and is verified alone whenever it is read.
//!
//! | Object | Contents |
//! |---|---|
//! | `v1/manifest` | The archived heights and the validators' handovers, signed by the archiver (`manifest`) |
//! | `v1/segments/GROUP/FIRST_HEIGHT` | Consecutive blocks and their batches (`segment`) |
//! | `v1/origin`, `v1/origin-parts/` | If the archive starts after the genesis, the state there (`origin`, `pinned`) |
//!
//! An archiver writes them (`start`, `export`), reports how far it has come (`signal`), and reads all of them again in a
//! cycle (`scan`). Audits and replicas use an
//! [`ArchiveReader`]. `journal/decisions/archive.md` has the alternatives.

mod archiver;
mod error;
mod export;
mod location;
mod log;
mod manifest;
mod origin;
mod pinned;
mod reader;
mod scan;
mod segment;
mod signal;
mod source;
mod start;
mod storage;

pub use archiver::{Config, Handle, StartError, start};
pub use error::{ArchiveError, SegmentError, SourceError};
pub use location::{Location, LocationError};
pub use log::{BaseState, FinalizedBlock, LogPage, list_batches};
pub use manifest::Manifest;
pub use origin::{Origin, find_network_start, verify_origin_index};
pub use pinned::{PinnedInput, PinnedInputs};
pub use reader::{ArchiveReader, SegmentStream};
pub use segment::{MAX_SEGMENT_BLOCKS, Segment};
pub use source::LogSource;
