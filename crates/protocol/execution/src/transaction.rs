//! Decoding of signed Ethereum transactions, sender recovery and the checks that need no state.

use std::sync::Arc;

use alloy_consensus::transaction::to_eip155_value;
use alloy_consensus::{SignableTransaction, Signed, Transaction as _, TxEnvelope, TxLegacy};
use alloy_eips::eip2718::{Decodable2718, Eip2718Error};
use alloy_eips::eip2930::AccessList;
use alloy_primitives::{U256, keccak256};
use alloy_rlp::Encodable;
use interlane_primitives::limits::MAX_TRANSACTION_BYTES;
use interlane_primitives::{Address, Bytes, ChainId, Hash, LOWEST_BASE_FEE, RulesVersion};
use interlane_signatures::{
    SignerHint, compute_keccak_hashes, recover_and_create_hints, recover_signer, recover_with_hints,
};
use revm::context::TxEnv;
use revm::context::result::InvalidTransaction;
use revm::primitives::eip3860::MAX_INITCODE_SIZE;

use crate::authorization::{AuthorizationList, check_support};
use crate::evm::is_reserved_nonce;
use crate::gas::{GAS_PARAMETERS, MAX_TRANSACTION_GAS};

/// Why a transaction cannot run. Where Ethereum clients have a usual wording, the message starts with it, because
/// wallet libraries match on it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error("oversized data: transaction has {actual} bytes, maximum {MAX_TRANSACTION_BYTES}")]
    TooLarge { actual: usize },
    #[error("malformed transaction: {0}")]
    Malformed(String),
    #[error("transaction type not supported: type {0}, expected 0, 1, 2 or 4")]
    UnsupportedType(u8),
    #[error(
        "transaction type not supported: type 4 needs rules version {}, active version {}",
        interlane_primitives::Feature::Delegations.get_version().0, .0.0
    )]
    InactiveDelegations(RulesVersion),
    #[error("transaction type not supported: the base ledger has no contracts, so send type 4 on a rollup")]
    DelegationOnLedger,
    #[error("an EIP-7702 transaction has {actual} authorizations, expected 1 to {maximum}")]
    AuthorizationCount { maximum: usize, actual: usize },
    #[error(
        "authorization {index} has chain id 0, so anybody could repeat it on other rollups: sign it for chain id {expected}"
    )]
    UnprotectedAuthorization { index: usize, expected: ChainId },
    #[error("nonce 0 of {0} is reserved for the creation of Multicall3")]
    ReservedNonce(Address),
    #[error("only replay-protected (EIP-155) transactions allowed")]
    MissingChainId,
    #[error("invalid chain id: expected {expected}, actual {actual}")]
    WrongChain { expected: ChainId, actual: ChainId },
    #[error("invalid sender: the signature does not recover a key, or its s value is high")]
    InvalidSignature,
    #[error("intrinsic gas too low: gas limit {actual}, minimum {minimum}")]
    GasLimitTooLow { minimum: u64, actual: u64 },
    #[error("transaction gas limit too high: gas limit {actual}, maximum {MAX_TRANSACTION_GAS}")]
    GasLimitTooHigh { actual: u64 },
    #[error("max fee per gas less than block base fee: max fee {max_fee}, base fee {base_fee}")]
    FeeTooLow { max_fee: u128, base_fee: u64 },
    #[error("max priority fee per gas higher than max fee per gas: {priority_fee} exceeds {max_fee}")]
    PriorityFeeTooHigh { priority_fee: u128, max_fee: u128 },
    #[error("max initcode size exceeded: {actual} bytes, maximum {MAX_INITCODE_SIZE}")]
    InitCodeTooLarge { actual: usize },
    #[error("the base ledger has no contracts: deploy on a rollup")]
    CreationOnLedger,
    #[error("the base ledger does not run the precompiled contract {0}: call it on a rollup")]
    PrecompileOnLedger(Address),
    #[error("invalid forced item: {0}")]
    InvalidForcedItem(String),
    #[error("nonce too low: next nonce {expected}, transaction nonce {actual}")]
    NonceTooLow { expected: u64, actual: u64 },
    #[error("nonce too high: next nonce {expected}, transaction nonce {actual}")]
    NonceTooHigh { expected: u64, actual: u64 },
    #[error("insufficient funds for gas * price + value: balance {balance}, cost {cost}")]
    InsufficientFunds { balance: U256, cost: U256 },
    #[error("gas limit {gas_limit} exceeds the {remaining} gas that remain of the batch's declared gas")]
    ExceedsDeclaredGas { gas_limit: u64, remaining: u64 },
    #[error("invalid transaction: {0}")]
    Refused(InvalidTransaction),
}

