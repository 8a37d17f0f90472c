//! Releases the exports that nobody needs, the chunks of finished downloads, and the recorded changes that the storage nodes have.

use std::sync::Arc;

use interlane_primitives::{Feature, HistoryTable};
use tracing::warn;

use crate::node::Node;

pub(crate) async fn maintain_exports(node: Arc<Node>) {
    let (context, mut table) = (&node.context, Arc::<HistoryTable>::default());
    loop {
        context.runtime.sleep(context.config.checkpoint_interval).await;
        let (finalized, handles) = (context.base.get_finalized(), node.list_chains());
        if handles.iter().any(|handle| handle.tracker().is_verifier())
            && finalized.header.decode_added_fields().history_hash != table.compute_header_hash()
            && let Ok((_, newer_table)) = context.base_client.fetch_history(finalized.header.height).await
        {
            table = newer_table;
        }
        for handle in handles {
            let certified_number = table.get_snapshots(handle.index()).last().map_or(0, |id| id.block_number);
            let exported_numbers = handle.services().snapshots.release_unused_exports(certified_number);
            // Before that, the rules and the verifiers may be old ones.
            if handle.check_ready().is_err() {
                continue;
            }
            handle.services().snapshots.clear_chunk_cache().await;
            let is_recorded = handle.tracker().is_verifier()
                && context.base.get_head().header.rules.version.has(Feature::CertifiedHistory);
            let store = handle.tracker().store().clone();
            let retain_changes =
                move || store.retain_changes(is_recorded.then_some(certified_number), &exported_numbers);
            if let Err(error) = context.runtime.run_blocking(retain_changes).await {
                warn!(chain = %handle.id(), %error, "failed to merge the changes since the last snapshot");
            }
        }
    }
}
