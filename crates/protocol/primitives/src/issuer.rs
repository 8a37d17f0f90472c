//! The keys that mint and burn an asset on the base ledger, and what they have minted and burned.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::MAX_ISSUER_KEYS;
use crate::{Address, Amount, deserialize_checked_address, is_reserved_address};

/// Ethereum accounts, of which `threshold` must sign each order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerKeys {
    #[serde(deserialize_with = "deserialize_signers")]
    pub signers: Vec<Address>,
    pub threshold: u16,
}

/// Why [`IssuerKeys`] are unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IssuerKeysError {
    #[error("the number of issuer keys is {0}, expected 1 to {MAX_ISSUER_KEYS}")]
    SignerCount(usize),
    #[error("the threshold of the issuer keys is {actual}, expected 1 to {signer_count}")]
    Threshold { actual: u16, signer_count: usize },
    #[error("issuer key {0} appears twice")]
    DuplicateSigner(Address),
    #[error("nobody can sign for issuer key {0}")]
    ReservedSigner(Address),
}

impl IssuerKeys {
    /// Takes a majority of `signers` unless `threshold` is given.
    pub fn new(signers: Vec<Address>, threshold: Option<u16>) -> Result<Self, IssuerKeysError> {
        let keys = Self { threshold: threshold.unwrap_or(signers.len() as u16 / 2 + 1), signers };
        keys.validate().map(|()| keys)
    }

    /// Checks that `threshold` distinct signers can exist.
    pub fn validate(&self) -> Result<(), IssuerKeysError> {
        let signer_count = self.signers.len();
        if !(1..=MAX_ISSUER_KEYS).contains(&signer_count) {
            return Err(IssuerKeysError::SignerCount(signer_count));
        }
        if !(1..=signer_count).contains(&self.threshold.into()) {
            return Err(IssuerKeysError::Threshold { actual: self.threshold, signer_count });
        }
        for (index, &signer) in self.signers.iter().enumerate() {
            if is_reserved_address(signer) {
                return Err(IssuerKeysError::ReservedSigner(signer));
            }
            if self.signers[..index].contains(&signer) {
                return Err(IssuerKeysError::DuplicateSigner(signer));
            }
        }
        Ok(())
    }
}

fn deserialize_signers<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Address>, D::Error> {
    #[derive(Deserialize)]
    struct Signer(#[serde(deserialize_with = "deserialize_checked_address")] Address);
    Ok(Vec::<Signer>::deserialize(deserializer)?.into_iter().map(|signer| signer.0).collect())
}

/// Sums of an issuer's orders. They wrap as [`crate::AssetTotals`] do, and their difference is exact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MintTotals {
    pub minted: Amount,
    pub burned: Amount,
}

impl MintTotals {
    /// Returns `supply` after these mints and burns. A negative result wraps.
    pub fn adjust_supply(self, supply: Amount) -> Amount {
        supply.wrapping_add(self.minted).wrapping_sub(self.burned)
    }

    /// Returns the sums of both.
    pub fn wrapping_add(self, other: Self) -> Self {
        Self { minted: self.minted.wrapping_add(other.minted), burned: self.burned.wrapping_add(other.burned) }
    }
}
