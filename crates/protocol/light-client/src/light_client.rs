//! Finality checks from the genesis alone.

use std::sync::Arc;

use interlane_merkle::verify_inclusion;
use interlane_primitives::{
    BlockRef, ChainIndex, ChainRecord, FinalityProof, Genesis, Hash, Hashable, Header, Height, Inclusion, NetworkId,
    Parameters, Registry, ValidatorEpochs,
};
use interlane_settlement::{ConfigurationError, Settlement};
use interlane_wire::base::{ChainFilter, Checkpoint, GetCheckpoint, HistoryProof};

use crate::VerificationError;

/// A header that has been proved finalized.
#[derive(Clone, Debug)]
pub struct FinalizedHeader {
    header: Header,
    block: BlockRef,
}

impl FinalizedHeader {
    /// Wraps a header that the caller has proved finalized by other means, such as a chain of parent hashes.
    pub fn from_authenticated(header: Header) -> Self {
        Self { block: header.compute_ref(), header }
    }

    /// Returns the header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the block's height and hash.
    pub fn block(&self) -> BlockRef {
        self.block
    }

    /// Checks that `chain` is under this header's `chains_root`.
    pub fn verify_record(&self, chain: &Inclusion<ChainRecord>) -> Result<(), VerificationError> {
        verify_record(&self.header, chain)
    }
}

/// A finalized block with the verified registry and chain records after it.
#[derive(Clone, Debug)]
pub struct FinalizedState {
    pub header: FinalizedHeader,
    pub registry: Arc<Registry>,
    /// By increasing index.
    pub chains: Vec<Inclusion<ChainRecord>>,
}

/// Checks what untrusted nodes say about one network's base layer.
#[derive(Clone)]
pub struct LightClient {
    epochs: ValidatorEpochs,
    genesis: Settlement,
}

impl LightClient {
    /// Creates a client that trusts `genesis` and nothing else.
    pub fn new(genesis: &Genesis) -> Result<Self, ConfigurationError> {
        let settlement = Settlement::from_genesis(genesis)?;
        let epochs = ValidatorEpochs::new(settlement.network_id(), settlement.get_next_entry_epoch());
        Ok(Self { epochs, genesis: settlement })
    }

    /// Makes the client share `epochs`, a table of the same network.
    pub fn with_epochs(self, epochs: ValidatorEpochs) -> Self {
        Self { epochs, ..self }
    }

    /// Returns the validator epochs that the client knows. Its clones share them.
    pub fn epochs(&self) -> &ValidatorEpochs {
        &self.epochs
    }

    /// Returns the network's id.
    pub fn network_id(&self) -> NetworkId {
        self.genesis.network_id()
    }

    /// Returns the parameters of the genesis. A header states the limits that have been raised since.
    pub fn parameters(&self) -> &Parameters {
        self.genesis.parameters()
    }

    /// Returns the genesis header.
    pub fn genesis_header(&self) -> &Header {
        self.genesis.header()
    }

    /// Returns the state of `chains` in the genesis block.
    pub fn get_genesis_state(&self, chains: &ChainFilter) -> FinalizedState {
        let header = self.genesis.header();
        FinalizedState {
            header: FinalizedHeader { header: header.clone(), block: self.genesis.head() },
            registry: self.genesis.registry().clone(),
            chains: list_chains(header, chains).filter_map(|index| self.genesis.prove_record(index)).collect(),
        }
    }

    /// Checks that the validators of some epoch have certified `hash`. Whoever has the header calls [`Self::verify_header`].
    pub fn verify_certificate(&self, hash: Hash, certificate: &[u8]) -> Result<(), VerificationError> {
        Ok(self.epochs.verify_certificate(hash, certificate).map(drop)?)
    }

    /// Checks that `header` is in the log, and learns the next epoch if it ends one. That alone does not make the header
    /// final: a reorg can drop it.
    pub fn verify_header(&self, header: &Header, certificate: &[u8]) -> Result<(), VerificationError> {
        Ok(self.epochs.verify_header(header, certificate)?)
    }

    /// Keeps retired validators from passing off `header` as newer than the handover that ended the epoch of `certified`.
    fn check_retirement(&self, header: &Header, certified: &Header) -> Result<(), VerificationError> {
        let epoch = self.epochs.find_epoch(certified.log_index).number;
        let is_later = |last: &Header| header.height > last.log_index || header.timestamp_ms > last.timestamp_ms;
        match self.epochs.list_handovers(epoch + 1, 1).first() {
            Some(handover) if is_later(&handover.header) => {
                Err(VerificationError::RetiredValidators { epoch, height: header.height })
            }
            _ => Ok(()),
        }
    }

