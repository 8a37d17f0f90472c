//! Account addresses as people type them.

use serde::{Deserialize, Deserializer};

use crate::{Address, AssetIndex, GATEWAY_ADDRESS, derive_asset_address};

/// Ethereum's precompiled contracts are at or below this address.
const LAST_PRECOMPILE: Address = alloy_primitives::address!("0x0000000000000000000000000000000000000100");

/// Why text is not an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("expected 40 hexadecimal digits")]
    Malformed,
    #[error("its EIP-55 checksum is wrong, which suggests a typing error")]
    WrongChecksum,
}

/// Parses an address with or without `0x`. Mixed case is an EIP-55 checksum, and must be right.
pub fn parse_checked_address(text: &str) -> Result<Address, AddressError> {
    let address: Address = text.trim().to_ascii_lowercase().parse().map_err(|_| AddressError::Malformed)?;
    let digits = &text.trim()[text.trim().len() - 40..];
    let has_checksum = digits.contains(char::is_lowercase) && digits.contains(char::is_uppercase);
    if has_checksum && !address.to_checksum(None).ends_with(digits) {
        return Err(AddressError::WrongChecksum);
    }
    Ok(address)
}

/// Applies [`parse_checked_address`] to a field of a file that people edit.
pub fn deserialize_checked_address<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Address, D::Error> {
    let text = String::deserialize(deserializer)?;
    parse_checked_address(&text).map_err(|error| serde::de::Error::custom(format!("invalid address {text:?}: {error}")))
}

/// Returns whether nobody can spend from `address`: zero, a precompile, the gateway, or a present or future asset.
pub fn is_reserved_address(address: Address) -> bool {
    address <= LAST_PRECOMPILE || is_system_contract(address)
}

/// Returns whether `address` is that of the gateway, or of a present or future token.
pub fn is_system_contract(address: Address) -> bool {
    let asset = AssetIndex(u16::from_be_bytes([address[18], address[19]]));
    address == GATEWAY_ADDRESS || (asset != AssetIndex::NATIVE && address == derive_asset_address(asset))
}
