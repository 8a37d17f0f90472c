//! No input, even with valid signatures, stops a state transition or makes it inconsistent.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use interlane_execution::abi::{IGateway, encode_interoperable_address};
use interlane_execution::{AccountGroup, Allocation, BaseView, CallRequest, ChainState, UnsignedTransaction, Wallet};
use interlane_primitives::*;
use interlane_settlement::Settlement;
use interlane_settlement::testing::TestNetwork;
use interlane_tracing::{Limits, RouteEntry, simulate_entry};
use interlane_wire::rollup::SimulatedEntry;

use crate::{Target, proofs};

pub const LEDGER: ChainId = TestNetwork::LEDGER;
const ROLLUP: ChainId = ChainId(LEDGER.0 + 1);

/// Its code accepts every message.
const RECIPIENT: Address = Address::repeat_byte(0xc0);
/// Enough to finalize a block.
const FOLLOWING_BLOCK_COUNT: u64 = 6;

static WALLET: LazyLock<Wallet> = LazyLock::new(|| Wallet::from_private_key(Hash::repeat_byte(1)).unwrap());
pub static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    let mut network = TestNetwork::new(2);
    for chain in &mut network.genesis.registry.chains {
        chain.genesis = create_allocation().compute_genesis().unwrap();
    }
    network
});
pub static SETTLEMENT: LazyLock<Settlement> = LazyLock::new(|| Settlement::from_genesis(&NETWORK.genesis).unwrap());
pub static STATES: LazyLock<[ChainState; 2]> = LazyLock::new(|| {
    [LEDGER, ROLLUP].map(|chain| {
        ChainState::from_genesis(NETWORK.id(), SETTLEMENT.registry(), chain, &create_allocation()).unwrap()
    })
});

/// The base layer at its genesis. It accepts every signature, which a fuzzer could not forge.
struct GenesisBase;

impl SignatureVerifier for GenesisBase {
    fn verify_signature(&self, _: Hash, _: &NodeSignature) -> Result<(), SignatureError> {
        Ok(())
    }
}

impl BaseView for GenesisBase {
    fn get_finalized_header(&self, height: Height) -> Option<(Hash, Arc<Header>)> {
        (height == 0).then(|| (SETTLEMENT.head().hash, Arc::new(SETTLEMENT.header().clone())))
    }

    fn get_registry(&self) -> &Registry {
        SETTLEMENT.registry()
    }

    fn get_proof_window(&self) -> u64 {
        SETTLEMENT.parameters().proof_window
    }
}

pub fn create_allocation() -> Allocation {
    let code = Bytes::from_static(&alloy_primitives::hex!("60045f5f3760205ff3"));
    let recipient = AccountGroup { code, ..AccountGroup::new(vec![RECIPIENT], Vec::new()) };
    Allocation::new(vec![AccountGroup::new(vec![WALLET.address()], vec![(AssetIndex::NATIVE, 1 << 60)]), recipient])
}

pub fn sign_gateway_call(chain: ChainId, input: &[u8]) -> Bytes {
    let (to, input) = (Some(GATEWAY_ADDRESS), input.to_vec().into());
    WALLET.sign_transaction(UnsignedTransaction { chain, gas_limit: 10_000_000, to, input, ..Default::default() })
}

pub fn list_gateway_inputs() -> Vec<Vec<u8>> {
    let (destination, recipient, payload) = (ROLLUP.0 + 1, WALLET.address(), alloy_primitives::Bytes::from("payload"));
    let attribute =
        [&alloy_primitives::keccak256("minGasLimit(uint256)")[..4], &Hash::with_last_byte(200)[..]].concat();
    let remote_recipient = encode_interoperable_address(ChainId(destination), recipient);
    let item = codec::encode(&Item::Delivery(proofs::create_delivery(0..1)));
    let create_payout = |destination: u64| {
        IGateway::Payout::from((
            destination,
            recipient,
            Address::ZERO,
            U256::ZERO,
            Hash::with_last_byte(destination as u8),
            9,
        ))
    };
    let (native, reference) = (Address::ZERO, Hash::with_last_byte(1));
    let with_reference = (destination, recipient, native, U256::ZERO, 9, 9, payload.clone(), 9, reference, 9);
    vec![
        IGateway::sendCall::new((destination, recipient, Address::ZERO, U256::ZERO, 9, 9, payload.clone()))
            .abi_encode(),
        IGateway::sendMessageCall::new((remote_recipient, payload, vec![attribute.into()])).abi_encode(),
        IGateway::forceIncludeCall::new((ROLLUP.0, item.into())).abi_encode(),
        IGateway::forceTransactionCall::new((ROLLUP.0, sign_gateway_call(ROLLUP, &[]).into())).abi_encode(),
        IGateway::sendWithReferenceCall::new(with_reference).abi_encode(),
        IGateway::sendPayoutsCall { payouts: [ROLLUP.0, destination].map(create_payout).into() }.abi_encode(),
    ]
}

