//! Rollup nodes with real validators, storage nodes and sequencers, in seeded simulation.

mod admission;
mod catching_up;
mod client_views;
mod clock_steps;
mod faulty_peers;
mod finality_stalls;
mod harness;
mod idle_replay;
mod message_fees;
mod newer_rules;
mod ordering;
mod outbox;
mod overload;
mod recovery;
mod relaying;
mod resolved_proofs;
mod restarts;
mod retained_history;
mod slow_node;
mod slow_peers;
mod snapshot_sources;
mod snapshots;
mod speculation;
mod stopped_rollups;
mod traffic;
