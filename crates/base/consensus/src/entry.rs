//! A base block as the consensus library sees it.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, Read, Write};
use commonware_consensus::Heightable;
use commonware_consensus::types::Height;
use commonware_cryptography::sha256::Digest;
use commonware_cryptography::{Digested, Digestible};
use interlane_primitives::codec::{self, PROTOCOL_VERSION};
use interlane_primitives::limits::MAX_BODY_BYTES;
use interlane_primitives::{Block, Hashable};

/// The largest body with room for its header, which can have a drain time for every chain.
pub(crate) const MAX_ENTRY_BYTES: usize = MAX_BODY_BYTES + (64 << 10);

/// A block with its encoding. Its digest is the header's hash, and its consensus height is the header's `log_index`.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub block: Arc<Block>,
    encoding: Bytes,
}

impl Entry {
    pub fn from_block(block: Arc<Block>) -> Digested<Self> {
        let entry = Self { encoding: codec::encode_versioned(PROTOCOL_VERSION, &block).into(), block };
        let digest = entry.digest();
        Digested::precomputed(entry, digest)
    }
}

impl Write for Entry {
    fn write(&self, buffer: &mut impl BufMut) {
        self.encoding.write(buffer);
    }
}

impl EncodeSize for Entry {
    fn encode_size(&self) -> usize {
        self.encoding.encode_size()
    }
}

impl Read for Entry {
    type Cfg = ();

    fn read_cfg(buffer: &mut impl Buf, (): &()) -> Result<Self, Error> {
        let encoding = Bytes::read_cfg(buffer, &(..=MAX_ENTRY_BYTES).into())?;
        let block: Block = codec::decode_versioned(PROTOCOL_VERSION, &encoding)
            .map_err(|error| Error::Wrapped("Entry", error.into()))?;
        // The library caches and stores blocks by digest alone, so a digest must identify the body too.
        if block.body.compute_hash() != block.header.body_hash {
            return Err(Error::Invalid("Entry", "body does not match header.body_hash"));
        }
        Ok(Self { block: Arc::new(block), encoding })
    }
}

impl Digestible for Entry {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        self.block.header.compute_hash().0.into()
    }
}

impl Heightable for Entry {
    fn height(&self) -> Height {
        Height::new(self.block.header.log_index)
    }
}

impl commonware_consensus::Block for Entry {
    fn parent(&self) -> Digest {
        self.block.header.log_parent_hash.0.into()
    }
}

#[cfg(test)]
mod tests {
    use commonware_codec::{DecodeExt, Encode};
    use interlane_primitives::limits::MAX_CHAINS;
    use interlane_primitives::{Body, ChainIndex, EpochEnd, Header};

    use super::*;

    #[test]
    fn the_largest_header_fits_beside_a_full_body() {
        let indexes = (0..MAX_CHAINS as u16).map(ChainIndex);
        let mut header = Header { changed_chains: indexes.clone().collect(), ..Header::default() };
        header.rules.frozen_chains = indexes.clone().collect();
        header.rules.drain_times_ms = indexes.map(|index| (index, u64::MAX)).collect();
        assert!(codec::get_encoded_length(&header) + 1024 < MAX_ENTRY_BYTES - MAX_BODY_BYTES);
    }

    #[test]
    fn refuses_a_body_that_the_header_does_not_commit_to() {
        let header = Header { body_hash: Body::default().compute_hash(), ..Header::default() };
        let decode = |body| Entry::decode(Entry::from_block(Arc::new(Block { header: header.clone(), body })).encode());
        assert!(decode(Body::default()).is_ok());
        assert!(decode(Body { epoch_end: Some(EpochEnd::Votes(Vec::new())), ..Body::default() }).is_err());
    }
}
