//! Recovers the signers of secp256k1 signatures, which is the largest CPU cost of a transaction.
//!
//! libsecp256k1 defines the result. The faster way to it is to guess each key, and to check many guesses with one
//! equation. A guess is a [`SignerHint`]. It comes from the node that admitted the transaction or, on a CPU with
//! AVX2 or AVX-512 IFMA, from eight recoveries at once. No guess is trusted, and neither is this project's own arithmetic: if a
//! check fails, libsecp256k1 decides (`journal/decisions/sender-recovery.md`, `journal/decisions/checked-simd.md`).

#[cfg(target_arch = "x86_64")]
mod avx2;
mod blinded_check;
mod curve;
mod faults;
mod hashing;
mod hints;
mod kernel;
mod residues;
#[cfg(target_arch = "x86_64")]
mod simd;

use alloy_primitives::{Address, B256, Signature};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};

use crate::blinded_check::verify_with_kernel;
pub use crate::faults::is_kernel_running;
use crate::faults::{report_fault, run_kernel};
pub use crate::hashing::compute_keccak_hashes;
pub use crate::hints::SignerHint;
use crate::hints::{Claim, create_hint, verify_with_library};
pub use crate::kernel::DISABLE_SIMD_VARIABLE;
use crate::kernel::{Kernel, select_kernel};

/// Below this many hints, plain recovery is as fast as checking them with the library.
const MIN_LIBRARY_CHECK_SIZE: usize = 16;

/// A signature and its signing hash.
pub type Request = (Signature, B256);

/// Returns whether this process uses SIMD arithmetic.
pub fn is_simd_enabled() -> bool {
    select_kernel().is_some()
}

/// Returns the signer of `signing_hash`. A high `s` is refused (EIP-2).
pub fn recover_signer(signature: &Signature, signing_hash: B256) -> Option<Address> {
    Some(Address::from_raw_public_key(&recover_public_key(signature, signing_hash)?))
}

/// Returns the result of [`recover_signer`] for each request, with the hint for other nodes.
pub fn recover_and_create_hints(requests: &[Request]) -> Vec<Option<(Address, Option<SignerHint>)>> {
    recover_and_create_hints_on(select_kernel(), requests)
}

/// Returns the result of [`recover_signer`] for each request, whatever `hints` holds. It may be shorter, or empty.
///
/// False hints add one failed check to the cost of having none.
pub fn recover_with_hints(requests: &[Request], hints: &[Option<&SignerHint>]) -> Vec<Option<Address>> {
    recover_with_hints_on(select_kernel(), requests, hints)
}

fn recover_and_create_hints_on(
    kernel: Option<&dyn Kernel>,
    requests: &[Request],
) -> Vec<Option<(Address, Option<SignerHint>)>> {
    let checked_hints = recover_checked_hints(kernel, requests);
    let mut signers = derive_signers(checked_hints.iter().flatten());
    let mut checked_hints = checked_hints.iter();
    let recover = |(signature, signing_hash): &Request| match checked_hints.next().copied().flatten() {
        Some(hint) => Some((signers.next()?, Some(hint))),
        None => {
            let public_key = recover_public_key(signature, *signing_hash)?;
            Some((Address::from_raw_public_key(&public_key), create_hint(signature, &public_key)))
        }
    };
    requests.iter().map(recover).collect()
}

fn recover_with_hints_on(
    kernel: Option<&dyn Kernel>,
    requests: &[Request],
    hints: &[Option<&SignerHint>],
) -> Vec<Option<Address>> {
    let claims = list_claims(requests, hints.iter().copied());
    let is_checked = claims.len() >= kernel.map_or(MIN_LIBRARY_CHECK_SIZE, |kernel| kernel.get_min_sizes().check);
    let is_accepted =
        is_checked && kernel.map_or_else(|| verify_with_library(&claims), |kernel| verify_with_kernel(kernel, &claims));
    if is_checked && !is_accepted {
        metrics::counter!("interlane_signer_hint_failures_total").increment(1);
    }
    let get_accepted_hint = |index: usize| hints.get(index).copied().flatten().filter(|_| is_accepted);
    let remaining = requests.iter().enumerate().filter(|(index, _)| get_accepted_hint(*index).is_none());
    let remaining: Vec<Request> = remaining.map(|(_, request)| *request).collect();
    let checked_hints = recover_checked_hints(kernel, &remaining);
    let mut checked_hints = checked_hints.iter();
    let find_true_hint = |index| get_accepted_hint(index).or_else(|| checked_hints.next()?.as_ref());
    let true_hints = Vec::from_iter((0..requests.len()).map(find_true_hint));
    let mut signers = derive_signers(true_hints.iter().copied().flatten());
    let recover = |((signature, signing_hash), hint): (&Request, &Option<_>)| match hint {
        Some(_) => signers.next(),
        None => recover_signer(signature, *signing_hash),
    };
    requests.iter().zip(&true_hints).map(recover).collect()
}

/// Returns the true hints of some of `requests`, by index. libsecp256k1 must decide those that are absent.
fn recover_checked_hints(kernel: Option<&dyn Kernel>, requests: &[Request]) -> Vec<Option<SignerHint>> {
    let Some(kernel) = kernel.filter(|kernel| requests.len() >= kernel.get_min_sizes().recovery) else {
        return Vec::new();
    };
    let Some(hints) = run_kernel(|| kernel.recover_hints(requests)) else { return Vec::new() };
    if verify_with_kernel(kernel, &list_claims(requests, hints.iter().map(Option::as_ref))) {
        return hints;
    }
    report_fault("failed its check");
    Vec::new()
}

fn list_claims<'a>(requests: &'a [Request], hints: impl Iterator<Item = Option<&'a SignerHint>>) -> Vec<Claim<'a>> {
    requests.iter().zip(hints).filter_map(|((signature, hash), hint)| Some((signature, hash, hint?))).collect()
}

fn derive_signers<'a>(hints: impl Iterator<Item = &'a SignerHint>) -> impl Iterator<Item = Address> {
    compute_keccak_hashes(&Vec::from_iter(hints.map(|hint| &hint[..64]))).into_iter().map(Address::from_word)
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

#[cfg(test)]
mod tests;
