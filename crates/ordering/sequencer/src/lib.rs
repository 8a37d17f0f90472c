//! The shared sequencer. It holds no durable state and decides nothing final.
//!
//! Transactions and deliveries pass through `admission` into the `batcher`, whose batches `uploads` has certified by
//! their storage group. The sequencers that may lead keep the same `slot_chain` of certificates and slots. The leader
//! signs slots from it (`leader`), and the others use it to judge the leader (`watchdog`) and to take over without
//! losing a batch. A sequencer that never leads keeps only its own batches there.

mod admission;
mod assembly;
mod batcher;
mod certificates;
mod config;
mod consumed_counts;
mod duplicates;
mod fair_shares;
mod leader;
mod peers;
mod previews;
mod relayer_exits;
mod schedule;
mod slot_chain;
mod slow_leader;
mod starvation;
mod transaction_queue;
mod uploads;
mod watchdog;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use config::Config;
use interlane_follower::{BaseClient, ViewWatch};
use interlane_network::Network;
use interlane_primitives::{Genesis, NodeId, Parameters, Registry};
use interlane_runtime::{Instant, Runtime};
use interlane_settlement::ConfigurationError;
use interlane_wire::base::ChainFilter;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::assembly::CertificateAssembly;
use crate::batcher::Batcher;
use crate::previews::Previews;
use crate::schedule::CutSchedule;
use crate::slot_chain::SlotChain;

/// The state that a sequencer's tasks and handlers share. Lock `slot_chain` before `batcher` or `assembly`.
struct Sequencer {
    network: Network,
    genesis: Arc<Genesis>,
    config: Config,
    base: ViewWatch,
    slot_chain: Mutex<SlotChain>,
    batcher: Mutex<Batcher>,
    assembly: Mutex<CertificateAssembly>,
    schedule: Mutex<CutSchedule>,
    previews: Arc<Previews>,
    /// The batcher may have something to cut.
    batch_signal: Notify,
    /// The slot chain has a new certificate.
    slot_signal: Notify,
}

impl Sequencer {
    fn runtime(&self) -> &Runtime {
        self.network.runtime()
    }

    /// Returns the validators and the pending ones, which need each operation before their first proposal.
    fn list_proposers(&self) -> Vec<NodeId> {
        self.base.get_view().registry().list_future_members(interlane_primitives::NodeGroup::Validators)
    }

    /// Returns the parameters of the genesis. A header states the limits that have been raised since.
    fn parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    fn get_round_trip(&self) -> Duration {
        self.base.get_view().registry().get_round_trip()
    }

    fn record_stage(&self, stage: &'static str, started_at: Instant) {
        metrics::histogram!("interlane_stage_seconds", "stage" => stage).record(self.runtime().now() - started_at);
    }

    fn get_readiness(&self) -> Result<(), String> {
        let silence = self.runtime().now() - self.slot_chain.lock().view_received_at();
        if silence > Duration::from_secs(1) + 4 * (self.parameters().block_time() + self.get_round_trip()) {
            return Err(format!("the sequencer has seen no base block for {silence:?}"));
        }
        Ok(())
    }
}

/// A handle of a running sequencer. The sequencer runs until the process stops.
#[derive(Clone)]
pub struct Handle(Arc<OnceLock<Arc<Sequencer>>>);

impl Handle {
    /// Succeeds if the sequencer follows the head of the base layer.
    pub fn get_readiness(&self) -> Result<(), String> {
        self.0.get().ok_or("the sequencer has not reached the head of the base layer")?.get_readiness()
    }
}

/// Starts the sequencer whose key is that of `network`. It takes work once it has reached the head of the base layer.
pub fn start(network: &Network, genesis: Arc<Genesis>, config: Config) -> Result<Handle, ConfigurationError> {
    let client = BaseClient::new(network, &genesis)?;
    let previews = Previews::serve(network);
    relayer_exits::serve_relayer_exits(network);
    let handle = Handle(Arc::default());
    let (runtime, network, cell) = (network.runtime(), network.clone(), handle.0.clone());
    runtime.spawn(async move {
        let base = client.watch_latest(select_chains(&genesis.registry, network.node_id())).await;
        let sequencer = Arc::new(Sequencer {
            slot_chain: Mutex::new(SlotChain::new(
                network.network_id(),
                genesis.parameters,
                base.get_view(),
                network.runtime().now(),
            )),
            batcher: Mutex::new(Batcher::new(genesis.parameters, &config)),
            assembly: Mutex::default(),
            schedule: Mutex::new(CutSchedule::new(genesis.parameters.block_time_ms, config.batch_interval_ms)),
            network,
            genesis,
            config,
            base,
            previews,
            batch_signal: Notify::new(),
            slot_signal: Notify::new(),
        });
        admission::register_handlers(&sequencer);
        peers::register_handlers(&sequencer);
        sequencer.runtime().spawn(uploads::run_uploads(sequencer.clone()));
        sequencer.runtime().spawn(consumed_counts::refresh_consumed_counts(sequencer.clone()));
        sequencer.runtime().spawn(leader::run_ordering(sequencer.clone()));
        sequencer.runtime().spawn(slow_leader::vote_on_slow_leader(sequencer.clone()));
        sequencer.runtime().spawn(watchdog::vote_on_leader_exit(sequencer.clone()));
        cell.get_or_init(|| sequencer);
    });
    Ok(handle)
}

/// A sequencer that never leads needs the records of only the chains that it batches.
fn select_chains(registry: &Registry, node: NodeId) -> ChainFilter {
    if !registry.sequencers[registry.leaders().len()..].contains(&node) {
        return ChainFilter::All;
    }
    ChainFilter::select_with_future_chains(registry, |spec| registry.iter_batchers(spec).any(|batcher| batcher == node))
}
