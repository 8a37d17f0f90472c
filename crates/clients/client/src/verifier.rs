//! Checks the proofs in RPC answers. Nothing here performs I/O.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::BorshDeserialize;
use interlane_channel::{DeliveryError, ProvenDelivery};
use interlane_execution::{Account, ReceiptProof, TransactionError, derive_account_key, verify_balance};
use interlane_follower::{FinalizedHeader, LightClient, VerificationError};
use interlane_merkle::{ProofError, verify_inclusion, verify_state_proof};
use interlane_primitives::codec::{self, DecodeError};
use interlane_primitives::{
    Address, Amount, AssetIndex, ChainId, ChannelRecord, Commitment, FinalityProof, Genesis, Hash, Hashable, Message,
    MessageId, NetworkId, QueueEntries, QueueId, QueueKind, Registry, ReturnReason, ValidatorEpochs,
};
use interlane_rpc_types::{
    BalanceProof, BalancesProof, ChainProof, ChannelProof, DeliveryProof, MessageStep, OutcomeProof, RegistryProof,
    TransactionProof,
};
use interlane_settlement::ConfigurationError;

use crate::TransactionReceipt;

/// Why an answer proves nothing, or not what was asked.
#[derive(Debug, thiserror::Error)]
pub enum InvalidResponse {
    #[error(transparent)]
    Finality(#[from] VerificationError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Delivery(#[from] DeliveryError),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Json(serde_json::Error),
    #[error(transparent)]
    Transaction(TransactionError),
    #[error("wrong {field}: expected {expected}, actual {actual}")]
    Mismatch { field: &'static str, expected: String, actual: String },
    #[error("the proved returns do not decide the outcome of nonce {0}")]
    Inconclusive(u64),
    #[error("a statement of the supply needs rules version 2, and the old escrow to have closed")]
    OpenEscrow,
    #[error(
        "the proof is too old: its header has timestamp {actual_ms} ms, expected at least {minimum_ms} ms; \
         the node lags, the network has halted, or this machine's clock is fast"
    )]
    Stale { minimum_ms: u64, actual_ms: u64 },
}

/// What a destination did with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Executed,
    /// The return is at `index` of its queue.
    Returned {
        reason: ReturnReason,
        index: u64,
    },
}

/// Checks answers against finalized headers, trusting only the genesis.
pub struct Verifier {
    light_client: LightClient,
    /// The timestamp of the newest header that was verified.
    newest_timestamp_ms: AtomicU64,
}

impl Verifier {
    /// Creates the verifier of the network with `genesis`.
    pub fn new(genesis: &Genesis) -> Result<Self, ConfigurationError> {
        LightClient::new(genesis).map(Self::from_light_client)
    }

    /// Creates a verifier that shares the validator epochs of `light_client`.
    pub fn from_light_client(light_client: LightClient) -> Self {
        Self { light_client, newest_timestamp_ms: 0.into() }
    }

    /// Returns the known validator epochs. A proof of a later one needs its handovers to be added first.
    pub fn epochs(&self) -> &ValidatorEpochs {
        self.light_client.epochs()
    }

    /// Returns the id of the network.
    pub fn network_id(&self) -> NetworkId {
        self.light_client.network_id()
    }

    pub(crate) fn get_genesis_asset_count(&self) -> u16 {
        self.light_client.genesis_header().asset_count
    }

    /// Returns the timestamp of the newest finalized header that this verifier has seen.
    pub fn get_newest_timestamp_ms(&self) -> u64 {
        self.newest_timestamp_ms.load(Ordering::Relaxed)
    }

    /// Returns the finalized registry in `proof`.
    pub fn verify_registry(&self, proof: RegistryProof) -> Result<Registry, InvalidResponse> {
        let expected = self.verify_finality(&proof.finality)?.header().registry_hash;
        check_field("registry hash", expected, proof.registry.compute_hash())?;
        Ok(proof.registry)
    }

    /// Returns a finalized commitment of `chain`.
    pub fn verify_commitment(&self, chain: ChainId, proof: &ChainProof) -> Result<Commitment, InvalidResponse> {
        self.verify_finality(&proof.finality)?.verify_record(&proof.chain)?;
        check_field("chain", chain, proof.chain.record.commitment.chain)?;
        Ok(proof.chain.record.commitment)
    }

    /// Returns the balance of `holder` under a finalized header whose timestamp is at least `minimum_ms`.
    pub fn verify_balance(
        &self,
        chain: ChainId,
        asset: AssetIndex,
        holder: Address,
        minimum_ms: u64,
        proof: &BalanceProof,
    ) -> Result<Amount, InvalidResponse> {
        let proof = BalancesProof { chain: proof.chain.clone(), state_proofs: vec![proof.state_proof.clone()] };
        Ok(self.verify_balances(chain, &[asset], holder, minimum_ms, &proof)?[0])
    }

