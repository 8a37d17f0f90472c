//! Reads the log from an archive for as long as that has it, and then from the network.

use std::collections::VecDeque;

use interlane_archive::{ArchiveError, ArchiveReader, BaseState, LogPage, LogSource, SegmentStream, list_batches};
use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::{Hashable, Height};

use crate::AuditError;

/// A page ends with the block whose input passes this size.
const MAX_PAGE_BYTES: u64 = 8 << 20;

pub(crate) struct HistorySource {
    network: Network,
    client: BaseClient,
    archive: Option<ArchiveReader>,
    is_offline: bool,
    /// The end of the last page.
    state: BaseState,
    /// At most one of the two is present.
    live_source: Option<LogSource>,
    segments: Option<SegmentStream>,
    /// What remains of the last segment.
    archived_pages: VecDeque<LogPage>,
}

impl HistorySource {
    /// Continues after `state`. If it `is_offline`, it reads only `archive`.
    pub fn new(
        network: &Network,
        client: &BaseClient,
        archive: Option<ArchiveReader>,
        is_offline: bool,
        state: BaseState,
    ) -> Self {
        let (network, client, archived_pages) = (network.clone(), client.clone(), VecDeque::new());
        Self { network, client, archive, is_offline, state, live_source: None, segments: None, archived_pages }
    }

    /// Returns the next blocks up to `target_height`. The page is empty once that height has been returned. After an
    /// error the call may be repeated.
    pub async fn fetch_page(&mut self, target_height: Height) -> Result<LogPage, AuditError> {
        if self.state.height() >= target_height {
            return Ok(LogPage::default());
        }
        let page = match self.fetch_from_current_source(target_height).await {
            Some(page) => page,
            None => self.fetch_from_any_source(target_height).await?,
        };
        if page.blocks[0].base.header.parent_hash != self.state.header.compute_hash() {
            (self.segments, self.archived_pages) = Default::default();
            return Err(AuditError::ForeignBlock { height: self.state.height() + 1 });
        }
        page.blocks.iter().for_each(|block| self.state.apply_block(&block.base));
        Ok(page)
    }

    /// The network can prune what an audit that has fallen behind needs next, so any failure returns to the archive.
    async fn fetch_from_current_source(&mut self, target_height: Height) -> Option<LogPage> {
        self.archive.as_ref()?;
        let page = self.live_source.as_mut()?.fetch_page(target_height, MAX_PAGE_BYTES).await.ok();
        self.live_source.take_if(|_| page.is_none());
        page
    }

    async fn fetch_from_any_source(&mut self, target_height: Height) -> Result<LogPage, AuditError> {
        let archive_error = match self.archive.clone() {
            Some(archive) => match self.read_archived_page(&archive, target_height).await {
                Err(error) if !self.is_offline => Some(error),
                result => return Ok(result?),
            },
            None => None,
        };
        if let Some(error) = archive_error.as_ref().filter(|error| !matches!(error, ArchiveError::Missing { .. })) {
            tracing::warn!(%error, "reading from the network instead of the archive");
        }
        self.segments = None;
        let source =
            self.live_source.get_or_insert_with(|| LogSource::new(&self.network, &self.client, self.state.clone()));
        source.fetch_page(target_height, MAX_PAGE_BYTES).await.map_err(|error| match archive_error {
            Some(archive_error) => {
                AuditError::AllSources { source_error: error.into(), archive_error: archive_error.into() }
            }
            None => error.into(),
        })
    }

    async fn read_archived_page(
        &mut self,
        archive: &ArchiveReader,
        target_height: Height,
    ) -> Result<LogPage, ArchiveError> {
        if self.archived_pages.is_empty() {
            let segments = match &mut self.segments {
                Some(segments) => segments,
                None => {
                    // They hold the handovers.
                    archive.read_manifests().await;
                    self.segments.insert(archive.find_segments(self.state.height() + 1).await?)
                }
            };
            let mut page = segments.read_next().await?.page;
            page.blocks.retain(|block| block.base.header.height > self.state.height());
            self.archived_pages = split_page(page);
        }
        let mut page = self.archived_pages.pop_front().expect("the segment has a block after the last page");
        let blocks =
            page.blocks.split_off(page.blocks.partition_point(|block| block.base.header.height <= target_height));
        if !blocks.is_empty() {
            self.archived_pages.push_front(LogPage { blocks, batches: page.batches.clone() });
        }
        Ok(page)
    }
}

fn split_page(page: LogPage) -> VecDeque<LogPage> {
    let (mut pages, mut byte_count) = (VecDeque::<LogPage>::new(), MAX_PAGE_BYTES);
    for block in page.blocks {
        if byte_count >= MAX_PAGE_BYTES {
            pages.push_back(LogPage::default());
            byte_count = 0;
        }
        let part = pages.back_mut().expect("the first block starts a page");
        for info in block.base.chains.iter().flat_map(|update| &update.inputs).flat_map(list_batches) {
            part.batches.extend(page.batches.get(&info.digest).map(|batch| (info.digest, batch.clone())));
            byte_count += info.usage.bytes;
        }
        part.blocks.push(block);
    }
    pages
}
