//! Runs the `interlane` program against networks of real processes.

mod client;
mod docs;
mod lying_node;
mod missing_history;
mod network_file;
mod payments;
mod retries;
mod statements;
mod status;
mod support;
mod wallet;
