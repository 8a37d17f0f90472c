//! Finds validators that have moved or been replaced since the genesis.
//!
//! Every node keeps a proof of the newest registry beside its key, where it outlives the data directory, and hands it
//! to anyone who asks. So one reachable node of any role is enough, and it need not be trusted.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use interlane_handovers::Handovers;
use interlane_network::Network;
use interlane_primitives::{ChainSet, NodeId, ValidatorEpoch, codec, get_fault_tolerance};
use interlane_runtime::Task;
use interlane_wire::base::{ChainFilter, Checkpoint, GetRegistryProof};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tracing::{debug, warn};

use crate::LightClient;

const PROOF_FILE: &str = "registry";
const FORMAT_VERSION: u8 = 1;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// While only a minority of the validators is unreachable, the others are asked after this many checks.
const CHECKS_PER_QUERY: u64 = 10;
const QUERY_INTERVAL: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the validators get to accept connections before other nodes are asked.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);
const MAX_FALLBACK_PEERS: usize = 64;

/// The newest proved registry.
#[derive(Default)]
struct RegistryProof {
    change_count: u64,
    /// The validator epoch that certified `checkpoint`.
    epoch: u64,
    /// Absent for the registry of the genesis.
    checkpoint: Option<Checkpoint>,
}

/// Keeps the handovers and the addresses of one endpoint up to date, until the last handle is dropped.
pub(crate) struct Discovery {
    finder: Finder,
    /// The peers of the unfinished background queries.
    queried_peers: Mutex<BTreeSet<NodeId>>,
    _task: Task,
}

#[derive(Clone)]
struct Finder {
    network: Network,
    light_client: LightClient,
    handovers: Handovers,
    proof: Arc<Mutex<RegistryProof>>,
}

pub(crate) fn select_no_chains() -> ChainFilter {
    ChainFilter::Only(ChainSet::default())
}

impl Discovery {
    /// Returns the discovery of `network`. The first call applies the stored addresses.
    pub fn attach(network: &Network, light_client: &LightClient, handovers: &Handovers) -> Arc<Self> {
        network.get_or_create_service(|| {
            let change_count = light_client.get_genesis_state(&select_no_chains()).registry.change_count;
            let proof = Arc::new(Mutex::new(RegistryProof { change_count, ..RegistryProof::default() }));
            let served_proof = proof.clone();
            network.serve_calls(move |_, GetRegistryProof { known_change_count }| {
                let proof = served_proof.lock();
                let checkpoint = proof.checkpoint.as_ref().filter(|_| proof.change_count > known_change_count);
                std::future::ready(Ok(checkpoint.cloned()))
            });
            let (light_client, handovers) = (light_client.clone(), handovers.clone());
            let finder = Finder { network: network.clone(), light_client, handovers, proof };
            if let Err(error) = finder.load_proof() {
                warn!(%error, file = PROOF_FILE, "ignoring the stored registry in the key directory; the peers have it");
            }
            let task = network.runtime().spawn(finder.clone().update_addresses()).abort_on_drop();
            Arc::new(Self { finder, queried_peers: Mutex::default(), _task: task })
        })
    }

    /// Fetches the later handovers that `peer` has, and then the addresses of their validators. Each peer has at most one
    /// such query in [`QUERY_INTERVAL`].
    pub fn query_in_background(self: &Arc<Self>, peer: NodeId) {
        if !self.queried_peers.lock().insert(peer) {
            return;
        }
        let discovery = self.clone();
        self.finder.network.runtime().spawn(async move {
            let finder @ Finder { network, handovers, .. } = &discovery.finder;
            if handovers.fetch_from(network, peer).await {
                finder.fetch_registry(network, peer).await;
            }
            network.runtime().sleep(QUERY_INTERVAL).await;
            discovery.queried_peers.lock().remove(&peer);
        });
    }
}

impl Finder {
    async fn update_addresses(self) {
        let mut stored_version = self.get_proved_version();
        for check_count in 0.. {
            if self.is_proof_outdated() {
                self.fetch_checkpoint().await;
            }
            let validators = &self.get_epoch().validators;
            let is_due = check_count % CHECKS_PER_QUERY == 0 || self.is_isolated();
            if is_due && self.count_connected_nodes(validators) < validators.len() {
                futures::join!(self.query_peers(&self.network, validators), self.query_other_nodes());
            }
            let version = self.get_proved_version();
            if version > stored_version {
                match self.store_proof().await {
                    Ok(()) => stored_version = version,
                    Err(error) => warn!(%error, file = PROOF_FILE, "cannot store the registry in the key directory"),
                }
            }
            self.network.runtime().sleep(CHECK_INTERVAL).await;
        }
    }

    fn get_epoch(&self) -> Arc<ValidatorEpoch> {
        self.light_client.epochs().get_newest()
    }

    /// Returns the epoch and the change count of the proof.
    fn get_proved_version(&self) -> (u64, u64) {
        let proof = self.proof.lock();
        (proof.epoch, proof.change_count)
    }

