//! Tests of the transfer and storage of snapshots, between simulated nodes without a base layer.

mod faults;
mod harness;
mod synthetic;
mod transfers;
