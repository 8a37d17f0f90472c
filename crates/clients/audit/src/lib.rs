//! Replays the finalized log from the genesis or the floor, and checks the promises P1 to P5 at every finalized height.
//!
//! [`Auditor`] fetches blocks and batches from the base layer or an archive. [`Replayer`] re-executes every chain and compares
//! each commitment. [`PromiseChecker`] then judges what execution did, without using the channel rules, so that a
//! defect that every node shares is still reported.

mod auditor;
mod balances;
mod chain;
mod checker;
mod checkpoint;
mod effects;
mod error;
mod headers;
mod origin;
mod preparation;
mod replay;
mod report;
mod source;
mod supply;

pub use auditor::{AuditConfig, AuditStart, Auditor};
pub use checker::PromiseChecker;
pub use effects::{BlockEffects, ChannelEvent};
pub use error::{AuditError, Promise, Violation};
pub use interlane_archive::{FinalizedBlock, LogPage};
pub use replay::{AllocationLoader, AuditedHeight, Replayer};
pub use report::{AssetSupply, AuditReport, MessageCounts};
