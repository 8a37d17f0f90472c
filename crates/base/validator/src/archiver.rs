//! The only writer of the archive, which keeps the disk off the path from the log to followers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::Height;
use interlane_settlement::Settlement;
use interlane_wire::base::CertifiedHeader;
use tokio::sync::{Notify, mpsc};

use crate::chain::CommittedBlock;
use crate::validator::Validator;

/// While the disk is slow or full, the validator applies no more than this many finalized blocks ahead of it.
pub(crate) const QUEUE_CAPACITY: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) enum ArchiveWrite {
    Append(Arc<CommittedBlock>),
    /// Takes one step in deleting what precedes the snapshot at `height`, from the log too.
    Prune {
        height: Height,
        /// Receives whether that was the last step.
        completion: mpsc::Sender<bool>,
    },
    Import {
        snapshot: Box<(Settlement, CertifiedHeader)>,
        completion: Arc<Notify>,
    },
}

/// Performs `writes` in order, repeating each one until it succeeds.
pub(crate) async fn run_archiver(validator: Arc<Validator>, mut writes: mpsc::Receiver<ArchiveWrite>) {
    while let Some(write) = writes.recv().await {
        let write = Arc::new(write);
        let start_write = || {
            let write = write.clone();
            validator.run_blocking(move |validator| perform_write(validator, &write))
        };
        while let Err(error) = start_write().await {
            metrics::counter!("interlane_base_archive_errors_total").increment(1);
            tracing::error!(%error, "cannot write the base archive; retrying");
            validator.runtime().sleep(RETRY_DELAY).await;
        }
    }
}

fn perform_write(validator: &Validator, write: &ArchiveWrite) -> io::Result<()> {
    let archive = &validator.archive;
    match write {
        ArchiveWrite::Append(block) => archive.append_block(block)?,
        ArchiveWrite::Prune { height, completion } => {
            // Blocks that precede the oldest snapshot serve no replay.
            let (oldest_snapshot, is_finished) = archive.prune_below(archive.get_pruned_height().max(*height))?;
            validator.log.prune_below(oldest_snapshot.log_index);
            completion.try_send(is_finished).ok();
        }
        ArchiveWrite::Import { snapshot, completion } => {
            archive.import_snapshot(&snapshot.0, &snapshot.1)?;
            completion.notify_one();
        }
    }
    Ok(())
}
