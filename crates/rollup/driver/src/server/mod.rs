//! Serves `wire::rollup` and `wire::snapshot` to relayers and other nodes.

mod channels;
mod deliveries;
mod history;
mod outcomes;
mod snapshots;

use std::sync::Arc;

use interlane_wire::RequestError;

use crate::node::Node;

pub(crate) fn register_handlers(node: &Arc<Node>) {
    outcomes::register_handlers(node);
    history::register_handlers(node);
    channels::register_handlers(node);
    deliveries::register_handlers(node);
    snapshots::register_handlers(node);
}

fn check_count(name: &str, actual: usize, maximum: usize) -> Result<(), RequestError> {
    if actual > maximum {
        return Err(RequestError::Invalid(format!("too many {name}: expected at most {maximum}, actual {actual}")));
    }
    Ok(())
}
