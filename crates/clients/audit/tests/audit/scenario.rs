//! Produces a real log, with the production settlement and execution code and no services.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::U256;
use alloy_sol_types::{SolCall, SolStruct};
use interlane_audit::{FinalizedBlock, LogPage, Replayer};
use interlane_channel::{MemoryOutboxStore, build_delivery};
use interlane_execution::abi::{IGateway, IIssuer, create_token_domain};
use interlane_execution::{AccountGroup, Allocation, BaseView, ChainState, UnsignedTransaction, Wallet, prepare_batch};
use interlane_follower::BaseBlock;
use interlane_primitives::*;
use interlane_settlement::Settlement;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::ChainUpdate;

pub const LEDGER: ChainId = TestNetwork::LEDGER;
pub const ROLLUP_A: ChainId = ChainId(LEDGER.0 + 1);
pub const ROLLUP_B: ChainId = ChainId(LEDGER.0 + 2);
pub const GENESIS_BALANCE: u128 = 1_000_000_000;
/// The scenario's wallet is its only issuer key.
pub const TOKEN: AssetIndex = AssetIndex(1);
const BATCH_GAS: u64 = 100_000_000;

pub struct Scenario {
    pub network: TestNetwork,
    pub wallet: Wallet,
    /// By chain index. The verifiers attest to whatever is here.
    pub states: Vec<ChainState>,
    pub log: LogPage,
    allocation: Allocation,
    settlement: Settlement,
    uncommitted_releases: BTreeMap<ChainId, Vec<Release>>,
    headers: Vec<Header>,
    outbox: MemoryOutboxStore,
}

impl BaseView for Scenario {
    fn get_finalized_header(&self, height: Height) -> Option<(Hash, Arc<Header>)> {
        self.headers.get(height as usize).map(|header| (header.compute_hash(), Arc::new(header.clone())))
    }

    fn get_registry(&self) -> &Registry {
        self.settlement.registry()
    }

    fn get_proof_window(&self) -> u64 {
        self.settlement.parameters().proof_window
    }
}

fn get_chain_index(chain: ChainId) -> ChainIndex {
    ChainIndex((chain.0 - LEDGER.0) as u16)
}

impl Scenario {
    pub fn new() -> Self {
        let wallet = Wallet::from_private_key(Hash::repeat_byte(1)).unwrap();
        let group = AccountGroup::new(vec![wallet.address()], vec![(AssetIndex::NATIVE, GENESIS_BALANCE)]);
        let allocation = Allocation::new(vec![group]);
        let mut network = TestNetwork::new(2);
        let (address, issuer_keys) = (derive_asset_address(TOKEN), IssuerKeys::new(vec![wallet.address()], None).ok());
        network.genesis.registry.assets.push(AssetSpec {
            symbol: "USD".into(),
            address,
            issuer_keys,
            ..Default::default()
        });
        network
            .genesis
            .registry
            .chains
            .iter_mut()
            .for_each(|spec| spec.genesis = allocation.compute_genesis().unwrap());
        let create_state =
            |chain| ChainState::from_genesis(network.id(), &network.genesis.registry, chain, &allocation).unwrap();
        let states = [LEDGER, ROLLUP_A, ROLLUP_B].map(create_state).to_vec();
        let settlement = Settlement::from_genesis(&network.genesis).unwrap();
        let (headers, log, outbox) = (vec![settlement.header().clone()], Default::default(), Default::default());
        Self {
            uncommitted_releases: BTreeMap::new(),
            network,
            wallet,
            states,
            log,
            allocation,
            settlement,
            headers,
            outbox,
        }
    }

    pub fn create_replayer(&self) -> Replayer {
        let allocation = self.allocation.clone();
        Replayer::new(&self.network.genesis, Arc::new(move |_| Ok(allocation.clone()))).unwrap()
    }

    /// Sends `amount` of the native asset. A `gas_limit` above 0 makes a call, which reverts for lack of code.
    pub fn send_message(
        &mut self,
        chain: ChainId,
        destination: ChainId,
        amount: u64,
        lifetime_ms: Option<u64>,
        gas_limit: u64,
    ) {
        let call = IGateway::sendCall {
            destination: destination.0,
            recipient: Address::repeat_byte(9),
            asset: Address::ZERO,
            amount: U256::from(amount),
            deadlineMs: lifetime_ms.map_or(0, |lifetime_ms| self.settlement.get_next_interval_ms() + lifetime_ms),
            gasLimit: gas_limit,
            payload: Default::default(),
        };
        self.execute_call(chain, GATEWAY_ADDRESS, call.amount, &call);
    }

    /// Executes the first two orders of [`TOKEN`], for the wallet.
    pub fn mint_and_burn(&mut self, minted: u64, burned: u64) {
        let (spec, holder) = (self.network.genesis.registry.assets[1].clone(), self.wallet.address());
        let mint = IIssuer::Mint::from((holder, U256::from(minted), U256::ZERO, U256::MAX, self.network.id().0));
        let burn = IIssuer::Burn::from((holder, U256::from(burned), U256::ONE, U256::MAX, self.network.id().0));
        let domain = create_token_domain(LEDGER, &spec);
        let [mint_signatures, burn_signatures] = [mint.eip712_signing_hash(&domain), burn.eip712_signing_hash(&domain)]
            .map(|digest| vec![self.wallet.sign_hash(digest).as_bytes().into()]);
        self.execute_call(LEDGER, spec.address, U256::ZERO, &IIssuer::mintCall::from((mint, mint_signatures)));
        self.execute_call(LEDGER, spec.address, U256::ZERO, &IIssuer::burnCall::from((burn, burn_signatures)));
    }

