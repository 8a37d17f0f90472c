//! Rollup nodes with real validators, storage nodes and sequencers, in seeded simulation.

mod admission;
mod backfill_copy;
mod backfill_replay;
mod catching_up;
mod client_views;
mod clock_steps;
mod faulty_peers;
mod finality_stalls;
mod harness;
mod idle_replay;
mod legacy_snapshots;
mod message_fees;
mod newer_rules;
mod ordering;
mod outbox;
mod overload;
mod recovery;
mod relaying;
mod restarts;
mod slow_node;
mod slow_peers;
mod snapshot_sources;
mod snapshots;
mod speculation;
mod stopped_rollups;
mod traffic;
