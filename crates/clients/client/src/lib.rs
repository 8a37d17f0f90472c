//! A client that sends messages, and checks their outcomes and balances from the genesis alone.
//!
//! Requests are hedged across a chain's endpoints, and no single endpoint is believed without a proof.
//!
//! A payment is one [`SignedTransaction`]. If sending it times out, the error is [`ClientError::Unresolved`] and holds
//! that transaction: resume it with [`Client::execute_transaction`], or cancel it with [`Client::cancel_transaction`].
//!
//! ```no_run
//! use interlane_client::{Client, NetworkFile, SendRequest, Wallet, parse};
//!
//! # async fn send_payment() -> Result<(), Box<dyn std::error::Error>> {
//! let network = NetworkFile::read("devnet/network.json".as_ref())?;
//! let wallet = Wallet::from_private_key(network.accounts[0].private_key)?;
//! let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
//! let request = SendRequest {
//!     source,
//!     destination,
//!     recipient: network.accounts[1].address,
//!     amount: parse::parse_amount("1.5", 18)?,
//!     ..SendRequest::default()
//! };
//!
//! let client = Client::new(network)?;
//! let id = client.send_message(&wallet, &request).await?;
//! println!("{}", client.wait_for_outcome(source, id).await?.status);
//! # Ok(())
//! # }
//! ```

mod cancellation;
mod client;
mod endpoints;
mod error;
mod handovers;
mod messages;
mod nonces;
mod outcome;
mod overview;
pub mod parse;
mod payouts;
mod receipts;
mod relay;
mod routes;
mod search;
mod send;
mod signing;
pub mod statement;
mod steps;
pub mod text;
mod transactions;
mod verifier;
mod wallet_messages;

pub use cancellation::Cancellation;
pub use client::*;
pub use endpoints::{EndpointUrl, LatencySample};
pub use error::*;
pub use interlane_execution::Wallet;
pub use interlane_rpc_types::{MessageStatus, NetworkFile, Status};
pub use overview::*;
pub use payouts::{Payout, PayoutResult, PayoutStatus, derive_reference};
pub use receipts::{ConflictingTransaction, TransactionReceipt};
pub use relay::*;
pub use search::DropReport;
pub use send::*;
pub use signing::{SignedTransaction, TransactionRequest};
pub use verifier::*;
pub use wallet_messages::{WalletCursor, WalletPage};
