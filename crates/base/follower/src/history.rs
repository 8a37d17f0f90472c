//! Verified requests for the floor, the certified snapshots, and the inputs that chains pin below the floor.

use std::sync::Arc;

use interlane_primitives::{
    BlockInput, ChainIndex, Hash, Hashable, Height, HistoryTable, InputCursor, hash_settlement_snapshot,
};
use interlane_settlement::Settlement;
use interlane_wire::base::{GetHistoryTable, GetInputs, GetSettlementState, HistoryProof};

use crate::discovery::select_no_chains;
use crate::{BaseClient, FetchError, FinalizedHeader, VerificationError};

impl BaseClient {
    /// Returns the history table of a finalized block at or above `min_height`.
    pub async fn fetch_history(&self, min_height: Height) -> Result<(FinalizedHeader, Arc<HistoryTable>), FetchError> {
        let verify = |proof: HistoryProof| {
            let finalized = self.light_client().verify_history(&proof)?;
            match finalized.block().height {
                actual if actual < min_height => Err(VerificationError::WrongHeight { expected: min_height, actual }),
                _ => Ok((finalized, proof.history)),
            }
        };
        self.fetch(&GetHistoryTable, verify).await
    }

    /// Returns the hash of the settlement state after the block at `height`, if the finalized next header has one.
    pub async fn fetch_settlement_hash(&self, height: Height) -> Result<Option<Hash>, FetchError> {
        let child = self.fetch_state_at(height.saturating_add(1), &select_no_chains()).await?;
        Ok(child.header.header().decode_added_fields().settlement_hash)
    }

    /// Returns the settlement state after the block at `height`, which must have a committed snapshot and a finalized child.
    pub async fn fetch_settlement(&self, height: Height) -> Result<Settlement, FetchError> {
        let error = || VerificationError::WrongSettlement { height };
        let hash = self.fetch_settlement_hash(height).await?.ok_or_else(error)?;
        let verify = |state: interlane_primitives::Bytes| match hash_settlement_snapshot(&state) == hash {
            true => Settlement::decode_snapshot(&state).map_err(|_| error()),
            false => Err(error()),
        };
        self.fetch(&GetSettlementState { height }, verify).await
    }

    /// Returns some of the inputs of `chain` after block `after_number`, newest first, from the trusted block `last_number`
    /// with the input hash `last_hash`. There is at least one.
    pub async fn fetch_input_page(
        &self,
        chain: ChainIndex,
        after_number: u64,
        (last_number, last_hash): (u64, Hash),
    ) -> Result<Vec<BlockInput>, FetchError> {
        let verify = |inputs: Vec<BlockInput>| {
            let link = |hash, input: &BlockInput| {
                (input.compute_hash() == hash && input.number > after_number).then_some(input.parent_hash)
            };
            let is_valid = !inputs.is_empty() && inputs.iter().try_fold(last_hash, link).is_some();
            is_valid.then_some(inputs).ok_or(VerificationError::WrongInputPage { chain, last_number })
        };
        self.fetch(&GetInputs { chain, first_number: after_number + 1, last_number }, verify).await
    }

    /// Opens the inputs of `chain` after block `after_number`, up to the trusted `last`. They may be below the floor.
    ///
    /// Only the newest input authenticates the others, so this reads them all once, and keeps a hash for each page.
    pub async fn open_inputs(
        &self,
        chain: ChainIndex,
        after_number: u64,
        last: InputCursor,
    ) -> Result<InputReader, FetchError> {
        let (mut end, mut page_ends) = ((last.number, last.hash), Vec::new());
        while end.0 > after_number {
            page_ends.push(end);
            let page = self.fetch_input_page(chain, after_number, end).await?;
            end = page.last().map_or(end, |oldest| (oldest.number - 1, oldest.parent_hash));
        }
        Ok(InputReader { client: self.clone(), chain, read_number: after_number, page_ends })
    }
}

/// Consecutive verified inputs of one chain.
pub struct InputReader {
    client: BaseClient,
    chain: ChainIndex,
    read_number: u64,
    /// The number and input hash of the last block of each unread page, newest first.
    page_ends: Vec<(u64, Hash)>,
}

impl InputReader {
    /// Returns the next inputs, oldest first, and none after the last. After an error the call may be repeated.
    pub async fn next_page(&mut self) -> Result<Vec<BlockInput>, FetchError> {
        while let Some(&end) = self.page_ends.last() {
            let mut page = self.client.fetch_input_page(self.chain, self.read_number, end).await?;
            page.reverse();
            // Another validator can answer with a shorter page than the first did.
            if page[0].number - 1 > self.read_number {
                self.page_ends.push((page[0].number - 1, page[0].parent_hash));
                continue;
            }
            self.page_ends.pop();
            self.read_number = end.0;
            return Ok(page);
        }
        Ok(Vec::new())
    }
}
