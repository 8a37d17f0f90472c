//! A node that changes one bit in half of its messages. They stay well-formed, so only a semantic check refuses them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_network::{Direction, Network};
use interlane_primitives::{NodeId, codec};
use interlane_wire::{Method, base, log, rollup, sequencer, snapshot, storage};
use rand::Rng;

use crate::{Liar, Lie};

pub(crate) fn install(liar: &Arc<Liar>, network: &Network) {
    let installers = [
        corrupt_method::<base::SubscribeBase>,
        corrupt_method::<base::GetBaseStatus>,
        corrupt_method::<base::GetCheckpoint>,
        corrupt_method::<base::GetHeaders>,
        corrupt_method::<base::GetBlocks>,
        corrupt_method::<base::ListSettlementSnapshots>,
        corrupt_method::<base::GetSettlementSnapshot>,
        corrupt_method::<base::PostSlots>,
        corrupt_method::<base::PostAttestation>,
        corrupt_method::<base::PostEpochVote>,
        corrupt_method::<base::PostLedgerTransactions>,
        corrupt_method::<base::PostDeliveries>,
        corrupt_method::<base::GetHistoryTable>,
        corrupt_method::<base::GetInputs>,
        corrupt_method::<base::GetSettlementState>,
        corrupt_method::<base::PostHistorySignals>,
        corrupt_method::<log::ConsensusMessage>,
        corrupt_method::<log::BlockMessage>,
        corrupt_method::<log::BackfillMessage>,
        corrupt_method::<log::GetHighestCertificate>,
        corrupt_method::<rollup::SubscribeChannels>,
        corrupt_method::<rollup::GetChannels>,
        corrupt_method::<rollup::GetDeliveries>,
        corrupt_method::<snapshot::GetManifest>,
        corrupt_method::<snapshot::GetSnapshotPart>,
        corrupt_method::<sequencer::SubmitTransactions>,
        corrupt_method::<sequencer::SubscribeSequencer>,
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

fn corrupt_method<M: Method>(liar: &Arc<Liar>, network: &Network) {
    network.intercept_requests::<M>(Direction::Outgoing, create_interceptor(liar.clone()));
    network.intercept_responses::<M>(Direction::Outgoing, create_interceptor(liar.clone()));
}

fn create_interceptor<T: BorshSerialize + BorshDeserialize>(liar: Arc<Liar>) -> impl Fn(NodeId, T) -> Option<T> {
    move |peer, message| {
        if !liar.is_active(Lie::CorruptMessages) || peer == liar.network.node_id() {
            return Some(message);
        }
        let (mut bytes, mut rng) = (codec::encode(&message), liar.network.runtime().create_rng());
        let index = rng.random_range(0..=2 * bytes.len());
        let Some(byte) = bytes.get_mut(index) else { return Some(message) };
        *byte ^= 1 << rng.random_range(0..8);
        let corrupted = codec::decode(&bytes).inspect(|_| liar.record_effect("corrupted_messages", 1));
        Some(corrupted.unwrap_or(message))
    }
}
