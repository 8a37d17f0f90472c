//! A storage group beside real validators, in simulation.

mod batches;
mod corruption;
mod harness;
mod membership;
mod rebuilds;
mod snapshots;
