//! Three chains whose outbox roots are committed under numbered headers.

use std::ops::Range;
use std::sync::Arc;

use interlane_channel::*;
use interlane_merkle::IndexTree;
use interlane_primitives::*;
use proptest::test_runner::{Config, RngSeed};

pub const NETWORK_ID: NetworkId = NetworkId(Hash::repeat_byte(7));
pub const CHAIN_A: ChainId = ChainId(100);
pub const CHAIN_B: ChainId = ChainId(101);
pub const CHAIN_C: ChainId = ChainId(102);
pub const PROOF_WINDOW: u64 = 1_000;

/// Uses a fixed seed unless `PROPTEST_RNG_SEED` names another.
pub fn get_seeded_config() -> Config {
    let config = Config { failure_persistence: None, ..Config::default() };
    if config.rng_seed == RngSeed::Random { Config { rng_seed: RngSeed::Fixed(1), ..config } } else { config }
}

/// What happened to the message with this nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Executed(u64),
    Reverted(u64),
    Expired(u64),
    Returned(u64, ReturnReason),
}

pub struct TestNetwork {
    pub chains: [Channels; 3],
    pub timestamp_ms: u64,
    pub finalized_height: Height,
    store: MemoryOutboxStore,
    /// By base height.
    committed_chains: Vec<[Channels; 3]>,
}

pub fn get_chain_index(chain: ChainId) -> ChainIndex {
    ChainIndex((chain.0 - CHAIN_A.0) as u16)
}

pub const fn get_message_queue(producer: ChainId, consumer: ChainId) -> QueueId {
    QueueId { producer, consumer, kind: QueueKind::Messages }
}

pub const fn get_return_queue(producer: ChainId, consumer: ChainId) -> QueueId {
    QueueId { producer, consumer, kind: QueueKind::Returns }
}

pub fn prove_delivery(delivery: Delivery) -> Result<ProvenDelivery, DeliveryError> {
    ProvenDelivery::new(NETWORK_ID, Arc::new(delivery))
}

fn build_chain_record(channels: &Channels) -> ChainRecord {
    let commitment = Commitment { chain: channels.chain(), outbox_root: channels.outbox_root(), ..Default::default() };
    ChainRecord { commitment, ..Default::default() }
}

impl TestNetwork {
    pub fn new() -> Self {
        let chains = [CHAIN_A, CHAIN_B, CHAIN_C].map(|chain| Channels::new(NETWORK_ID, chain));
        let committed_chains = vec![chains.clone()];
        Self { chains, timestamp_ms: 1, finalized_height: 0, store: Default::default(), committed_chains }
    }

    pub fn run_block<T>(&mut self, chain: ChainId, execute: impl FnOnce(&mut ChannelsUpdater) -> T) -> T {
        let channels = &mut self.chains[usize::from(get_chain_index(chain).0)];
        let mut updater = ChannelsUpdater::new(channels.clone(), self.timestamp_ms);
        let result = execute(&mut updater);
        let (updated, appends) = updater.finish();
        *channels = updated;
        self.store.extend(appends);
        result
    }

    pub fn send_messages(&mut self, queue: QueueId, message_count: u64, template: Message) -> Result<(), SendError> {
        let (source, destination, index) = (queue.producer, queue.consumer, get_chain_index(queue.consumer));
        self.run_block(source, |updater| {
            (0..message_count).try_for_each(|_| {
                let nonce = updater.get_next_nonce(index);
                updater.send(index, Message { source, destination, nonce, ..template.clone() }).map(drop)
            })
        })
    }

    pub fn commit_roots(&mut self) -> Height {
        self.committed_chains.push(self.chains.clone());
        self.committed_chains.len() as u64 - 1
    }

    pub fn finalize_roots(&mut self) {
        self.finalized_height = self.commit_roots();
    }

    /// Builds a delivery against the newest header.
    pub fn build_delivery(&self, queue: QueueId, range: Range<u64>) -> Result<Delivery, DeliveryError> {
        let (height, index) = (self.committed_chains.len() as u64 - 1, get_chain_index(queue.producer));
        let channels = &self.committed_chains[height as usize][usize::from(index.0)];
        let chain =
            Inclusion { record: build_chain_record(channels), proof: self.build_chain_tree(height).prove(index) };
        let channel = channels.prove_record(get_chain_index(queue.consumer));
        let channel = channel.ok_or(DeliveryError::MissingEntry { queue, index: range.start })?;
        let header = BlockRef { height, hash: hash_value("test", &height) };
        build_delivery(&self.store, header, chain, channel, queue.kind, range)
    }

    pub fn execute_delivery(&mut self, chain: ChainId, delivery: &Delivery) -> Result<Vec<Outcome>, DeliveryError> {
        self.execute_with_gas(chain, delivery, u64::MAX)
    }

    /// Executes `delivery` on `chain`. A call with the payload `revert` fails.
    pub fn execute_with_gas(
        &mut self,
        chain: ChainId,
        delivery: &Delivery,
        mut gas: u64,
    ) -> Result<Vec<Outcome>, DeliveryError> {
        let proven = prove_delivery(delivery.clone())?;
        let get_header = |height| (hash_value("test", &height), self.build_chain_tree(height).root());
        let verified = proven.verify_finality(self.finalized_height, PROOF_WINDOW, get_header)?;
        self.run_block(chain, |updater| {
            updater.find_next_offset(verified)?;
            let mut outcomes = Vec::new();
            while let Some(consumed) = updater.consume_next(verified, &mut gas) {
                outcomes.push(match consumed {
                    Consumed::Executable { id, message } if message.payload == "revert" => {
                        updater.return_reverted(verified, id, message);
                        Outcome::Reverted(message.nonce)
                    }
                    Consumed::Executable { message, .. } => Outcome::Executed(message.nonce),
                    Consumed::Expired { message, .. } => Outcome::Expired(message.nonce),
                    Consumed::Returned(entry) => Outcome::Returned(entry.nonce, entry.reason),
                    Consumed::Void => panic!("an entry of an honest producer is void"),
                });
            }
            Ok(outcomes)
        })
    }

    fn build_chain_tree(&self, height: Height) -> IndexTree {
        let build_leaf =
            |channels: &Channels| (get_chain_index(channels.chain()), build_chain_record(channels).compute_hash());
        self.committed_chains[height as usize].iter().map(build_leaf).collect()
    }
}

pub const A_TO_B: QueueId = get_message_queue(CHAIN_A, CHAIN_B);

/// Returns a network in which `message_count` payments from A to B are sent.
pub fn create_network_with_payments(message_count: u64) -> TestNetwork {
    let mut network = TestNetwork::new();
    network.send_messages(A_TO_B, message_count, Message::default()).unwrap();
    network.finalize_roots();
    network
}