    /// Returns whether the process has learned of a later registry or epoch, by following the blocks.
    fn is_proof_outdated(&self) -> bool {
        let (epoch, change_count) = self.get_proved_version();
        self.network.get_change_count() > change_count || self.get_epoch().number > epoch
    }

    fn count_connected_nodes(&self, nodes: &[NodeId]) -> usize {
        nodes.iter().filter(|&&node| self.network.is_connected(node)).count()
    }

    /// Returns whether all of the reachable validators may be faulty.
    fn is_isolated(&self) -> bool {
        let validators = &self.get_epoch().validators;
        self.count_connected_nodes(validators) <= get_fault_tolerance(validators.len())
    }

    async fn fetch_checkpoint(&self) {
        let (request, epoch) =
            (self.light_client.create_checkpoint_request(None, &select_no_chains()), self.get_epoch());
        let mut calls: FuturesUnordered<_> =
            epoch.validators.iter().map(|&validator| self.network.call(validator, &request, CALL_TIMEOUT)).collect();
        while self.is_proof_outdated()
            && let Some(response) = calls.next().await
        {
            response.into_iter().for_each(|checkpoint| self.accept_received_proof(checkpoint));
        }
    }

    async fn query_peers(&self, endpoint: &Network, peers: &[NodeId]) {
        let query_peer = async |&peer: &NodeId| {
            self.handovers.fetch_from(endpoint, peer).await;
            self.fetch_registry(endpoint, peer).await;
        };
        join_all(Vec::from_iter(peers.iter().map(query_peer))).await;
    }

    async fn fetch_registry(&self, endpoint: &Network, peer: NodeId) {
        let request = GetRegistryProof { known_change_count: self.get_proved_version().1 };
        if let Ok(Some(checkpoint)) = endpoint.call(peer, &request, CALL_TIMEOUT).await {
            self.accept_received_proof(checkpoint);
        }
    }

    async fn query_other_nodes(&self) {
        let runtime = self.network.runtime();
        runtime.sleep(FALLBACK_DELAY).await;
        if self.is_isolated() && !self.network.has_upstream() {
            // Dropping this endpoint closes its connections, which the node has no other use for.
            let endpoint = Network::new(runtime, self.network.network_id(), self.network.key().clone());
            let (addresses, epoch) = (self.network.get_addresses(), self.get_epoch());
            endpoint.set_addresses(&addresses);
            let others = addresses.into_keys().filter(|peer| !epoch.validators.contains(peer));
            let peers = others.choose_multiple(&mut runtime.create_rng(), MAX_FALLBACK_PEERS);
            self.query_peers(&endpoint, &peers).await;
        }
    }

    /// Retired validators can sign any addresses, so their proof counts only while a current validator has no address.
    fn accept_received_proof(&self, checkpoint: Checkpoint) {
        let newest = self.get_epoch();
        let lacks_addresses = newest.validators.iter().any(|&validator| !self.network.is_registered(validator));
        self.accept_proof(checkpoint, if lacks_addresses { 0 } else { newest.number });
    }

    fn accept_proof(&self, checkpoint: Checkpoint, min_epoch: u64) {
        let registry = match self.light_client.verify_checkpoint(checkpoint.clone(), None, &select_no_chains()) {
            Ok(state) => state.registry,
            Err(error) => return debug!(%error, "invalid proof of a registry"),
        };
        let certified_index = checkpoint.finality.headers.last().map_or(0, |header| header.log_index);
        let (epoch, change_count) =
            (self.light_client.epochs().find_epoch(certified_index).number, registry.change_count);
        if epoch >= min_epoch && (epoch, change_count) > self.get_proved_version() {
            self.network.learn_addresses(change_count, &registry.addresses);
            *self.proof.lock() = RegistryProof { change_count, epoch, checkpoint: Some(checkpoint) };
        }
    }

    fn load_proof(&self) -> io::Result<()> {
        // A client has no key directory.
        let Ok(directory) = self.network.runtime().open_key_directory() else { return Ok(()) };
        if let Some(bytes) = directory.read_file(PROOF_FILE)? {
            self.accept_proof(codec::decode_versioned(FORMAT_VERSION, &bytes).map_err(io::Error::other)?, 0);
        }
        Ok(())
    }

    async fn store_proof(&self) -> io::Result<()> {
        let (runtime, checkpoint) = (self.network.runtime(), self.proof.lock().checkpoint.clone());
        let (Ok(directory), Some(checkpoint)) = (runtime.open_key_directory(), checkpoint) else { return Ok(()) };
        // The proof is of no use without the handovers that lead to its epoch.
        self.handovers.store_handovers().await?;
        let bytes = codec::encode_versioned(FORMAT_VERSION, &checkpoint);
        runtime.run_blocking(move || directory.write_file(PROOF_FILE, &bytes)).await
    }
}
