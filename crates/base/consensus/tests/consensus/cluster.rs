//! Simulated replicas of a log, four at first, with a check of every vote that they send.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use commonware_codec::DecodeExt;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::Vote;
use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::sha256::Digest;
use futures::StreamExt;
use futures::future::BoxFuture;
use interlane_consensus::{Ancestry, Application, Config, Log};
use interlane_network::{Direction, Network};
use interlane_primitives::{
    Block, Body, ChainId, ConsensusParameters, ForcedBatch, Hashable, Header, Item, NetworkId, NodeId, NodeKey,
    ValidatorEpoch,
};
use interlane_runtime::Runtime;
use interlane_runtime::simulation::Simulation;
use interlane_wire::log::{ConsensusMessage, GetNewestFinalization};
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng, rngs::StdRng};
use tokio::sync::watch;

pub const BLOCK_TIME: Duration = Duration::from_millis(50);
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const HOSTS: [&str; 4] = ["replica-0", "replica-1", "replica-2", "replica-3"];
/// The validators of the genesis, and the replicas that can join them.
pub const REPLICA_COUNT: usize = 8;
pub const FOLLOWER_HOST: &str = "follower";

pub fn format_host(replica: usize) -> String {
    format!("replica-{replica}")
}

/// The validators and parameters of each epoch after the first. An entry ends its epoch if the next one is listed.
type PlannedEpochs = Arc<Mutex<Vec<(Vec<NodeId>, ConsensusParameters)>>>;

fn get_follower_key() -> NodeKey {
    NodeKey::from_secret([9; 32])
}

/// Proposes blocks that differ in their timestamps. A header's `height` is the index of its proposer, and its
/// `epoch.number` that of its validator epoch.
struct PaddedBlocks {
    padding_bytes: Arc<AtomicUsize>,
    build_duration: Arc<Mutex<Duration>>,
    runtime: Runtime,
    index: usize,
    planned_epochs: PlannedEpochs,
    proposer: watch::Sender<usize>,
}

fn create_block(header: Header, padding_bytes: usize) -> Arc<Block> {
    let mut body = Body::default();
    if padding_bytes > 0 {
        let mut padding = vec![0; padding_bytes];
        StdRng::seed_from_u64(header.timestamp_ms).fill_bytes(&mut padding);
        body.forced.push(ForcedBatch { chain: ChainId(1), gas: 0, items: vec![Item::Transaction(padding.into())] });
    }
    Arc::new(Block { header: Header { body_hash: body.compute_hash(), ..header }, body })
}

impl Application for PaddedBlocks {
    fn propose(&self, mut ancestry: Ancestry) -> BoxFuture<'_, Option<Arc<Block>>> {
        Box::pin(async move {
            let parent = ancestry.next().await?;
            self.proposer.send_replace(self.index);
            let build_duration = *self.build_duration.lock();
            self.runtime.sleep(BLOCK_TIME + build_duration).await;
            let mut header = Header {
                log_index: parent.header.log_index + 1,
                log_parent_hash: parent.header.compute_hash(),
                timestamp_ms: self.runtime.get_unix_time_ms(),
                height: self.index as u64,
                ..Header::default()
            };
            let number = parent.header.decode_next_epoch().map_or(parent.header.epoch.number, |epoch| epoch.number);
            header.epoch.number = number;
            if let Some((validators, parameters)) = self.planned_epochs.lock().get(number as usize).cloned() {
                let first_log_index = header.log_index + 1;
                let next = ValidatorEpoch { number: number + 1, first_log_index, validators, parameters };
                header.rules.added_fields =
                    interlane_primitives::AddedFields { next_epoch: Some(next), ..Default::default() }.encode();
            }
            Some(create_block(header, self.padding_bytes.load(Ordering::Relaxed)))
        })
    }

    fn verify(&self, _ancestry: Ancestry) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }
}

/// The votes of each replica in each epoch and view.
type SentVotes = BTreeMap<(usize, u64, u64), Vec<Vote<Scheme, Digest>>>;

type VoteFilter = fn(&Vote<Scheme, Digest>) -> bool;

