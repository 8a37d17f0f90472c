//! Checks an [`Equation`] with a kernel that may be faulty (`journal/decisions/checked-simd.md`).
//!
//! Libraries add an independent secret multiple `t G` of the generator to each point `P`, and the kernel sums the
//! blinded terms `k (P + t G)`. libsecp256k1 computes what that sum must be. The kernel's points are thus uniformly random,
//! whatever the signatures are, so a liar can neither choose the error of a faulty kernel nor cancel it with one of
//! their own.

use std::sync::OnceLock;

use alloy_primitives::U256;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInt, Field, PrimeField, Zero};
use ark_secp256k1::{Fq, Fr};
use secp256k1::{PublicKey, SecretKey};

use crate::curve::{Affine, Projective};
use crate::faults::run_kernel;
use crate::hints::{Claim, Equation, parse_point};
use crate::kernel::{Kernel, Term, WindowSums};

/// Claims in one equation. Each has at most two points.
const MAX_CLAIM_COUNT: usize = 512;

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
    let (term_count, mut expected_scalar) = (nonce_terms.len() + key_terms.len(), generator_scalar);
    let (mut points, mut scalars) = (Vec::with_capacity(term_count), Vec::with_capacity(term_count));
    for (index, (point, scalar)) in nonce_terms.into_iter().chain(key_terms).enumerate() {
        let (blinding_scalar, blinding_point) = BLINDINGS[index].get_or_init(draw_blinding).as_ref()?;
        points.push(point + blinding_point);
        scalars.push(convert_to_integer(scalar));
        expected_scalar += scalar * blinding_scalar;
    }
    let coordinates = Projective::normalize_batch(&points).into_iter().map(|point| {
        let (x, y) = point.xy()?;
        Some([x, y].map(convert_to_integer))
    });
    let terms: Vec<Term> =
        coordinates.zip(scalars).map(|(point, scalar)| Some((point?, scalar))).collect::<Option<_>>()?;
    let (actual, expected) =
        (combine_windows(run_kernel(|| kernel.sum_windows(&terms))?)?, multiply_generator(expected_scalar)?);
    // `expected` is never the point at infinity, so neither is an accepted `actual`.
    Some(actual == expected)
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

pub fn convert_to_integer(element: impl PrimeField<BigInt = BigInt<4>>) -> U256 {
    U256::from_limbs(element.into_bigint().0)
}
