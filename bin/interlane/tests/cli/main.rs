//! Runs the `interlane` program against networks of real processes.

mod client;
mod docs;
mod lying_node;
mod support;
mod wallet;
