//! Tests of the channel rules, on three chains and a minimal base layer.

mod delivery;
mod fixture;
mod pool;
mod rules;
