//! Where gas costs differ from Ethereum's, from rules version 2 on. `benches/gas.rs` measures each operation.

use interlane_primitives::{Address, FeeParameters};
use revm::bytecode::opcode;
use revm::context_interface::cfg::{GasId, GasParams};

use crate::gas::GAS_PARAMETERS;

/// Ethereum's price of a new storage slot.
const ETHEREUM_NEW_KEY_GAS: u64 = 20_000;

/// The fixed gas of the instructions that would otherwise run far slower than the simple ones.
pub const INSTRUCTION_GAS: [(u8, u16); 13] = [
    (opcode::DIV, 45),
    (opcode::SDIV, 45),
    (opcode::MOD, 45),
    (opcode::SMOD, 45),
    (opcode::ADDMOD, 60),
    (opcode::MULMOD, 80),
    (opcode::KECCAK256, 200),
    (opcode::SELFBALANCE, 30),
    (opcode::TSTORE, 450),
    (opcode::CALL, 300),
    (opcode::CALLCODE, 300),
    (opcode::DELEGATECALL, 300),
    (opcode::STATICCALL, 300),
];

/// The governed gas costs. A call that has them also pays the other costs of this module.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GasCosts {
    pub new_key_gas: u64,
    pub code_byte_gas: u64,
    pub log_byte_gas: u64,
}

impl From<FeeParameters> for GasCosts {
    fn from(FeeParameters { new_key_gas, code_byte_gas, log_byte_gas, .. }: FeeParameters) -> Self {
        Self { new_key_gas, code_byte_gas, log_byte_gas }
    }
}

impl GasCosts {
    /// Returns the lower of each cost.
    pub fn compute_minimum(self, other: Self) -> Self {
        Self {
            new_key_gas: self.new_key_gas.min(other.new_key_gas),
            code_byte_gas: self.code_byte_gas.min(other.code_byte_gas),
            log_byte_gas: self.log_byte_gas.min(other.log_byte_gas),
        }
    }
}

/// Returns the variable gas costs under `costs`, or without them Ethereum's.
pub fn build_gas_parameters(costs: Option<GasCosts>) -> GasParams {
    let Some(costs) = costs else { return GAS_PARAMETERS.clone() };
    let key_surcharge = costs.new_key_gas.saturating_sub(ETHEREUM_NEW_KEY_GAS);
    let add_keys = |id, key_count: u64| (id, GAS_PARAMETERS.get(id) + key_count * key_surcharge);
    let mut parameters = GAS_PARAMETERS.clone();
    parameters.override_gas([
        add_keys(GasId::sstore_set_without_load_cost(), 1),
        add_keys(GasId::sstore_set_refund(), 1),
        add_keys(GasId::new_account_cost(), 1),
        add_keys(GasId::new_account_cost_for_selfdestruct(), 1),
        // The account and its code hash.
        add_keys(GasId::create(), 2),
        (GasId::code_deposit_cost(), costs.code_byte_gas),
        (GasId::logdata(), costs.log_byte_gas),
        (GasId::keccak256_per_word(), 80),
        (GasId::exp_byte_gas(), 60),
    ]);
    parameters
}

/// Returns the factor on Ethereum's gas that lets the precompile at `address` run at the default target.
pub fn get_precompile_factor(address: Address) -> u64 {
    match u16::from_be_bytes([address[18], address[19]]) {
        0x01 => 12,        // ECRECOVER
        0x02 => 2,         // SHA256
        0x05 => 8,         // MODEXP
        0x06 => 18,        // BN254 addition
        0x07 => 13,        // BN254 multiplication
        0x08 => 10,        // BN254 pairing
        0x09 => 16,        // BLAKE2F
        0x0a => 24,        // KZG point evaluation
        0x0b..=0x0f => 13, // BLS12-381 arithmetic and pairing
        0x10 | 0x11 => 8,  // BLS12-381 mapping
        0x100 => 35,       // P256VERIFY
        _ => 1,
    }
}
