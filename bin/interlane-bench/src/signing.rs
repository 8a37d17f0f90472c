//! Turns operations into signed Ethereum transactions.

use alloy_primitives::{Bytes, U256, address, keccak256};
use alloy_sol_types::SolCall;
use interlane_execution::abi::{IERC20, IGateway};
use interlane_execution::gas::{MAX_TRANSACTION_GAS, TOKEN_WRITE_GAS, compute_precompile_gas_limit, compute_send_gas};
use interlane_execution::{UnsignedTransaction, Wallet};
use interlane_primitives::{Address, AssetIndex, ChainId, ChainIndex, Hash, Message};
use interlane_rpc_types::NetworkFile;

use crate::contract::Payload;
use crate::schedule::{InvalidKind, Operation, OperationKind, Recipient};
use crate::swaps::Swap;
use crate::swaps::market::{SWAP_GAS_LIMIT, encode_cross_swap, encode_local_swap};
use crate::wallets::{FEE_ALLOWANCE, ReservedWallet, Wallets, derive_secret_key};

/// Every invalid submission tries to pay this address, so it must hold nothing on any chain.
pub const INVALID_RECIPIENT: Address = address!("0x00000000000000000000000000000000badbad00");
/// What every transaction offers at most for a unit of gas. It pays its block's base fee.
const FEE_CAP: u128 = 1_000_000;
const TRANSFER_GAS: u64 = 21_000;
const UNKNOWN_CHAIN_ID: ChainId = ChainId(0xffff_fffe);

/// An encoded transaction and its hash.
#[derive(Default)]
pub struct SignedTransaction {
    pub bytes: Bytes,
    pub hash: Hash,
}

impl From<Bytes> for SignedTransaction {
    fn from(bytes: Bytes) -> Self {
        Self { hash: keccak256(&bytes), bytes }
    }
}

/// Signs for the benchmark's wallets on one network.
pub struct Signer<'a> {
    pub network: &'a NetworkFile,
    pub wallets: &'a Wallets,
}

