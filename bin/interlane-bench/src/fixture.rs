//! A small workload and hand-made records for tests.

use interlane_launcher::assemble_network;
use interlane_primitives::{AssetIndex, ChainGenesis, ChainIndex, Hash, NodeKey, hash_value};
use interlane_rpc_types::NetworkFile;

use crate::cluster::genesis::derive_spec;
use crate::record::{
    DeliveryOutcome, DeliveryRecord, MessageRecord, OperationRecord, Receipt, RecordChunk, RecordFile,
};
use crate::schedule::{Operation, OperationKind, Recipient};
use crate::workload::{Overrides, Workload};

/// Parses `workloads/<name>.toml` with `assignments`.
pub fn load_workload(name: &str, assignments: &[&str]) -> anyhow::Result<Workload> {
    let overrides =
        Overrides { assignments: assignments.iter().map(|&text| text.to_owned()).collect(), ..Overrides::default() };
    Workload::load(format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR")).as_ref(), &overrides)
}

/// Returns a network file for `workload` whose chains are empty.
pub fn create_network_file(workload: &Workload) -> NetworkFile {
    let topology = derive_spec(workload).create_topology().unwrap();
    let nodes = topology.list_nodes().unwrap();
    let keys = nodes
        .iter()
        .map(|node| (node.name.to_owned(), NodeKey::from_secret(hash_value("key", node.name).0).id()))
        .collect();
    assemble_network(&topology, &keys, vec![ChainGenesis::default(); topology.iter_chains().count()], 0).unwrap()
}

/// Returns an unsent payment of 100 native units from wallet 1 of chain 1 to wallet 2 of chain 2.
pub fn create_payment(time_ms: i64) -> OperationRecord {
    let operation = Operation {
        time_us: time_ms * 1000,
        stream_index: 0,
        kind: OperationKind::CrossPayment,
        source: ChainIndex(1),
        intermediates: Box::default(),
        destination: ChainIndex(2),
        sender_index: 1,
        nonce: 0,
        recipient: Recipient::Wallet(2),
        asset: AssetIndex::NATIVE,
        amount: 100,
        deadline_ms: 1000,
    };
    OperationRecord::new(operation, hash_value("transaction", &time_ms))
}

/// Returns a record with one chunk for each of `operations`.
pub fn create_record(operations: &[OperationRecord]) -> RecordFile {
    let record = RecordFile::default();
    for entry in operations {
        record.append_chunk(&RecordChunk { operations: vec![entry.clone()], ..RecordChunk::default() }).unwrap();
    }
    record
}

/// Gives `entry` a receipt for 7 gas, and one message per outcome after `latency_ms`. A return takes 500 ms more.
pub fn resolve_operation(mut entry: OperationRecord, latency_ms: i64, outcomes: &[DeliveryOutcome]) -> OperationRecord {
    let time_us = entry.operation.time_us + latency_ms * 1000;
    entry.gas_price = 3;
    entry.receipt = Some(Receipt { time_us: entry.operation.time_us, block_number: 1, gas_used: 7, is_success: true });
    entry.messages = Vec::from_iter(outcomes.iter().map(|&outcome| MessageRecord {
        id: Hash::ZERO,
        nonce: 0,
        delivery: Some(DeliveryRecord {
            time_us,
            block_number: 1,
            block_timestamp_ms: time_us.unsigned_abs() / 1000,
            outcome,
        }),
        return_time_us: (outcome != DeliveryOutcome::Executed).then_some(time_us + 500_000),
        returned_outcome: (outcome != DeliveryOutcome::Executed).then_some(outcome),
    }));
    entry
}