    fn execute_call(&mut self, chain: ChainId, to: Address, value: U256, call: &impl SolCall) {
        let nonce = self.get_state(chain).get_account(self.wallet.address()).nonce;
        let (to, input) = (Some(to), call.abi_encode().into());
        let raw = self.wallet.sign_transaction(UnsignedTransaction {
            chain,
            nonce,
            gas_limit: 1_000_000,
            to,
            value,
            input,
            ..Default::default()
        });
        self.append_block(Some((chain, Item::Transaction(raw))));
    }

    /// Commits every chain, waits for finality, and delivers a whole queue.
    pub fn relay_queue(&mut self, producer: ChainId, consumer: ChainId, kind: QueueKind) {
        self.append_block(None);
        let chain = self.settlement.prove_record(get_chain_index(producer)).unwrap();
        let channel = self.get_state(producer).channels().prove_record(get_chain_index(consumer)).unwrap();
        let mut delivery =
            build_delivery(&self.outbox, self.settlement.head(), chain, channel, kind, 0..u64::MAX).unwrap();
        interlane_channel::prove_releases(&self.outbox, &mut delivery, self.get_state(producer).open_flow_hash())
            .unwrap();
        while self.settlement.header().finalized.height < delivery.header.height {
            self.append_block(None);
        }
        self.append_block(Some((consumer, Item::Delivery(Arc::new(delivery)))));
    }

    /// Appends a base block that orders `input` and commits all earlier input, then executes `input`.
    pub fn append_block(&mut self, input: Option<(ChainId, Item)>) {
        let (network_id, parent, timestamp_ms) =
            (self.network.id(), self.settlement.header(), self.settlement.get_next_interval_ms());
        let mut builder = self.settlement.begin_block(timestamp_ms, None, &network_id).unwrap();
        let mut prepared = Vec::new();
        match input {
            Some((LEDGER, item)) => {
                builder.add_forced(ForcedBatch { chain: LEDGER, gas: BATCH_GAS, items: vec![item] }).unwrap()
            }
            Some((chain, item)) => {
                let batch = Batch::from_items(&[item]);
                let (digest, usage) = (batch.compute_hash(), Usage { bytes: batch.0.len() as u64, gas: BATCH_GAS });
                let entry = self
                    .network
                    .certify_batches(vec![BatchInfo { chain, digest, usage, min_anchor: 0 }], builder.height());
                let leader = self.network.sequencers.iter().find(|key| key.id() == parent.epoch.leader).unwrap();
                let slot = Slot::sign(
                    leader,
                    network_id,
                    parent.epoch.id,
                    &parent.slot_tip,
                    timestamp_ms,
                    parent.get_finalized(),
                    vec![entry],
                );
                builder.add_slot(Arc::new(slot)).unwrap();
                prepared.push(Arc::new(prepare_batch(network_id, chain, &batch)));
                self.log.batches.insert(digest, batch);
            }
            None => {}
        }
        for report in self.states.iter().map(ChainState::compute_report) {
            let commitment = report.commitment;
            let report = report.with_releases(self.uncommitted_releases.remove(&commitment.chain).unwrap_or_default());
            if builder.get_record(get_chain_index(commitment.chain)).unwrap().commitment != commitment {
                for key in self.network.validators.iter().chain(&self.network.verifiers) {
                    let attestation = Attestation { commitment_hashes: vec![commitment.compute_hash()] };
                    builder.add_attestation(Arc::new(key.sign(network_id, attestation))).unwrap();
                }
                builder.add_commitment(report).unwrap();
            }
        }
        let mut transition = builder.finish();
        let Block { header, body } = transition.block;
        self.settlement = transition.settlement;
        self.headers.push(header.clone());

        let mut chains = Vec::new();
        for index in header.changed_chains.iter() {
            let inputs = transition.inputs.remove(&index).unwrap_or_default();
            for input in &inputs {
                let executed = self.states[usize::from(index.0)].execute_block(input, &prepared, self).unwrap();
                self.states[usize::from(index.0)] = executed.state;
                self.uncommitted_releases.entry(executed.block.header.chain).or_default().extend(executed.releases);
                self.outbox.extend(executed.outbox);
            }
            chains.push(ChainUpdate { chain: self.settlement.prove_record(index).unwrap(), inputs });
        }
        let (hash, registry) = (header.compute_hash(), self.settlement.registry().clone());
        let base = Arc::new(BaseBlock { header, hash, certificate: None, registry, chains });
        self.log.blocks.push(FinalizedBlock { base, body });
    }

    fn get_state(&self, chain: ChainId) -> &ChainState {
        &self.states[usize::from(get_chain_index(chain).0)]
    }
}