    /// Like [`Self::verify_balance`], for each of `assets`.
    pub fn verify_balances(
        &self,
        chain: ChainId,
        assets: &[AssetIndex],
        holder: Address,
        minimum_ms: u64,
        proof: &BalancesProof,
    ) -> Result<Vec<Amount>, InvalidResponse> {
        let state_root = self.verify_commitment(chain, &proof.chain)?.state_root;
        check_freshness(&proof.chain.finality, minimum_ms)?;
        check_field("number of balances", assets.len(), proof.state_proofs.len())?;
        let proofs = assets.iter().zip(&proof.state_proofs);
        proofs.map(|(&asset, proof)| Ok(verify_balance(state_root, asset, holder, &codec::decode(proof)?)?)).collect()
    }

    /// Returns a finalized account of any age. Nonces only grow, so an old proof gives a lower bound.
    pub fn verify_account(
        &self,
        chain: ChainId,
        wallet: Address,
        proof: &BalanceProof,
    ) -> Result<Account, InvalidResponse> {
        let state_root = self.verify_commitment(chain, &proof.chain)?.state_root;
        let value = verify_state_proof(state_root, &derive_account_key(wallet), &codec::decode(&proof.state_proof)?)?;
        Ok(Account::decode(&value))
    }

    /// Returns the finalized receipt of the transaction with `hash`.
    pub fn verify_receipt(
        &self,
        chain: ChainId,
        hash: Hash,
        proof: &TransactionProof,
    ) -> Result<TransactionReceipt, InvalidResponse> {
        self.verify_receipt_step(chain, hash, proof).map(|(receipt, _)| receipt)
    }

    /// Like [`Self::verify_receipt`], and also returns the timestamp of the receipt's block, in milliseconds.
    pub(crate) fn verify_receipt_step(
        &self,
        chain: ChainId,
        hash: Hash,
        proof: &TransactionProof,
    ) -> Result<(TransactionReceipt, MessageStep), InvalidResponse> {
        let block_hash = self.verify_commitment(chain, &proof.chain)?.block_hash;
        let receipt: ReceiptProof = codec::decode(&proof.receipt_proof)?;
        check_field("transaction", hash, receipt.hash)?;
        let logs = receipt.verify(block_hash)?;
        let ReceiptProof { is_success, gas_used, header, list_proof, .. } = receipt;
        let receipt = TransactionReceipt { hash, block_number: header.number, is_success, gas_used, logs };
        let step = MessageStep {
            block_number: header.number,
            timestamp_ms: header.timestamp_ms,
            transaction_hash: hash,
            transaction_index: list_proof.index,
            follow_on_messages: receipt.list_message_ids(),
        };
        Ok((receipt, step))
    }

    /// Returns finalized counters of `chain` towards `peer`.
    pub fn verify_channel(
        &self,
        chain: ChainId,
        peer: ChainId,
        proof: &ChannelProof,
    ) -> Result<ChannelRecord, InvalidResponse> {
        verify_inclusion(self.verify_commitment(chain, &proof.chain)?.outbox_root, &proof.channel)?;
        check_field("peer", peer, proof.channel.record.peer)?;
        Ok(proof.channel.record)
    }

    /// Checks that the entries of `proof` are finalized entries of `queue`.
    pub fn verify_delivery(&self, queue: QueueId, proof: DeliveryProof) -> Result<ProvenDelivery, InvalidResponse> {
        check_field("queue", queue, proof.delivery.queue())?;
        let header = self.verify_finality(&proof.finality)?;
        check_field("header height", header.block().height, proof.delivery.header.height)?;
        let proven = ProvenDelivery::from_entry_proof(self.light_client.network_id(), Arc::new(proof.delivery))?;
        proven.check_header(header.block().hash, header.header().chains_root)?;
        Ok(proven)
    }

    /// Checks that `source` sent the message with `id`, which must be the first entry of `proof`.
    pub fn verify_message(
        &self,
        source: ChainId,
        id: MessageId,
        proof: DeliveryProof,
    ) -> Result<Message, InvalidResponse> {
        let queue = QueueId { producer: source, kind: QueueKind::Messages, ..proof.delivery.queue() };
        let proven = self.verify_delivery(queue, proof)?;
        check_field("message id", id, proven.message_ids()[0])?;
        let QueueEntries::Messages(messages) = &proven.delivery().entries else {
            unreachable!("the queue was checked")
        };
        Ok(messages[0].clone())
    }

    /// Returns what `destination` did with the message at `nonce` from `source`.
    pub fn verify_outcome(
        &self,
        source: ChainId,
        destination: ChainId,
        nonce: u64,
        proof: OutcomeProof,
    ) -> Result<Outcome, InvalidResponse> {
        self.verify_outcomes(source, destination, &[nonce], proof)?[0].ok_or(InvalidResponse::Inconclusive(nonce))
    }

