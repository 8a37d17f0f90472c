//! Tells marshal of the peers' newest finalization while the log is halted.
//!
//! Simplex passes a returning validator only the highest certificate, which can be a notarization. Marshal then fetches
//! nothing, so the application cannot judge any proposal, and no later finalization forms without its vote.

use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::Reporter;
use commonware_consensus::simplex::types::Activity;
use interlane_primitives::{Bytes, Hash, NodeId};
use interlane_wire::log::GetNewestFinalization;

use crate::certificate::{Finalization, decode_finalization, encode_finalization};
use crate::engine::Marshal;
use crate::transfer::EntryTransfer;

/// The log counts as halted once its tip has not moved for this long.
const HALT_TIMEOUT: Duration = Duration::from_secs(1);

/// Answers [`GetNewestFinalization`], and sends it to each peer at the start, and whenever the log is halted.
pub(crate) fn start_tip_sync(transfer: &Arc<EntryTransfer>, marshal: &Marshal) {
    let shared = transfer.clone();
    transfer.network.serve_calls(move |peer, GetNewestFinalization| {
        let finalization = shared.peers.contains(&peer).then(|| read_newest_finalization(&shared)).flatten();
        let encode = |value: Finalization| (Hash::from_slice(&value.proposal.payload), encode_finalization(&value));
        std::future::ready(Ok(finalization.map(encode)))
    });
    for &peer in &transfer.peers {
        transfer.network.runtime().spawn(poll_peer(transfer.clone(), marshal.clone(), peer));
    }
}

fn read_newest_finalization(transfer: &EntryTransfer) -> Option<Finalization> {
    let index = transfer.store.certificates.lock_indexes().last_index()?;
    transfer.store.certificates.read_value(index).ok()?
}

async fn poll_peer(transfer: Arc<EntryTransfer>, mut marshal: Marshal, peer: NodeId) {
    let EntryTransfer { network, peers, verifier, progress, .. } = &*transfer;
    let accept_answer = |(hash, certificate): (Hash, Bytes)| {
        let finalization = decode_finalization(hash, &certificate, peers.len() + 1)?;
        let is_new = read_newest_finalization(&transfer).is_none_or(|newest| newest.round() < finalization.round());
        (is_new && verifier.verify(hash, &certificate).is_ok()).then_some(finalization)
    };
    let mut is_halted = true;
    loop {
        if is_halted
            && let Ok(Some(answer)) = network.call(peer, &GetNewestFinalization, HALT_TIMEOUT).await
            && let Some(finalization) = accept_answer(answer)
        {
            marshal.report(Activity::Finalization(finalization));
        }
        let tip_index = *progress.tip_index.borrow();
        network.runtime().sleep(HALT_TIMEOUT).await;
        is_halted = *progress.tip_index.borrow() == tip_index;
    }
}
