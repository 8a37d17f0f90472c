//! The chain that a rollup's state comes from, and the rule that none of its transactions can pay twice.

use interlane_primitives::ChainId;
use serde::{Deserialize, Serialize};

use super::json::DumpHeader;
use crate::NodeError;
use crate::topology::Topology;

/// The table `old_chain` of a rollup in a topology.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldChain {
    pub chain_id: ChainId,
    /// The block whose state the dump holds. A file that states it needs none.
    pub block_number: Option<u64>,
    /// Declares that the dump holds the old chain's last state, and that it never executes another transaction.
    #[serde(default)]
    pub is_stopped: bool,
}

impl OldChain {
    /// Checks `old_chain` against what its dump states, and returns the number of the dump's block.
    pub(super) fn check_header(old_chain: Option<&Self>, header: &DumpHeader) -> Result<u64, String> {
        let Self { chain_id, block_number, .. } =
            old_chain.ok_or("a rollup with a state dump needs old_chain = { chain_id = ... } in the topology")?;
        if let Some(actual) = header.chain_id.filter(|&id| id != chain_id.0) {
            return Err(format!("old_chain.chain_id is {chain_id}, and the file has the chain id {actual}"));
        }
        // A genesis without a number is block 0.
        let stated_number = header.block_number.or(header.chain_id.map(|_| 0));
        let number = block_number.or(stated_number);
        number.ok_or_else(|| "the file does not state its block, so the topology needs old_chain.block_number".into())
    }
}

/// Checks that no chain of `topology` accepts a transaction that an old chain may execute too.
pub(crate) fn check_chain_ids(topology: &Topology) -> Result<(), NodeError> {
    require!(topology.ledger.old_chain.is_none(), "the ledger has no contracts, so it cannot have an old_chain");
    for (rollup, old_chain) in topology.rollups.iter().filter_map(|rollup| Some((rollup, rollup.old_chain?))) {
        let Some(chain) = topology.iter_chains().find(|chain| chain.chain_id == old_chain.chain_id) else { continue };
        require!(
            chain.name == rollup.name && old_chain.is_stopped,
            "chain {} has the id {} of the old chain of {}, so a transaction could pay on both; give it a new chain_id{}",
            chain.name,
            chain.chain_id,
            rollup.name,
            if chain.name == rollup.name { ", or set old_chain.is_stopped if the dump is its last state" } else { "" }
        );
    }
    Ok(())
}