pub struct Cluster {
    pub simulation: Simulation,
    pub logs: BTreeMap<usize, Log>,
    pub networks: BTreeMap<usize, Network>,
    /// The replica whose turn began last.
    pub proposer: watch::Sender<usize>,
    /// The incompressible bytes in each new block.
    pub padding_bytes: Arc<AtomicUsize>,
    /// How long a proposal takes after its turn has come.
    pub build_duration: Arc<Mutex<Duration>>,
    /// Selects the votes that no replica receives.
    pub is_vote_dropped: Arc<Mutex<VoteFilter>>,
    /// Those of the handovers that are planned from now on.
    pub next_parameters: ConsensusParameters,
    keys: Vec<NodeKey>,
    planned_epochs: PlannedEpochs,
    candidates: Vec<NodeId>,
    votes: Arc<Mutex<SentVotes>>,
}

impl Cluster {
    pub async fn start(simulation: Simulation) -> Self {
        let keys = (1..=REPLICA_COUNT as u8).map(|byte| NodeKey::from_secret([byte; 32])).collect();
        let mut cluster = Self {
            simulation,
            logs: BTreeMap::new(),
            networks: BTreeMap::new(),
            proposer: watch::Sender::new(0),
            padding_bytes: Arc::default(),
            build_duration: Arc::default(),
            is_vote_dropped: Arc::new(Mutex::new(|_| false)),
            next_parameters: ConsensusParameters::default(),
            keys,
            planned_epochs: Arc::default(),
            candidates: Vec::new(),
            votes: Arc::default(),
        };
        for index in 0..4 {
            cluster.start_replica(index).await;
        }
        cluster.wait_for_agreement().await;
        cluster
    }

    /// Stops comparing new votes with those sent so far, so that a test can check what conflicting votes lead to.
    pub fn forget_votes(&self) {
        self.votes.lock().clear();
    }

    /// Starts a node of another role that has received the newest finalization of `replica`.
    pub async fn start_follower(&self, replica: usize) {
        let log = &self.logs[&replica];
        self.read_header(replica, log.get_tip_index()).await;
        let (block, certificate) = log.find_certified_entry(log.get_tip_index()).await.unwrap();
        let network =
            Network::new(&self.simulation.start_process(FOLLOWER_HOST), NetworkId::default(), get_follower_key());
        let response = Some((block.header.compute_hash(), certificate));
        network.serve_calls(move |_, GetNewestFinalization| std::future::ready(Ok(response.clone())));
        network.listen(FOLLOWER_HOST).unwrap();
    }

    pub fn list_validators(&self) -> Vec<NodeId> {
        self.list_ids(&[0, 1, 2, 3])
    }

    fn list_ids(&self, replicas: &[usize]) -> Vec<NodeId> {
        replicas.iter().map(|&replica| self.keys[replica].id()).collect()
    }

    /// Lets `replicas` follow the log, as a pending change does.
    pub fn set_candidates(&mut self, replicas: &[usize]) {
        self.candidates = self.list_ids(replicas);
        self.logs.values().for_each(|log| log.set_candidates(&self.candidates));
    }

    /// Has the next proposal of the newest planned epoch hand over to `replicas`, and returns the new epoch's number.
    pub fn plan_handover(&self, replicas: &[usize]) -> u64 {
        let mut planned_epochs = self.planned_epochs.lock();
        planned_epochs.push((self.list_ids(replicas), self.next_parameters));
        planned_epochs.len() as u64
    }

    /// Has proposals omit the newest planned handover. One that is already proposed may still be committed.
    pub fn cancel_handover(&self) {
        self.planned_epochs.lock().pop();
    }

    /// Returns whether `replica` has sent a vote in `epoch`.
    pub fn has_voted(&self, replica: usize, epoch: u64) -> bool {
        self.votes.lock().range((replica, epoch, 0)..(replica, epoch + 1, 0)).next().is_some()
    }