    /// Like [`Self::verify_outcome`] for each of `nonces`, with `None` for one that `proof` does not decide.
    pub fn verify_outcomes(
        &self,
        source: ChainId,
        destination: ChainId,
        nonces: &[u64],
        proof: OutcomeProof,
    ) -> Result<Vec<Option<Outcome>>, InvalidResponse> {
        let (record, start, returns) = match proof {
            OutcomeProof::NoReturns(proof) => (self.verify_channel(destination, source, &proof)?, 0, Vec::new()),
            OutcomeProof::Returns(proof) => {
                let queue = QueueId { producer: destination, consumer: source, kind: QueueKind::Returns };
                let proven = self.verify_delivery(queue, *proof)?;
                let delivery = proven.delivery();
                let QueueEntries::Returns(returns) = &delivery.entries else { unreachable!("the queue was checked") };
                (
                    delivery.channel.record,
                    delivery.start,
                    returns.iter().map(|entry| (entry.nonce, entry.reason)).collect(),
                )
            }
        };
        Ok(nonces.iter().map(|&nonce| decide_outcome(nonce, &record, start, &returns)).collect())
    }

    /// Fails if `encoding` starts with the proof of a header whose rules this program lacks. Later versions keep the
    /// layout of that part, and may change the rest.
    pub fn check_rules_version(&self, mut encoding: &[u8]) -> Result<(), InvalidResponse> {
        match FinalityProof::deserialize(&mut encoding).map(|proof| self.verify_finality(&proof)) {
            Ok(Err(error @ VerificationError::UnsupportedRules(_))) => Err(error.into()),
            _ => Ok(()),
        }
    }

    fn verify_finality(&self, proof: &FinalityProof) -> Result<FinalizedHeader, VerificationError> {
        let finalized = self.light_client.verify_finality(proof)?;
        self.newest_timestamp_ms.fetch_max(finalized.header().timestamp_ms, Ordering::Relaxed);
        Ok(finalized)
    }
}

/// Decides from the destination's `record` and its consecutive `returns` from index `start`, which are sorted by nonce.
/// A consumed message executed exactly if the return queue skips its nonce.
fn decide_outcome(nonce: u64, record: &ChannelRecord, start: u64, returns: &[(u64, ReturnReason)]) -> Option<Outcome> {
    match returns.binary_search_by_key(&nonce, |&(nonce, _)| nonce) {
        Ok(offset) => Some(Outcome::Returned { reason: returns[offset].1, index: start + offset as u64 }),
        Err(offset) => {
            let excludes_earlier = offset > 0 || start == 0;
            let excludes_later = offset < returns.len() || start + offset as u64 == record.returns.leaf_count;
            (nonce < record.consumed_messages && excludes_earlier && excludes_later).then_some(Outcome::Executed)
        }
    }
}

/// Checks that the header of a verified `proof` is not from before `minimum_ms`.
pub(crate) fn check_freshness(proof: &FinalityProof, minimum_ms: u64) -> Result<(), InvalidResponse> {
    let actual_ms = get_timestamp_ms(proof);
    if actual_ms < minimum_ms { Err(InvalidResponse::Stale { minimum_ms, actual_ms }) } else { Ok(()) }
}

/// Returns the timestamp of the header that `proof` proves.
pub(crate) fn get_timestamp_ms(proof: &FinalityProof) -> u64 {
    proof.headers.first().map_or(0, |header| header.timestamp_ms)
}

pub(crate) fn check_field<T: PartialEq + ToString>(
    field: &'static str,
    expected: T,
    actual: T,
) -> Result<(), InvalidResponse> {
    if expected == actual {
        return Ok(());
    }
    Err(InvalidResponse::Mismatch { field, expected: expected.to_string(), actual: actual.to_string() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f04_no_range_of_returns_proves_a_false_outcome() {
        let reason = ReturnReason::Expired;
        for returned_mask in 0..32 {
            let returns: Vec<_> =
                (0..5).filter(|nonce| returned_mask >> nonce & 1 == 1).map(|nonce| (nonce, reason)).collect();
            let mut record = ChannelRecord { consumed_messages: 5, ..ChannelRecord::default() };
            record.returns.leaf_count = returns.len() as u64;
            for nonce in 0..7 {
                let index = returns.iter().position(|entry| entry.0 == nonce);
                let expected =
                    index.map_or(Outcome::Executed, |index| Outcome::Returned { reason, index: index as u64 });
                let ranges = (0..=returns.len()).flat_map(|end| (0..=end).map(move |start| start..end));
                let mut outcomes: Vec<_> = ranges
                    .filter_map(|range| decide_outcome(nonce, &record, range.start as u64, &returns[range]))
                    .collect();
                outcomes.dedup();
                assert_eq!(outcomes, Vec::from_iter((nonce < 5).then_some(expected)));
            }
        }
    }
}
