//! Checks of base-layer data from the genesis alone. Nothing here performs I/O.
//!
//! [`LightClient`] checks finality proofs and checkpoints, and [`BaseView`] extends a checkpoint block by block.

mod error;
mod light_client;
mod view;

pub use error::VerificationError;
pub use light_client::{FinalizedHeader, FinalizedState, LightClient};
pub use view::{BaseBlock, BaseEvent, BaseView};
