//! Recovers the signers of secp256k1 signatures, which is the largest CPU cost of a transaction.
//!
//! libsecp256k1 defines the result. There are two faster ways to the same result (`journal/sender-recovery.md`):
//!
//! - The node that admits a transaction calls [`recover_and_create_hints`]. The others pass its untrusted hints to
//!   [`recover_with_hints`], which checks many at once.
//! - With the `simd-recovery` feature and a CPU with AVX-512 IFMA, eight recoveries run at once, and hints are unused.

mod curve;
mod hints;
#[cfg(all(target_arch = "x86_64", any(test, feature = "simd-recovery")))]
mod simd;

use alloy_primitives::{Address, B256, Signature};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};

pub use crate::hints::SignerHint;

/// Signatures per call of [`recover_signers`] from which the cost of each no longer falls noticeably.
pub const EFFICIENT_BATCH_SIZE: usize = 32;
/// Below this many hints, plain recovery is as fast as checking them.
pub const MIN_HINTED_BATCH_SIZE: usize = 16;

/// Returns the signer of `signing_hash`. A high `s` is refused (EIP-2).
pub fn recover_signer(signature: &Signature, signing_hash: B256) -> Option<Address> {
    Some(Address::from_raw_public_key(&recover_public_key(signature, signing_hash)?))
}

fn recover_public_key(signature: &Signature, signing_hash: B256) -> Option<[u8; 64]> {
    if signature.normalize_s().is_some() {
        return None;
    }
    let recovery_id = if signature.v() { RecoveryId::One } else { RecoveryId::Zero };
    let signature = RecoverableSignature::from_compact(&signature.as_bytes()[..64], recovery_id).ok()?;
    let public_key = signature.recover(secp256k1::Message::from_digest(signing_hash.0)).ok()?;
    public_key.serialize_uncompressed().last_chunk().copied()
}

/// Like [`recover_signers`], and also returns the hints for other nodes, at about 10% more cost.
pub fn recover_and_create_hints(requests: &[(Signature, B256)]) -> Vec<Option<(Address, Option<SignerHint>)>> {
    if !uses_hints() {
        return recover_signers(requests).into_iter().map(|signer| Some((signer?, None))).collect();
    }
    let recover = |(signature, signing_hash): &(Signature, B256)| {
        let public_key = recover_public_key(signature, *signing_hash)?;
        Some((Address::from_raw_public_key(&public_key), hints::create_hint(signature, &public_key)))
    };
    requests.iter().map(recover).collect()
}

/// Returns what [`recover_signers`] returns, whatever `hints` holds for each request.
///
/// One false hint makes the whole call fall back to plain recovery, so false hints at most double its cost.
pub fn recover_with_hints(requests: &[(Signature, B256)], hints: &[Option<&SignerHint>]) -> Vec<Option<Address>> {
    let claims = requests.iter().zip(hints).filter_map(|((signature, hash), hint)| Some((signature, hash, (*hint)?)));
    let claims: Vec<_> = claims.collect();
    if claims.len() < MIN_HINTED_BATCH_SIZE || !uses_hints() || !hints::verify_hints(&claims) {
        return recover_signers(requests);
    }
    let get_signer = |(index, (signature, signing_hash)): (usize, &(Signature, B256))| match hints.get(index) {
        Some(Some(hint)) => Some(Address::from_raw_public_key(&hint[..64])),
        _ => recover_signer(signature, *signing_hash),
    };
    requests.iter().enumerate().map(get_signer).collect()
}

fn uses_hints() -> bool {
    cfg!(test) || !has_simd_support()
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
