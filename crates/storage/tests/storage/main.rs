//! A storage group beside real validators, in simulation.

mod batches;
mod harness;
mod snapshots;
