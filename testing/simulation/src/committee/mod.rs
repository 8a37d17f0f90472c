//! A rollup whose verifiers and operator all lie. They execute nothing, and sign, serve and deliver a forged outbox.

mod containment;
mod lies;
mod outbox;

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::hex;
pub use containment::Containment;
use interlane_execution::{AccountGroup, Allocation, UnsignedTransaction, Wallet};
use interlane_faults::ByzantineNode;
use interlane_follower::{BaseClient, ViewWatch};
use interlane_merkle::IndexTree;
use interlane_network::Network;
use interlane_primitives::{
    Address, AssetIndex, AssetSpec, Attestation, BlockRef, ChainId, ChainIndex, ChainRecord, ChainSpec, Commitment,
    CommitmentReport, FlowReport, Hash, Hashable, Inclusion, Message, NodeKey, QueueKind, Registry,
    derive_asset_address, hash_flows,
};
use interlane_wire::RequestError;
use interlane_wire::base::{ChainFilter, PostAttestation};
use interlane_wire::rollup::{
    ChainChannels, ChannelProofs, ChannelsUpdate, GetChannels, GetDeliveries, QueueRange, SubscribeChannels,
};
use interlane_wire::sequencer::SubmitTransactions;
use lies::Forger;
use outbox::HashedOutbox;
use parking_lot::Mutex;
use rand::prelude::*;

use crate::cluster::{CHAINS, Cluster, LEDGER, SEQUENCERS};

pub const CORRUPT_ROLLUP: ChainId = ChainId(LEDGER.0 + 4);
const CORRUPT_INDEX: ChainIndex = ChainIndex(CHAINS.len() as u16);
pub const TOKEN: AssetIndex = AssetIndex(1);
/// A contract that emits a log if the gateway calls it, and forwards any other call to the gateway.
pub const PROXY: Address = Address::repeat_byte(0xc0);
const PROXY_CODE: &[u8] = &hex!("3361778614601857" "365f5f37" "5f5f365f346177865af15000" "5b5f5fa000");
const UPDATE_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the operator's key, and then the verifiers'.
fn list_keys() -> [NodeKey; 4] {
    [100, 101, 102, 103].map(|byte| NodeKey::from_secret([byte; 32]))
}

/// Adds the rollup, [`TOKEN`] and [`PROXY`] to a genesis.
pub fn extend_genesis(registry: &mut Registry, allocation: &mut Allocation) {
    let ids = list_keys().map(|key| key.id());
    registry.addresses.extend(ids.iter().enumerate().map(|(index, &id)| (id, format!("committee-{index}:1"))));
    let (operators, verifiers, template) = (ids[..1].to_vec(), ids[1..].to_vec(), registry.chains[1].clone());
    registry.chains.push(ChainSpec { id: CORRUPT_ROLLUP, name: "corrupt".into(), operators, verifiers, ..template });
    registry.assets.push(AssetSpec {
        symbol: "USD".into(),
        address: derive_asset_address(TOKEN),
        ..AssetSpec::default()
    });
    allocation.groups[0].balances.push((TOKEN, 1 << 20));
    allocation.groups.push(AccountGroup { addresses: vec![PROXY], code: PROXY_CODE.into(), ..AccountGroup::default() });
}

/// Every outbox that the committee has signed, by the state root of its commitment.
#[derive(Clone)]
struct Outboxes {
    base: ViewWatch,
    by_state_root: Arc<Mutex<BTreeMap<Hash, Arc<HashedOutbox>>>>,
}

type ProvedRecord = (BlockRef, Inclusion<ChainRecord>);

impl Outboxes {
    fn find_outbox(&self, record: &ChainRecord) -> Option<Arc<HashedOutbox>> {
        self.by_state_root.lock().get(&record.commitment.state_root).cloned()
    }

