//! Recovers the signers of secp256k1 signatures, which is the largest CPU cost of a transaction.
//!
//! libsecp256k1 defines the result. With the `simd-recovery` feature and a CPU with AVX-512 IFMA, [`recover_signers`]
//! computes eight recoveries at once and leaves every unusual case to libsecp256k1.
//! `journal/sender-recovery.md` compares it with hinted batch verification.

#[cfg(all(target_arch = "x86_64", any(test, feature = "simd-recovery")))]
mod simd;

use alloy_primitives::{Address, B256, Signature};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};

/// Signatures per call of [`recover_signers`] from which the cost of each no longer falls noticeably.
pub const EFFICIENT_BATCH_SIZE: usize = 32;

/// Returns the signer of `signing_hash`. A high `s` is refused (EIP-2).
pub fn recover_signer(signature: &Signature, signing_hash: B256) -> Option<Address> {
    if signature.normalize_s().is_some() {
        return None;
    }
    let recovery_id = if signature.v() { RecoveryId::One } else { RecoveryId::Zero };
    let signature = RecoverableSignature::from_compact(&signature.as_bytes()[..64], recovery_id).ok()?;
    let public_key = signature.recover(secp256k1::Message::from_digest(signing_hash.0)).ok()?;
    Some(Address::from_raw_public_key(&public_key.serialize_uncompressed()[1..]))
}

/// Returns the result of [`recover_signer`] for each signature and signing hash, on the calling thread.
pub fn recover_signers(requests: &[(Signature, B256)]) -> Vec<Option<Address>> {
    let mut signers = recover_with_simd(requests).unwrap_or_else(|| vec![None; requests.len()]);
    for (signer, (signature, signing_hash)) in signers.iter_mut().zip(requests) {
        *signer = signer.or_else(|| recover_signer(signature, *signing_hash));
    }
    signers
}

/// Returns whether [`recover_signers`] is faster than repeated calls of [`recover_signer`] in this build and on this CPU.
pub fn has_simd_support() -> bool {
    #[cfg(all(target_arch = "x86_64", any(test, feature = "simd-recovery")))]
    return is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
    #[cfg(not(all(target_arch = "x86_64", any(test, feature = "simd-recovery"))))]
    false
}

#[allow(unsafe_code, reason = "calls a function that is compiled for optional CPU features")]
fn recover_with_simd(requests: &[(Signature, B256)]) -> Option<Vec<Option<Address>>> {
    if requests.len() > 1 && has_simd_support() {
        #[cfg(all(target_arch = "x86_64", any(test, feature = "simd-recovery")))]
        // SAFETY: the function is safe code that only requires the CPU features checked above.
        return Some(unsafe { simd::recover_signers(requests) });
    }
    None
}

#[cfg(test)]
mod tests;
