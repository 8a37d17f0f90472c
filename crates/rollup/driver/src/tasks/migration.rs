//! Finishes the migration of the states that an earlier release has stored. Each hosted chain migrates its own as it loads.

use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::ChainIndex;
use tracing::warn;

use crate::StorageError;
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// Migrates the chains that are no longer assigned to the node, and then deletes the old format.
pub(crate) async fn finish_migration(node: Arc<Node>) {
    loop {
        let migrator = node.clone();
        let delay = match node.context.runtime.run_blocking(move || migrate_unassigned_chains(&migrator)).await {
            Ok(true) => return,
            Ok(false) => POLL_INTERVAL,
            Err(error) => {
                warn!(%error, "failed to finish the migration of the stored states");
                RETRY_DELAY
            }
        };
        node.context.runtime.sleep(delay).await;
    }
}

/// Returns whether the migration has finished.
fn migrate_unassigned_chains(node: &Node) -> Result<bool, StorageError> {
    let (context, indexes) = (&node.context, node.context.states.finish_migration()?);
    // The registry of the genesis can lack a chain, or its assignment.
    if context.base.check_feed().is_ok() {
        let registry = context.get_registry();
        let is_unassigned = |index: &&ChainIndex| {
            registry.chains.get(usize::from(index.0)).is_some_and(|spec| !context.is_assigned(&registry, spec))
        };
        for &index in indexes.iter().filter(is_unassigned) {
            let store = context.create_chain_store(&registry, index);
            let (header, state_root) = store.describe_genesis();
            store.migrate_states(&node.history.open_chain(header, state_root)?)?;
        }
    }
    Ok(indexes.is_empty())
}