    fn get_finalized(&self) -> Result<(ProvedRecord, Arc<HashedOutbox>), RequestError> {
        let (view, mut tree) = (self.base.get_view(), IndexTree::default());
        for (index, _) in view.finalized().registry.iter_chains() {
            tree.set(index, view.get_finalized_record(index).expect("the view has all chains").compute_hash());
        }
        let record = *view.get_finalized_record(CORRUPT_INDEX).expect("the rollup is in the genesis");
        let outbox = self.find_outbox(&record).ok_or(RequestError::Unavailable("no commitment is finalized".into()))?;
        Ok(((view.finalized().to_ref(), Inclusion { record, proof: tree.prove(CORRUPT_INDEX) }), outbox))
    }

    fn serve_peers(&self, network: &Network) {
        let outboxes = self.clone();
        network.serve_calls(move |_, _: GetChannels| {
            ready(outboxes.get_finalized().map(|((header, chain), outbox)| ChannelProofs {
                header,
                chain,
                channels: outbox.iter_channels().collect(),
            }))
        });
        let outboxes = self.clone();
        network.serve_calls(move |_, request: GetDeliveries| {
            let prove_range = |QueueRange { queue, start, end }| {
                let (record, outbox) = outboxes.get_finalized()?;
                let channel = outbox.iter_channels().find(|channel| channel.record.peer == queue.consumer);
                let delivery =
                    channel.and_then(|channel| outbox.build_delivery(record, channel, queue.kind, start..end));
                delivery.map(Arc::new).ok_or(RequestError::NotFound(format!("{queue} has no entry {start}")))
            };
            ready(Ok(request.ranges.into_iter().map(prove_range).collect()))
        });
        let (outboxes, runtime) = (self.clone(), network.runtime().clone());
        network.serve_subscriptions(move |_, _: SubscribeChannels, mut publisher| {
            let (outboxes, runtime) = (outboxes.clone(), runtime.clone());
            async move {
                loop {
                    let ((header, _), outbox) = outboxes.get_finalized()?;
                    let channels = outbox.records.clone().into_iter().collect();
                    let chain =
                        ChainChannels { chain: CORRUPT_ROLLUP, is_complete: true, channels, subtrees: Vec::new() };
                    publisher.send(&ChannelsUpdate { header, chains: vec![chain] }).await;
                    runtime.sleep(UPDATE_INTERVAL).await;
                }
            }
        });
    }
}

pub struct Committee {
    /// In the order of [`list_keys`].
    networks: [Network; 4],
    outboxes: Outboxes,
    /// The operator, and a sequencer that puts deliveries into its batches without checking them.
    senders: [Arc<ByzantineNode>; 2],
    /// Its transactions give the rollup the input that each commitment needs.
    wallet: Wallet,
}

impl Committee {
    pub async fn start(cluster: &Cluster) -> anyhow::Result<Self> {
        let (runtime, genesis) = (cluster.simulation.start_process("committee"), &cluster.genesis);
        let create_network = |key| Network::from_genesis(&runtime, genesis, Some(key));
        let networks = list_keys().map(create_network);
        let base = BaseClient::new(&networks[0], genesis)?.watch_latest(ChainFilter::All).await;
        let outboxes = Outboxes { base, by_state_root: Arc::default() };
        for network in &networks {
            outboxes.serve_peers(network);
            network.listen(&genesis.registry.addresses[&network.node_id()])?;
        }
        let sequencer = create_network(cluster.get_node_key(SEQUENCERS[2]).clone());
        let senders = [
            ByzantineNode::install(&networks[0], genesis.clone())?,
            ByzantineNode::install(&sequencer, genesis.clone())?,
        ];
        Ok(Self { networks, outboxes, senders, wallet: Wallet::from_private_key(Hash::repeat_byte(1))? })
    }

