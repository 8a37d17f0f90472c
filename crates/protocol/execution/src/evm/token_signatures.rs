//! A token's permits (EIP-2612) and authorizations (EIP-3009), with which a holder spends while another account pays the gas.

use alloy_primitives::{Bytes, FixedBytes, U256, keccak256};
use alloy_sol_types::{Eip712Domain, SolCall, SolStruct, SolValue};
use interlane_primitives::{Address, Hash};
use revm::context::JournalTr;

use super::balances::{read_slot, replace_slot};
use super::precompile::{Failure, PrecompileCall};
use super::signature_check::encode_signature_check;
use super::token::{set_allowance, transfer_tokens};
use crate::abi::ITokenSignatures::{self, ITokenSignaturesCalls as Calls};
use crate::abi::{
    CancelAuthorization, Permit, ReceiveWithAuthorization, TOKEN_DOMAIN_VERSION, TransferWithAuthorization,
    recover_signer,
};
use crate::gas::{SIGNER_RECOVERY_GAS, TOKEN_WRITE_GAS, TYPED_HASH_GAS};
use crate::layout::{derive_authorization_slot, derive_permit_nonce_slot};

/// The bits of EIP-5267 for a domain's name, version, chain id and contract.
const DOMAIN_FIELDS: u8 = 0x0f;

/// Copies the fields that the four calls of a transfer and their two messages share.
macro_rules! convert_authorization {
    ($source:ident => $target:ident) => {
        $target {
            from: $source.from,
            to: $source.to,
            value: $source.value,
            validAfter: $source.validAfter,
            validBefore: $source.validBefore,
            nonce: $source.nonce,
        }
    };
}

pub fn run_signature_call(call: &mut PrecompileCall, domain: Eip712Domain, token: Address) -> Result<Vec<u8>, Failure> {
    let (input, mut signed) = (call.decode_input()?, SignedCall { call, domain, token });
    match input {
        Calls::permit_0(ITokenSignatures::permit_0Call { owner, spender, value, deadline, v, r, s }) => {
            signed.use_permit(owner, spender, value, deadline, join_signature(v, r, s))
        }
        Calls::permit_1(ITokenSignatures::permit_1Call { owner, spender, value, deadline, signature }) => {
            signed.use_permit(owner, spender, value, deadline, signature)
        }
        Calls::transferWithAuthorization_0(input) => {
            let message = convert_authorization!(input => TransferWithAuthorization);
            signed.transfer_authorized(&message, &message, join_signature(input.v, input.r, input.s))
        }
        Calls::transferWithAuthorization_1(input) => {
            let message = convert_authorization!(input => TransferWithAuthorization);
            signed.transfer_authorized(&message, &message, input.signature)
        }
        Calls::receiveWithAuthorization_0(input) => {
            let signature = join_signature(input.v, input.r, input.s);
            signed.receive_authorized(convert_authorization!(input => ReceiveWithAuthorization), signature)
        }
        Calls::receiveWithAuthorization_1(input) => {
            signed.receive_authorized(convert_authorization!(input => ReceiveWithAuthorization), input.signature)
        }
        Calls::cancelAuthorization_0(ITokenSignatures::cancelAuthorization_0Call { authorizer, nonce, v, r, s }) => {
            signed.cancel_authorization(authorizer, nonce, join_signature(v, r, s))
        }
        Calls::cancelAuthorization_1(ITokenSignatures::cancelAuthorization_1Call { authorizer, nonce, signature }) => {
            signed.cancel_authorization(authorizer, nonce, signature)
        }
        Calls::nonces(query) => {
            Ok(read_slot(signed.call.journal, token, derive_permit_nonce_slot(query.owner)).abi_encode())
        }
        Calls::authorizationState(query) => {
            let slot = derive_authorization_slot(query.authorizer, query.nonce);
            Ok(read_slot(signed.call.journal, token, slot).abi_encode())
        }
        Calls::version(_) => Ok(TOKEN_DOMAIN_VERSION.abi_encode()),
        Calls::eip712Domain(_) => {
            Ok(ITokenSignatures::eip712DomainCall::abi_encode_returns(&ITokenSignatures::eip712DomainReturn {
                fields: FixedBytes([DOMAIN_FIELDS]),
                name: signed.domain.name.unwrap_or_default().into(),
                domainVersion: TOKEN_DOMAIN_VERSION.into(),
                chainId: signed.domain.chain_id.unwrap_or_default(),
                verifyingContract: token,
                salt: Hash::ZERO,
                extensions: Vec::new(),
            }))
        }
        Calls::DOMAIN_SEPARATOR(_) => {
            // Some callers, such as Permit2's library, give this call only 5,000 gas.
            signed.call.charge_computation(TYPED_HASH_GAS / 2).map(|()| signed.domain.separator().abi_encode())
        }
        Calls::PERMIT_TYPEHASH(_) => Ok(encode_type_hash::<Permit>()),
        Calls::TRANSFER_WITH_AUTHORIZATION_TYPEHASH(_) => Ok(encode_type_hash::<TransferWithAuthorization>()),
        Calls::RECEIVE_WITH_AUTHORIZATION_TYPEHASH(_) => Ok(encode_type_hash::<ReceiveWithAuthorization>()),
        Calls::CANCEL_AUTHORIZATION_TYPEHASH(_) => Ok(encode_type_hash::<CancelAuthorization>()),
    }
}

