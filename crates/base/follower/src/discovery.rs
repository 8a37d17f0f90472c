//! Finds validators that have moved since the genesis.
//!
//! Every node keeps a proof of the newest registry beside its key, where it outlives the data directory, and hands it
//! to anyone who asks. So one reachable node of any role is enough, and it need not be trusted.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_network::Network;
use interlane_primitives::{ChainSet, NodeId, codec, get_fault_tolerance};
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
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the validators get to accept connections before other nodes are asked.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);
const MAX_FALLBACK_PEERS: usize = 64;

/// The newest proved registry.
#[derive(Default)]
struct RegistryProof {
    change_count: u64,
    /// Absent for the registry of the genesis.
    checkpoint: Option<Checkpoint>,
}

struct Discovery {
    network: Network,
    light_client: LightClient,
    validators: Vec<NodeId>,
    proof: Arc<Mutex<RegistryProof>>,
}

/// Applies the stored addresses, and keeps them up to date until the task is dropped. Returns `None` if `network`
/// already has such a task.
pub(crate) fn start_discovery(network: &Network, light_client: &LightClient, validators: &[NodeId]) -> Option<Task> {
    if network.has_handler::<GetRegistryProof>() {
        return None;
    }
    let change_count = light_client.get_genesis_state(&select_no_chains()).registry.change_count;
    let proof = Arc::new(Mutex::new(RegistryProof { change_count, checkpoint: None }));
    let served_proof = proof.clone();
    network.serve_calls(move |_, GetRegistryProof { known_change_count }| {
        let proof = served_proof.lock();
        std::future::ready(Ok(proof.checkpoint.as_ref().filter(|_| proof.change_count > known_change_count).cloned()))
    });
    let discovery = Discovery {
        network: network.clone(),
        light_client: light_client.clone(),
        validators: validators.into(),
        proof,
    };
    if let Err(error) = discovery.load_proof() {
        warn!(%error, file = PROOF_FILE, "ignoring the stored registry in the key directory; the peers have it");
    }
    Some(network.runtime().spawn(discovery.update_addresses()).abort_on_drop())
}

fn select_no_chains() -> ChainFilter {
    ChainFilter::Only(ChainSet::default())
}

impl Discovery {
    async fn update_addresses(self) {
        let mut stored_count = self.get_proved_count();
        for check_count in 0.. {
            let connected_count = self.count_connected_validators();
            if self.network.get_change_count() > self.get_proved_count() {
                self.fetch_checkpoint().await;
            }
            if connected_count < self.validators.len() && (check_count % CHECKS_PER_QUERY == 0 || self.is_isolated()) {
                futures::join!(self.query_peers(&self.network, &self.validators), self.query_other_nodes());
            }
            if self.get_proved_count() > stored_count {
                let change_count = self.get_proved_count();
                match self.store_proof().await {
                    Ok(()) => stored_count = change_count,
                    Err(error) => warn!(%error, file = PROOF_FILE, "cannot store the registry in the key directory"),
                }
            }
            self.network.runtime().sleep(CHECK_INTERVAL).await;
        }
    }

    fn get_proved_count(&self) -> u64 {
        self.proof.lock().change_count
    }

    fn count_connected_validators(&self) -> usize {
        self.validators.iter().filter(|&&validator| self.network.is_connected(validator)).count()
    }

    /// Returns whether all of the reachable validators may be faulty.
    fn is_isolated(&self) -> bool {
        self.count_connected_validators() <= get_fault_tolerance(self.validators.len())
    }

    /// Gets the proof of a registry that the process has learned by following the blocks.
    async fn fetch_checkpoint(&self) {
        let request = self.light_client.create_checkpoint_request(None, &select_no_chains());
        let mut calls: FuturesUnordered<_> =
            self.validators.iter().map(|&validator| self.network.call(validator, &request, CALL_TIMEOUT)).collect();
        while self.network.get_change_count() > self.get_proved_count()
            && let Some(answer) = calls.next().await
        {
            answer.into_iter().for_each(|checkpoint| self.accept_proof(checkpoint));
        }
    }

    async fn query_peers(&self, endpoint: &Network, peers: &[NodeId]) {
        let request = GetRegistryProof { known_change_count: self.get_proved_count() };
        let mut calls: FuturesUnordered<_> =
            peers.iter().map(|&peer| endpoint.call(peer, &request, CALL_TIMEOUT)).collect();
        while let Some(answer) = calls.next().await {
            answer.into_iter().flatten().for_each(|checkpoint| self.accept_proof(checkpoint));
        }
    }

    async fn query_other_nodes(&self) {
        let runtime = self.network.runtime();
        runtime.sleep(FALLBACK_DELAY).await;
        if self.is_isolated() && !self.network.has_upstream() {
            // Dropping this endpoint closes its connections, which the node has no other use for.
            let endpoint = Network::new(runtime, self.network.network_id(), self.network.key().clone());
            let addresses = self.network.get_addresses();
            endpoint.set_addresses(&addresses);
            let others = addresses.into_keys().filter(|peer| !self.validators.contains(peer));
            let peers = others.choose_multiple(&mut runtime.create_rng(), MAX_FALLBACK_PEERS);
            self.query_peers(&endpoint, &peers).await;
        }
    }

    fn accept_proof(&self, checkpoint: Checkpoint) {
        match self.light_client.verify_checkpoint(checkpoint.clone(), None, &select_no_chains()) {
            Ok(state) if state.registry.change_count > self.get_proved_count() => {
                self.network.learn_addresses(state.registry.change_count, &state.registry.addresses);
                *self.proof.lock() =
                    RegistryProof { change_count: state.registry.change_count, checkpoint: Some(checkpoint) };
            }
            Ok(_) => {}
            Err(error) => debug!(%error, "invalid proof of a registry"),
        }
    }

    fn load_proof(&self) -> io::Result<()> {
        // A client has no key directory.
        let Ok(directory) = self.network.runtime().open_key_directory() else { return Ok(()) };
        if let Some(bytes) = directory.read_file(PROOF_FILE)? {
            self.accept_proof(codec::decode_versioned(FORMAT_VERSION, &bytes).map_err(io::Error::other)?);
        }
        Ok(())
    }

    async fn store_proof(&self) -> io::Result<()> {
        let (runtime, checkpoint) = (self.network.runtime(), self.proof.lock().checkpoint.clone());
        let (Ok(directory), Some(checkpoint)) = (runtime.open_key_directory(), checkpoint) else { return Ok(()) };
        let bytes = codec::encode_versioned(FORMAT_VERSION, &checkpoint);
        runtime.run_blocking(move || directory.write_file(PROOF_FILE, &bytes)).await
    }
}
