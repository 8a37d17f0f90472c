//! A block on a stored state reads its keys together, and has the same result as in memory.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use alloy_primitives::{hex, keccak256};
use interlane_merkle::{KeyPrefix, NodeCache, StateTrie, StoredEntries, TrieBuilder};
use parking_lot::Mutex;

use crate::harness::*;

const CONTRACT: Address = Address::repeat_byte(0xc0);
/// Increments the slot whose number is in the slot that the first argument names, and returns its own selector.
const CODE: [u8; 25] = hex!("600435 54 80 54 600101 90 55 5f35 60e01c 60e01b 5f52 60205ff3");
const CALL_COUNT: u64 = 300;

/// Stands in for the disk. A key is cached once it has been read or prefetched.
struct CountingEntries {
    trie: StateTrie,
    cached_keys: Mutex<BTreeSet<Hash>>,
    serial_read_count: AtomicUsize,
}

impl StoredEntries for CountingEntries {
    fn read_value(&self, key: &Hash) -> io::Result<Hash> {
        self.serial_read_count.fetch_add(self.cached_keys.lock().insert(*key).into(), Relaxed);
        Ok(self.trie.get(key))
    }

    fn get_cached_value(&self, key: &Hash) -> Option<Hash> {
        self.cached_keys.lock().contains(key).then(|| self.trie.get(key))
    }

    fn read_entries(&self, _: KeyPrefix, _: &mut Vec<(Hash, Hash)>) -> io::Result<()> {
        Err(io::Error::other("execution must not hash the trie"))
    }

    fn prefetch_keys(&self, keys: &[Hash]) {
        self.cached_keys.lock().extend(keys);
    }

    fn get_bucket_depth(&self, _: &Hash) -> usize {
        0
    }

    fn report_read_failure(&self, _: &io::Error) {}
}

struct ContractCode;

impl CodeStore for ContractCode {
    fn insert(&self, hash: Hash, _: Bytes) {
        panic!("unexpected deployment of code {hash}");
    }

    fn get(&self, hash: &Hash) -> Option<AnalyzedCode> {
        (*hash == keccak256(CODE)).then(|| AnalyzedCode::new(&CODE))
    }
}

#[test]
fn calls_and_messages_read_their_storage_together() {
    let mut network = Network::new();
    let to_word = |number: u64| Hash::from(U256::from(number));
    let storage = (1..=CALL_COUNT).flat_map(|slot| [(slot, slot + CALL_COUNT), (slot + CALL_COUNT, 7)]);
    let storage = storage.map(|(slot, value)| (to_word(slot), to_word(value))).collect();
    let contract =
        AccountGroup { code: CODE.to_vec().into(), storage, ..AccountGroup::new(vec![CONTRACT], Vec::new()) };
    network.allocation.groups.push(contract);
    let (index, _) = network.registry.find_chain(B).unwrap();
    network.registry.chains[usize::from(index.0)].genesis = network.allocation.compute_genesis().unwrap();
    let genesis = ChainState::from_genesis(NETWORK_ID, &network.registry, B, &network.allocation).unwrap();
    network.states.insert(B, genesis.clone());

    let first = UnsignedTransaction { gas_limit: 100_000, ..network.create_transaction(B, Some(CONTRACT), 0, &[]) };
    let calls = Vec::from_iter((0..CALL_COUNT).map(|nonce| {
        let input = [&[0; 4], &to_word(nonce + 1)[..]].concat().into();
        network.sign_item(UnsignedTransaction { nonce, input, ..first.clone() })
    }));
    assert!(network.execute_items(B, &calls).receipts.iter().all(|receipt| receipt.is_success));
    assert_eq!(network.states[&B].get_storage(CONTRACT, U256::from(2 * CALL_COUNT)), to_word(8));
    for _ in 0..40 {
        let payment = create_payment(B, TOKEN, 1);
        network.send_message(A, IGateway::sendCall { recipient: CONTRACT, gasLimit: 100_000, ..payment });
    }
    assert_eq!(network.relay_messages(A, B).iter().filter(|receipt| receipt.is_success).count(), 40);

    let trie = genesis.compute_trie().clone();
    let mut builder = TrieBuilder::new(NodeCache::new(0));
    builder.push_stub(0, trie.root());
    let stored = Arc::new(CountingEntries { trie, cached_keys: Mutex::default(), serial_read_count: 0.into() });
    let origin = ChainOrigin::new(NETWORK_ID, &network.registry, index, Arc::new(ContractCode));
    let mut state = origin.create_genesis_state(builder.build(stored.clone()));
    for RecordedBlock { input, batch, executed: expected } in
        network.blocks.iter().filter(|block| block.executed.block.header.chain == B)
    {
        let actual = network.execute_input(&state, input, batch).unwrap();
        assert_eq!(actual.block, expected.block);
        assert_eq!(BTreeSet::from_iter(actual.changes.iter_entries()), expected.changes.iter_entries().collect());
        // Without a lookahead, the calls make 600 serial reads, and the messages 40.
        let read_count = stored.serial_read_count.swap(0, Relaxed);
        assert!(read_count <= 10, "{read_count} serial reads in block {}", input.number);
        state = actual.state;
    }
}
