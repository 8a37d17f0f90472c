//! A storage group beside real validators, in simulation.

mod batches;
mod corruption;
mod harness;
mod legacy_snapshots;
mod membership;
mod rebuilds;
mod retention;
