//! Proofs of balances and receipts under a commitment, for light clients.

use alloy_primitives::Log;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_merkle::{
    ListProof, ProofError, StateProof, prove_list_element, verify_list_element, verify_state_proof,
};
use interlane_primitives::{Address, Amount, AssetIndex, Bytes, Hash, Hashable};

use crate::{BlockHeader, Receipt, compute_receipt_leaf, decode_balance, derive_balance_key, list_receipt_leaves};

/// Returns the balance that `proof` establishes under `state_root`.
pub fn verify_balance(
    state_root: Hash,
    asset: AssetIndex,
    holder: Address,
    proof: &StateProof,
) -> Result<Amount, ProofError> {
    verify_state_proof(state_root, &derive_balance_key(asset, holder), proof).map(|value| decode_balance(&value))
}

/// The hashed fields of a receipt, with its path to a committed block hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptProof {
    pub hash: Hash,
    pub is_success: bool,
    pub gas_used: u64,
    /// Address, topics and data.
    pub logs: Vec<(Address, Vec<Hash>, Bytes)>,
    pub list_proof: ListProof,
    /// The receipt's block.
    pub header: BlockHeader,
    /// The following blocks up to the committed one, because commitments can skip blocks.
    pub descendants: Vec<BlockHeader>,
}

impl ReceiptProof {
    /// Proves the receipt at `index` of the block with `header` and `receipts`.
    pub fn new(
        header: BlockHeader,
        receipts: &[Receipt],
        index: usize,
        descendants: Vec<BlockHeader>,
    ) -> Result<Self, ProofError> {
        let list_proof = prove_list_element(&list_receipt_leaves(&header, receipts), index)?;
        let &Receipt { hash, is_success, gas_used, ref logs, .. } = &receipts[index];
        let logs = logs.iter().map(|log| (log.address, log.topics().to_vec(), log.data.data.0.clone())).collect();
        Ok(Self { hash, is_success, gas_used, logs, list_proof, header, descendants })
    }

    /// Checks the proof against a commitment's `block_hash`, and returns the receipt's logs.
    pub fn verify(&self, block_hash: Hash) -> Result<Vec<Log>, ProofError> {
        let mut expected = block_hash;
        for header in self.descendants.iter().rev().chain([&self.header]) {
            let actual = header.compute_hash();
            // Block 0 has no receipts, and its hash does not cover its header.
            if actual != expected || header.number == 0 {
                return Err(ProofError::RootMismatch { expected, actual });
            }
            expected = header.parent_hash;
        }
        let logs = self.logs.iter().cloned();
        let logs: Vec<Log> =
            logs.map(|(address, topics, data)| Log::new_unchecked(address, topics, data.into())).collect();
        let leaf = compute_receipt_leaf(self.hash, self.is_success, self.gas_used, &logs);
        verify_list_element(self.header.receipts_root, leaf, &self.list_proof)?;
        Ok(logs)
    }
}