    /// Checks that the first header of `proof` is finalized. The genesis header is its own proof.
    pub fn verify_finality(&self, proof: &FinalityProof) -> Result<FinalizedHeader, VerificationError> {
        let (first, descendants) = proof.headers.split_first().ok_or(VerificationError::NotFinalized)?;
        let block = first.compute_ref();
        if block != self.genesis.head() {
            let mut hash = block.hash;
            let mut is_finalized = false;
            for header in descendants {
                let is_linked = header.parent_hash == hash || (is_finalized && header.log_parent_hash == hash);
                if header.finalized.hash == hash {
                    is_finalized = true;
                } else if !is_linked {
                    return Err(VerificationError::BrokenLink { height: header.height });
                }
                hash = header.compute_hash();
            }
            let certified = descendants.last().filter(|_| is_finalized).ok_or(VerificationError::NotFinalized)?;
            self.verify_header(certified, &proof.certificate)?;
            self.check_retirement(first, certified)?;
            first.rules.version.check_supported()?;
        }
        Ok(FinalizedHeader { header: first.clone(), block })
    }

    /// Returns the finalized header of `proof`, if it has the hash of its history table.
    pub fn verify_history(&self, proof: &HistoryProof) -> Result<FinalizedHeader, VerificationError> {
        let finalized = self.verify_finality(&proof.finality)?;
        if proof.history.compute_header_hash() != finalized.header.decode_added_fields().history_hash {
            return Err(VerificationError::WrongHistory { height: finalized.block.height });
        }
        Ok(finalized)
    }

    pub fn create_checkpoint_request(&self, height: Option<Height>, chains: &ChainFilter) -> GetCheckpoint {
        GetCheckpoint { height, chains: chains.clone(), known_registry_hash: self.genesis_header().registry_hash }
    }

    /// Checks the answer to a checkpoint request for `height` and `chains` that named the genesis registry as known.
    pub fn verify_checkpoint(
        &self,
        checkpoint: Checkpoint,
        height: Option<Height>,
        chains: &ChainFilter,
    ) -> Result<FinalizedState, VerificationError> {
        let finalized = self.verify_finality(&checkpoint.finality)?;
        let header = finalized.header();
        if let Some(expected) = height.filter(|&expected| expected != header.height) {
            return Err(VerificationError::WrongHeight { expected, actual: header.height });
        }
        let has_all_chains = height.is_none() || header.has_committed_snapshot();
        let expected =
            list_chains(header, chains).filter(|&index| has_all_chains || header.changed_chains.contains(index));
        verify_records(header, expected, checkpoint.chains.iter())?;
        let registry = select_registry(header, checkpoint.registry, self.genesis.header(), self.genesis.registry())?;
        Ok(FinalizedState { header: finalized, registry, chains: checkpoint.chains })
    }
}

/// Returns the chains that exist at `header` and pass `filter`.
pub(crate) fn list_chains<'a>(header: &Header, filter: &'a ChainFilter) -> impl Iterator<Item = ChainIndex> + use<'a> {
    (0..header.chain_count).map(ChainIndex).filter(|&index| filter.contains(index))
}

/// Checks that `chains` are exactly the records at the `expected` indexes under `header`.
pub(crate) fn verify_records<'a>(
    header: &Header,
    expected: impl Iterator<Item = ChainIndex>,
    mut chains: impl Iterator<Item = &'a Inclusion<ChainRecord>> + Clone,
) -> Result<(), VerificationError> {
    if !expected.eq(chains.clone().map(|chain| chain.proof.index)) {
        return Err(VerificationError::WrongChains { height: header.height });
    }
    chains.try_for_each(|chain| verify_record(header, chain))
}

fn verify_record(header: &Header, chain: &Inclusion<ChainRecord>) -> Result<(), VerificationError> {
    verify_inclusion(header.chains_root, chain)
        .map_err(|_| VerificationError::RecordNotIncluded { index: chain.proof.index, height: header.height })
}

/// Returns the registry that `header` commits to: the known one, or else `received`.
pub(crate) fn select_registry(
    header: &Header,
    received: Option<Arc<Registry>>,
    known_header: &Header,
    known_registry: &Arc<Registry>,
) -> Result<Arc<Registry>, VerificationError> {
    if header.registry_hash == known_header.registry_hash {
        return Ok(known_registry.clone());
    }
    (received.filter(|registry| registry.compute_hash() == header.registry_hash))
        .ok_or(VerificationError::WrongRegistry { height: header.height })
}