    pub async fn start_replica(&mut self, index: usize) {
        let runtime = self.simulation.start_process(&format_host(index));
        let network = Network::new(&runtime, NetworkId::default(), self.keys[index].clone());
        self.keys.iter().enumerate().for_each(|(index, key)| network.set_address(key.id(), &format_host(index)));
        network.set_address(get_follower_key().id(), FOLLOWER_HOST);
        network.listen(&format_host(index)).unwrap();
        let votes = self.votes.clone();
        network.intercept_requests(Direction::Outgoing, move |_, message: ConsensusMessage| {
            if let ConsensusMessage::Vote(bytes) = &message {
                record_vote(&mut votes.lock(), index, Vote::decode(bytes.clone()).unwrap());
            }
            Some(message)
        });
        let is_vote_dropped = self.is_vote_dropped.clone();
        network.intercept_requests(Direction::Incoming, move |_, message: ConsensusMessage| match &message {
            ConsensusMessage::Vote(bytes)
                if Vote::decode(bytes.clone()).is_ok_and(|vote| is_vote_dropped.lock()(&vote)) =>
            {
                None
            }
            _ => Some(message),
        });
        let config = Config {
            genesis_epoch: ValidatorEpoch { validators: self.list_validators(), ..ValidatorEpoch::default() },
            followers: vec![get_follower_key().id()],
            genesis_block: create_block(Header::default(), 0),
            block_time: BLOCK_TIME,
            timeout_margin: Duration::from_millis(150),
            pruned_index: 0,
            keeps_all_entries: true,
        };
        let application = Arc::new(PaddedBlocks {
            padding_bytes: self.padding_bytes.clone(),
            build_duration: self.build_duration.clone(),
            runtime,
            index,
            planned_epochs: self.planned_epochs.clone(),
            proposer: self.proposer.clone(),
        });
        self.logs.insert(index, Log::start(&network, config, application).await.unwrap());
        self.logs[&index].set_candidates(&self.candidates);
        self.networks.insert(index, network);
    }

    /// Waits until every replica in `logs` votes and has the same new entry, and returns that entry's header.
    pub async fn wait_for_agreement(&self) -> Header {
        self.simulation.wait_until(TIMEOUT, || self.logs.values().all(Log::is_voting)).await;
        let index = self.logs.values().map(Log::get_tip_index).max().unwrap() + 5;
        let header = self.read_header(*self.logs.keys().next().unwrap(), index).await;
        self.assert_committed(&header).await;
        header
    }

    pub async fn assert_committed(&self, expected: &Header) {
        for &replica in self.logs.keys() {
            assert_eq!(self.read_header(replica, expected.log_index).await, *expected);
        }
    }

    /// Returns the longest interval between the next 8 entries of `replica`.
    pub async fn measure_max_interval_ms(&self, replica: usize) -> u64 {
        let (tip_index, mut timestamps) = (self.logs[&replica].get_tip_index(), Vec::new());
        for index in tip_index..=tip_index + 8 {
            timestamps.push(self.read_header(replica, index).await.timestamp_ms);
        }
        timestamps.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    pub async fn read_header(&self, replica: usize, index: u64) -> Header {
        let entry = self.simulation.runtime().timeout(TIMEOUT, self.logs[&replica].wait_for_entry(index)).await;
        entry.unwrap_or_else(|_| panic!("replica {replica} lacks entry {index}")).block.header.clone()
    }
}

fn record_vote(votes: &mut SentVotes, replica: usize, vote: Vote<Scheme, Digest>) {
    let earlier_votes = votes.entry((replica, vote.epoch().get(), vote.view().get())).or_default();
    for earlier in earlier_votes.iter() {
        let is_conflict = match (earlier, &vote) {
            (Vote::Notarize(left), Vote::Notarize(right)) => left.proposal != right.proposal,
            (Vote::Finalize(left), Vote::Finalize(right)) => left.proposal != right.proposal,
            (Vote::Nullify(_), Vote::Finalize(_)) | (Vote::Finalize(_), Vote::Nullify(_)) => true,
            _ => false,
        };
        assert!(
            !is_conflict,
            "replica {replica} sent conflicting votes in view {} of epoch {}",
            vote.view(),
            vote.epoch()
        );
    }
    earlier_votes.push(vote);
}
