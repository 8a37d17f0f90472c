//! The authorizations of an EIP-7702 transaction, with which wallets delegate to code (`journal/decisions/delegations.md`).

use std::sync::OnceLock;

use alloy_eips::eip7702::constants::{EIP7702_DELEGATION_DESIGNATOR, PER_EMPTY_ACCOUNT_COST};
use alloy_eips::eip7702::{RecoveredAuthority, RecoveredAuthorization, SignedAuthorization};
use alloy_primitives::U256;
use interlane_primitives::{Address, ChainId, Feature, RulesVersion};
use interlane_signatures::recover_signer;
use revm::context::either::Either;

use crate::TransactionError;
use crate::evm::is_reserved_nonce;
use crate::gas::MAX_TRANSACTION_GAS;

/// The first byte of a transaction with authorizations.
pub const SET_CODE_TYPE: u8 = 4;
/// The gas of a transaction pays for no more.
const MAX_AUTHORIZATIONS: usize = (MAX_TRANSACTION_GAS / PER_EMPTY_ACCOUNT_COST) as usize;
/// The encoding of an authorization whose numbers have one byte each.
const MIN_AUTHORIZATION_BYTES: usize = 27;

/// Returns an upper bound on the number of authorizations in the encoded transaction `raw`.
pub fn bound_authorization_count(raw: &[u8]) -> usize {
    if raw.first() == Some(&SET_CODE_TYPE) { MAX_AUTHORIZATIONS.min(raw.len() / MIN_AUTHORIZATION_BYTES) } else { 0 }
}

/// Returns the address that an account with `code` delegates to, if it does.
pub fn find_delegate(code: &[u8]) -> Option<Address> {
    code.strip_prefix(&EIP7702_DELEGATION_DESIGNATOR)?.try_into().ok()
}

/// Checks that a chain with the rules `version` decodes transactions with authorizations.
pub(crate) fn check_support(version: RulesVersion, is_on_ledger: bool) -> Result<(), TransactionError> {
    if is_on_ledger {
        Err(TransactionError::DelegationOnLedger)
    } else if !version.has(Feature::Delegations) {
        Err(TransactionError::InactiveDelegations(version))
    } else {
        Ok(())
    }
}

/// The authorizations of one transaction or call. Their signers are recovered at the first use, because a block that is
/// read from the history rarely needs them.
#[derive(Debug)]
pub struct AuthorizationList {
    chain: ChainId,
    signed: Vec<SignedAuthorization>,
    authorities: OnceLock<Vec<Option<Address>>>,
}

impl AuthorizationList {
    pub fn new(signed: Vec<SignedAuthorization>, chain: ChainId) -> Result<Self, TransactionError> {
        Self::check_count(signed.len())?;
        Ok(Self::from_checked(signed, chain))
    }

    pub(crate) fn from_checked(signed: Vec<SignedAuthorization>, chain: ChainId) -> Self {
        Self { chain, signed, authorities: OnceLock::new() }
    }

    pub(crate) fn check_count(actual: usize) -> Result<(), TransactionError> {
        let error = TransactionError::AuthorizationCount { maximum: MAX_AUTHORIZATIONS, actual };
        (1..=MAX_AUTHORIZATIONS).contains(&actual).then_some(()).ok_or(error)
    }

    pub fn signed(&self) -> &[SignedAuthorization] {
        &self.signed
    }

    /// Returns the signer of each authorization that has a valid signature and is for this chain or for all.
    pub fn recover_authorities(&self) -> &[Option<Address>] {
        let recover_authority = |signed: &SignedAuthorization| {
            let is_for_chain = signed.chain_id.is_zero() || signed.chain_id == U256::from(self.chain.0);
            let signer = recover_signer(&signed.signature().ok().filter(|_| is_for_chain)?, signed.signature_hash());
            signer.filter(|&signer| !is_reserved_nonce(signer, signed.nonce, Feature::Delegations.get_version()))
        };
        self.authorities.get_or_init(|| self.signed.iter().map(recover_authority).collect())
    }

    fn iter_recovered(&self) -> impl Iterator<Item = (&SignedAuthorization, Option<Address>)> {
        self.signed.iter().zip(self.recover_authorities().iter().copied())
    }

    /// Refuses an authorization for all chains that `sender` has not signed itself. Anybody could repeat that on each rollup
    /// where its signer has funds and the same nonce, and with it every payment that the delegate does not bind to a chain.
    pub(crate) fn check_replay_protection(&self, sender: Address) -> Result<(), TransactionError> {
        let index = self.iter_recovered().position(|(signed, authority)| {
            signed.chain_id.is_zero() && authority.is_some_and(|signer| signer != sender)
        });
        index.map_or(Ok(()), |index| Err(TransactionError::UnprotectedAuthorization { index, expected: self.chain }))
    }

    /// Returns the nonce of `wallet` after the list, given its `nonce` before.
    pub(crate) fn advance_nonce(&self, wallet: Address, nonce: u64) -> u64 {
        let own = self.iter_recovered().filter(|&(_, authority)| authority == Some(wallet));
        own.fold(nonce, |nonce, (signed, _)| nonce.saturating_add((signed.nonce == nonce).into()))
    }

    pub(crate) fn to_environment(&self) -> Vec<Either<SignedAuthorization, RecoveredAuthorization>> {
        let convert = |(signed, authority): (&SignedAuthorization, Option<Address>)| {
            let authority = authority.map_or(RecoveredAuthority::Invalid, RecoveredAuthority::Valid);
            Either::Right(RecoveredAuthorization::new_unchecked(signed.inner().clone(), authority))
        };
        self.iter_recovered().map(convert).collect()
    }
}