/// Returns the state after a call of the gateway, if the call succeeds. The block itself must never fail.
fn call_gateway(state: &ChainState, input: &[u8]) -> Option<ChainState> {
    let chain = state.header().chain;
    let batch = ForcedBatch { chain, gas: u64::MAX, items: vec![Item::Transaction(sign_gateway_call(chain, input))] };
    let input = state.header().input_cursor().advance(1, SETTLEMENT.head(), InputContent::Forced(batch));
    let executed = state.execute_block(&input, &[], &GenesisBase).unwrap();
    let is_success = executed.block.receipts.iter().any(|receipt| receipt.is_success);
    assert!(is_success || executed.outbox.is_empty());
    is_success.then_some(executed.state)
}

pub const GATEWAY_CALLS: Target = Target {
    check: |bytes| STATES.iter().filter_map(|state| call_gateway(state, bytes)).count() > 0,
    list_seeds: list_gateway_inputs,
};

/// Any peer can ask for the simulation of any messages and returns.
pub const SIMULATED_ROUTES: Target = Target {
    check: |bytes| {
        let Ok(entries) = codec::decode::<Vec<SimulatedEntry>>(bytes) else { return false };
        let convert_entry = |SimulatedEntry { timestamp_ms, message, return_reason }| {
            interlane_channel::validate_content(&message, 0).ok()?;
            Some(RouteEntry { timestamp_ms, id: message.compute_id(NETWORK.id()), message, return_reason })
        };
        let entries: Option<Vec<_>> = entries.into_iter().map(convert_entry).collect();
        let Some(entries) = entries.filter(|entries| (1..=32).contains(&entries.len())) else { return false };
        let limits = Limits { start: Instant::now(), timeout: Duration::from_secs(60), max_bytes: 1 << 20 };
        simulate_entry(&STATES[1], &CallRequest::default(), false, &entries, SETTLEMENT.registry(), limits).is_ok()
    },
    list_seeds: || {
        let terms = Some(MessageTerms { fee: 1 << 100, ..MessageTerms::default() });
        let message = Message {
            source: LEDGER,
            destination: ROLLUP,
            recipient: RECIPIENT,
            amount: u128::MAX,
            gas_limit: 50_000,
            callback_gas_limit: 9,
            terms,
            ..Message::default()
        };
        let create_entry = |return_reason| SimulatedEntry { timestamp_ms: 9, message: message.clone(), return_reason };
        vec![codec::encode(&Vec::from([Some(ReturnReason::Expired), None, None].map(create_entry)))]
    },
};

static CHECKPOINT: LazyLock<Vec<u8>> =
    LazyLock::new(|| call_gateway(&STATES[1], &list_gateway_inputs()[0]).unwrap().encode_checkpoint());

/// A commitment binds every byte of a checkpoint that survives loading.
pub const CHECKPOINTS: Target = Target {
    check: |bytes| {
        let restore = |bytes| STATES[1].clone().restore(std::iter::empty::<(Hash, Hash)>(), bytes);
        let Ok(state) = restore(bytes) else { return false };
        let is_accepted = state.compute_report() == restore(&CHECKPOINT).unwrap().compute_report();
        assert_eq!(is_accepted, state.encode_checkpoint() == *CHECKPOINT);
        is_accepted
    },
    list_seeds: || vec![CHECKPOINT.clone()],
};

/// A proposer skips refused operations, and every validator must accept the block that results. The log must then
/// continue, also from a snapshot.
pub const BASE_BLOCKS: Target = Target {
    check: |bytes| {
        let Ok(body) = codec::decode::<Body>(bytes) else { return false };
        let Body { fault, slots, forced, attestations, commitments, epoch_end, changes, signals } = body.clone();
        let Ok(mut builder) = SETTLEMENT.begin_block(1_000, fault, &GenesisBase) else { return false };
        slots.into_iter().for_each(|slot| drop(builder.add_slot(slot)));
        forced.into_iter().for_each(|batch| drop(builder.add_forced(batch)));
        attestations.into_iter().for_each(|attestation| drop(builder.add_attestation(attestation)));
        commitments.into_iter().for_each(|report| drop(builder.add_commitment(report)));
        epoch_end.into_iter().for_each(|grounds| drop(builder.end_epoch(grounds)));
        changes.into_iter().for_each(|change| drop(builder.add_change(change)));
        drop(builder.add_history_signals(signals.history));
        drop(builder.add_readiness(signals.readiness));
        signals.rules.into_iter().for_each(|signal| drop(builder.add_rules_signal(signal)));
        let block = builder.finish().block;
        let transition = SETTLEMENT.apply(&block, &GenesisBase).unwrap();
        assert_eq!(transition.block, block);
        let mut settlement = transition.settlement;
        for timestamp_ms in (2..=FOLLOWING_BLOCK_COUNT + 1).map(|seconds| seconds * 1_000) {
            settlement = settlement.begin_block(timestamp_ms, None, &GenesisBase).unwrap().finish().settlement;
        }
        if !block.body.changes.is_empty() {
            assert!(
                Settlement::decode_snapshot(&settlement.encode_snapshot()).unwrap().header() == settlement.header()
            );
        }
        block.body == body
    },
    list_seeds: || list_bodies().iter().map(codec::encode).collect(),
};