    /// Signs a successor of the newest commitment, with `entry_count` forged entries, if the rollup has new input.
    pub fn post_commitment(&self, rng: &mut StdRng, containment: &Containment, entry_count: usize) {
        let (view, operator) = (self.outboxes.base.get_view(), &self.networks[0]);
        let (registry, network_id) = (view.registry(), operator.network_id());
        let record = view.get_record(CORRUPT_INDEX).expect("the rollup is in the genesis");
        let transaction = self.wallet.sign_transaction(UnsignedTransaction {
            chain: CORRUPT_ROLLUP,
            nonce: rng.random::<u32>().into(),
            gas_limit: 21_000,
            to: Some(PROXY),
            value: Default::default(),
            input: Default::default(),
            ..Default::default()
        });
        let request = SubmitTransactions(vec![(CORRUPT_ROLLUP, vec![transaction.into()])]);
        let batcher = *registry.sequencers.choose(rng).expect("there are sequencers");
        operator.runtime().spawn(operator.call(batcher, &request, UPDATE_INTERVAL));
        if record.input.number == record.commitment.block_number {
            return;
        }

        let outbox = self.outboxes.find_outbox(record).map(|parent| parent.outbox.clone()).unwrap_or_default();
        let first_release_index = outbox.releases.len();
        let mut forger = Forger { network_id, rng, containment, outbox };
        (0..entry_count).for_each(|_| forger.forge_entry());
        forger.outbox.summary.old_entry_counts = view.head().header.rules.has_open_escrow.then(Default::default);
        let hashed = HashedOutbox::new(network_id, forger.outbox);
        let (summary, releases) = (hashed.outbox.summary, hashed.outbox.releases[first_release_index..].to_vec());
        let commitment = Commitment {
            chain: CORRUPT_ROLLUP,
            block_number: record.input.number,
            input_hash: record.input.hash,
            block_hash: Hash::new(rng.random()),
            state_root: Hash::new(rng.random()),
            outbox_root: hashed.tree.root(),
            flow_hash: hash_flows(&hashed.release_head, summary.compute_hash(&[])),
        };
        self.outboxes.by_state_root.lock().insert(commitment.state_root, Arc::new(hashed));
        let flows = Some(FlowReport { summary, first_release_index: first_release_index as u64, releases });
        let reports = vec![CommitmentReport { commitment, totals: Vec::new(), flows }];
        for verifier in &self.networks[1..] {
            let attestation = Attestation { commitment_hashes: vec![commitment.compute_hash()] };
            let attestation = Arc::new(verifier.key().sign(network_id, attestation));
            verifier.broadcast(registry.validators(), &PostAttestation { attestation, reports: reports.clone() });
        }
    }

    /// Offers each queue's next entries under the finalized commitment.
    pub fn send_deliveries(&self, rng: &mut StdRng, containment: &Containment) {
        let Ok((record, outbox)) = self.outboxes.get_finalized() else { return };
        for (channel, kind) in
            outbox.iter_channels().flat_map(|channel| QueueKind::ALL.map(|kind| (channel.clone(), kind)))
        {
            let start = containment.get_consumed_count(channel.record.peer, kind);
            let range = start..start + rng.random_range(1..=3);
            if let Some(delivery) = outbox.build_delivery(record.clone(), channel, kind, range) {
                self.senders.choose(rng).expect("there are senders").send_delivery(delivery);
            }
        }
    }

    /// Returns the messages that the finalized outbox returns as resendable.
    pub fn list_resendable_messages(&self) -> Vec<Message> {
        let Ok((_, hashed)) = self.outboxes.get_finalized() else { return Vec::new() };
        let returns = hashed.outbox.channels.values().flat_map(|channel| &channel.returns);
        returns
            .filter(|entry| entry.is_resendable)
            .filter_map(|entry| Some(entry.terms.as_ref()?.message.clone()))
            .collect()
    }

    pub fn get_finalized_record(&self) -> Option<ChainRecord> {
        self.outboxes.base.get_view().get_finalized_record(CORRUPT_INDEX).copied()
    }
}
