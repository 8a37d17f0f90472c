//! The work on a page that needs no state: decoding its batches, and recovering their senders.

use std::collections::HashMap;
use std::sync::Arc;

use interlane_archive::{FinalizedBlock, LogPage, list_batches};
use interlane_execution::{PreparedBatch, UnpreparedBatch, prepare_batches};
use interlane_primitives::{Batch, BlockInput, ChainId, Hash, NetworkId};
use rayon::prelude::*;

/// By the chain that orders a batch, and its digest.
pub(crate) type PreparedBatches = HashMap<(ChainId, Hash), (Batch, Arc<PreparedBatch>)>;

/// A [`LogPage`] whose senders are recovered.
pub(crate) struct PreparedPage {
    pub blocks: Vec<FinalizedBlock>,
    pub batches: PreparedBatches,
}

impl PreparedPage {
    pub fn new(network_id: NetworkId, page: LogPage) -> Self {
        let updates = page.blocks.iter().flat_map(|block| &block.base.chains);
        let inputs =
            updates.flat_map(|update| update.inputs.iter().map(|input| (update.chain.record.commitment.chain, input)));
        Self { batches: prepare_inputs(network_id, inputs, &page.batches), blocks: page.blocks }
    }
}

/// Prepares the batches of all chains at once, so that small ones fill the lanes of SIMD recovery together.
pub(crate) fn prepare_inputs<'a>(
    network_id: NetworkId,
    inputs: impl Iterator<Item = (ChainId, &'a BlockInput)>,
    batches: &HashMap<Hash, Batch>,
) -> PreparedBatches {
    let keys = inputs.flat_map(|(chain, input)| list_batches(input).iter().map(move |info| (chain, info.digest)));
    let found = Vec::from_iter(keys.filter_map(|key| Some((key, batches.get(&key.1)?.clone()))));
    let decoded: Vec<_> = found.par_iter().map(|(_, batch)| batch.decode_items().unwrap_or_default()).collect();
    let unprepared = Vec::from_iter(found.iter().zip(&decoded).map(|(&((chain, _), _), items)| UnpreparedBatch {
        chain,
        items,
        signer_hints: &[],
        recovered: &[],
    }));
    let prepared = prepare_batches(network_id, &unprepared);
    decoded.into_par_iter().for_each(drop);
    found.into_iter().zip(prepared).map(|((key, batch), prepared)| (key, (batch, Arc::new(prepared)))).collect()
}
