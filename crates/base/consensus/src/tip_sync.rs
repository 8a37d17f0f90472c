//! Tells marshal of the peers' newest finalization while the log is halted, and finds the handovers that end epochs.
//!
//! Simplex passes a returning validator only the highest certificate, which can be a notarization. Marshal then fetches
//! nothing, so the application cannot judge any proposal, and no later finalization forms without its vote.

use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::Reporter;
use commonware_consensus::simplex::types::Activity;
use interlane_primitives::{Bytes, Handover, Hash, NodeId};
use interlane_wire::log::GetNewestFinalization;

use crate::certificate::{Finalization, decode_finalization, encode_finalization};
use crate::engine::Marshal;
use crate::transfer::EntryTransfer;

/// The log counts as halted once its tip has not moved for this long.
const HALT_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the requests that messages of unknown epochs cause.
const MIN_HANDOVER_FETCH_INTERVAL: Duration = Duration::from_millis(50);

/// Answers [`GetNewestFinalization`], and sends it to each peer at the start, and whenever the log is halted.
pub(crate) fn start_tip_sync(transfer: &Arc<EntryTransfer>, marshal: &Marshal) {
    let (shared, runtime) = (transfer.clone(), transfer.network.runtime());
    transfer.network.serve_calls(move |peer, GetNewestFinalization| {
        let finalization = shared.peers.contains_peer(peer).then(|| read_newest_finalization(&shared)).flatten();
        let encode = |value: Finalization| (Hash::from_slice(&value.proposal.payload), encode_finalization(&value));
        std::future::ready(Ok(finalization.map(encode)))
    });
    let (shared, marshal) = (transfer.clone(), marshal.clone());
    transfer.peers.spawn_for_each_source(runtime, move |peer| poll_peer(shared.clone(), marshal.clone(), peer));
    runtime.spawn(record_committed_handovers(transfer.clone()));
    runtime.spawn(fetch_announced_handovers(transfer.clone()));
}

fn read_newest_finalization(transfer: &EntryTransfer) -> Option<Finalization> {
    let index = transfer.store.certificates.lock_indexes().last_index()?;
    transfer.store.certificates.read_value(index).ok()?
}

async fn poll_peer(transfer: Arc<EntryTransfer>, mut marshal: Marshal, peer: NodeId) {
    let EntryTransfer { network, handovers, progress, .. } = &*transfer;
    let accept_response = |(hash, certificate): (Hash, Bytes)| {
        let finalization = decode_finalization(hash, &certificate, handovers.epochs())?;
        let is_new = read_newest_finalization(&transfer).is_none_or(|newest| newest.round() < finalization.round());
        // An ended epoch has its handover, and the keys of its validators may since have leaked.
        let is_open = |epoch| epoch == handovers.epochs().get_newest().number;
        (is_new && handovers.epochs().verify_certificate(hash, &certificate).is_ok_and(is_open)).then_some(finalization)
    };
    let mut is_halted = true;
    loop {
        if is_halted {
            let request = network.call(peer, &GetNewestFinalization, HALT_TIMEOUT);
            if let (Ok(Some(response)), _) = futures::join!(request, handovers.fetch_from(network, peer))
                && let Some(finalization) = accept_response(response)
            {
                marshal.report(Activity::Finalization(finalization));
            }
        }
        let tip_index = *progress.tip_index.borrow();
        network.runtime().sleep(HALT_TIMEOUT).await;
        is_halted = *progress.tip_index.borrow() == tip_index;
    }
}

/// Makes a handover of the newest committed entry if it ends its epoch. Marshal signals such an entry when it stores it.
/// One that it stored before a restart, or that a repair has stored, halts the log until it is found here.
async fn record_committed_handovers(transfer: Arc<EntryTransfer>) {
    let EntryTransfer { network, handovers, progress, .. } = &*transfer;
    let mut should_check = true;
    loop {
        if should_check
            && let Some((header, finalization)) = transfer.read_newest_commit()
            && header.decode_next_epoch().is_some()
            && let Err(error) =
                handovers.add_handover(&Handover { header, certificate: encode_finalization(&finalization) })
        {
            tracing::error!(%error, "the newest log entry has no valid handover");
        }
        let tip_index = *progress.tip_index.borrow();
        let signal = network.runtime().timeout(HALT_TIMEOUT, progress.epoch_end_signal.notified()).await;
        should_check = signal.is_ok() || *progress.tip_index.borrow() == tip_index;
    }
}

/// Asks a peer for its handovers as soon as it has sent a message of a later epoch.
async fn fetch_announced_handovers(transfer: Arc<EntryTransfer>) {
    let EntryTransfer { network, handovers, progress, .. } = &*transfer;
    loop {
        progress.later_epoch_peer.wait_for_change().await;
        let Some(peer) = *progress.later_epoch_peer.borrow() else { continue };
        let (handovers, endpoint) = (handovers.clone(), network.clone());
        // A peer that does not answer must not delay the request to the next one.
        network.runtime().spawn(async move { handovers.fetch_from(&endpoint, peer).await });
        network.runtime().sleep(MIN_HANDOVER_FETCH_INTERVAL).await;
    }
}
