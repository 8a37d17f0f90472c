//! The handovers between validator sets that one process knows.
//!
//! Every node keeps them beside its key, where they outlive the data directory, and hands them to anyone who asks. So
//! one reachable node of any role leads from the genesis to the current validators, and it need not be trusted.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use borsh::BorshDeserialize;
use interlane_network::Network;
use interlane_primitives::{CertificateError, Handover, NodeId, ValidatorEpoch, ValidatorEpochs, codec};
use interlane_runtime::{Directory, Runtime, Watch};
use interlane_wire::log::{GetHandovers, MAX_HANDOVERS};
use parking_lot::Mutex;

/// The encoded handovers, in order. Their certificates stand in for checksums.
const FILE_NAME: &str = "handovers.v1";
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon a handover that a light client has added to the table is announced and stored.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The valid prefix of the file.
#[derive(Default)]
struct StoredPrefix {
    handover_count: u64,
    byte_count: u64,
}

struct Shared {
    runtime: Runtime,
    epochs: ValidatorEpochs,
    /// Signalled when `epochs` has grown.
    growth: Watch<()>,
    /// A client has no key directory.
    directory: Option<Directory>,
    /// Held during a write.
    stored: Mutex<StoredPrefix>,
    stored_count: AtomicU64,
}

/// A handle of the process's handovers. They are served and stored until the last handle is dropped.
#[derive(Clone)]
pub struct Handovers(Arc<Shared>);

impl Handovers {
    /// Returns the handovers of the process that owns `network`. The first call reads the stored ones.
    pub fn attach(network: &Network, genesis_epoch: ValidatorEpoch) -> Self {
        Self(network.get_or_create_service(|| {
            let (runtime, epochs) = (network.runtime(), ValidatorEpochs::new(network.network_id(), genesis_epoch));
            let directory = runtime.open_key_directory().ok().map(Directory::without_damage_reports);
            let stored = directory.as_ref().map(|directory| read_handovers(directory, &epochs)).unwrap_or_default();
            let served = epochs.clone();
            network.serve_calls(move |_, GetHandovers { first_epoch }| {
                std::future::ready(Ok(served.list_handovers(first_epoch, MAX_HANDOVERS)))
            });
            let (growth, stored_count) = (Watch::default(), stored.handover_count.into());
            let shared = Arc::new(Shared {
                runtime: runtime.clone(),
                epochs,
                growth,
                directory,
                stored: stored.into(),
                stored_count,
            });
            runtime.spawn(store_new_handovers(runtime.clone(), Arc::downgrade(&shared)));
            shared
        }))
    }

    /// Returns the table of epochs. Handovers that are added to it directly are stored too.
    pub fn epochs(&self) -> &ValidatorEpochs {
        &self.0.epochs
    }

    /// Verifies and adds `handover`, whose predecessor must be known.
    pub fn add_handover(&self, handover: &Handover) -> Result<(), CertificateError> {
        self.0.epochs.add_handover(handover).inspect(|()| self.0.growth.send_replace(()))
    }

    /// Waits until an epoch after `number` is known.
    pub async fn wait_for_later_epoch(&self, number: u64) {
        self.0.growth.wait_until(|()| self.0.epochs.get_newest().number > number).await;
    }

    /// Adds the handovers that `peer` has beyond the known ones, and returns whether the newest epoch has changed.
    pub async fn fetch_from(&self, endpoint: &Network, peer: NodeId) -> bool {
        let initial_number = self.0.epochs.get_newest().number;
        loop {
            let request = GetHandovers { first_epoch: self.0.epochs.get_newest().number + 1 };
            let handovers = endpoint.call(peer, &request, CALL_TIMEOUT).await.unwrap_or_default();
            if let Err(error) = handovers.iter().try_for_each(|handover| self.add_handover(handover)) {
                tracing::debug!(%peer, %error, "invalid handover");
            }
            // A light client may have added the peer's newest handover, which nothing has announced yet.
            self.0.growth.send_replace(());
            let newest_number = self.0.epochs.get_newest().number;
            if newest_number + 1 < request.first_epoch + MAX_HANDOVERS as u64 {
                return newest_number > initial_number;
            }
        }
    }

    /// Returns the handovers that are not durable yet, in order.
    pub fn list_unstored_handovers(&self) -> Vec<Handover> {
        self.0.epochs.list_handovers(self.0.stored_count.load(Ordering::SeqCst) + 1, usize::MAX)
    }

    /// Makes every known handover durable.
    pub async fn store_handovers(&self) -> io::Result<()> {
        let handovers = self.clone();
        self.0.runtime.run_blocking(move || handovers.write_handovers()).await
    }

    fn write_handovers(&self) -> io::Result<()> {
        let mut stored = self.0.stored.lock();
        let handovers = self.list_unstored_handovers();
        if let Some(directory) = self.0.directory.as_ref().filter(|_| !handovers.is_empty()) {
            if stored.handover_count == 0 {
                // A damaged file may refuse writes.
                directory.remove_file(FILE_NAME)?;
            }
            let (file, bytes) =
                (directory.open_file(FILE_NAME)?, Vec::from_iter(handovers.iter().flat_map(codec::encode)));
            file.write_at(stored.byte_count, &bytes).and_then(|()| file.sync())?;
            stored.byte_count += bytes.len() as u64;
        }
        stored.handover_count += handovers.len() as u64;
        self.0.stored_count.store(stored.handover_count, Ordering::SeqCst);
        Ok(())
    }
}

/// Adds the stored handovers to `epochs`, up to the first damaged one. The peers have the others.
fn read_handovers(directory: &Directory, epochs: &ValidatorEpochs) -> StoredPrefix {
    let read_file = || {
        let bytes = directory.read_file(FILE_NAME)?;
        // A killed process may have left the last one in the page cache.
        bytes.map_or(Ok(Vec::new()), |bytes| directory.open_file(FILE_NAME)?.sync().map(|()| bytes))
    };
    let bytes = read_file().unwrap_or_else(|error| {
        tracing::warn!(%error, "ignoring the stored handovers in the key directory; the peers have them");
        Vec::new()
    });
    let (mut remaining, mut stored) = (&bytes[..], StoredPrefix::default());
    while Handover::deserialize(&mut remaining).is_ok_and(|handover| epochs.add_handover(&handover).is_ok()) {
        let byte_count = (bytes.len() - remaining.len()) as u64;
        stored = StoredPrefix { handover_count: epochs.get_newest().number, byte_count };
    }
    stored
}

async fn store_new_handovers(runtime: Runtime, shared: Weak<Shared>) {
    let mut stored_number = 0;
    loop {
        runtime.sleep(CHECK_INTERVAL).await;
        let Some(handovers) = shared.upgrade().map(Handovers) else { return };
        let newest_number = handovers.epochs().get_newest().number;
        if newest_number > stored_number {
            handovers.0.growth.send_replace(());
            match handovers.store_handovers().await {
                Ok(()) => stored_number = newest_number,
                Err(error) => tracing::warn!(%error, "cannot store the handovers in the key directory"),
            }
        }
    }
}
