//! Allocations, determinism, snapshots and proofs.

use std::collections::BTreeMap;

use alloy_primitives::hex;

use crate::gas_costs::activate_rules;
use crate::harness::*;

type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

/// Returns a network, and the blocks of B, which deploy, call, send, consume and return.
fn create_history() -> (Network, Vec<RecordedBlock>) {
    let mut network = Network::new();
    let runner = network.deploy_runner(B);
    for _ in 0..10 {
        let forward = create_call_step(GATEWAY_ADDRESS, create_payment(C, TOKEN, 2));
        network.run_script(B, runner, std::slice::from_ref(&forward));
        network.send_message(A, attach_script(create_payment(B, TOKEN, 5), runner, &[forward]));
        network.send_message(A, attach_script(create_payment(B, NATIVE, 5), runner, &[create_revert_step()]));
        network.relay_messages(A, B);
    }
    // The constructor stores `blockhash(2)`.
    let receipt = network.execute_transaction(network.create_transaction(B, None, 0, &hex!("6002405f55")));
    let blocks: Vec<_> =
        network.blocks.iter().filter(|block| block.executed.block.header.chain == B).cloned().collect();
    assert_eq!(
        network.states[&B].get_storage(receipt.get_contract_address().unwrap(), U256::ZERO),
        blocks[1].executed.block.hash
    );
    (network, blocks)
}

fn load_genesis(network: &Network) -> ChainState {
    ChainState::from_genesis(NETWORK_ID, &network.registry, B, &network.allocation).unwrap()
}

fn store_changes(entries: &mut Entries, executed: &ExecutedBlock) {
    entries.extend(executed.changes.iter_entries().map(|(key, value)| (key.to_vec(), value.to_vec())));
}

#[test]
fn f24_results_do_not_depend_on_threads_restarts_or_when_the_trie_is_hashed() {
    let (network, blocks) = create_history();
    for (thread_count, restart_interval) in [(1, 1), (3, 7), (2, u64::MAX)] {
        rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap().install(|| {
            let (mut state, mut entries) = (load_genesis(&network), Entries::new());
            for block in &blocks {
                let executed = network.execute_input(&state, &block.input, &block.batch).unwrap();
                assert_eq!((&executed.block, &executed.outbox), (&block.executed.block, &block.executed.outbox));
                store_changes(&mut entries, &executed);
                state = executed.state;
                if block.input.number.is_multiple_of(restart_interval) {
                    state = load_genesis(&network).restore(&entries, &state.encode_checkpoint()).unwrap();
                }
            }
            assert_eq!(state.compute_report(), network.states[&B].compute_report());
        });
    }
}

#[test]
fn receipts_do_not_depend_on_block_boundaries() {
    let (mut network, mut blocks) = create_history();
    blocks.truncate(3 + 2 * PROOF_WINDOW as usize);
    network.headers.split_off(&(blocks.last().unwrap().input.anchor.height + 1));
    let items: Vec<_> = blocks.iter().flat_map(|block| block.batch.decode_items().unwrap()).collect();
    let genesis = load_genesis(&network);
    let content = InputContent::Forced(ForcedBatch { chain: B, gas: u64::MAX, items });
    let input = genesis.header().input_cursor().advance(network.timestamp_ms, network.get_anchor(), content);
    let merged = genesis.execute_block(&input, &[], &network).unwrap();
    assert!(merged.block.receipts.iter().eq(blocks.iter().flat_map(|block| &block.executed.block.receipts)));
    let runner = merged.block.receipts[0].get_contract_address().unwrap();
    let read_runner = |state: &ChainState| {
        (state.get_account(runner), state.get_code(runner, &network.registry), state.get_storage(runner, U256::ZERO))
    };
    assert_eq!(read_runner(&merged.state), read_runner(&blocks.last().unwrap().executed.state));
}

#[test]
fn f23_losing_block_leaves_no_trace() {
    let (network, blocks) = create_history();
    let mut state = load_genesis(&network);
    for (block, other) in blocks.iter().zip(blocks.iter().cycle().skip(1)) {
        let losing_items = [block.batch.decode_items().unwrap(), other.batch.decode_items().unwrap()].concat();
        let losing = network.execute_input(&state, &block.input, &Batch::from_items(&losing_items)).unwrap();
        losing.state.compute_report();
        state = network.execute_input(&state, &block.input, &block.batch).unwrap().state;
        assert_eq!(state.compute_report(), block.executed.state.compute_report());
    }
    let error = network.execute_input(&state, &blocks[0].input, &blocks[0].batch).unwrap_err();
    assert!(matches!(error, ExecutionError::WrongParent { .. }));
}

