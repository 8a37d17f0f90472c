//! Builds a chain's states around a trie and a code store that the caller has loaded.

use std::sync::Arc;

use interlane_channel::{Channel, Channels};
use interlane_merkle::StateTrie;
use interlane_primitives::{
    ChainIndex, ChainRecord, DrainTime, Height, LOWEST_BASE_FEE, NetworkId, Registry, find_fee_parameters,
};

use crate::flows::Flows;
use crate::layered_trie::LayeredTrie;
use crate::registry_view::{RegistryPrefix, RegistryView};
use crate::state::{ChainContext, StateVersion};
use crate::{BlockFees, BlockHeader, ChainState, CodeStore, RestoreError};

/// Block 0 of a chain without its trie: all that follows from the registry alone.
pub struct ChainOrigin(StateVersion);

impl ChainOrigin {
    /// Describes the chain at `index` of `registry`, whose states share `codes`.
    pub fn new(network_id: NetworkId, registry: &Registry, index: ChainIndex, codes: Arc<dyn CodeStore>) -> Self {
        let spec = &registry.chains[usize::from(index.0)];
        let (has_disk_reads, block_number_offset) = Default::default();
        let context = ChainContext { index, fee_account: spec.fee_account, codes, has_disk_reads, block_number_offset };
        let input_hash = ChainRecord::from_genesis(network_id, spec).input.hash;
        // Wallets take their fee cap from the newest block, which is this one until the chain is used.
        let base_fee = find_fee_parameters(registry.rules.get_fee_changes_at(0), Some(spec.id)).min_base_fee;
        let fees = (base_fee > LOWEST_BASE_FEE).then_some(BlockFees { base_fee, drain_time: DrainTime::default() });
        let prefix = RegistryPrefix::from_registry(registry, Height::MAX);
        Self(StateVersion {
            context: Arc::new(context),
            registry: Arc::new(RegistryView::new(registry, index, prefix)),
            header: BlockHeader { chain: spec.id, input_hash, fees, ..BlockHeader::default() },
            block_hash: input_hash,
            trie: LayeredTrie::new(StateTrie::default()),
            channels: Channels::new(network_id, spec.id),
            flows: Flows::default(),
        })
    }

    /// Returns the header of block 0.
    pub fn header(&self) -> &BlockHeader {
        &self.0.header
    }

    /// Returns block 0. `trie` holds the entries of the chain's allocation.
    pub fn create_genesis_state(&self, trie: StateTrie) -> ChainState {
        ChainState(Arc::new(StateVersion { trie: LayeredTrie::new(trie), ..self.0.clone() }))
    }

    /// Returns the state with `trie`, `channels` and the `checkpoint` of [`ChainState::encode_checkpoint`].
    ///
    /// The input may be untrusted: the result is right if its [`ChainState::compute_report`] equals a finalized commitment.
    pub fn restore_state(
        &self,
        trie: StateTrie,
        channels: Vec<(ChainIndex, Channel)>,
        checkpoint: &[u8],
    ) -> Result<ChainState, RestoreError> {
        self.0.restore(trie, channels, checkpoint)
    }
}
