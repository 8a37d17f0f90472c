//! Requests about the floor: its table, the signals that fill it, settlement states, and inputs by block number.

use interlane_primitives::{BlockInput, Bytes, ChainIndex, Height, NodeId, codec};
use interlane_settlement::{Settlement, SettlementError};
use interlane_wire::RequestError;
use interlane_wire::base::{GetInputs, HistoryProof, PostHistorySignals};

use crate::admission::apply_to_all;
use crate::chain::SNAPSHOT_INTERVAL;
use crate::queries::refuse_unfinalized;
use crate::validator::{Validator, convert_read_error};

/// An answer to [`GetInputs`] ends with the input that reaches this size.
const MAX_INPUT_RESPONSE_BYTES: usize = 1 << 20;
/// Blocks that one such answer searches. It exceeds the distance from an input to the next settlement snapshot.
const MAX_SEARCHED_BLOCKS: usize = 4 * SNAPSHOT_INTERVAL as usize;

impl Validator {
    /// Only the signer may post its signals, so that no replay can displace a newer one.
    pub fn admit_history_signals(&self, peer: NodeId, request: PostHistorySignals) -> Result<(), RequestError> {
        let head = self.get_head();
        apply_to_all(request.0, |signal| {
            if signal.signature.signer != peer {
                return Err(RequestError::Invalid(format!(
                    "the signal of {} was posted by {peer}",
                    signal.signature.signer
                )));
            }
            match head.settlement.check_history_signal(&signal, &self.signatures) {
                Ok(()) => self.pools.history.lock().insert_signal(signal),
                // A signer repeats its claim until it has seen the finalized record.
                Err(SettlementError::InvalidHistoryClaim(_)) => {}
                Err(error) => return Err(RequestError::Invalid(error.to_string())),
            }
            Ok(())
        })
    }

    /// It answers while the log is halted too, because a validator that must rejoin needs the floor.
    pub fn prove_history(&self) -> Result<HistoryProof, RequestError> {
        let finalized = self.chain.read().finalized.clone();
        Ok(HistoryProof { finality: self.prove_finality(finalized.header)?, history: finalized.history })
    }

    /// Returns the encoded state after the finalized block at `height`.
    pub fn get_settlement_state(&self, height: Height) -> Result<Bytes, RequestError> {
        if !height.is_multiple_of(SNAPSHOT_INTERVAL) {
            return Err(RequestError::Invalid(format!("height {height} is not a multiple of {SNAPSHOT_INTERVAL}")));
        }
        let chain = self.chain.read();
        let (finalized_height, recent) = (chain.finalized.header.height, chain.get_block(height).cloned());
        drop(chain);
        let pruned_height = self.archive.get_pruned_height();
        match recent.as_ref().and_then(|block| block.snapshot.as_ref()) {
            _ if height > finalized_height => Err(refuse_unfinalized(height)),
            Some(settlement) => Ok(settlement.encode_snapshot().into()),
            None if height < pruned_height => {
                Err(RequestError::Pruned(format!("base height {height} is below the oldest state, at {pruned_height}")))
            }
            None => Ok(self.archive.read_snapshot(height).map_err(convert_read_error)?.into()),
        }
    }

    pub fn get_settlement(&self, height: Height) -> Result<Settlement, RequestError> {
        let state = self.get_settlement_state(height)?;
        Settlement::decode_snapshot(&state).map_err(|error| convert_read_error(std::io::Error::other(error)))
    }

    pub fn get_inputs(&self, request: GetInputs) -> Result<Vec<BlockInput>, RequestError> {
        let GetInputs { chain, first_number, last_number } = request;
        let mut inputs = self.read_pinned_inputs(&request)?;
        if inputs.is_empty() {
            inputs = self.search_inputs(&request)?;
        }
        if inputs.first().is_none_or(|input| input.number != last_number) {
            let cause = format!("the validator lacks inputs {first_number} to {last_number} of chain index {chain}");
            return Err(RequestError::NotFound(cause));
        }
        Ok(inputs)
    }

    fn read_pinned_inputs(&self, request: &GetInputs) -> Result<Vec<BlockInput>, RequestError> {
        let (mut inputs, mut byte_count) = (Vec::new(), 0);
        for number in (request.first_number..=request.last_number).rev() {
            let input = self.archive.read_pinned_input(request.chain, number).map_err(convert_read_error)?;
            let Some(input) = input.filter(|_| byte_count < MAX_INPUT_RESPONSE_BYTES) else { break };
            byte_count += codec::get_encoded_length(&input);
            inputs.push(input);
        }
        Ok(inputs)
    }

    /// Reads the retained blocks downwards from the one that ordered the last requested input.
    fn search_inputs(
        &self,
        &GetInputs { chain, first_number, last_number }: &GetInputs,
    ) -> Result<Vec<BlockInput>, RequestError> {
        let heights = self.archive.get_pruned_height() + 1..=self.find_input_bound(chain, last_number)?;
        let (mut inputs, mut byte_count) = (Vec::<BlockInput>::new(), 0);
        for height in heights.rev().take(MAX_SEARCHED_BLOCKS) {
            if !self.get_header(height)?.header.changed_chains.contains(chain) {
                continue;
            }
            let block = self.get_block(height)?;
            let updates = block.chains.iter().filter(|update| update.chain.proof.index == chain);
            for input in updates.flat_map(|update| &update.inputs).rev().filter(|input| input.number <= last_number) {
                byte_count += codec::get_encoded_length(input);
                inputs.push(input.clone());
                if input.number <= first_number || byte_count >= MAX_INPUT_RESPONSE_BYTES {
                    return Ok(inputs);
                }
            }
        }
        Ok(inputs)
    }

    /// Returns the lowest snapshot height at which `chain` has input `number`, or else the finalized height.
    fn find_input_bound(&self, chain: ChainIndex, number: u64) -> Result<Height, RequestError> {
        let finalized_height = self.chain.read().finalized.header.height;
        let mut indexes =
            self.archive.get_pruned_height() / SNAPSHOT_INTERVAL..finalized_height / SNAPSHOT_INTERVAL + 1;
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            let state = self.get_settlement(middle * SNAPSHOT_INTERVAL)?;
            match state.get_record(chain).is_some_and(|record| record.input.number >= number) {
                true => indexes.end = middle,
                false => indexes.start = middle + 1,
            }
        }
        Ok(finalized_height.min(indexes.end * SNAPSHOT_INTERVAL))
    }
}