impl From<InvalidTransaction> for TransactionError {
    fn from(error: InvalidTransaction) -> Self {
        match error {
            InvalidTransaction::NonceTooLow { tx, state } => Self::NonceTooLow { expected: state, actual: tx },
            InvalidTransaction::NonceTooHigh { tx, state } => Self::NonceTooHigh { expected: state, actual: tx },
            InvalidTransaction::LackOfFundForMaxFee { fee, balance } => {
                Self::InsufficientFunds { balance: *balance, cost: *fee }
            }
            InvalidTransaction::CallGasCostMoreThanGasLimit { initial_gas: minimum, gas_limit }
            | InvalidTransaction::GasFloorMoreThanGasLimit { gas_floor: minimum, gas_limit } => {
                Self::GasLimitTooLow { minimum, actual: gas_limit }
            }
            other => Self::Refused(other),
        }
    }
}

/// The gas that follows from a transaction's fields. Both are at most its gas limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IntrinsicGas {
    /// What is spent before the call.
    pub initial: u64,
    /// The least that the transaction uses (EIP-7623).
    pub floor: u64,
}

/// A transaction that passed every stateless check, with its recovered sender.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Transaction {
    /// The EIP-2718 encoding.
    pub raw: Bytes,
    pub hash: Hash,
    pub sender: Address,
    pub chain: ChainId,
    pub transaction_type: u8,
    pub nonce: u64,
    pub gas_limit: u64,
    /// The gas price of a type 0 or type 1 transaction.
    pub max_fee_per_gas: u128,
    pub max_priority_fee_per_gas: Option<u128>,
    /// Absent for a contract creation.
    pub to: Option<Address>,
    pub value: U256,
    pub input: alloy_primitives::Bytes,
    pub access_list: AccessList,
    /// Present in a transaction of type 4.
    pub authorizations: Option<Arc<AuthorizationList>>,
    pub(crate) intrinsic_gas: IntrinsicGas,
    /// Lets other nodes check `sender` faster. Only the node that admitted the transaction has one.
    pub signer_hint: Option<Arc<SignerHint>>,
}

impl Eq for Transaction {}

/// Ignores the hint. The remaining fields are decoded from `raw`.
impl PartialEq for Transaction {
    fn eq(&self, other: &Self) -> bool {
        (&self.raw, self.sender) == (&other.raw, other.sender)
    }
}

impl Transaction {
    /// Decodes and checks `raw`, and recovers its sender.
    pub fn recover(raw: Bytes, chain: ChainId) -> Result<Self, TransactionError> {
        UnrecoveredTransaction::decode(raw, chain)?.recover()
    }

    /// Returns the balance that the sender needs: `gas_limit * max_fee_per_gas + value`.
    pub fn compute_max_cost(&self) -> U256 {
        (U256::from(self.gas_limit) * U256::from(self.max_fee_per_gas)).saturating_add(self.value)
    }

    /// Returns the price that the sender pays for each unit of gas in a block with `base_fee`.
    pub fn compute_gas_price(&self, base_fee: u64) -> u128 {
        let offered = self.max_priority_fee_per_gas.map_or(u128::MAX, |fee| fee.saturating_add(base_fee.into()));
        offered.min(self.max_fee_per_gas)
    }