#[test]
fn incomplete_or_altered_snapshot_is_detected() {
    let (network, blocks) = create_history();
    let mut entries = Entries::new();
    blocks.iter().for_each(|block| store_changes(&mut entries, &block.executed));
    let (checkpoint, expected) = (network.states[&B].encode_checkpoint(), network.states[&B].compute_report());
    let is_accepted = |entries: &Entries, checkpoint: &[u8]| {
        load_genesis(&network)
            .restore(entries, checkpoint)
            .is_ok_and(|state| state.compute_report().commitment == expected.commitment)
    };
    assert!(is_accepted(&entries, &checkpoint));
    for key in entries.keys() {
        let mut altered = entries.clone();
        altered.get_mut(key).unwrap()[20] ^= 1;
        assert!(!is_accepted(&altered, &checkpoint));
        altered.remove(key);
        assert!(!is_accepted(&altered, &checkpoint));
    }
    for index in 0..checkpoint.len() {
        let mut altered = checkpoint.clone();
        altered[index] ^= 1;
        assert!(!is_accepted(&entries, &altered), "byte {index} of the checkpoint is not bound");
    }
}

#[test]
fn code_of_an_abandoned_replay_does_not_complete_a_snapshot() {
    let (network, blocks) = create_history();
    let (genesis, mut entries) = (load_genesis(&network), Entries::new());
    let deployment = network.execute_input(&genesis, &blocks[0].input, &blocks[0].batch).unwrap();
    store_changes(&mut entries, &deployment);
    entries.retain(|key, _| key.len() <= size_of::<Hash>());
    let result = genesis.restore(&entries, &deployment.state.encode_checkpoint());
    assert!(matches!(result, Err(RestoreError::MissingCode(_))), "{result:?}");
}

#[test]
fn added_token_has_code_in_a_state_that_was_built_without_it() {
    let mut network = Network::new();
    let (state, asset) = (load_genesis(&network), create_asset(9, "NEW", 6));
    assert!(state.get_code(asset.address, &network.registry).is_empty());
    network.registry.assets.push(asset.clone());
    assert!(!state.get_code(asset.address, &network.registry).is_empty());
}

#[test]
fn proves_balances_and_receipts() {
    let (network, blocks) = create_history();
    let (state, owner) = (&network.states[&B], network.wallet.address());
    let commitment = state.compute_report().commitment;
    for (asset, holder) in [(NATIVE, owner), (TOKEN, owner), (TOKEN, RECIPIENT)] {
        let proof = state.prove(&derive_balance_key(asset, holder));
        assert_eq!(verify_balance(commitment.state_root, asset, holder, &proof), Ok(state.get_balance(asset, holder)));
        assert!(verify_balance(commitment.block_hash, asset, holder, &proof).is_err());
    }

    let block = &blocks[4].executed.block;
    let descendants = blocks[5..].iter().map(|block| block.executed.block.header).collect();
    let proof = ReceiptProof::new(block.header, &block.receipts, 1, descendants).unwrap();
    assert_eq!(proof.verify(commitment.block_hash).unwrap(), block.receipts[1].logs);
    assert!(ReceiptProof { is_success: true, ..proof.clone() }.verify(commitment.block_hash).is_err());
    assert!(
        ReceiptProof { descendants: proof.descendants[1..].to_vec(), ..proof }.verify(commitment.block_hash).is_err()
    );
}

#[test]
fn the_receipts_root_covers_every_field_of_every_receipt() {
    use interlane_execution::{Origin, Receipt, list_receipt_leaves};
    let alterations: [fn(&mut Receipt); 4] = [
        |receipt| receipt.revert_data = [&receipt.revert_data[..], &[0]].concat().into(),
        |receipt| receipt.sent_messages.iter_mut().for_each(|sent| sent.message.gas_limit += 1),
        |receipt| receipt.sent_messages.clear(),
        |receipt| match &mut receipt.origin {
            Origin::Transaction(transaction) => std::sync::Arc::make_mut(transaction).sender = Address::ZERO,
            Origin::Message { message, .. } => message.gas_limit += 1,
            Origin::Return { index, .. } => *index += 1,
            Origin::Issuance(asset) => asset.0 += 1,
        },
    ];
    let blocks = Vec::from_iter(create_history().1.into_iter().map(|block| block.executed.block.clone()));
    for alter_receipt in alterations {
        let mut altered_count = 0;
        for block in blocks.iter().filter(|block| !block.receipts.is_empty()) {
            let mut receipts = block.receipts.clone();
            receipts.iter_mut().for_each(alter_receipt);
            altered_count += usize::from(receipts != block.receipts);
            let has_details_leaf = list_receipt_leaves(&block.header, &receipts).len() > receipts.len();
            assert_eq!(has_details_leaf, receipts == block.receipts, "block {}", block.header.number);
        }
        assert!(altered_count > 0);
    }
}

