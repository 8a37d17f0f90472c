//! The newest certificate that the node has received. A validator that was restored from a disk image learns of its
//! later votes from it, so it is kept beside the key, where it outlives the process and the data directory.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_network::Network;
use interlane_primitives::{Bytes, Hash, LogCertificate, codec};
use interlane_runtime::{Directory, Task, decode_with_checksum, encode_with_checksum};
use interlane_wire::log::GetNewestFinalization;
use parking_lot::Mutex;
use tracing::warn;

use crate::{BaseBlock, LightClient};

const FILE_NAME: &str = "finalization.v1";
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// A log index, the hash of that entry's header, and its certificate.
type Finalization = (u64, Hash, Bytes);

#[derive(Clone, Default)]
pub(crate) struct NewestFinalization(Arc<Mutex<Option<Finalization>>>);

impl NewestFinalization {
    /// Answers [`GetNewestFinalization`], and keeps the file up to date until the task is dropped. Does nothing if
    /// `network` already answers.
    pub fn serve_validators(&self, network: &Network, light_client: &LightClient) -> Option<Task> {
        if network.has_handler::<GetNewestFinalization>() {
            return None;
        }
        // A client has no key directory.
        let directory = network.runtime().open_key_directory().ok().map(Directory::without_damage_reports);
        *self.0.lock() = directory.as_ref().and_then(|directory| read_finalization(directory, light_client));
        let shared = self.clone();
        network.serve_calls(move |_, GetNewestFinalization| {
            std::future::ready(Ok(shared.0.lock().clone().map(|(_, hash, certificate)| (hash, certificate))))
        });
        Some(network.runtime().spawn(self.clone().write_changes(network.clone(), directory?)).abort_on_drop())
    }

    /// Keeps the certificate of `block`, which is verified, if it is the newest one.
    pub fn record_block(&self, block: &BaseBlock) {
        let (mut newest, log_index) = (self.0.lock(), block.header.log_index);
        if let Some(certificate) = &block.certificate
            && newest.as_ref().is_none_or(|&(newest_index, ..)| newest_index < log_index)
        {
            *newest = Some((log_index, block.hash, certificate.clone()));
        }
    }

    pub fn decode_certificate(&self) -> Option<LogCertificate> {
        codec::decode(&self.0.lock().as_ref()?.2).ok()
    }

    async fn write_changes(self, network: Network, directory: Directory) {
        let mut written = self.0.lock().clone();
        loop {
            network.runtime().sleep(WRITE_INTERVAL).await;
            // Validators ask only registered nodes.
            let newest = self.0.lock().clone().filter(|_| network.is_registered(network.node_id()));
            if let Some(finalization) = newest.filter(|newest| written.as_ref() != Some(newest)) {
                let (directory, bytes) = (directory.clone(), encode_with_checksum(&finalization));
                match network.runtime().run_blocking(move || write_finalization(&directory, &bytes)).await {
                    Ok(()) => written = Some(finalization),
                    Err(error) => warn!(%error, "cannot store the newest finalization in the key directory"),
                }
            }
        }
    }
}

/// A damaged file, or that of another network, counts as missing.
fn read_finalization(directory: &Directory, light_client: &LightClient) -> Option<Finalization> {
    let finalization: Finalization = decode_with_checksum(&directory.read_file(FILE_NAME).ok()??)?;
    light_client.verify_certificate(finalization.1, &finalization.2).is_ok().then_some(finalization)
}

/// Overwrites the file if that keeps its length, which needs one sync, and no free space.
fn write_finalization(directory: &Directory, bytes: &[u8]) -> io::Result<()> {
    let file = directory.open_file(FILE_NAME)?;
    if file.get_length()? != bytes.len() as u64 {
        return directory.write_file(FILE_NAME, bytes);
    }
    file.write_at(0, bytes).and_then(|()| file.sync())
}
