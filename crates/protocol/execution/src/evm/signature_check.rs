//! Lets a token ask a contract whether it accepts a signature (ERC-1271), which a precompile cannot do itself.
//!
//! The token declines the call before its first write, so revm opens an ordinary frame at its address. That frame runs
//! `contracts/system/SignatureChecker.sol`, which asks the signer and then repeats the call with the token as its caller.

use std::sync::LazyLock;

use alloy_primitives::{Bytes, hex};
use alloy_sol_types::{SolCall, SolError, SolValue};
use interlane_contracts::SIGNATURE_CHECKER_HEX;
use interlane_primitives::{Address, Hash};
use revm::interpreter::CallInput;
use revm::interpreter::interpreter::ExtBytecode;
use revm::state::Bytecode;

use super::ChainEvm;
use crate::abi::{IERC1271, ITokenSignatures};

/// A call of a token that continues as code.
pub struct SignatureCheck {
    pub input: Bytes,
    /// What the token has charged so far.
    pub used_gas: u64,
}

/// Returns the checker's input, with which it repeats `token_call` if `signer` accepts `signature` on `digest`.
pub fn encode_signature_check(signer: Address, digest: Hash, signature: Bytes, token_call: &[u8]) -> Bytes {
    let check = IERC1271::isValidSignatureCall { digest, signature }.abi_encode();
    let refusal = ITokenSignatures::InvalidSignature { signer }.abi_encode();
    (signer, Bytes::from(check), Bytes::copy_from_slice(token_call), Bytes::from(refusal)).abi_encode_params().into()
}

/// Replaces the code and the input of the frame that was just opened, if a token has declined it.
#[inline]
pub fn start_signature_check(evm: &mut ChainEvm) {
    static CODE: LazyLock<Bytecode> = LazyLock::new(|| {
        Bytecode::new_legacy(hex::decode(SIGNATURE_CHECKER_HEX.trim()).expect("build.js writes hexadecimal").into())
    });
    let Some(SignatureCheck { input, used_gas }) = evm.ctx.chain.signature_check.take() else { return };
    let interpreter = &mut evm.frame_stack.get().interpreter;
    interpreter.bytecode = ExtBytecode::new(CODE.clone());
    interpreter.input.input = CallInput::Bytes(input);
    let is_charged = interpreter.gas.record_regular_cost(used_gas);
    debug_assert!(is_charged, "the token had the same gas limit");
}
