//! A node that changes one bit in half of its messages. They stay well-formed, so only a semantic check refuses them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_network::{Direction, Network};
use interlane_primitives::{NodeId, codec};
use interlane_wire::{Method, base, log, rollup, sequencer, snapshot, storage};
use rand::Rng;

use crate::{ByzantineNode, Lie};

pub(crate) fn install(liar: &Arc<ByzantineNode>, network: &Network) {
    let installers = [
        corrupt_method::<base::SubscribeBase>,
        corrupt_method::<base::GetBaseStatus>,
        corrupt_method::<base::GetCheckpoint>,
        corrupt_method::<base::GetHeaders>,
        corrupt_method::<base::GetBlocks>,
        corrupt_method::<base::ListSettlementSnapshots>,
        corrupt_method::<base::PostSlots>,
        corrupt_method::<base::PostAttestation>,
        corrupt_method::<base::PostEpochVote>,
        corrupt_method::<base::PostLedgerTransactions>,
        corrupt_method::<base::PostDeliveries>,
        corrupt_history::<base::GetHistoryTable>,
        corrupt_history::<base::GetInputs>,
        corrupt_history::<base::GetSettlementSnapshot>,
        corrupt_history::<base::GetSettlementState>,
        corrupt_method::<base::PostHistorySignals>,
        corrupt_method::<log::ConsensusMessage>,
        corrupt_method::<log::BlockMessage>,
        corrupt_method::<log::CompressedBlockMessage>,
        corrupt_method::<log::BackfillMessage>,
        corrupt_method::<log::GetHighestCertificate>,
        corrupt_method::<rollup::SubscribeChannels>,
        corrupt_method::<rollup::GetChannels>,
        corrupt_method::<rollup::GetDeliveries>,
        corrupt_history::<rollup::GetOlderBlocks>,
        corrupt_history::<rollup::GetOlderEntries>,
        corrupt_history::<rollup::GetBlockSummaries>,
        corrupt_history::<snapshot::GetManifest>,
        corrupt_history::<snapshot::GetSnapshotPart>,
        corrupt_method::<sequencer::SubmitTransactions>,
        corrupt_method::<sequencer::SubscribeSequencer>,
        corrupt_method::<sequencer::AnnounceUpload>,
        corrupt_method::<sequencer::ShareStorageSignature>,
        corrupt_method::<sequencer::ShareCertificates>,
        corrupt_method::<sequencer::ShareSlot>,
        corrupt_method::<sequencer::ShareSlotPart>,
        corrupt_method::<storage::UploadBatches>,
        corrupt_method::<storage::GetBatches>,
        corrupt_method::<storage::ListStoredSnapshots>,
        corrupt_method::<storage::GetStoredSnapshotChunk>,
    ];
    installers.iter().for_each(|install| install(liar, network));
}

fn corrupt_method<M: Method>(liar: &Arc<ByzantineNode>, network: &Network) {
    network.intercept_requests::<M>(Direction::Outgoing, create_interceptor(liar.clone(), false));
    network.intercept_responses::<M>(Direction::Outgoing, create_interceptor(liar.clone(), false));
}

fn corrupt_history<M: Method>(liar: &Arc<ByzantineNode>, network: &Network) {
    network.intercept_requests::<M>(Direction::Outgoing, create_interceptor(liar.clone(), false));
    network.intercept_responses::<M>(Direction::Outgoing, create_interceptor(liar.clone(), true));
}

fn create_interceptor<T: BorshSerialize + BorshDeserialize>(
    liar: Arc<ByzantineNode>,
    is_history: bool,
) -> impl Fn(NodeId, T) -> Option<T> {
    move |peer, message| {
        let corrupts_all = is_history && liar.is_active(Lie::CorruptHistory);
        if !(corrupts_all || liar.is_active(Lie::CorruptMessages)) || peer == liar.network.node_id() {
            return Some(message);
        }
        let (mut bytes, mut rng) = (codec::encode(&message), liar.network.runtime().create_rng());
        let index = rng.random_range(0..=if corrupts_all { bytes.len() } else { 2 * bytes.len() });
        let Some(byte) = bytes.get_mut(index) else { return Some(message) };
        *byte ^= 1 << rng.random_range(0..8);
        let corrupted = codec::decode(&bytes).inspect(|_| liar.record_effect("corrupted_messages", 1));
        Some(corrupted.unwrap_or(message))
    }
}
