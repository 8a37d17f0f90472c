//! An Ethereum key that signs transactions, for clients, load generators and tests.

use alloy_consensus::{SignableTransaction, TxEip1559, TxEip7702};
use alloy_eips::eip2718::Encodable2718;
use alloy_eips::eip7702::{Authorization, SignedAuthorization};
use alloy_primitives::{Signature, U256};
use interlane_primitives::{Address, Bytes, ChainId, Hash, LOWEST_BASE_FEE};
use secp256k1::ecdsa::RecoveryId;
use secp256k1::{SECP256K1, SecretKey};

/// The bytes are zero, or not below the order of the curve.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the private key is not a valid secp256k1 scalar")]
pub struct InvalidPrivateKey;

/// The fields of an EIP-1559 transaction.
#[derive(Clone, Debug)]
pub struct UnsignedTransaction {
    pub chain: ChainId,
    pub nonce: u64,
    pub gas_limit: u64,
    /// The most that it pays for a unit of gas.
    pub fee_cap: u128,
    /// What it pays for a unit of gas beyond the base fee, within `fee_cap`.
    pub priority_fee: u128,
    /// Absent for a contract creation.
    pub to: Option<Address>,
    pub value: U256,
    pub input: alloy_primitives::Bytes,
}

impl Default for UnsignedTransaction {
    fn default() -> Self {
        let (chain, nonce, gas_limit, to, value, input) = Default::default();
        Self { chain, nonce, gas_limit, fee_cap: LOWEST_BASE_FEE.into(), priority_fee: 0, to, value, input }
    }
}

/// A private key and its address.
#[derive(Clone)]
pub struct Wallet {
    secret_key: SecretKey,
    address: Address,
}

impl Wallet {
    /// Derives the address of `private_key`.
    pub fn from_private_key(private_key: Hash) -> Result<Self, InvalidPrivateKey> {
        let secret_key = SecretKey::from_byte_array(private_key.0).map_err(|_| InvalidPrivateKey)?;
        let public_key = secret_key.public_key(SECP256K1).serialize_uncompressed();
        Ok(Self { secret_key, address: Address::from_raw_public_key(&public_key[1..]) })
    }

    /// Skips the derivation, which costs as much as a signature. `address` must belong to `secret_key`.
    pub fn from_parts(secret_key: SecretKey, address: Address) -> Self {
        Self { secret_key, address }
    }

    /// Returns the wallet's address.
    pub fn address(&self) -> Address {
        self.address
    }

    /// Returns the signed EIP-1559 encoding of `transaction`.
    pub fn sign_transaction(&self, transaction: UnsignedTransaction) -> Bytes {
        self.sign_with_optional_entropy(transaction, None)
    }

    /// Like [`Self::sign_transaction`], but each `entropy` gives another signature, and so another transaction hash.
    pub fn sign_transaction_with_entropy(&self, transaction: UnsignedTransaction, entropy: &[u8; 32]) -> Bytes {
        self.sign_with_optional_entropy(transaction, Some(entropy))
    }

    fn sign_with_optional_entropy(&self, transaction: UnsignedTransaction, entropy: Option<&[u8; 32]>) -> Bytes {
        let transaction = TxEip1559 {
            chain_id: transaction.chain.0,
            nonce: transaction.nonce,
            gas_limit: transaction.gas_limit,
            max_fee_per_gas: transaction.fee_cap,
            max_priority_fee_per_gas: transaction.priority_fee,
            to: transaction.to.into(),
            value: transaction.value,
            input: transaction.input,
            ..TxEip1559::default()
        };
        let signature = self.create_signature(transaction.signature_hash(), entropy);
        transaction.into_signed(signature).encoded_2718().into()
    }

    /// Signs the delegation of this wallet to `delegate` on `chain`, which uses `nonce`. Address zero clears it.
    pub fn sign_authorization(&self, chain: ChainId, delegate: Address, nonce: u64) -> SignedAuthorization {
        let authorization = Authorization { chain_id: U256::from(chain.0), address: delegate, nonce };
        let signature = self.sign_hash(authorization.signature_hash());
        authorization.into_signed(signature)
    }

    /// Returns the signed EIP-7702 encoding of `transaction`, which cannot be a creation.
    pub fn sign_with_authorizations(
        &self,
        transaction: UnsignedTransaction,
        authorization_list: Vec<SignedAuthorization>,
    ) -> Bytes {
        let transaction = TxEip7702 {
            chain_id: transaction.chain.0,
            nonce: transaction.nonce,
            gas_limit: transaction.gas_limit,
            max_fee_per_gas: transaction.fee_cap,
            max_priority_fee_per_gas: transaction.priority_fee,
            to: transaction.to.expect("a transaction with authorizations has a recipient"),
            value: transaction.value,
            input: transaction.input,
            authorization_list,
            ..TxEip7702::default()
        };
        let signature = self.sign_hash(transaction.signature_hash());
        transaction.into_signed(signature).encoded_2718().into()
    }

    /// Signs a 32-byte digest.
    pub fn sign_hash(&self, hash: Hash) -> Signature {
        self.create_signature(hash, None)
    }

    /// `entropy` is additional input to RFC 6979, so a repeated or weak one does not expose the key.
    fn create_signature(&self, hash: Hash, entropy: Option<&[u8; 32]>) -> Signature {
        let message = secp256k1::Message::from_digest(hash.0);
        let signature = match entropy {
            Some(entropy) => SECP256K1.sign_ecdsa_recoverable_with_noncedata(message, &self.secret_key, entropy),
            None => SECP256K1.sign_ecdsa_recoverable(message, &self.secret_key),
        };
        let (recovery_id, bytes) = signature.serialize_compact();
        Signature::from_bytes_and_parity(&bytes, recovery_id == RecoveryId::One)
    }
}

impl std::fmt::Debug for Wallet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Wallet({})", self.address)
    }
}
