//! Tells the library where each validator epoch ends, and whose certificates it has.
//!
//! An epoch ends with the entry whose header names the next one. See `journal/decisions/validator-epochs.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use commonware_consensus::types::{Epoch, EpochInfo, Epocher, Height};
use commonware_cryptography::certificate::{Provider, Scoped};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;
use interlane_primitives::{Header, NetworkId, ValidatorEpoch, ValidatorEpochs};
use parking_lot::Mutex;

use crate::LogError;
use crate::certificate::Scheme;
use crate::progress::ConsensusProgress;

/// The last index of an epoch whose end is not known.
const OPEN_END: u64 = u64::MAX - 1;

/// Returns the keys of `epoch`, in the order of their signer indexes.
pub(crate) fn collect_keys(epoch: &ValidatorEpoch) -> Result<Set<PublicKey>, LogError> {
    let keys = epoch.validators.iter().map(|&id| id.to_public_key().ok_or(LogError::InvalidValidatorKey(id)));
    Ok(Set::from_iter_dedup(keys.collect::<Result<Vec<_>, _>>()?))
}

type EpochScheme = (Epoch, Arc<Scheme>);

/// The epochs that handovers prove, for marshal.
///
/// Marshal asks only about entries at or below a verified finalization. Their epochs are known, so no answer changes.
#[derive(Clone)]
pub(crate) struct ProvenEpochs {
    network_id: NetworkId,
    epochs: ValidatorEpochs,
    last_used_scheme: Arc<Mutex<Option<EpochScheme>>>,
}

impl ProvenEpochs {
    pub fn new(network_id: NetworkId, epochs: ValidatorEpochs) -> Self {
        Self { network_id, epochs, last_used_scheme: Arc::default() }
    }
}

impl Epocher for ProvenEpochs {
    fn containing(&self, height: Height) -> Option<EpochInfo> {
        let epoch = Epoch::new(self.epochs.find_epoch(height.get()).number);
        let (first, last) = (self.first(epoch)?, self.last(epoch)?);
        (height <= last).then(|| EpochInfo::new(epoch, height, first, last))
    }

    fn first(&self, epoch: Epoch) -> Option<Height> {
        Some(Height::new(self.epochs.get_epoch(epoch.get())?.first_log_index))
    }

    fn last(&self, epoch: Epoch) -> Option<Height> {
        self.first(epoch)?;
        Some(Height::new(self.first(epoch.next()).map_or(OPEN_END, |first| first.get() - 1)))
    }
}

impl Provider for ProvenEpochs {
    type Scope = Epoch;
    type Scheme = Scheme;

    fn scoped(&self, epoch: Epoch) -> Option<Scoped<Scheme>> {
        let mut cached = self.last_used_scheme.lock();
        if cached.as_ref().is_none_or(|(cached_epoch, _)| *cached_epoch != epoch) {
            let keys = collect_keys(&*self.epochs.get_epoch(epoch.get())?).ok()?;
            *cached = Some((epoch, Arc::new(Scheme::verifier(self.network_id.0.as_slice(), keys))));
        }
        cached.as_ref().map(|(_, scheme)| Scoped::scheme(scheme.clone()))
    }
}

/// The end of one running epoch, on the branch of the block that this validator has judged last.
///
/// The library proposes the block at that index again until it is finalized. A wrong index costs a view and no safety:
/// what keeps an epoch from growing past its end is [`Self::is_last_entry`], which reads the parent's own header.
#[derive(Clone)]
pub(crate) struct TentativeEnd {
    epoch: Arc<ValidatorEpoch>,
    last_index: Arc<AtomicU64>,
    progress: Arc<ConsensusProgress>,
}

impl TentativeEnd {
    pub fn new(epoch: Arc<ValidatorEpoch>, progress: Arc<ConsensusProgress>) -> Self {
        Self { epoch, last_index: Arc::new(OPEN_END.into()), progress }
    }

    /// Returns whether no entry of this epoch may follow `header`.
    pub fn is_last_entry(&self, header: &Header) -> bool {
        header.decode_next_epoch().is_some_and(|next| next.number > self.epoch.number)
    }

    /// Records `header`, which is valid or notarized, as the end of the newest branch.
    pub fn observe_header(&self, header: &Header) {
        self.last_index.store(if self.is_last_entry(header) { header.log_index } else { OPEN_END }, Ordering::Relaxed);
    }
}

impl Epocher for TentativeEnd {
    fn containing(&self, height: Height) -> Option<EpochInfo> {
        let (epoch, indexes) = (Epoch::new(self.epoch.number), self.epoch.first_log_index..=OPEN_END);
        let [first, last] = [*indexes.start(), *indexes.end()].map(Height::new);
        indexes.contains(&height.get()).then(|| EpochInfo::new(epoch, height, first, last))
    }

    fn first(&self, epoch: Epoch) -> Option<Height> {
        (epoch.get() == self.epoch.number).then(|| Height::new(self.epoch.first_log_index))
    }

    fn last(&self, epoch: Epoch) -> Option<Height> {
        // An index at which another entry is committed was the end of an abandoned branch.
        let last_index = self.last_index.load(Ordering::Relaxed);
        let is_possible = last_index > *self.progress.tip_index.borrow() || self.progress.is_epoch_end(last_index);
        let last_index = if is_possible { last_index } else { OPEN_END };
        (epoch.get() == self.epoch.number).then(|| Height::new(last_index))
    }
}
