//! The `CREATE2` factory that Foundry expects on every chain (`journal/bugs/STUCK-60-create2-deployer.md`).
//!
//! Its address and code are those of the public `deterministic-deployment-proxy`. The transaction that creates it on
//! Ethereum has no chain id, so no rollup accepts it. The code is instead a constant of the rules, outside the trie.

use std::sync::LazyLock;

use alloy_primitives::{address, hex};
use interlane_primitives::{Address, Feature, Hash, RulesVersion};
use revm::state::Bytecode;

use crate::ChainState;

/// The same on every rollup.
pub const CREATE2_DEPLOYER_ADDRESS: Address = address!("0x4e59b44847b379578588920cA78FbF26c0B4956C");

/// Takes a salt of 32 bytes and the init code, and returns the 20 bytes of the new address.
const CODE: [u8; 69] = hex!(
    "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0"
    "3601600081602082378035828234f58015156039578182fd5b8082525050506014600cf3"
);

impl ChainState {
    /// Returns `false` if a call of `address` runs no contract's code under any rules version.
    pub fn may_have_code(&self, address: Address) -> bool {
        address == CREATE2_DEPLOYER_ADDRESS || self.get_account(address).has_code
    }

    /// Returns the deployer's code hash and code, if it is at `address`. Code from the genesis takes precedence.
    pub(crate) fn find_deployer_code(
        &self,
        address: Address,
        rules_version: RulesVersion,
    ) -> Option<&'static (Hash, Bytecode)> {
        static HASHED_CODE: LazyLock<(Hash, Bytecode)> = LazyLock::new(|| {
            let code = Bytecode::new_legacy(CODE.into());
            (code.hash_slow(), code)
        });
        let is_present = address == CREATE2_DEPLOYER_ADDRESS
            && rules_version.has(Feature::Create2Deployer)
            && !self.is_ledger()
            && !self.get_account(address).has_code;
        is_present.then(|| &*HASHED_CODE)
    }
}
