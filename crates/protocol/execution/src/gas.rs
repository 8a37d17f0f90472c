//! The EVM version, and the gas costs of the gateway and the assets.

use std::sync::LazyLock;

pub use interlane_primitives::limits::MAX_TRANSACTION_GAS;
use interlane_primitives::limits::{DELIVERY_ENTRY_GAS, MAX_BLOCK_RELEASES};
use revm::context_interface::cfg::GasParams;
use revm::primitives::hardfork::SpecId;

const _: () = assert!(MAX_TRANSACTION_GAS == revm::primitives::eip7825::TX_GAS_LIMIT_CAP);

pub(crate) const SPEC: SpecId = SpecId::OSAKA;
pub(crate) static GAS_PARAMETERS: LazyLock<GasParams> = LazyLock::new(|| GasParams::new_spec(SPEC));

/// Gas limit of one simulated call, which is go-ethereum's default.
pub const MAX_CALL_GAS: u64 = 50_000_000;
/// Gas of a transfer of the native asset, and the least that any transaction uses.
pub const TRANSFER_GAS: u64 = 21_000;
/// The value of `block.gaslimit`. The real bound on a block is the base layer's cap on declared gas.
pub const BLOCK_GAS_LIMIT: u64 = 10_000_000_000;
/// The least that each byte of a transaction counts in the drain time. The cap on a chain's input then equals twice the
/// default target.
pub const LOAD_GAS_PER_BYTE: u64 = 64;
/// Declared gas that a transaction takes if it fails a stateless check.
pub const INVALID_ITEM_GAS: u64 = 21_000;

/// Every call to the gateway or to an asset. It covers one state read.
pub const PRECOMPILE_CALL_GAS: u64 = 2_100;
/// Each byte of input to the gateway or to an asset, which covers hashing, logging and relaying a payload.
pub const PRECOMPILE_BYTE_GAS: u64 = 8;
/// An asset's `transfer` or `approve`. A `transferFrom` costs twice this.
pub const TOKEN_WRITE_GAS: u64 = 12_000;
/// The recovery of one signer by a token. It is the price of `ECRECOVER`.
pub const SIGNER_RECOVERY_GAS: u64 = 36_000;
/// The hashes of an EIP-712 message and of its domain.
pub const TYPED_HASH_GAS: u64 = 4_000;
/// The source's own work for a send.
pub const QUEUE_GAS: u64 = 12_000;
/// The use of a reference, apart from its new key: three writes to existing slots, two deletions and a log.
pub const REFERENCE_GAS: u64 = 24_000;
/// How far the expiry of a reference may be ahead of the block's time: 30 days.
pub const MAX_REFERENCE_LIFETIME_MS: u64 = 30 * 86_400_000;
/// A block that declares at most this skips no item for [`MAX_BLOCK_RELEASES`], because no release costs less than a send.
pub const RELEASE_CAP_GAS: u64 = MAX_BLOCK_RELEASES * (PRECOMPILE_CALL_GAS + QUEUE_GAS);
const _: () = assert!(DELIVERY_ENTRY_GAS >= PRECOMPILE_CALL_GAS + QUEUE_GAS);
/// Each byte of a payload, on the destination.
pub const PAYLOAD_BYTE_GAS: u64 = 16;
/// How many times the gas of messages' fees a gas limit allows for, so that it holds until the price ratio has doubled.
pub const FEE_HEADROOM_FACTOR: u64 = 2;

/// Returns the gas for which a message pays its destination.
pub const fn compute_message_gas(gas_limit: u64, payload_length: usize) -> u64 {
    gas_limit.saturating_add(DELIVERY_ENTRY_GAS + PAYLOAD_BYTE_GAS * payload_length as u64)
}

/// Returns the operation gas of a send without a callback between chains with equal prices, with headroom for its fee.
pub const fn compute_send_gas(gas_limit: u64, payload_length: usize) -> u64 {
    QUEUE_GAS + FEE_HEADROOM_FACTOR * compute_message_gas(gas_limit, payload_length)
}

/// Returns the gas of a `forceInclude` or `forceTransaction` whose item declares `declared_gas`.
pub const fn compute_forced_inclusion_gas(declared_gas: u64) -> u64 {
    // The divisor lets the largest delivery fit in one transaction.
    25_000 + declared_gas / 32
}

/// Returns a sufficient gas limit for a transaction that calls a precompile with `input_length` bytes, if the operation
/// costs `operation_gas`.
pub const fn compute_precompile_gas_limit(input_length: usize, operation_gas: u64) -> u64 {
    // 40 gas for each byte is the floor of EIP-7623. It exceeds the call data cost plus `PRECOMPILE_BYTE_GAS`.
    21_000 + 40 * input_length as u64 + PRECOMPILE_CALL_GAS + operation_gas
}
