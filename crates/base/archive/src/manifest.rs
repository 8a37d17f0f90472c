//! What an archiver says about its archive.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Handover, Hashable, Height, NetworkId, Signed, codec};

use crate::SegmentError;
use crate::error::describe_malformed;

pub(crate) const MANIFEST_NAME: &str = "v1/manifest";
/// Room for over a thousand handovers between the largest validator sets.
pub(crate) const MAX_MANIFEST_BYTES: u64 = 32 << 20;
const FORMAT_VERSION: u8 = 1;

/// A hint for readers. Only the archiver that has signed it relies on it, so that it needs no disk of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub network_id: NetworkId,
    /// The archive holds the blocks after this height.
    pub start_height: Height,
    /// Every segment up to this height has been read back and verified.
    pub last_height: Height,
    /// The end of the last segment that the current pass of the scan has verified.
    pub scanned_height: Height,
    /// The first height of the oldest segment that is known to be missing or invalid, or `start_height` for the origin.
    pub damaged_height: Option<Height>,
    /// With them the segments can be verified from the genesis alone.
    pub handovers: Vec<Handover>,
}

impl Hashable for Manifest {
    const DOMAIN: &'static str = "archive-manifest";
}

impl Manifest {
    /// Returns the height up to which the archive is known to be complete.
    pub fn get_complete_height(&self) -> Height {
        self.damaged_height.map_or(self.last_height, |height| height - 1)
    }

    pub(crate) fn encode(signed: &Signed<Self>) -> Vec<u8> {
        codec::encode_versioned(FORMAT_VERSION, signed)
    }

    /// Decodes untrusted `bytes`, and checks that their stated signer has signed them.
    pub fn decode(bytes: &[u8]) -> Result<Signed<Self>, SegmentError> {
        let signed: Signed<Self> = codec::decode_versioned(FORMAT_VERSION, bytes).map_err(describe_malformed)?;
        signed.verify(&signed.value.network_id).map_err(describe_malformed)?;
        Ok(signed)
    }
}
