//! A kernel with a planted bug causes only a fallback, even for hints that are made to exploit that bug.

use std::sync::Mutex;

use ark_ff::{Field, PrimeField};
use ark_secp256k1::Fr;

use super::emulated::{ArithmeticBug, PLANTED_BUG};
use super::*;
use crate::hints::Equation;
use crate::kernel::{Term, WindowSums};
use crate::residues::convert_to_integer;

/// A right kernel whose input or output is altered.
#[derive(Clone, Copy)]
struct AlteredKernel {
    alter_requests: fn(&mut [Request]),
    alter_hints: fn(&mut Vec<Option<SignerHint>>),
    alter_terms: fn(&mut Vec<Term>),
    alter_sums: fn(&mut WindowSums),
}

const UNALTERED: AlteredKernel =
    AlteredKernel { alter_requests: |_| {}, alter_hints: |_| {}, alter_terms: |_| {}, alter_sums: |_| {} };

impl Kernel for AlteredKernel {
    fn recover_hints(&self, requests: &[Request]) -> Vec<Option<SignerHint>> {
        let mut requests = requests.to_vec();
        (self.alter_requests)(&mut requests);
        let mut hints = get_kernel().recover_hints(&requests);
        (self.alter_hints)(&mut hints);
        hints
    }

    fn sum_windows(&self, terms: &[Term]) -> WindowSums {
        let mut terms = terms.to_vec();
        (self.alter_terms)(&mut terms);
        let mut sums = get_kernel().sum_windows(&terms);
        (self.alter_sums)(&mut sums);
        sums
    }
}

/// Sums altered terms with the library, which is right for equal points too.
struct LibraryKernel {
    alter_terms: fn(&mut Vec<Term>),
}

impl Kernel for LibraryKernel {
    fn recover_hints(&self, _: &[Request]) -> Vec<Option<SignerHint>> {
        Vec::new()
    }

    fn sum_windows(&self, terms: &[Term]) -> WindowSums {
        let mut terms = terms.to_vec();
        (self.alter_terms)(&mut terms);
        let sum = curve::Affine::from(sum_with_library(&terms));
        WindowSums { window_bits: 0, sums: vec![[convert_to_integer(sum.x), convert_to_integer(sum.y), U256::ONE]] }
    }
}

/// Checks the results with no hints, true hints and a false hint.
fn check_fallback(kernel: &dyn Kernel) {
    let (requests, mut hints) = sign_hashes(&mut StdRng::seed_from_u64(8), 200);
    let (requests, expected) = (&requests[..16], recover_separately(&requests[..16]));
    check_recovery(Some(kernel), requests);
    assert_eq!(recover_with_hints_on(Some(kernel), requests, &Vec::from_iter(hints.iter().map(Some))), expected);
    let other_hint = hints[49];
    hints[3][..64].copy_from_slice(&other_hint[..64]);
    assert!(!verify_with_kernel(kernel, &list_claims(requests, hints.iter().map(Some))));
    assert_eq!(recover_with_hints_on(Some(kernel), requests, &Vec::from_iter(hints.iter().map(Some))), expected);
}

#[test]
fn bug_in_the_limb_arithmetic_causes_only_a_fallback() {
    use ArithmeticBug::*;
    let (requests, hints) = sign_hashes(&mut StdRng::seed_from_u64(8), 200);
    let claims = list_claims(&requests, hints.iter().map(Some));
    assert!(verify_with_kernel(&EmulatedKernel, &claims));
    for bug in [LostLargeCarry, RareWrongProduct, ZeroDifference, WrongLane] {
        PLANTED_BUG.set(Some(bug));
        assert_ne!(
            recover_unchecked(&EmulatedKernel, &requests),
            recover_separately(&requests),
            "{bug:?} has no effect"
        );
        assert!(!verify_with_kernel(&EmulatedKernel, &claims), "{bug:?} has no effect on the check");
        check_fallback(&EmulatedKernel);
    }
}

#[test]
fn panic_in_the_kernel_causes_only_a_fallback() {
    /// For each panic, whether a node's hook would let it unwind.
    static UNWIND_DECISIONS: Mutex<Vec<bool>> = Mutex::new(Vec::new());
    fn raise_panic() {
        UNWIND_DECISIONS.lock().unwrap().push(is_kernel_running());
        panic!("planted panic");
    }
    for kernel in [
        AlteredKernel { alter_hints: |_| raise_panic(), ..UNALTERED },
        AlteredKernel { alter_sums: |_| raise_panic(), ..UNALTERED },
    ] {
        check_fallback(&kernel);
        let decisions = std::mem::take(&mut *UNWIND_DECISIONS.lock().unwrap());
        assert!(!decisions.is_empty() && !decisions.contains(&false), "{decisions:?}");
        assert!(!is_kernel_running());
    }
}

