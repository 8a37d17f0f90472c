//! Extends the archive: with the segments that it or a source already holds, and then from the network.

use std::convert::Infallible;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use interlane_primitives::{FinalityProof, Header, Height};

use crate::archiver::Archiver;
use crate::reader::StoredSegment;
use crate::scan::request_repair;
use crate::segment::{SEGMENT_BYTES, get_segment_name};
use crate::start::skip_pruned_start;
use crate::{ArchiveError, BaseState, LogSource, Segment, SourceError};

/// Segments that are compressed, written and read back at once.
const MAX_CONCURRENT_WRITES: usize = 3;

/// Runs until a step fails.
pub(crate) async fn export_segments(archiver: &Arc<Archiver>) -> Result<Infallible, ArchiveError> {
    // A source's manifest can have handovers that no reachable node has.
    archiver.reader.read_manifests().await;
    let last_height = archiver.get_manifest().last_height;
    let mut state = match archiver.own_reader.read_state(last_height).await {
        // Until the scan has repaired it, the export waits here.
        Err(error) if error.is_damage() => return request_repair(archiver, last_height, &error).await.and(Err(error)),
        result => result?,
    };
    archiver.status.lock().timestamp_ms = state.header.timestamp_ms;
    let mut stored_segments = archiver.reader.stream_segments(last_height + 1);
    let copy_error = loop {
        match stored_segments.read_next_stored().await {
            Ok(stored) => {
                state = stored.segment.compute_end();
                adopt_segment(archiver, stored).await?;
                record_export(archiver, &state.header).await?;
            }
            Err(error) => break error,
        }
    };
    drop(stored_segments);
    match export_from_network(archiver, state).await {
        Err(ArchiveError::Source(error)) if error.is_pruned() => match copy_error {
            ArchiveError::Missing { .. } if skip_pruned_start(archiver).await? => Err(error.into()),
            ArchiveError::Missing { .. } => Err(ArchiveError::Irreparable(copy_error.into())),
            // An archive may have the segment, so its error is the cause.
            _ => Err(copy_error),
        },
        result => result,
    }
}

/// Makes a verified segment of any location a durable part of the archiver's own.
pub(crate) async fn adopt_segment(archiver: &Archiver, stored: StoredSegment) -> Result<(), ArchiveError> {
    let first_height = stored.segment.start.height() + 1;
    match stored.location_index {
        0 => archiver.storage.sync_object(&get_segment_name(first_height)).await,
        _ => {
            archiver.store_segment(first_height..=stored.segment.get_last_height(), stored.parts.concat().into()).await
        }
    }
}

async fn export_from_network(archiver: &Arc<Archiver>, start: BaseState) -> Result<Infallible, ArchiveError> {
    let source = LogSource::new(&archiver.network, &archiver.client, start);
    let segments = futures::stream::try_unfold(source, async |mut source| {
        Ok::<_, ArchiveError>(Some((fetch_segment(&mut source).await?, source)))
    });
    let writes = segments.map_ok(|(segment, finality)| write_segment(archiver.clone(), segment, finality));
    // Unlike `try_buffered`, this reports a failed fetch only after the writes before it.
    let mut headers = writes.map(|write| async { write?.await }).buffered(MAX_CONCURRENT_WRITES).boxed();
    loop {
        record_export(archiver, &headers.next().await.expect("the stream ends only after an error")?).await?;
    }
}

/// Returns the next segment of `source`, once its last block is finalized.
pub(crate) async fn fetch_segment(source: &mut LogSource) -> Result<(Segment, FinalityProof), SourceError> {
    let start = source.state().clone();
    let page = source.fetch_page(Height::MAX, SEGMENT_BYTES).await?;
    Ok((Segment { start, page }, source.fetch_finality().await?))
}

/// Returns the segment's last header, once it has been read back.
pub(crate) async fn write_segment(
    archiver: Arc<Archiver>,
    segment: Segment,
    finality: FinalityProof,
) -> Result<Header, ArchiveError> {
    let (first_height, last_header) = (segment.start.height() + 1, finality.headers[0].clone());
    let bytes = archiver.runtime().compute(move || segment.encode(finality)).await;
    archiver.store_segment(first_height..=last_header.height, bytes).await?;
    Ok(last_header)
}

async fn record_export(archiver: &Archiver, last_header: &Header) -> Result<(), ArchiveError> {
    archiver.update_manifest(|manifest| manifest.last_height = last_header.height).await?;
    let mut status = archiver.status.lock();
    (status.timestamp_ms, status.export_error) = (last_header.timestamp_ms, None);
    Ok(())
}
