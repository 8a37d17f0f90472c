//! What sequencers answer.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{
    AvailabilityCertificate, Batch, Bytes, ChainId, Delivery, Hash, Height, Manifest, NodeId, NodeSignature, Signed,
    Slot, SlotEntry, SlotHeader, SlotInput,
};

use crate::RequestError;

crate::define_methods! {
    300: SubmitTransactions => Vec<(ChainId, RequestError)>,
    301: SubmitDeliveries => Vec<Result<(), RequestError>>; max_elements = MAX_DELIVERY_RESULTS,
    302: SubscribeSequencer => SequencerUpdate,
    303: SubscribeRelayerExits => (),
    310: ShareCertificates => (),
    311: ShareSlot => (),
    312: ShareLosingSlot => (),
    313: RequestSlots => (),
    314: ShareSlotPart => (),
    315: AnnounceUpload => (),
    316: ShareStorageSignature => (),
}

/// Results in one answer to [`SubmitDeliveries`]. A request of the maximum size has fewer deliveries.
const MAX_DELIVERY_RESULTS: usize = 1 << 20;

/// Call, from a chain's operators and verifiers only: admitted transactions, in order. Rollup nodes answer it too,
/// for read replicas.
///
/// The answer lists the chains whose transactions were all refused.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubmitTransactions(pub Vec<(ChainId, Vec<AdmittedTransaction>)>);

/// Untrusted data with which a transaction's sender is checked faster. It is relayed to rollup nodes, and not stored.
pub type SignerHint = Arc<[u8; 96]>;

/// A signed transaction in its EIP-2718 encoding.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AdmittedTransaction {
    pub raw: Bytes,
    pub signer_hint: Option<SignerHint>,
}

impl From<Bytes> for AdmittedTransaction {
    fn from(raw: Bytes) -> Self {
        Self { raw, signer_hint: None }
    }
}

/// A batch that has just been cut.
#[derive(Clone, Debug, BorshSerialize)]
pub struct AnnouncedBatch {
    pub batch: Batch,
    /// By item index. The list may be shorter than the batch.
    pub signer_hints: Arc<[Option<SignerHint>]>,
}

/// Keeps at most one hint for each signature that the batch has room for. An absent hint is one encoded byte, and
/// eight bytes of memory.
impl BorshDeserialize for AnnouncedBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        const SIGNATURE_BYTES: usize = 64;
        let (batch, hint_count) = <(Batch, u32)>::deserialize_reader(reader)?;
        let mut hints = (0..hint_count).map(|_| Option::<SignerHint>::deserialize_reader(reader));
        let signer_hints = hints.by_ref().take(batch.0.len() / SIGNATURE_BYTES).collect::<io::Result<_>>()?;
        hints.try_for_each(|hint| hint.map(drop))?;
        Ok(Self { batch, signer_hints })
    }
}

/// Call, from anyone: deliveries, whose headers need not be finalized yet. A duplicate counts as accepted.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubmitDeliveries(pub Vec<Arc<Delivery>>);

/// Subscription: revocable previews of the input of `chains`. The base layer overrides them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubscribeSequencer {
    pub chains: Vec<ChainId>,
}

/// One item of [`SubscribeSequencer`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SequencerUpdate {
    /// Batches that this sequencer has just cut, so that senders are recovered before they are ordered.
    Batches(Vec<(ChainId, AnnouncedBatch)>),
    /// The subscribed chains' parts of one slot. Several sequencers may send the same part.
    Slot(Vec<(ChainId, SlotInput)>),
}

/// Subscription, from anyone: announces the relayer `index`, and has an item whenever the last subscription that
/// announced `watched_index` ends. It is only a hint, because relayers have no registered keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubscribeRelayerExits {
    pub index: u16,
    pub watched_index: u16,
}

/// Notification, from sequencers only: certified batches, in the order in which they were cut.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShareCertificates {
    pub certificates: Vec<Arc<AvailabilityCertificate>>,
    /// Whether another sequencer uploaded the batches, so that they do not count against the sender's share.
    pub is_forwarded: bool,
}

/// Notification, from sequencers only, to the leader: an upload that the sender is starting.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AnnounceUpload {
    pub manifest: Manifest,
    /// The expiry height and hash of the sender's previous manifest for that storage group, if it has no certificate yet.
    pub predecessor: Option<(Height, Hash)>,
}

/// Notification, from its signer only, to the leader: a storage node's answer to an upload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShareStorageSignature {
    pub uploader: NodeId,
    pub manifest_hash: Hash,
    pub signature: NodeSignature,
}

/// Notification, from its signer only: a slot that is on its way to the base layer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShareSlot(pub Arc<Slot>);

/// Notification, from its signer only: what a sequencer that never leads gets in place of [`ShareSlot`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShareSlotPart {
    pub header: Signed<SlotHeader>,
    /// The entries that the receiver may have uploaded.
    pub entries: Vec<SlotEntry>,
    /// The slot's whole input for each chain of those entries.
    pub inputs: Vec<(ChainId, SlotInput)>,
}

/// Notification, from sequencers only: a slot of the current epoch whose number another slot took on the base layer.
///
/// A sequencer that holds the other slot posts both as evidence of equivocation.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShareLosingSlot(pub Signed<SlotHeader>);

/// Notification, from sequencers only: asks for a [`ShareSlot`] of each of the receiver's slots `start..end`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RequestSlots {
    pub start: u64,
    pub end: u64,
}

#[cfg(test)]
mod tests {
    use interlane_primitives::codec;

    use super::*;

    #[test]
    fn hints_beyond_the_size_of_their_batch_are_dropped() -> Result<(), codec::DecodeError> {
        let hints = [vec![Some(Arc::new([7; 96]))], vec![None; 100_000]].concat();
        let announced = AnnouncedBatch { batch: Batch(vec![0; 200].into()), signer_hints: hints.clone().into() };
        let decoded: [AnnouncedBatch; 2] = codec::decode(&codec::encode(&[&announced, &announced]))?;
        assert!(decoded.iter().all(|decoded| decoded.batch == announced.batch && *decoded.signer_hints == hints[..3]));
        Ok(())
    }
}