#[test]
fn wrong_key_that_is_on_the_curve_causes_only_a_fallback() {
    for kernel in [
        // The first two are what a mistake in the scalars gives.
        AlteredKernel { alter_requests: |requests| requests[1].1.0[31] ^= 1, ..UNALTERED },
        AlteredKernel {
            alter_requests: |requests| requests[2].0 = requests[2].0.with_parity(!requests[2].0.v()),
            ..UNALTERED
        },
        AlteredKernel { alter_hints: |hints| hints.swap(0, 1), ..UNALTERED },
        AlteredKernel { alter_hints: |hints| _ = hints.remove(0), ..UNALTERED },
        AlteredKernel { alter_hints: |hints| hints.truncate(3), ..UNALTERED },
        AlteredKernel { alter_hints: |hints| hints.fill(None), ..UNALTERED },
    ] {
        check_fallback(&kernel);
    }
}

#[test]
fn degenerate_sum_is_never_accepted() {
    let alterations: [fn(&mut WindowSums); 5] = [
        |result| result.sums.clear(),
        |result| result.sums.fill([U256::ZERO; 3]),
        |result| result.sums.fill([U256::ZERO, U256::ZERO, U256::ONE]),
        |result| result.sums.fill([U256::ZERO, U256::ONE, U256::ZERO]),
        |result| result.sums.fill([U256::MAX; 3]),
    ];
    for alter_sums in alterations {
        check_fallback(&AlteredKernel { alter_sums, ..UNALTERED });
    }
}

/// Returns whether a kernel with the bug `alter_terms` would make `claims` pass if it were given their own points. The
/// library computes the sum, because the real kernel requires random points.
fn passes_without_blinding(alter_terms: fn(&mut Vec<Term>), claims: &[Claim]) -> bool {
    let equation = Equation::from_claims(claims, |word| Fr::from(i64::from_le_bytes(word))).unwrap();
    let terms = equation.nonce_terms.into_iter().chain(equation.key_terms);
    let terms = terms.map(|(point, scalar)| ([point.x, point.y].map(convert_to_integer), convert_to_integer(scalar)));
    let mut terms = Vec::from_iter(terms);
    alter_terms(&mut terms);
    sum_with_library(&terms) == blinded_check::multiply_generator(equation.generator_scalar).unwrap()
}

#[test]
fn forgery_for_a_kernel_that_loses_or_confuses_a_term_is_refused() {
    let (_, victim_hints) = sign_hashes(&mut StdRng::seed_from_u64(9), 1);
    let nonce = Fr::from(77);
    let nonce_point = blinded_check::multiply_generator(nonce).unwrap();
    let [r, nonce_y] = [nonce_point.x, nonce_point.y].map(convert_to_integer);
    let r_scalar = Fr::from_le_bytes_mod_order(&r.as_le_bytes());
    // The terms are `R`, then the key. Each bug puts a point whose logarithm the forger knows in the key's place.
    let bugs: [fn(&mut Vec<Term>); 2] = [|terms| terms.truncate(1), |terms| terms[1].0 = terms[0].0];
    for (alter_terms, logarithm) in bugs.into_iter().zip([0.into(), nonce]) {
        let sign_hash = |hash: B256| {
            let s = (Fr::from_be_bytes_mod_order(hash.as_slice()) + r_scalar * logarithm) * nonce.inverse().unwrap();
            (Signature::new(r, convert_to_integer(s), nonce_y.bit(0)), hash)
        };
        let mut forgeries = (1..).map(|byte| sign_hash(B256::repeat_byte(byte)));
        let (signature, hash) = forgeries.find(|(signature, _)| signature.normalize_s().is_none()).unwrap();
        let mut hint = victim_hints[0];
        hint[64..].copy_from_slice(&nonce_y.to_be_bytes::<32>());
        let (kernel, claims) = (AlteredKernel { alter_terms, ..UNALTERED }, [(&signature, &hash, &hint)]);
        assert_ne!(recover_signer(&signature, hash), Some(derive_signer(&hint)));
        assert!(passes_without_blinding(alter_terms, &claims));
        assert!(!verify_with_kernel(&kernel, &claims));
        assert!(!verify_with_kernel(&LibraryKernel { alter_terms }, &claims));
    }
    let (requests, hints) = sign_hashes(&mut StdRng::seed_from_u64(9), 5);
    assert!(verify_with_kernel(
        &LibraryKernel { alter_terms: |_| {} },
        &list_claims(&requests, hints.iter().map(Some))
    ));
}
