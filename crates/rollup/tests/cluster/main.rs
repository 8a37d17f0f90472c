//! Rollup nodes with real validators, storage nodes and sequencers, in seeded simulation.

mod admission;
mod harness;
mod outbox;
mod recovery;
mod speculation;
