//! The `CREATE2` factories that Foundry and Safe expect on every chain (`journal/bugs/STUCK-60-create2-deployer.md`).
//!
//! Both have the code of the public `deterministic-deployment-proxy`. It is a constant of the rules, outside the trie.

use std::sync::LazyLock;

use alloy_primitives::{address, hex};
use interlane_primitives::{Address, Feature, Hash, RulesVersion};
use revm::state::Bytecode;

use crate::ChainState;

/// The same on every rollup.
pub const CREATE2_DEPLOYER_ADDRESS: Address = address!("0x4e59b44847b379578588920cA78FbF26c0B4956C");
/// Safe's singleton factory. Elsewhere only Safe's own key creates it, with a transaction for each chain id.
pub const SAFE_FACTORY_ADDRESS: Address = address!("0x914d7Fec6aaC8cd542e72Bca78B30650d45643d7");

/// Takes a salt of 32 bytes and the init code, and returns the 20 bytes of the new address.
const CODE: [u8; 69] = hex!(
    "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0"
    "3601600081602082378035828234f58015156039578182fd5b8082525050506014600cf3"
);

/// Returns the feature that puts a factory at `address`, if one does.
pub(crate) fn find_deployer_feature(address: Address) -> Option<Feature> {
    match address {
        CREATE2_DEPLOYER_ADDRESS => Some(Feature::Create2Deployer),
        SAFE_FACTORY_ADDRESS => Some(Feature::StandardDeployers),
        _ => None,
    }
}

impl ChainState {
    /// Returns `false` if a call of `address` runs no contract's code under any rules version.
    pub fn may_have_code(&self, address: Address) -> bool {
        find_deployer_feature(address).is_some() || self.get_account(address).has_code
    }

    /// Returns the code hash and code of the factory at `address`, if there is one. Code in the state takes precedence.
    pub(crate) fn find_deployer_code(
        &self,
        address: Address,
        rules_version: RulesVersion,
    ) -> Option<&'static (Hash, Bytecode)> {
        static HASHED_CODE: LazyLock<(Hash, Bytecode)> = LazyLock::new(|| {
            let code = Bytecode::new_legacy(CODE.into());
            (code.hash_slow(), code)
        });
        let is_present = find_deployer_feature(address).is_some_and(|feature| rules_version.has(feature))
            && !self.is_ledger()
            && !self.get_account(address).has_code;
        is_present.then(|| &*HASHED_CODE)
    }
}