    /// Applies the stateless checks that depend on the sender and on the chain's rules `version`.
    #[inline]
    pub fn check_rules(&self, version: RulesVersion, is_on_ledger: bool) -> Result<(), TransactionError> {
        if is_reserved_nonce(self.sender, self.nonce, version) && !is_on_ledger {
            return Err(TransactionError::ReservedNonce(self.sender));
        }
        let Some(authorizations) = &self.authorizations else { return Ok(()) };
        check_support(version, is_on_ledger)?;
        authorizations.check_replay_protection(self.sender)
    }

    /// Returns the nonce of the sender's next transaction. Each of its own valid authorizations uses one.
    pub fn compute_next_nonce(&self) -> u64 {
        let nonce = self.nonce.saturating_add(1);
        self.authorizations.as_ref().map_or(nonce, |authorizations| authorizations.advance_nonce(self.sender, nonce))
    }

    /// Returns the wallets whose nonces the authorizations may use, with repeats.
    pub fn iter_authorities(&self) -> impl Iterator<Item = Address> {
        self.authorizations.iter().flat_map(|authorizations| authorizations.recover_authorities()).flatten().copied()
    }

    pub(crate) fn to_environment(&self) -> TxEnv {
        self.to_environment_with(self.input.clone())
    }

    /// Like [`Self::to_environment`], with `data` instead of the input.
    #[inline]
    pub(crate) fn to_environment_with(&self, data: alloy_primitives::Bytes) -> TxEnv {
        TxEnv {
            tx_type: self.transaction_type,
            caller: self.sender,
            gas_limit: self.gas_limit,
            gas_price: self.max_fee_per_gas,
            kind: self.to.into(),
            value: self.value,
            data,
            nonce: self.nonce,
            chain_id: Some(self.chain.0),
            access_list: self.access_list.clone(),
            gas_priority_fee: self.max_priority_fee_per_gas,
            blob_hashes: Vec::new(),
            max_fee_per_blob_gas: 0,
            authorization_list: self
                .authorizations
                .as_deref()
                .map(AuthorizationList::to_environment)
                .unwrap_or_default(),
        }
    }
}

/// A transaction that passed every stateless check but that of its signature.
#[derive(Clone, Debug)]
pub struct UnrecoveredTransaction {
    raw: Bytes,
    chain: ChainId,
    envelope: TxEnvelope,
    intrinsic_gas: IntrinsicGas,
}

impl UnrecoveredTransaction {
    /// Decodes and checks `raw`, which costs a small part of recovering its sender.
    pub fn decode(raw: Bytes, chain: ChainId) -> Result<Self, TransactionError> {
        if raw.len() > MAX_TRANSACTION_BYTES {
            return Err(TransactionError::TooLarge { actual: raw.len() });
        }
        // alloy reads a legacy transaction after a type byte of 0, which would give it a second hash.
        if raw.first() == Some(&0) {
            return Err(TransactionError::Malformed("a legacy transaction has no type byte".into()));
        }
        let envelope = TxEnvelope::decode_2718_exact(&raw).map_err(|error| describe_decode_error(&raw, error))?;
        if !envelope.is_legacy() && raw[0] != envelope.tx_type() as u8 {
            return Err(TransactionError::Malformed("a typed transaction starts with its type byte".into()));
        }
        let intrinsic_gas = validate_envelope(&envelope, chain)?;
        Ok(Self { raw, chain, envelope, intrinsic_gas })
    }

    /// Returns the decoded fields.
    pub fn envelope(&self) -> &TxEnvelope {
        &self.envelope
    }

    /// Recovers the sender.
    pub fn recover(self) -> Result<Transaction, TransactionError> {
        let sender = recover_signer(self.envelope.signature(), self.envelope.signature_hash());
        Ok(self.with_sender(sender.ok_or(TransactionError::InvalidSignature)?))
    }