fn join_signature(v: u8, r: Hash, s: Hash) -> Bytes {
    [&r[..], &s[..], &[v]].concat().into()
}

fn encode_type_hash<T: SolStruct>() -> Vec<u8> {
    keccak256(T::eip712_encode_type().as_bytes()).abi_encode()
}

struct SignedCall<'a, 'b> {
    call: &'a mut PrecompileCall<'b>,
    domain: Eip712Domain,
    token: Address,
}

impl SignedCall<'_, '_> {
    fn use_permit(
        &mut self,
        owner: Address,
        spender: Address,
        value: U256,
        deadline: U256,
        signature: Bytes,
    ) -> Result<Vec<u8>, Failure> {
        if self.call.get_block_timestamp() > deadline {
            return Err(ITokenSignatures::ERC2612ExpiredSignature { deadline }.into());
        }
        let slot = derive_permit_nonce_slot(owner);
        let nonce = read_slot(self.call.journal, self.token, slot);
        self.verify_signature(owner, &Permit { owner, spender, value, nonce, deadline }, signature)?;
        let new_key_gas = self.call.gateway.registry.fees.new_key_gas;
        self.call.charge_write(if nonce.is_zero() { new_key_gas } else { TOKEN_WRITE_GAS })?;
        replace_slot(self.call.journal, self.token, slot, nonce + U256::ONE);
        set_allowance(self.call, self.token, owner, spender, value).map(|()| Vec::new())
    }

    fn receive_authorized(&mut self, message: ReceiveWithAuthorization, signature: Bytes) -> Result<Vec<u8>, Failure> {
        if self.call.caller != message.to && !self.is_checked() {
            return Err(ITokenSignatures::CallerIsNotPayee { caller: self.call.caller, payee: message.to }.into());
        }
        self.transfer_authorized(&convert_authorization!(message => TransferWithAuthorization), &message, signature)
    }

    /// Makes `transfer`, whose fields the signed `message` has.
    fn transfer_authorized(
        &mut self,
        transfer: &TransferWithAuthorization,
        message: &impl SolStruct,
        signature: Bytes,
    ) -> Result<Vec<u8>, Failure> {
        let &TransferWithAuthorization { from, to, value, validAfter: valid_after, validBefore: valid_before, nonce } =
            transfer;
        if self.call.get_block_timestamp() <= valid_after {
            return Err(ITokenSignatures::AuthorizationNotYetValid { validAfter: valid_after }.into());
        } else if self.call.get_block_timestamp() >= valid_before {
            return Err(ITokenSignatures::AuthorizationExpired { validBefore: valid_before }.into());
        }
        self.use_nonce(from, nonce, message, signature)?;
        self.call.emit_event(self.token, &ITokenSignatures::AuthorizationUsed { authorizer: from, nonce });
        transfer_tokens(self.call, self.token, from, to, value).map(|_| Vec::new())
    }

    fn cancel_authorization(&mut self, authorizer: Address, nonce: Hash, signature: Bytes) -> Result<Vec<u8>, Failure> {
        self.use_nonce(authorizer, nonce, &CancelAuthorization { authorizer, nonce }, signature)?;
        self.call.emit_event(self.token, &ITokenSignatures::AuthorizationCanceled { authorizer, nonce });
        Ok(Vec::new())
    }

    fn use_nonce(
        &mut self,
        authorizer: Address,
        nonce: Hash,
        message: &impl SolStruct,
        signature: Bytes,
    ) -> Result<(), Failure> {
        let slot = derive_authorization_slot(authorizer, nonce);
        if !read_slot(self.call.journal, self.token, slot).is_zero() {
            return Err(ITokenSignatures::AuthorizationAlreadyUsed { authorizer, nonce }.into());
        }
        self.verify_signature(authorizer, message, signature)?;
        self.call.charge_write(self.call.gateway.registry.fees.new_key_gas)?;
        replace_slot(self.call.journal, self.token, slot, U256::ONE);
        Ok(())
    }

    /// Returns whether the signature checker repeats this call. No other code runs at a token's address, but a simulated
    /// transaction can name it as its sender.
    fn is_checked(&self) -> bool {
        self.call.caller == self.token && !self.call.is_direct
    }

    /// Must precede every write. The key comes first, because an account that has delegated to code still has one.
    fn verify_signature(&mut self, signer: Address, message: &impl SolStruct, signature: Bytes) -> Result<(), Failure> {
        if self.is_checked() {
            return Ok(());
        }
        self.call.charge_computation(TYPED_HASH_GAS + SIGNER_RECOVERY_GAS)?;
        let digest = message.eip712_signing_hash(&self.domain);
        if recover_signer(digest, &signature) == Some(signer) {
            return Ok(());
        }
        let Ok(account) = self.call.journal.load_account(signer);
        if account.info.is_empty_code_hash() {
            return Err(ITokenSignatures::InvalidSignature { signer }.into());
        }
        Err(Failure::SignatureCheck(encode_signature_check(signer, digest, signature, self.call.input)))
    }
}
