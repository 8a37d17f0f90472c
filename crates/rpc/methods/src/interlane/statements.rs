//! The proofs at one base height from which a client assembles a statement (`journal/decisions/statements.md`).

use std::sync::Arc;
use std::time::Duration;

use interlane_channel::OutboxStore;
use interlane_history::ChainHistory;
use interlane_merkle::prove_range;
use interlane_primitives::limits::MAX_DELIVERY_ENTRIES;
use interlane_primitives::{Hash, Height, QueueId, codec};
use interlane_rpc_types::{ErrorCode, MAX_PROVED_ITEMS, QueueSuffix, RegistryProof, StateProofs, SuffixProof};

use crate::chain::Chain;
use crate::error::{Result, RpcError};

/// Below the clients' timeout of a request.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// An answer takes no further entry once it has this size.
const MAX_SUFFIX_BYTES: usize = 1 << 20;

fn check_count(name: &str, count: usize) -> Result<()> {
    let message = || format!("the request has {count} {name}, maximum {MAX_PROVED_ITEMS}");
    (count <= MAX_PROVED_ITEMS).then_some(()).ok_or_else(|| RpcError::new(ErrorCode::InvalidParameters, message()))
}

impl Chain {
    pub(super) async fn prove_registry_at(&self, height: Height) -> Result<RegistryProof> {
        let _permit = self.reserve_query()?;
        let (finality, registry) = self.get_handle()?.fetch_registry_at(height).await?;
        Ok(RegistryProof { finality, registry: Arc::unwrap_or_clone(registry) })
    }

    pub(super) async fn prove_state_at(&self, height: Height, keys: Vec<Hash>) -> Result<Option<StateProofs>> {
        check_count("keys", keys.len())?;
        let (_permit, handle) = (self.reserve_waiting_call()?, self.get_handle()?);
        let Ok(result) = self.node().runtime.timeout(MAX_WAIT, handle.wait_for_state_at(height)).await else {
            return Ok(None);
        };
        let (record, state) = result?;
        self.query(move |_| {
            Ok(Some(StateProofs {
                record,
                block_header: codec::encode(state.header()).into(),
                channels: state.channels().iter_records().map(|(peer, record)| (peer, *record)).collect(),
                state_proofs: keys.iter().map(|key| codec::encode(&state.prove(key)).into()).collect(),
            }))
        })
        .await
    }
}

pub(super) fn prove_suffixes(history: &ChainHistory, suffixes: &[QueueSuffix]) -> Result<Vec<SuffixProof>> {
    check_count("suffixes", suffixes.len())?;
    let (mut proofs, mut byte_count) = (Vec::new(), 0);
    for &QueueSuffix { consumer, kind, start, end } in suffixes {
        let queue = QueueId { producer: history.chain_id(), consumer, kind };
        if start >= end || queue.is_release_log() {
            let message = format!("the suffix from {start} to {end} of the {queue} is empty");
            return Err(RpcError::new(ErrorCode::InvalidParameters, message));
        } else if end > history.get_queue_indexes(queue).end {
            let message = format!("this node has not finalized entry {} of the {queue}", end - 1);
            return Err(RpcError::new(ErrorCode::NotReady, message));
        }
        let range = start..end.min(start + MAX_DELIVERY_ENTRIES as u64);
        let entries = history.read_entries(queue, range, MAX_SUFFIX_BYTES - byte_count)?;
        let (range, mut read_result) = (start..start + entries.len() as u64, Ok(()));
        let range_proof = prove_range(end, range.clone(), |position| {
            history.read_node(queue, position).map_err(|error| read_result = Err(error)).ok()?
        });
        read_result?;
        let range_proof = range_proof.map_err(|error| RpcError::new(ErrorCode::PrunedHistory, error))?;
        let proof = SuffixProof { entries, range_proof };
        byte_count += codec::get_encoded_length(&proof);
        proofs.push(proof);
        if range.end < end || byte_count >= MAX_SUFFIX_BYTES {
            break;
        }
    }
    Ok(proofs)
}
