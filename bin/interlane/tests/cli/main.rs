//! Runs the `interlane` program against networks of real processes.

mod lying_node;
mod support;
mod wallet;
