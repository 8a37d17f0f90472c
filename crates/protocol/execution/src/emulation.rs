//! The code and storage that the gateway and the tokens appear to have.
//!
//! Solidity refuses to call an empty account, and tools such as `forge script` run a chain's code in an EVM of their
//! own. From rules version 3 the code is therefore an emulation, from `contracts/emulators`.

use std::sync::LazyLock;

use alloy_primitives::{U256, hex, keccak256};
use alloy_sol_types::SolValue;
use interlane_contracts::{EMULATORS_HEX, VERSION_3_EMULATORS_HEX};
use interlane_primitives::{Address, AssetIndex, ChainId, Feature, GATEWAY_ADDRESS, Hash, Registry, RulesVersion};
use revm::state::Bytecode;

use crate::ChainState;
use crate::layout::derive_token_key;
use crate::registry_view::RegistryView;

/// The first of the slots that are derived from the registry, which is 2^160.
const REGISTRY_SLOT: U256 = U256::from_limbs([0, 0, 1 << 32, 0]);

/// A token's slot at this offset from [`REGISTRY_SLOT`] holds the hash of its name.
const NAME_HASH_OFFSET: u64 = 1 << 32;

/// The gateway's slot at this plus a chain id, from 2^160 + 2^64, holds one more than that channel's next nonce.
const NONCE_SLOT: U256 = U256::from_limbs([0, 1, 1 << 32, 0]);

/// Returns the code hash and the code of the precompile at `address`.
pub(crate) fn get_precompile_code(address: Address, version: RulesVersion) -> &'static (Hash, Bytecode) {
    static CODES: LazyLock<[[(Hash, Bytecode); 2]; 3]> = LazyLock::new(|| {
        let decode_code = |text: &str| {
            let code = Bytecode::new_legacy(hex::decode(text.trim()).expect("build.js writes hexadecimal").into());
            (code.hash_slow(), code)
        };
        [["fe"; 2], VERSION_3_EMULATORS_HEX, EMULATORS_HEX].map(|texts| texts.map(decode_code))
    });
    let changes = [Feature::PrecompileEmulation, Feature::PaymentReferences];
    let [gateway, token] = &CODES[changes.into_iter().filter(|&feature| version.has(feature)).count()];
    if address == GATEWAY_ADDRESS { gateway } else { token }
}

impl ChainState {
    /// Like [`Self::get_storage`], with the slots that the precompiles' emulations read.
    pub fn get_emulated_storage(&self, address: Address, slot: U256, registry: &Registry) -> Hash {
        self.create_emulated_reader(registry)(address, slot)
    }

    /// Returns [`Self::get_emulated_storage`] for many slots. A view of `registry` can take time for each asset.
    pub fn create_emulated_reader(&self, registry: &Registry) -> impl Fn(Address, U256) -> Hash {
        let registry = self.get_current_registry_view(registry);
        move |address, slot| self.read_emulated_slot(&registry, address, slot)
    }

    fn read_emulated_slot(&self, registry: &RegistryView, address: Address, slot: U256) -> Hash {
        let offset = slot.checked_sub(REGISTRY_SLOT).and_then(|offset| u64::try_from(offset).ok());
        match (registry.find_token(address), offset) {
            _ if !registry.rules_version.has(Feature::PrecompileEmulation) => self.get_storage(address, slot),
            (Some(asset), Some(NAME_HASH_OFFSET)) => keccak256(&registry.assets[usize::from(asset.0)].name),
            (Some(asset), Some(offset)) => self.read_token_metadata(registry, asset, offset),
            (Some(asset), None) if slot < REGISTRY_SLOT || slot.bit(255) => {
                self.0.trie.get(&derive_token_key(asset, slot))
            }
            (None, Some(0)) if address == GATEWAY_ADDRESS => U256::from(registry.fees.new_key_gas).into(),
            (None, Some(chain_id)) if address == GATEWAY_ADDRESS => {
                let fees =
                    registry.find_chain(ChainId(chain_id)).map(|index| registry.chain_fees[usize::from(index.0)]);
                U256::from(fees.map_or(0, |fees| fees.min_base_fee)).into()
            }
            (None, None) if address == GATEWAY_ADDRESS && registry.rules_version.has(Feature::PaymentReferences) => {
                self.read_nonce_slot(registry, slot).unwrap_or_else(|| self.get_storage(address, slot))
            }
            _ => self.get_storage(address, slot),
        }
    }

    fn read_nonce_slot(&self, registry: &RegistryView, slot: U256) -> Option<Hash> {
        let destination = registry.find_chain(ChainId(slot.checked_sub(NONCE_SLOT)?.try_into().ok()?))?;
        let next_nonce = self.channels().get_channel(destination).map_or(0, |channel| channel.messages.leaf_count());
        Some((U256::from(next_nonce) + U256::ONE).into())
    }

    fn read_token_metadata(&self, registry: &RegistryView, asset: AssetIndex, offset: u64) -> Hash {
        let spec = &registry.assets[usize::from(asset.0)];
        let issued = registry.get_issued_amount(asset, self.header().asset_count);
        let names = (spec.name.clone(), spec.symbol.clone()).abi_encode_params();
        let supply = self.get_totals(asset).compute_supply(self.get_mint_totals(asset).adjust_supply(issued));
        let numbers = [supply, spec.decimals.into(), registry.fees.new_key_gas.into(), names.len() as u128 / 32];
        let words = numbers.into_iter().map(|number| U256::from(number).into());
        words.chain(names.chunks(32).map(Hash::from_slice)).nth(offset as usize).unwrap_or_default()
    }
}
