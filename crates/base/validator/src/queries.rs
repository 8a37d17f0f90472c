//! Answers to followers, light clients and auditors.

use std::sync::Arc;

use interlane_network::Publisher;
use interlane_primitives::{
    Block, ChainIndex, ChainRecord, Feature, FinalityProof, Header, Height, Inclusion, NodeId, codec,
};
use interlane_wire::RequestError;
use interlane_wire::base::{
    BaseStatus, BaseUpdate, ChainFilter, Checkpoint, GetBlocks, GetCheckpoint, GetHeaders, SubscribeBase,
};

use crate::chain::{CommittedBlock, FinalizedState, SNAPSHOT_INTERVAL};
use crate::validator::{Validator, convert_read_error};

const MAX_HEADERS_PER_RESPONSE: u32 = 2048;
const MAX_BLOCKS_PER_RESPONSE: u32 = 256;
/// An answer ends with the block that reaches this size.
const MAX_BLOCK_RESPONSE_BYTES: usize = 4 << 20;

impl Validator {
    pub fn get_status(&self) -> BaseStatus {
        let pruned_height = self.archive.get_pruned_height();
        BaseStatus {
            head: self.get_head().settlement.header().clone(),
            earliest_height: if pruned_height == 0 { 0 } else { pruned_height + 1 },
            is_ready: self.get_readiness().is_ok(),
        }
    }

    /// Sends the canonical blocks from `request.start_height`. The subscriber has a cursor and no queue, so a slow one
    /// costs no memory.
    pub async fn publish_blocks(
        self: Arc<Self>,
        peer: NodeId,
        request: SubscribeBase,
        mut publisher: Publisher<BaseUpdate>,
    ) -> Result<(), RequestError> {
        let start_height = request.start_height.max(1);
        let mut last_sent: Option<Arc<CommittedBlock>> = None;
        loop {
            let head_changed = self.head_signal.notified();
            let Some(block) = self.find_next_block(peer, start_height, last_sent.as_deref()).await? else {
                head_changed.await;
                continue;
            };
            let is_head = block.header.log_index >= self.log.get_tip_index() && self.check_head_is_current().is_ok();
            publisher.send_encoded(&block.encode_update(&request, is_head)).await;
            last_sent = Some(block);
        }
    }

    /// Returns the first canonical block that the log committed after `last_sent`, or else the one at `start_height`.
    async fn find_next_block(
        self: &Arc<Self>,
        peer: NodeId,
        start_height: Height,
        last_sent: Option<&CommittedBlock>,
    ) -> Result<Option<Arc<CommittedBlock>>, RequestError> {
        let mut height = {
            let chain = self.chain.read();
            let height = last_sent
                .map_or(start_height, |sent| chain.find_next_height(&sent.header).unwrap_or(sent.header.height + 1));
            let is_after_gap = last_sent.is_some_and(|sent| chain.find_next_height(&sent.header).is_none());
            match chain.get_block(height) {
                _ if is_after_gap => height,
                None if height <= chain.head.settlement.head().height => height,
                block => return Ok(block.cloned()),
            }
        };
        let last_sent = last_sent.map(|sent| (sent.hash, sent.header.log_index));
        let read_block = move |validator: &Self| {
            let block = validator.get_block(height)?;
            let Some((_, sent_index)) = last_sent.filter(|(hash, _)| *hash != block.header.parent_hash) else {
                return Ok(Some(block));
            };
            // A reorg dropped the block that was sent last, and the subscriber has since fallen far behind.
            while validator.get_header(height - 1)?.header.log_index > sent_index {
                height -= 1;
            }
            validator.get_block(height).map(Some)
        };
        self.run_query(peer, read_block).await
    }

    pub fn get_block(&self, height: Height) -> Result<Arc<CommittedBlock>, RequestError> {
        let recent = self.chain.read().get_block(height).cloned();
        recent.map_or_else(|| self.read_archived_block(height).map(Arc::new), Ok)
    }

