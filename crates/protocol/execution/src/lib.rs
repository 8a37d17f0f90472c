//! The state transition of a rollup or of the base ledger: the EVM, the assets and the gateway.
//!
//! A block passes three steps, which can overlap for consecutive blocks:
//!
//! 1. [`prepare_batch`] recovers senders and hashes proofs. It needs no state.
//! 2. [`ChainState::execute_block`] runs the items and returns the next [`ChainState`].
//! 3. [`ChainState::compute_report`] hashes the state trie and returns the commitment.
//!
//! A [`ChainState`] is immutable and cheap to clone. To roll back, continue from an older one; to finalize, drop the
//! older ones. Nothing here reads a clock or, apart from the reads of a stored trie or code store, performs I/O.

pub mod abi;
mod allocation;
mod authorization;
mod block;
mod call;
mod code_store;
mod create2_deployer;
mod delivery;
mod emulation;
mod error;
mod estimate;
mod evm;
mod executor;
mod flows;
mod forced;
pub mod gas;
mod imported_state;
mod incoming_fee;
mod layered_trie;
mod layout;
mod ledger;
mod lookahead;
mod mints;
mod origin;
mod past_state;
mod prefetch;
mod prepare;
mod proof;
mod registry_view;
mod simulator;
mod snapshot;
mod state;
mod supply;
mod supply_keys;
mod transaction;
mod wallet;

pub use allocation::*;
pub use authorization::{AuthorizationList, SET_CODE_TYPE, bound_authorization_count, find_delegate};
pub use block::*;
pub use call::*;
pub use code_store::{AnalyzedCode, CodeStore};
pub use create2_deployer::{CREATE2_DEPLOYER_ADDRESS, SAFE_FACTORY_ADDRESS};
pub use error::*;
pub use estimate::estimate_message_gas;
pub use evm::{
    AccessRecorder, AccessedState, AccountOverride, BlockOverrides, CallOutcome, EvmContext, MULTICALL3_DEPLOYER,
    MULTICALL3_TRANSACTION_HASH, Overrides, Tracer,
};
pub use executor::{BaseView, ExecutedBlock};
pub use forced::*;
pub use imported_state::{ImportedAccount, ImportedContract, ImportedState};
pub use layered_trie::MAX_UNHASHED_BLOCKS;
pub use layout::{Account, decode_balance, derive_account_key, derive_balance_key, derive_storage_key};
pub use origin::ChainOrigin;
pub use past_state::{OverwrittenValues, PastValues};
pub use prepare::*;
pub use proof::*;
pub use simulator::{ReplayError, Simulator};
pub use snapshot::*;
pub use state::ChainState;
pub use supply_keys::{decode_supply, derive_supply_keys};
pub use transaction::*;
pub use wallet::*;
