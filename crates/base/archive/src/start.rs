//! Where a new archive starts, and its copy of the origin there.

use interlane_primitives::Height;
use interlane_wire::base::ChainFilter;
use tracing::info;

use crate::archiver::Archiver;
use crate::origin::find_network_start;
use crate::signal::fetch_recorded_claim;
use crate::{ArchiveError, Origin, SourceError};

/// Starts the archive at the oldest height that it, a source or the network can supply.
pub(crate) async fn start_archive(archiver: &Archiver) -> Result<(), ArchiveError> {
    // An archive that does not answer may hold the oldest history, so it is an error.
    let starts = archiver.reader.list_starts().await.into_iter().collect::<Result<Vec<_>, _>>()?;
    let mut height = starts.into_iter().flatten().min().unwrap_or(Height::MAX);
    if height > 0 {
        // Until then the floor can still follow the claim for an earlier archive of this key.
        if let Some((_, recorded_height @ 1..)) = fetch_recorded_claim(archiver).await? {
            return Err(ArchiveError::EarlierClaim { recorded_height });
        }
        height =
            height.min(find_network_start(&archiver.network, &archiver.client, archiver.config.skips_genesis).await?);
    }
    set_start(archiver, height).await
}

/// Moves the start of the archive to the first snapshots, if what it lacks was pruned by an earlier release. Returns whether
/// it has. Nothing else is pruned before the floor moves.
pub(crate) async fn skip_pruned_start(archiver: &Archiver) -> Result<bool, ArchiveError> {
    let latest =
        archiver.client.fetch_latest_state(&ChainFilter::Only(Default::default())).await.map_err(SourceError::from)?;
    if latest.header.header().get_floor_height() > 0 {
        return Ok(false);
    }
    let height = find_network_start(&archiver.network, &archiver.client, true).await?;
    if height <= archiver.get_manifest().last_height {
        return Ok(false);
    }
    set_start(archiver, height).await.map(|()| true)
}

async fn set_start(archiver: &Archiver, height: Height) -> Result<(), ArchiveError> {
    if height > 0 {
        store_origin(archiver, height).await?;
    }
    info!(height, "started the archive");
    let update = archiver.update_manifest(|manifest| {
        (manifest.start_height, manifest.last_height, manifest.damaged_height) = (height, height, None);
    });
    update.await
}

/// Reads and verifies all of the archive's own origin, which must be at `height`. Returns its size.
pub(crate) async fn verify_origin(archiver: &Archiver, height: Height) -> Result<u64, ArchiveError> {
    archiver.own_reader.read_origin(height).await?.verify_parts().await
}

/// Makes the archive hold the origin at `height`, and returns whether it already did.
pub(crate) async fn store_origin(archiver: &Archiver, height: Height) -> Result<bool, ArchiveError> {
    let damage = match verify_origin(archiver, height).await {
        Err(error) if error.is_damage() => error,
        result => return result.map(|_| true),
    };
    let mut source_error = None;
    for origin in archiver.reader.list_origins().await.into_iter().skip(1).flatten() {
        if origin.height() == height {
            match origin.copy_to(&archiver.storage).await {
                Ok(()) => return verify_origin(archiver, height).await.map(|_| false),
                Err(error) => source_error = Some(error),
            }
        }
    }
    match Origin::fetch(&archiver.network, &archiver.client, height).await {
        Err(error) if error.is_pruned() => Err(ArchiveError::Irreparable(source_error.unwrap_or(damage).into())),
        result => result?.copy_to(&archiver.storage).await,
    }?;
    verify_origin(archiver, height).await.map(|_| false)
}
