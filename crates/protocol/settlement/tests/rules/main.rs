//! The settlement rules, through the builder that proposers use and the check that voters use.

mod activation;
mod commitments;
mod emergency;
mod fees;
mod finality;
mod harness;
mod history;
mod issuers;
mod membership;
mod registry;
mod releases;
mod safety;
mod slots;
mod snapshots;
