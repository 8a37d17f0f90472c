//! A rollup node's snapshot of one stored block.

use std::sync::Arc;

use interlane_history::ChainHistory;
use interlane_merkle::KeyPrefix;
use interlane_primitives::{Bytes, QueueId, codec};
use interlane_rollup_state::{ChainStore, FinalizedBlock};
use interlane_state_store::StateExport;
use interlane_wire::snapshot::SnapshotPart;

use crate::manifest::{MAX_RESPONSE_ENTRIES, iter_queues};
use crate::parts::{encode_codes, encode_state_response, slice_receipt_page};
use crate::{Manifest, SnapshotError, StateChunk, VerifiedManifest, encode_queue_chunk};

/// It keeps the files of its block's state on disk. Creating it reads no entries, and each part reads only its own.
pub struct Export {
    manifest: VerifiedManifest,
    state: StateExport,
    store: Arc<ChainStore>,
    history: ChainHistory,
}

impl Export {
    /// Pins `block`, which is the last checkpoint of `store`. The caller excludes checkpoints.
    ///
    /// The manifest starts each queue at `get_start` or, if the history lacks that entry, at its first one.
    pub fn new(
        store: Arc<ChainStore>,
        history: ChainHistory,
        block: &FinalizedBlock,
        get_start: impl Fn(QueueId) -> u64,
    ) -> Result<Self, SnapshotError> {
        let (state, channels) = (store.export_state(block, MAX_RESPONSE_ENTRIES)?, block.state.channels());
        let describe_chunk = |&(prefix, hash): &(KeyPrefix, _)| StateChunk { depth: prefix.depth() as u8, hash };
        let find_start = |queue| get_start(queue).max(history.get_queue_indexes(queue).start);
        let manifest = Manifest {
            checkpoint: block.state.encode_checkpoint(),
            channels: channels.iter_channels().map(|(index, channel)| (index, channel.clone())).collect(),
            queue_starts: iter_queues(channels)
                .map(|(queue, head)| (queue, find_start(queue).min(head.leaf_count)))
                .collect(),
            state_chunks: state.subtrees().iter().map(describe_chunk).collect(),
        };
        let manifest = manifest.verify(channels.network_id(), &block.state.compute_report().commitment)?;
        Ok(Self { manifest, state, store, history })
    }

    pub fn manifest(&self) -> &VerifiedManifest {
        &self.manifest
    }

    /// Returns the answer to a request for `part`. It blocks on the disk.
    pub fn read_part(&self, part: &SnapshotPart) -> Result<Bytes, SnapshotError> {
        match *part {
            SnapshotPart::State { key, depth, base_number } => {
                let prefix = KeyPrefix::new(&key, depth.into());
                encode_state_response(match base_number {
                    Some(number) => self.state.read_changes(number, prefix, MAX_RESPONSE_ENTRIES)?,
                    None => self.state.read_entries(prefix, MAX_RESPONSE_ENTRIES)?,
                })
            }
            SnapshotPart::Code(ref hashes) => encode_codes(hashes, |hash| Ok(self.store.read_code(hash))),
            SnapshotPart::Queue { queue, index, is_known } => {
                encode_queue_chunk(&self.history, &self.manifest, queue, index, is_known)
            }
            SnapshotPart::Receipts { page_index } => {
                let receipts = self.history.get_hashed_receipts(self.manifest.header().number)?;
                Ok(slice_receipt_page(&codec::encode(&receipts), page_index))
            }
        }
    }
}