fn list_bodies() -> Vec<Body> {
    let (network_id, genesis) = (NETWORK.id(), SETTLEMENT.header());
    let sign_all = |keys: &[NodeKey], hash| keys.iter().map(|key| key.sign_hash(network_id, hash)).collect();
    let batch = BatchInfo { chain: ROLLUP, digest: Hash::ZERO, usage: Usage { bytes: 1, gas: 1 }, min_anchor: 0 };
    let entries = vec![NETWORK.certify_batches(vec![batch], 9)];
    let slot = Slot::sign(
        &NETWORK.sequencers[0],
        network_id,
        genesis.epoch.id,
        &genesis.slot_tip,
        1,
        SETTLEMENT.head(),
        entries,
    );
    let input = STATES[1].header().input_cursor().advance(1, SETTLEMENT.head(), InputContent::Batches(vec![batch]));
    let (consumer, asset) = (ChainIndex::LEDGER, AssetIndex::NATIVE);
    let release = Release { consumer, kind: QueueKind::Messages, queue_index: 0, asset, amount: 5, fee: 1 };
    let (flows, mut log) =
        (FlowReport { releases: vec![release], ..FlowReport::default() }, interlane_merkle::MountainRange::default());
    log.append(release.compute_hash(), &mut Vec::new());
    let (input_hash, flow_hash) =
        (input.compute_hash(), hash_flows(&log.compute_head(), flows.summary.compute_hash(&[])));
    let commitment = Commitment { chain: ROLLUP, block_number: 1, input_hash, flow_hash, ..Commitment::default() };
    let attest = |key: &NodeKey| {
        Arc::new(key.sign(network_id, Attestation { commitment_hashes: vec![commitment.compute_hash()] }))
    };
    let chain = ChainSpec {
        id: ChainId(7),
        name: "added".into(),
        genesis: Allocation::default().compute_genesis().unwrap(),
        ..SETTLEMENT.registry().chains[1].clone()
    };
    let change = RegistryChange { sequence: 0, operations: vec![RegistryOperation::AddChain(chain)] };
    let votes = sign_all(&NETWORK.sequencers, EpochVote { epoch_id: genesis.epoch.id }.compute_hash());
    let (validators, parameters) =
        (SETTLEMENT.registry().validators().to_vec(), ConsensusParameters::for_round_trip(140, 50));
    let policy = HistoryPolicy { retention_ms: Some(1), snapshot_interval_ms: 1, ..Default::default() };
    let operations = vec![
        RegistryOperation::ExpireAt { timestamp_ms: 9_000 },
        RegistryOperation::SetKeyHolder { node: validators[0], member: "alpha".into() },
        RegistryOperation::SetValidators { validators, parameters, is_immediate: true },
        RegistryOperation::SetHistoryPolicy(policy),
        RegistryOperation::FreezeChain(ROLLUP),
        RegistryOperation::AbandonHistory(ROLLUP),
    ];
    let member_change = RegistryChange { sequence: 0, operations };
    let signatures = sign_all(&[&NETWORK.governors[..], &NETWORK.validators].concat(), member_change.compute_hash());
    vec![
        Body { changes: vec![ApprovedChange { change: member_change, signatures }], ..Body::default() },
        Body {
            slots: vec![Arc::new(slot)],
            attestations: NETWORK.verifiers.iter().map(attest).collect(),
            commitments: vec![CommitmentReport { commitment, totals: Vec::new(), flows: Some(flows) }],
            ..Body::default()
        },
        Body {
            forced: vec![ForcedBatch { chain: ROLLUP, gas: 1, items: vec![Item::Transaction(Bytes::new())] }],
            epoch_end: Some(EpochEnd::Votes(votes)),
            changes: vec![ApprovedChange { signatures: sign_all(&NETWORK.governors, change.compute_hash()), change }],
            ..Body::default()
        },
    ]
}
