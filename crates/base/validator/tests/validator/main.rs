//! Four simulated validators, driven through `wire::base` by the test in the roles of every other node.

mod attestation_limits;
mod changes;
mod clocks;
mod cluster;
mod commitments;
mod epochs;
mod forced;
mod lying_validators;
mod peers;
mod pins;
mod rebuilds;
mod recovery;
mod reorgs;
mod rules;
