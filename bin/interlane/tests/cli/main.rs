//! Runs the `interlane` program against networks of real processes.

mod client;
mod docs;
mod lying_node;
mod missing_history;
mod support;
mod wallet;
