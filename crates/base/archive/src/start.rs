//! Where a new archive starts, and its copy of the origin there.

use interlane_primitives::Height;
use tracing::info;

use crate::archiver::Archiver;
use crate::origin::find_network_start;
use crate::signal::fetch_recorded_claim;
use crate::{ArchiveError, Origin};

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
    if height > 0 {
        store_origin(archiver, height).await?;
    }
    info!(height, "started the archive");
    archiver.update_manifest(|manifest| (manifest.start_height, manifest.last_height) = (height, height)).await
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