#[test]
fn allocation_is_checked_and_deploys_contracts() {
    let mut network = Network::new();
    let create_group = |byte, balances| AccountGroup::new(vec![Address::repeat_byte(byte)], balances);
    let get_error = |groups| Allocation::new(groups).compute_genesis().unwrap_err();
    assert!(matches!(get_error(vec![create_group(1, vec![]); 2]), AllocationError::DuplicateAddress(_)));
    assert!(matches!(get_error(vec![create_group(1, vec![(TOKEN, 1); 2])]), AllocationError::DuplicateAsset { .. }));
    let overflowing = vec![create_group(1, vec![(TOKEN, Amount::MAX)]), create_group(2, vec![(TOKEN, 1)])];
    assert_eq!(get_error(overflowing), AllocationError::SupplyOverflow(TOKEN));

    // The code returns `sload(0)`.
    let (code, storage) = (hex!("5f545f5260205ff3").to_vec().into(), vec![(Hash::ZERO, Hash::with_last_byte(9))]);
    let allocation = Allocation::new(vec![AccountGroup { code, storage, ..create_group(0xb0, vec![(TOKEN, 4)]) }]);
    assert_eq!(Allocation::decode(&allocation.encode()).unwrap(), allocation);
    let error = ChainState::from_genesis(NETWORK_ID, &network.registry, A, &allocation).unwrap_err();
    assert!(matches!(error, GenesisError::WrongAllocation { .. }));
    network.registry.chains[1].genesis = allocation.compute_genesis().unwrap();
    network.states.insert(A, ChainState::from_genesis(NETWORK_ID, &network.registry, A, &allocation).unwrap());
    assert_eq!(network.get_run_count(A, RECIPIENT), 9);
    assert_eq!(network.registry.chains[1].genesis.supplies, [0, 4]);
}

#[test]
fn f28_idle_channels_are_not_written_again() {
    let mut network = Network::new();
    let mut sizes = Vec::new();
    for destination in [B, C, LEDGER] {
        network.send_message(A, create_payment(destination, TOKEN, 1));
        let executed = &network.blocks.last().unwrap().executed;
        let peak_bytes = executed.state.get_release_count().count_ones() as usize * size_of::<Hash>();
        sizes.push((executed.changes.iter_entries().count(), executed.state.encode_checkpoint().len() - peak_bytes));
    }
    assert_eq!(sizes, [sizes[0]; 3]);
}

struct ValuesByKey(BTreeMap<Hash, Hash>);

impl PastValues for ValuesByKey {
    fn find_value(&self, key: &Hash) -> Option<Hash> {
        self.0.get(key).copied()
    }
}

/// Returns all that a call can read outside the trie.
fn describe_counters(state: &ChainState) -> impl PartialEq + std::fmt::Debug {
    let channels = state.channels().iter_records().map(|(index, record)| {
        let lengths = [record.messages.leaf_count, record.returns.leaf_count];
        (index, record.peer, lengths, record.consumed_messages, record.consumed_returns)
    });
    let totals = [NATIVE, TOKEN].map(|asset| state.get_totals(asset));
    (*state.header(), state.block_hash(), Vec::from_iter(channels), totals, state.get_release_count())
}

/// Checks each state of B against the newest one under the values that were overwritten since.
fn assert_rewound_states(network: &Network, genesis: ChainState) {
    let blocks = network.blocks.iter().map(|block| &block.executed).filter(|block| block.block.header.chain == B);
    let blocks = Vec::from_iter(blocks);
    let states = Vec::from_iter([genesis].into_iter().chain(blocks.iter().map(|block| block.state.clone())));
    let entries = blocks.iter().flat_map(|block| block.changes.iter_entries());
    let keys = Vec::from_iter(entries.filter_map(|(key, _)| Hash::try_from(key).ok()));
    let mut values = BTreeMap::new();
    for (expected, block) in states.iter().zip(&blocks).rev() {
        values.extend(OverwrittenValues::new(expected, block).iter().copied());
        let actual = network.states[&B].rewind(*expected.header(), std::sync::Arc::new(ValuesByKey(values.clone())));
        assert_eq!(describe_counters(&actual), describe_counters(expected));
        for key in &keys {
            assert_eq!(actual.get_value(key), expected.get_value(key), "{key} in {expected:?}");
        }
    }
}

#[test]
fn undoing_blocks_gives_each_earlier_state() {
    let (network, _) = create_history();
    assert_rewound_states(&network, load_genesis(&network));
}

#[test]
fn undoing_blocks_gives_the_states_before_an_activation() {
    let mut network = Network::with_rules(RulesVersion::V1);
    let genesis = load_genesis(&network);
    for version in [RulesVersion::V1, RulesVersion::NEWEST] {
        if version != RulesVersion::V1 {
            activate_rules(&mut network, version);
        }
        for asset in [TOKEN, NATIVE, TOKEN] {
            network.send_message(B, create_payment(A, asset, 3));
            network.send_message(A, create_payment(B, asset, 5));
            network.relay_messages(A, B);
        }
    }
    assert_rewound_states(&network, genesis);
}
