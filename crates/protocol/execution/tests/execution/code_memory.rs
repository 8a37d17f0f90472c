//! Contract code within the memory budget of the state.

use std::collections::BTreeMap;
use std::io;

use alloy_primitives::hex;
use interlane_merkle::{MemoryBudget, ScratchFile};
use parking_lot::Mutex;

use crate::harness::*;

const LIMIT_BYTES: usize = 2 << 20;
const CODE_BYTES: usize = 24_576;
const CONTRACT_COUNT: u64 = 200;

#[derive(Default)]
struct MemoryFile(Mutex<Vec<u8>>);

impl ScratchFile for MemoryFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        Ok(Bytes::copy_from_slice(&self.0.lock()[offset as usize..][..length]))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (contents, end) = (&mut *self.0.lock(), offset as usize + bytes.len());
        contents.resize(contents.len().max(end), 0);
        contents[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

fn load_genesis(network: &Network) -> (ChainState, Arc<MemoryBudget>) {
    let budget = Arc::new(MemoryBudget::new(LIMIT_BYTES, MemoryFile::default()));
    let state = ChainState::from_genesis_with_budget(
        NETWORK_ID,
        &network.registry,
        A,
        &network.allocation,
        Some(budget.clone()),
    );
    (state.unwrap(), budget)
}

/// Returns [`CODE_BYTES`] of code that logs `index` as a topic, without its trailing zeros.
fn create_code(index: u64) -> Vec<u8> {
    [&[0x67][..], &index.to_be_bytes(), &hex!("5f5fa1")].concat()
}

/// Calls every contract twice in one block.
fn assert_contracts_run(network: &mut Network, budget: &MemoryBudget) {
    budget.pages().flush().unwrap();
    let first = UnsignedTransaction { gas_limit: 30_000, ..network.create_transaction(A, None, 0, &[]) };
    let items = Vec::from_iter((0..2 * CONTRACT_COUNT).map(|index| {
        let to = Some(network.wallet.address().create(index % CONTRACT_COUNT));
        network.sign_item(UnsignedTransaction { nonce: first.nonce + index, to, ..first.clone() })
    }));
    let receipts = network.execute_items(A, &items).receipts;
    let topics = receipts.iter().map(|receipt| receipt.logs[0].topics()[0]);
    assert!(topics.eq((0..2 * CONTRACT_COUNT).map(|index| Hash::from(U256::from(index % CONTRACT_COUNT)))));
    assert!(budget.get_used_bytes() <= LIMIT_BYTES, "{} bytes in memory", budget.get_used_bytes());
    let statistics = budget.pages().get_statistics();
    assert!(statistics.live_bytes >= CONTRACT_COUNT * CODE_BYTES as u64 && statistics.read_count >= CONTRACT_COUNT);
}

#[test]
fn code_above_the_limit_is_evicted_and_still_runs_after_a_restore() {
    let mut network = Network::new();
    let (genesis, budget) = load_genesis(&network);
    network.states.insert(A, genesis);
    let items = Vec::from_iter((0..CONTRACT_COUNT).map(|nonce| {
        // The constructor returns the 12 bytes that follow it, and zeros.
        let init_code = [&hex!("600c600b5f396160005ff3")[..], &create_code(nonce)].concat();
        network.sign_item(UnsignedTransaction {
            nonce,
            gas_limit: 4_990_000,
            ..network.create_transaction(A, None, 0, &init_code)
        })
    }));
    network.execute_items(A, &items);
    assert_contracts_run(&mut network, &budget);

    let changes = network.blocks.iter().flat_map(|block| block.executed.changes.iter_entries());
    let entries = BTreeMap::from_iter(changes.map(|(key, value)| (key.to_vec(), value.to_vec())));
    let (genesis, budget) = load_genesis(&network);
    let restored = genesis.restore(&entries, &network.states[&A].encode_checkpoint()).unwrap();
    assert_eq!(restored.compute_report(), network.states[&A].compute_report());
    let code = restored.get_code(network.wallet.address().create(7), &network.registry);
    assert!(code.len() == CODE_BYTES && code.starts_with(&create_code(7)));
    network.states.insert(A, restored);
    assert_contracts_run(&mut network, &budget);
}
