//! Drives an audit of a running network: three consecutive pages are replayed, prepared and fetched at once.

use interlane_network::Network;
use interlane_primitives::{ChainId, Genesis, Height};

use crate::source::LogSource;
use crate::{AllocationLoader, AuditError, AuditedHeight, LogPage, Replayer};

/// An audit that has found no violation up to its replayer's height. It can advance any number of times.
pub struct Auditor {
    network: Network,
    source: LogSource,
    replayer: Replayer,
}

impl Auditor {
    /// Starts at the genesis.
    pub async fn new(
        network: &Network,
        genesis: &Genesis,
        load_allocation: AllocationLoader,
    ) -> Result<Self, AuditError> {
        let (source, genesis) = (LogSource::new(network, genesis)?, genesis.clone());
        let replayer = network.runtime().compute(move || Replayer::new(&genesis, load_allocation)).await?;
        Ok(Self { network: network.clone(), source, replayer })
    }

    /// Audits only the other chains and their channels with each other, because the verifiers of `chain` have lied.
    pub fn exclude_chain(&mut self, chain: ChainId) {
        self.replayer.checker.excluded_chains.insert(chain);
    }

    /// Returns the audited state, and through it the report.
    pub fn replayer(&self) -> &Replayer {
        &self.replayer
    }

    /// Returns the network's newest finalized height.
    pub fn fetch_finalized_height(&self) -> impl Future<Output = Result<Height, AuditError>> + use<> {
        self.source.fetch_finalized_height()
    }

    /// Audits up to `target_height`, waiting until it is finalized. `observe` sees each height once it has passed.
    pub async fn advance_to(
        mut self,
        target_height: Height,
        mut observe: impl FnMut(AuditedHeight),
    ) -> Result<Self, AuditError> {
        let (runtime, network_id) = (self.network.runtime().clone(), self.network.network_id());
        let prepare = |page: Result<LogPage, AuditError>| {
            runtime.compute(move || Ok::<_, AuditError>(page?.prepare_batches(network_id)))
        };
        let first_page = self.source.fetch_page(target_height).await?;
        let (page, mut next_page) = futures::join!(prepare(Ok(first_page)), self.source.fetch_page(target_height));
        let (mut page, mut passed_heights) = (page?, Vec::new());
        while !page.blocks.is_empty() {
            let (mut replayer, has_failed) = (self.replayer, next_page.is_err());
            let replay = runtime.compute(move || (replayer.replay_prepared_page(&page), replayer));
            let observe_and_fetch = async {
                passed_heights.into_iter().for_each(&mut observe);
                if has_failed { Ok(LogPage::default()) } else { self.source.fetch_page(target_height).await }
            };
            let ((heights, replayer), prepared, fetched) =
                futures::join!(replay, prepare(next_page), observe_and_fetch);
            (passed_heights, self.replayer, page, next_page) = (heights?, replayer, prepared?, fetched);
        }
        passed_heights.into_iter().for_each(observe);
        Ok(self)
    }
}
