//! Executes blocks on a ledger and three rollups that exchange messages with real proofs.

mod callbacks;
mod calls;
mod contracts;
mod corrupt_peer;
mod create2_deployer;
mod delegations;
mod deliveries;
mod emulation;
mod gas_costs;
mod harness;
mod issuers;
mod ledger;
mod lookahead;
mod message_fees;
mod presigned;
mod prices;
mod references;
mod rules;
mod sends;
mod simulation;
mod state;
mod token_signatures;
mod transactions;