    pub fn get_checkpoint(&self, request: GetCheckpoint) -> Result<Checkpoint, RequestError> {
        let finalized = self.chain.read().finalized.clone();
        let has_committed_snapshot = |height: Height| {
            height.is_multiple_of(SNAPSHOT_INTERVAL)
                && finalized.registry.rules.get_version_at(height).has(Feature::CertifiedHistory)
        };
        let (header, chains) = match request.height {
            None => {
                self.check_head_is_current().map_err(RequestError::Unavailable)?;
                (finalized.header.clone(), prove_records(&finalized, &request.chains))
            }
            Some(0) => {
                let genesis = self.client.light_client().get_genesis_state(&request.chains);
                (genesis.header.header().clone(), genesis.chains)
            }
            Some(height) if height > finalized.header.height => return Err(refuse_unfinalized(height)),
            Some(height) if has_committed_snapshot(height) => {
                let state = self.get_settlement(height)?;
                (state.header().clone(), prove_records(&FinalizedState::from_snapshot(&state), &request.chains))
            }
            Some(height) => {
                let block = self.get_block(height)?;
                let chains = block.chains.iter().map(|update| &update.chain);
                (
                    block.header.clone(),
                    chains.filter(|chain| request.chains.contains(chain.proof.index)).cloned().collect(),
                )
            }
        };
        let registry = match header.registry_hash {
            hash if hash == request.known_registry_hash => None,
            hash if hash == finalized.header.registry_hash => Some(finalized.registry),
            hash => Some(self.archive.read_registry(hash).map_err(convert_read_error)?),
        };
        Ok(Checkpoint { finality: self.prove_finality(header)?, chains, registry })
    }

    /// Links the finalized `header` to the first certified header that names it, or a descendant, as finalized.
    pub fn prove_finality(&self, header: Header) -> Result<FinalityProof, RequestError> {
        let height = header.height;
        let mut witness = self.get_header(height + 1)?;
        while witness.header.finalized.height < height || witness.certificate.is_none() {
            witness = self.get_header(witness.header.height + 1)?;
        }
        let mut headers = vec![header];
        for descendant_height in height + 1..=witness.header.finalized.height {
            headers.push(self.get_header(descendant_height)?.header);
        }
        headers.push(witness.header);
        Ok(FinalityProof { headers, certificate: witness.certificate.unwrap_or_default() })
    }

    pub fn get_headers(&self, GetHeaders { last, count }: GetHeaders) -> Result<Vec<Header>, RequestError> {
        let mut headers = Vec::<Header>::new();
        for height in (0..=last.height).rev().take(count.min(MAX_HEADERS_PER_RESPONSE) as usize) {
            let expected_hash = headers.last().map_or(last.hash, |child| child.parent_hash);
            match self.read_any_header(height) {
                Ok(record) if record.hash == expected_hash => headers.push(record.header),
                _ if !headers.is_empty() => break,
                Ok(_) => {
                    return Err(RequestError::NotFound(format!(
                        "block {} at height {height} is not canonical",
                        last.hash
                    )));
                }
                Err(refusal) => return Err(refusal),
            }
        }
        Ok(headers)
    }

    /// Returns no block if `start_height` is not finalized yet.
    pub async fn get_blocks(self: Arc<Self>, peer: NodeId, request: GetBlocks) -> Result<Vec<Block>, RequestError> {
        // Bodies are read through the actor that also stores proposals, so few reads may wait there at once.
        let _permit = self.query_permits.0.acquire_permit(&self.network, peer).await;
        let finalized_height = self.chain.read().finalized.header.height;
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        for height in
            (request.start_height..=finalized_height).take(request.count.min(MAX_BLOCKS_PER_RESPONSE) as usize)
        {
            let entry = self.log.get_entry(self.get_header(height)?.header.log_index).await;
            let entry =
                entry.ok_or_else(|| RequestError::NotFound(format!("the log has no body for base height {height}")))?;
            byte_count += codec::get_encoded_length(&entry.block);
            blocks.push(Arc::unwrap_or_clone(entry.block));
            if byte_count >= MAX_BLOCK_RESPONSE_BYTES {
                break;
            }
        }
        Ok(blocks)
    }
}

pub(crate) fn refuse_unfinalized(height: Height) -> RequestError {
    RequestError::Unavailable(format!("the validator has not finalized base height {height}"))
}

fn prove_records(state: &FinalizedState, filter: &ChainFilter) -> Vec<Inclusion<ChainRecord>> {
    let selected = (0..).map(ChainIndex).zip(state.records.iter()).filter(|(index, _)| filter.contains(*index));
    selected.map(|(index, &record)| Inclusion { record, proof: state.chain_tree.prove(index) }).collect()
}
