//! Checks an [`Equation`] with a kernel that may be faulty (`journal/decisions/checked-simd.md`).
//!
//! An independent secret multiple `t G` of the generator is added to each point `P` in the library's field, and the kernel
//! sums the blinded terms `k (P + t G)`. libsecp256k1 computes what that sum must be. The kernel's points are thus uniformly random,
//! whatever the signatures are, so a liar can neither choose the error of a faulty kernel nor cancel it with one of
//! their own.

use std::sync::OnceLock;

use alloy_primitives::U256;
use ark_ff::{AdditiveGroup, BigInt, Field, PrimeField, Zero};
use ark_secp256k1::{Fq, Fr};
use secp256k1::{PublicKey, SecretKey};

use crate::curve::{Affine, Projective};
use crate::faults::run_kernel;
use crate::hints::{Claim, Equation, parse_point};
use crate::kernel::{Kernel, Term, WindowSums};
use crate::residues::{convert_to_integer, invert_all};

/// Claims in one equation. Each has at most two points.
const MAX_CLAIM_COUNT: usize = 1024;

/// The secret `t` and `t G` for the term at each index. Each is drawn when it is first needed, and kept by the process.
static BLINDINGS: [OnceLock<Option<(Fr, Affine)>>; 2 * MAX_CLAIM_COUNT] = [const { OnceLock::new() }; _];

/// Returns whether every signature is valid and recovers the key of its hint. A faulty `kernel` makes it return `false`.
pub fn verify_with_kernel(kernel: &dyn Kernel, claims: &[Claim]) -> bool {
    let chunk_size = claims.len().div_ceil(claims.len().div_ceil(MAX_CLAIM_COUNT).max(1)).max(1);
    claims.chunks(chunk_size).all(|claims| check_equation(kernel, claims) == Some(true))
}

fn check_equation(kernel: &dyn Kernel, claims: &[Claim]) -> Option<bool> {
    let Equation { nonce_terms, key_terms, generator_scalar } =
        Equation::from_claims(claims, |word| Fr::from(i64::from_le_bytes(word)))?;
    let plain_terms = || nonce_terms.iter().chain(&key_terms);
    let blindings = BLINDINGS[..nonce_terms.len() + key_terms.len()].iter();
    let blindings: Vec<_> = blindings.map(|slot| slot.get_or_init(draw_blinding).as_ref()).collect::<Option<_>>()?;
    let mut inverses = Vec::from_iter(plain_terms().zip(&blindings).map(|(term, blinding)| blinding.1.x - term.0.x));
    if inverses.iter().any(Fq::is_zero) {
        return None;
    }
    invert_all(&mut inverses);
    let (mut terms, mut expected_scalar) = (Vec::<Term>::with_capacity(inverses.len()), generator_scalar);
    for (((point, scalar), (blinding_scalar, blinding_point)), inverse) in plain_terms().zip(blindings).zip(inverses) {
        terms.push((add_points(point, blinding_point, inverse).map(convert_to_integer), convert_to_integer(*scalar)));
        expected_scalar += *scalar * blinding_scalar;
    }
    let (actual, expected) =
        (combine_windows(run_kernel(|| kernel.sum_windows(&terms))?)?, multiply_generator(expected_scalar)?);
    // `expected` is never the point at infinity, so neither is an accepted `actual`.
    Some(actual == expected)
}

/// Returns the coordinates of `left + right`, given the `inverse` of `right.x - left.x`. The library's addition cannot
/// share an inversion, and takes three times as many multiplications.
fn add_points(left: &Affine, right: &Affine, inverse: Fq) -> [Fq; 2] {
    let slope = (right.y - left.y) * inverse;
    let x = slope.square() - left.x - right.x;
    [x, slope * (left.x - x) - left.y]
}

fn draw_blinding() -> Option<(Fr, Affine)> {
    let mut bytes = [0; 64];
    getrandom::fill(&mut bytes).ok()?;
    let scalar = Fr::from_le_bytes_mod_order(&bytes);
    Some((scalar, multiply_generator(scalar)?))
}

/// Returns `None` for zero.
pub fn multiply_generator(scalar: Fr) -> Option<Affine> {
    let scalar = SecretKey::from_byte_array(convert_to_integer(scalar).to_be_bytes()).ok()?;
    let bytes = PublicKey::from_secret_key_global(&scalar).serialize_uncompressed();
    parse_point(U256::from_be_slice(&bytes[1..33]), U256::from_be_slice(&bytes[33..]))
}

/// The result is as untrusted as its input, and need not be on the curve.
pub fn combine_windows(WindowSums { window_bits, sums }: WindowSums) -> Option<Projective> {
    let mut total = Projective::zero();
    for coordinates in sums.into_iter().rev() {
        for _ in 0..window_bits {
            total.double_in_place();
        }
        let [x, y, z] = coordinates.map(|value| Fq::from_bigint(BigInt(value.into_limbs())));
        let (x, y, z) = (x?, y?, z?);
        // The library's coordinates are Jacobian.
        total += Projective::new_unchecked(x * z, y * z.square(), z);
    }
    Some(total)
}
