//! One chain's stored states, on a simulated disk.

mod checkpoints;
mod harness;
mod migration;
mod snapshots;