    /// Recovers the senders of `transactions` of any chains, and creates their hints.
    pub fn recover_all(transactions: Vec<Self>) -> impl Iterator<Item = Result<Transaction, TransactionError>> {
        let requests = Self::list_signatures(&transactions);
        let transactions = Vec::from_iter(Self::convert_without_senders(transactions));
        transactions.into_iter().zip(recover_and_create_hints(&requests)).map(|(transaction, result)| {
            let (sender, hint) = result.ok_or(TransactionError::InvalidSignature)?;
            Ok(Transaction { sender, signer_hint: hint.map(Arc::new), ..transaction })
        })
    }

    /// Recovers the senders of `transactions`, faster if their untrusted `hints` are right.
    pub(crate) fn recover_hinted(
        transactions: Vec<Self>,
        hints: &[Option<&SignerHint>],
    ) -> impl Iterator<Item = Option<Arc<Transaction>>> + use<> {
        let requests = Self::list_signatures(&transactions);
        let transactions = Vec::from_iter(Self::convert_without_senders(transactions));
        let senders = recover_with_hints(&requests, hints);
        let complete =
            |(transaction, sender): (_, Option<_>)| Some(Arc::new(Transaction { sender: sender?, ..transaction }));
        transactions.into_iter().zip(senders).map(complete)
    }

    fn list_signatures(transactions: &[Self]) -> Vec<(alloy_primitives::Signature, Hash)> {
        let mut buffer = Vec::with_capacity(transactions.iter().map(|transaction| transaction.raw.len()).sum());
        let ranges = Vec::from_iter(transactions.iter().map(|Self { envelope, .. }| {
            let start = buffer.len();
            encode_for_signing(envelope, &mut buffer);
            start..buffer.len()
        }));
        let signing_hashes = compute_keccak_hashes(&Vec::from_iter(ranges.into_iter().map(|range| &buffer[range])));
        transactions.iter().map(|Self { envelope, .. }| *envelope.signature()).zip(signing_hashes).collect()
    }

    /// Runs before the recovery, which evicts the encodings from the CPU's cache.
    fn convert_without_senders(transactions: Vec<Self>) -> impl Iterator<Item = Transaction> {
        let hashes =
            compute_keccak_hashes(&Vec::from_iter(transactions.iter().map(|transaction| &transaction.raw[..])));
        transactions
            .into_iter()
            .zip(hashes)
            .map(|(transaction, hash)| transaction.into_transaction(Address::ZERO, hash))
    }

    /// Trusts `sender`, which this node must have recovered from the same bytes before.
    pub fn with_sender(self, sender: Address) -> Transaction {
        let hash = keccak256(&self.raw);
        self.into_transaction(sender, hash)
    }

    fn into_transaction(self, sender: Address, hash: Hash) -> Transaction {
        let Self { raw, chain, envelope, intrinsic_gas } = self;
        Transaction {
            hash,
            input: slice_input(&raw, &envelope).into(),
            raw,
            sender,
            chain,
            transaction_type: envelope.tx_type() as u8,
            nonce: envelope.nonce(),
            gas_limit: envelope.gas_limit(),
            max_fee_per_gas: envelope.max_fee_per_gas(),
            max_priority_fee_per_gas: envelope.max_priority_fee_per_gas(),
            to: envelope.to(),
            value: envelope.value(),
            access_list: envelope.access_list().cloned().unwrap_or_default(),
            authorizations: (envelope.authorization_list())
                .map(|signed| Arc::new(AuthorizationList::from_checked(signed.to_vec(), chain))),
            intrinsic_gas,
            signer_hint: None,
        }
    }
}

fn encode_for_signing(envelope: &TxEnvelope, output: &mut Vec<u8>) {
    match envelope {
        TxEnvelope::Legacy(signed) => signed.tx().encode_for_signing(output),
        TxEnvelope::Eip2930(signed) => signed.tx().encode_for_signing(output),
        TxEnvelope::Eip1559(signed) => signed.tx().encode_for_signing(output),
        TxEnvelope::Eip4844(signed) => signed.tx().encode_for_signing(output),
        TxEnvelope::Eip7702(signed) => signed.tx().encode_for_signing(output),
    }
}