impl Signer<'_> {
    /// Returns the EIP-155 id of `chain`.
    pub fn get_chain_id(&self, chain: ChainIndex) -> ChainId {
        self.network.genesis.registry.chains[usize::from(chain.0)].id
    }

    /// Returns the ERC-20 address of `asset`, which is zero for the native one.
    pub fn get_asset_address(&self, asset: AssetIndex) -> Address {
        self.network.assets[usize::from(asset.0)].address
    }

    /// Signs `transaction` with one of the wallets of `chain`.
    pub fn sign_transaction(
        &self,
        chain: ChainIndex,
        wallet_index: u32,
        transaction: UnsignedTransaction,
    ) -> SignedTransaction {
        let wallet =
            Wallet::from_parts(derive_secret_key(chain, wallet_index), self.wallets.get_address(chain, wallet_index));
        Bytes::from(wallet.sign_transaction(UnsignedTransaction { fee_cap: FEE_CAP, ..transaction })).into()
    }

    /// Returns the first message of `operation`, with nonce 0.
    pub fn build_message(&self, operation: &Operation, origin_unix_ms: u64) -> Message {
        let sender = self.wallets.get_address(operation.source, operation.sender_index);
        let deadline_ms = operation.compute_deadline_unix_ms(origin_unix_ms);
        let mut payload = match operation.recipient {
            Recipient::Contract(call) => Payload::encode_call(call),
            Recipient::Swap(swap) => Payload { bytes: encode_cross_swap(swap.output_pool), gas_limit: SWAP_GAS_LIMIT },
            _ => Payload::default(),
        };
        let mut destination = self.get_chain_id(operation.destination);
        for &intermediate in operation.intermediates.iter().rev() {
            payload = payload.wrap_in_forward(destination, deadline_ms, sender);
            destination = self.get_chain_id(intermediate);
        }
        Message {
            source: self.get_chain_id(operation.source),
            destination,
            sender,
            recipient: self.wallets.get_recipient_address(operation.destination, operation.recipient),
            asset: operation.asset,
            amount: operation.amount.into(),
            deadline_ms,
            gas_limit: payload.gas_limit,
            payload: payload.bytes.into(),
            ..Message::default()
        }
    }

    /// Signs `operation`. Only its deadline depends on `origin_unix_ms`.
    pub fn sign_operation(&self, operation: &Operation, origin_unix_ms: u64) -> SignedTransaction {
        let recipient = self.wallets.get_recipient_address(operation.destination, operation.recipient);
        let amount = U256::from(operation.amount);
        let transaction = match (operation.kind, operation.recipient) {
            (OperationKind::LocalTransfer, _) => build_transfer(recipient, amount),
            (OperationKind::TokenTransfer, _) => {
                let input = IERC20::transferCall { to: recipient, value: amount }.abi_encode();
                build_call(self.get_asset_address(operation.asset), U256::ZERO, input, TOKEN_WRITE_GAS)
            }
            (OperationKind::ContractCall, Recipient::Contract(call)) => {
                let payload = Payload::encode_call(call);
                build_call(recipient, U256::ZERO, payload.bytes, payload.gas_limit)
            }
            (_, Recipient::Swap(Swap { input_pool: Some(input_pool), output_pool })) => {
                let sender = self.wallets.get_address(operation.source, operation.sender_index);
                let input = encode_local_swap(input_pool, output_pool, operation.amount, sender);
                build_call(recipient, U256::ZERO, input, SWAP_GAS_LIMIT)
            }
            _ => self.build_send(self.build_message(operation, origin_unix_ms)),
        };
        self.sign_with_nonce(operation, operation.sender_index, transaction)
    }

    /// Signs a transaction that uses the nonce of `operation` and moves nothing.
    pub fn sign_repair(&self, operation: &Operation) -> SignedTransaction {
        let sender = self.wallets.get_address(operation.source, operation.sender_index);
        self.sign_with_nonce(operation, operation.sender_index, build_transfer(sender, U256::ZERO))
    }

    /// Returns a transaction for the source of `template` that is invalid only in the way that `kind` names.
    pub fn sign_invalid(&self, kind: InvalidKind, template: &Operation) -> SignedTransaction {
        let get_index = |wallet| self.wallets.layout.get_reserved_index(wallet);
        let payment = UnsignedTransaction {
            chain: self.get_chain_id(template.source),
            ..build_transfer(INVALID_RECIPIENT, U256::ONE)
        };
        // This wallet never gets past nonce 0.
        let sign =
            |transaction| self.sign_transaction(template.source, get_index(ReservedWallet::Overdraft), transaction);
        match kind {
            InvalidKind::UsedNonce => self.sign_with_nonce(template, template.sender_index, payment),
            InvalidKind::Overdraft => sign(UnsignedTransaction {
                value: U256::from(2 * FEE_ALLOWANCE) + U256::from(template.amount),
                ..payment
            }),
            InvalidKind::WrongChain => sign(UnsignedTransaction { chain: ChainId(payment.chain.0 + 1), ..payment }),
            InvalidKind::UnknownDestination => {
                let message = Message {
                    destination: UNKNOWN_CHAIN_ID,
                    recipient: INVALID_RECIPIENT,
                    amount: 1,
                    ..Message::default()
                };
                self.sign_with_nonce(template, get_index(ReservedWallet::UnknownDestination), self.build_send(message))
            }
            InvalidKind::BadSignature | InvalidKind::Truncated => {
                let mut bytes = sign(payment).bytes.to_vec();
                let signature_byte_index = bytes.len() - 1 - template.time_us.rem_euclid(30) as usize;
                match kind {
                    InvalidKind::Truncated => bytes.truncate(signature_byte_index),
                    _ => bytes[signature_byte_index] ^= template.amount as u8 | 1,
                }
                Bytes::from(bytes).into()
            }
        }
    }

    fn sign_with_nonce(
        &self,
        operation: &Operation,
        wallet_index: u32,
        transaction: UnsignedTransaction,
    ) -> SignedTransaction {
        let (chain, nonce) = (self.get_chain_id(operation.source), operation.nonce.into());
        self.sign_transaction(operation.source, wallet_index, UnsignedTransaction { chain, nonce, ..transaction })
    }

    fn build_send(&self, message: Message) -> UnsignedTransaction {
        let (amount, send_gas) =
            (U256::from(message.amount), compute_send_gas(message.gas_limit, message.payload.len()));
        let call = IGateway::sendCall {
            destination: message.destination.0,
            recipient: message.recipient,
            asset: self.get_asset_address(message.asset),
            amount,
            deadlineMs: message.deadline_ms,
            gasLimit: message.gas_limit,
            payload: message.payload.into(),
        };
        let value = if message.asset == AssetIndex::NATIVE { amount } else { U256::ZERO };
        build_call(self.network.gateway, value, call.abi_encode(), send_gas)
    }
}

fn build_transfer(recipient: Address, value: U256) -> UnsignedTransaction {
    UnsignedTransaction { to: Some(recipient), value, gas_limit: TRANSFER_GAS, ..UnsignedTransaction::default() }
}

/// Returns a call, without chain and nonce, whose execution may use `execution_gas`.
pub fn build_call(to: Address, value: U256, input: Vec<u8>, execution_gas: u64) -> UnsignedTransaction {
    let gas_limit = compute_precompile_gas_limit(input.len(), execution_gas).min(MAX_TRANSACTION_GAS);
    UnsignedTransaction { gas_limit, input: input.into(), ..build_transfer(to, value) }
}
