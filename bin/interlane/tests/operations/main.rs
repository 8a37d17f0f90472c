//! Operates networks of real processes through the command line.

mod archive;
mod damage;
mod deployment;
mod devnet;
mod drafts;
mod freezing;
mod full_disk;
mod load;
mod members;
mod memory_limits;
mod monitoring;
mod program;
mod quorums;
mod replicas;
mod rules;
mod termination;
mod upgrade;
