//! Replays the finalized log from the genesis and checks the promises P1 to P5 at every finalized height.
//!
//! [`Auditor`] fetches blocks and batches from the base layer alone. [`Replayer`] re-executes every chain and compares
//! each commitment. [`PromiseChecker`] then judges what execution did, without using the channel rules, so that a
//! defect that every node shares is still reported.

mod auditor;
mod balances;
mod checker;
mod effects;
mod error;
mod replay;
mod report;
mod source;
mod supply;

pub use auditor::Auditor;
pub use checker::PromiseChecker;
pub use effects::{BlockEffects, ChannelEvent};
pub use error::{AuditError, Promise, Violation};
pub use replay::{AllocationLoader, AuditedHeight, FinalizedBlock, LogPage, Replayer};
pub use report::{AssetSupply, AuditReport, MessageCounts};
