//! The base layer's state transition: slots, epochs, forced items, commitments, supply, rules and reorgs.
//!
//! A [`Settlement`] is the state after one log entry. A proposer extends it with a [`BlockBuilder`], and
//! [`Settlement::apply`] checks a block by feeding its body to the same builder, so each rule exists once.
//! Nothing here performs I/O or reads a clock.

mod activation;
mod approval;
mod builder;
mod commitments;
mod defects;
mod emergency;
mod epochs;
mod error;
mod escrow;
mod fees;
mod governance;
mod history;
mod inflows;
mod inputs;
mod log;
mod membership;
mod notice;
mod releases;
pub mod safety;
mod snapshot;
mod state;
#[cfg(feature = "testing")]
pub mod testing;
mod validation;

pub use approval::{Cosigners, verify_approval};
pub use builder::{BlockBuilder, Transition};
pub use defects::{is_loopback_host, is_reachable_host};
pub use error::SettlementError;
pub use fees::raises_prices;
pub use governance::preview_change;
pub use log::Settlement;
pub use notice::list_extended_notices;
pub use validation::{ConfigurationError, validate_genesis};
