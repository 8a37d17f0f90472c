//! Byzantine behaviour for benchmarks and simulations. The product does not depend on this crate.
//!
//! A [`ByzantineNode`] wraps the honest services of a node. It alters what they send, and signs false statements with the
//! node's own key. Each effect is counted, also as the metric `interlane_faults_<effect>_total`.

mod censorship;
mod corruption;
mod equivocation;
mod false_roots;
mod forged_deliveries;
mod injection;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use interlane_follower::{BaseClient, BaseView, ViewWatch};
use interlane_network::Network;
use interlane_primitives::{ChainId, Delivery, Genesis};
use interlane_settlement::ConfigurationError;
use interlane_wire::base::ChainFilter;
use parking_lot::Mutex;

/// A way to misbehave.
///
/// A relayer submits its false deliveries to batchers and validators. A sequencer puts them straight into certified
/// batches, so that only execution stands in their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// A leader signs two slots for each number, with different batches for every rollup, for different peers.
    Equivocate,
    /// A sequencer accepts the transactions of `chain` and orders none of them.
    Censor { chain: ChainId },
    /// An operator or verifier attests to an outbox that holds an unfunded payment, on `chain` or on all its chains.
    BadRoot { chain: Option<ChainId> },
    /// Alters the amount, the recipient or the proof path.
    BadProof,
    /// Delivers consumed messages again, out of order, and to the wrong destination.
    Replay,
    /// Holds back the next nonce of one channel and offers later ones.
    Withhold { source: ChainId, destination: ChainId },
    /// Proves against roots that are not finalized, dropped ones included.
    UnfinalizedRoot,
    /// Claims refunds for messages that were not returned, repeats refunds, and delivers refunded messages.
    FalseRefund,
    /// A node of any role changes one bit in half of its requests and answers.
    CorruptMessages,
    /// A rollup node or storage node changes one bit in each answer about snapshots and older history.
    CorruptHistory,
}

/// Controls one node's lies. The node is honest until [`ByzantineNode::set_lies`] names some.
pub struct ByzantineNode {
    genesis: Arc<Genesis>,
    /// A second endpoint with the node's key, which the interceptors do not see.
    network: Network,
    base: OnceLock<ViewWatch>,
    lies: Mutex<Vec<Lie>>,
    effects: Mutex<BTreeMap<&'static str, u64>>,
}

impl ByzantineNode {
    /// Installs the interceptors on the `network` of a node of any role.
    pub fn install(network: &Network, genesis: Arc<Genesis>) -> Result<Arc<Self>, ConfigurationError> {
        let liar = Arc::new(Self {
            network: Network::from_genesis(network.runtime(), &genesis, Some(network.key().clone())),
            genesis,
            base: OnceLock::new(),
            lies: Mutex::default(),
            effects: Mutex::default(),
        });
        censorship::install(&liar, network);
        equivocation::install(&liar, network);
        false_roots::install(&liar, network);
        forged_deliveries::install(&liar, network);
        corruption::install(&liar, network);

        let (client, observer) = (BaseClient::new(&liar.network, &liar.genesis)?, liar.clone());
        network.runtime().spawn(async move {
            let mut base = client.watch_latest(ChainFilter::All).await;
            observer.base.get_or_init(|| base.clone());
            loop {
                false_roots::attest_to_inputs(&observer, &*base.wait_for_change().await);
            }
        });
        Ok(liar)
    }

    /// Replaces the active lies.
    pub fn set_lies(&self, lies: Vec<Lie>) {
        *self.lies.lock() = lies;
    }

    /// Returns how often each effect has occurred.
    pub fn get_effects(&self) -> BTreeMap<&'static str, u64> {
        self.effects.lock().clone()
    }

    /// Submits `delivery` without checking it, in the same way as the node's own false deliveries.
    pub fn send_delivery(self: &Arc<Self>, delivery: Delivery) {
        if let Some(view) = self.get_view() {
            injection::send_forgeries(self, &view, vec![injection::Forgery::new(delivery)]);
        }
    }

    fn is_active(&self, lie: Lie) -> bool {
        self.lies.lock().contains(&lie)
    }

    fn get_view(&self) -> Option<Arc<BaseView>> {
        self.base.get().map(ViewWatch::get_view)
    }

    fn record_effect(&self, effect: &'static str, count: usize) {
        if count > 0 {
            *self.effects.lock().entry(effect).or_default() += count as u64;
            metrics::counter!(format!("interlane_faults_{effect}_total")).increment(count as u64);
        }
    }
}
