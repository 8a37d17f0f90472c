//! Tells the base layer up to which height the archive is complete. The floor does not pass that height.

use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{Height, HistoryClaim, HistorySignal};
use interlane_wire::base::{ChainFilter, PostHistorySignals};
use tracing::{debug, warn};

use crate::SourceError;
use crate::archiver::Archiver;

const SIGNAL_INTERVAL: Duration = Duration::from_millis(250);
/// An unchanged claim is compared with the base layer this often, because the policy can name the archiver anew.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Returns a finalized height and the claim that is recorded there, if the policy names this archiver.
pub(crate) async fn fetch_recorded_claim(archiver: &Archiver) -> Result<Option<(Height, Height)>, SourceError> {
    let (client, node_id) = (&archiver.client, archiver.network.node_id());
    let latest = client.fetch_latest_state(&ChainFilter::Only(Default::default())).await?;
    if !latest.registry.rules.history.archivers.contains(&node_id) {
        return Ok(None);
    }
    let (header, table) = client.fetch_history(latest.header.block().height).await?;
    Ok(Some((header.block().height, table.archives.get(&node_id).map_or(0, |progress| progress.archived_height))))
}

pub(crate) async fn signal_progress(archiver: Arc<Archiver>) {
    let (network, runtime) = (&archiver.network, archiver.runtime());
    let (mut last_check, mut has_warned) = (None, false);
    loop {
        runtime.sleep(SIGNAL_INTERVAL).await;
        // An archive that has never answered may be a new one.
        let get_claim = || archiver.get_complete_height().unwrap_or(0);
        if last_check.is_some_and(|(claim, time)| claim == get_claim() && runtime.now() < time + CHECK_INTERVAL) {
            continue;
        }
        // The claim is read after the height, so the one with the higher height is always the later one.
        match (fetch_recorded_claim(&archiver).await, get_claim()) {
            (Ok(Some((height, recorded_height))), claim) if recorded_height != claim => {
                let signal = HistorySignal { claim: HistoryClaim::Archive(claim), height };
                let request = PostHistorySignals(vec![network.key().sign(network.network_id(), signal)]);
                network.broadcast(&archiver.client.list_recipients(), &request);
                last_check = None;
            }
            (Ok(recorded), claim) => {
                if !std::mem::replace(&mut has_warned, recorded.is_none()) && recorded.is_none() {
                    warn!("the history policy does not name this archiver, so pruning does not wait for it");
                }
                last_check = Some((claim, runtime.now()));
            }
            (Err(error), _) => debug!(%error, "cannot read the archive's recorded height"),
        }
    }
}
