//! Addresses, payloads, gas limits and storage layout of `contracts/WorkloadTarget.sol`.

use alloy_primitives::{hex, keccak256};
use interlane_execution::gas::{FEE_HEADROOM_FACTOR, QUEUE_GAS, compute_message_gas};
use interlane_primitives::{Address, Bytes, ChainId};
use rand::{RngCore, SeedableRng};

use crate::schedule::{Call, Generator};

/// Copies of the contract in each rollup's genesis.
pub const CONTRACTS_PER_ROLLUP: u16 = 1000;
/// The gas limit of the first of this many hops is still within the protocol's maximum.
pub const MAX_HOP_COUNT: u64 = 16;

const SLOT_COUNT: u16 = 4096;
const FORWARD_COMMAND: u8 = 2;
const CALL_GAS: u64 = 10_000;
/// Reading an empty slot and making it non-zero, with the hash that picks it.
const WRITE_GAS: u64 = 23_000;
/// The callback, the keys of the original sender and of the awaited return, and two calls to the gateway.
const FORWARD_GAS: u64 = 80_000 + 2 * WRITE_GAS + 25_000 + QUEUE_GAS;
const FORWARD_BYTE_GAS: u64 = 10;

alloy_sol_types::sol! {
    function sendPayments(uint64 destination, address recipient) external payable;
}

/// Returns the deployed bytecode.
pub fn load_bytecode() -> Bytes {
    hex::decode(include_str!("../contracts/WorkloadTarget.hex").trim()).expect("the artifact is hexadecimal").into()
}

/// Returns the address of a contract, which is the same on every rollup.
pub fn get_contract_address(contract_index: u16) -> Address {
    Address::left_padding_from(&(0xc0de_0000 + u32::from(contract_index)).to_be_bytes())
}

/// Returns the storage slots that `call` increments, the counter first.
pub fn iter_written_slots(call: Call) -> impl Iterator<Item = u16> {
    (0..call.write_count).map(move |index| {
        if index == 0 {
            return 0;
        }
        let hash = keccak256([&call.seed.to_be_bytes()[..], &[index]].concat());
        1 + u16::from_be_bytes([hash[30], hash[31]]) % SLOT_COUNT
    })
}

/// A command for the contract, and enough gas to run it.
#[derive(Debug, Default)]
pub struct Payload {
    pub bytes: Vec<u8>,
    pub gas_limit: u64,
}

impl Payload {
    /// Encodes `call`. Its 10-byte header counts towards `payload_bytes`, and the rest is random.
    pub fn encode_call(call: Call) -> Self {
        let mut bytes = vec![call.should_revert.into(), call.write_count];
        bytes.extend(call.seed.to_be_bytes());
        let header_length = bytes.len();
        bytes.resize(header_length.max(call.payload_bytes as usize), 0);
        Generator::seed_from_u64(call.seed).fill_bytes(&mut bytes[header_length..]);
        Self { bytes, gas_limit: CALL_GAS + WRITE_GAS * u64::from(call.write_count) }
    }

    /// Returns the command that forwards the received value, with this payload, to `destination`.
    pub fn wrap_in_forward(self, destination: ChainId, deadline_ms: u64, original_sender: Address) -> Self {
        // Headroom on every hop would make the first hop's gas limit exponential in their count.
        let headroom_factor = if self.bytes[0] == FORWARD_COMMAND { 1 } else { FEE_HEADROOM_FACTOR };
        let fee_gas = headroom_factor * compute_message_gas(self.gas_limit, self.bytes.len());
        let mut bytes = vec![FORWARD_COMMAND];
        bytes.extend([destination.0, deadline_ms, self.gas_limit].map(u64::to_be_bytes).as_flattened());
        bytes.extend(original_sender.as_slice());
        bytes.extend(&self.bytes);
        Self { gas_limit: fee_gas * 64 / 63 + FORWARD_GAS + FORWARD_BYTE_GAS * bytes.len() as u64, bytes }
    }
}
