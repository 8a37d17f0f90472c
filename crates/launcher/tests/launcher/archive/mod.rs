//! Archivers and audits of a whole simulated network.

mod audit;
mod cluster;
mod export;
mod floor;
mod mints;
mod store;