fn describe_decode_error(mut raw: &[u8], error: Eip2718Error) -> TransactionError {
    // alloy reports any failure of a legacy transaction, which is an RLP list, as an unexpected type.
    let is_list = raw.first().is_some_and(|&byte| byte >= alloy_rlp::EMPTY_LIST_CODE);
    let legacy_error = is_list.then(|| Signed::<TxLegacy>::rlp_decode(&mut raw).err()).flatten();
    TransactionError::Malformed(match legacy_error.map_or(error, Eip2718Error::RlpError) {
        Eip2718Error::RlpError(alloy_rlp::Error::Overflow) => {
            "a field is too large: nonce, gas limit and chain id must fit 64 bits, gas prices 128, and value 256".into()
        }
        error => error.to_string(),
    })
}

/// Returns the input of `envelope` as a part of its encoding `raw`, which saves a long-lived allocation.
fn slice_input(raw: &Bytes, envelope: &TxEnvelope) -> Bytes {
    // The input is followed by the access list, if the type has one, and by the signature's `v`, `r` and `s`.
    // Authorizations would follow too, so that rare type keeps a copy.
    let signature = envelope.signature();
    let length_before_r = match envelope.access_list() {
        Some(access_list) => access_list.length() + signature.v().length(),
        None => to_eip155_value(signature.v(), envelope.chain_id()).length(),
    };
    let end = raw.len().saturating_sub(length_before_r + signature.rlp_rs_len());
    let input = raw.slice(end.saturating_sub(envelope.input().len())..end);
    if input == envelope.input().0 { input } else { envelope.input().0.clone() }
}

fn validate_envelope(envelope: &TxEnvelope, chain: ChainId) -> Result<IntrinsicGas, TransactionError> {
    // Blob fees burn the native asset.
    if envelope.is_eip4844() {
        return Err(TransactionError::UnsupportedType(envelope.tx_type() as u8));
    }
    let actual = ChainId(envelope.chain_id().ok_or(TransactionError::MissingChainId)?);
    if actual != chain {
        return Err(TransactionError::WrongChain { expected: chain, actual });
    }
    let max_fee = envelope.max_fee_per_gas();
    if max_fee < LOWEST_BASE_FEE.into() {
        return Err(TransactionError::FeeTooLow { max_fee, base_fee: LOWEST_BASE_FEE });
    }
    if let Some(priority_fee) = envelope.max_priority_fee_per_gas().filter(|&fee| fee > max_fee) {
        return Err(TransactionError::PriorityFeeTooHigh { priority_fee, max_fee });
    }
    if envelope.is_create() && envelope.input().len() > MAX_INITCODE_SIZE {
        return Err(TransactionError::InitCodeTooLarge { actual: envelope.input().len() });
    }
    let authorization_count = envelope.authorization_list().map(<[_]>::len);
    authorization_count.map(AuthorizationList::check_count).transpose()?;
    let access_list = envelope.access_list().map_or(&[][..], |list| &list.0);
    let slot_count = access_list.iter().map(|item| item.storage_keys.len() as u64).sum();
    let gas = GAS_PARAMETERS.initial_tx_gas(
        envelope.input(),
        envelope.is_create(),
        access_list.len() as u64,
        slot_count,
        authorization_count.unwrap_or(0) as u64,
        None,
    );
    let minimum = gas.initial_total_gas().max(gas.floor_gas());
    match envelope.gas_limit() {
        actual if actual < minimum => Err(TransactionError::GasLimitTooLow { minimum, actual }),
        actual if actual > MAX_TRANSACTION_GAS => Err(TransactionError::GasLimitTooHigh { actual }),
        _ => Ok(IntrinsicGas { initial: gas.initial_total_gas(), floor: gas.floor_gas() }),
    }
}
