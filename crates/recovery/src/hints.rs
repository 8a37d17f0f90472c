//! Checks claimed public keys of many signatures with one multi-scalar multiplication.
//!
//! A key `Q` is the one that `(r, s, parity)` recovers for the hash `z` exactly if `R = (z / s) G + (r / s) Q`, where `R`
//! is the point with `x = r` and that parity. The equations are summed with 64-bit coefficients that the operating
//! system draws anew for each check. Nobody can search for a false hint in advance, and one passes on one node with
//! probability `2^-64`.

use std::collections::BTreeMap;

use alloy_primitives::{B256, Signature, U256};
use ark_ec::{AffineRepr, VariableBaseMSM};
use ark_ff::{BigInt, PrimeField, Zero};
use ark_secp256k1::Fr;

use crate::curve::{Affine, Projective, split_term};

/// The library sums scalars below `2^64` in a separate pass, which costs more than adding them to that of the others.
const COEFFICIENT_SHIFT_BITS: u32 = 56;

/// The big-endian `x` and `y` of the claimed public key, then the `y` of `R`. It is never trusted.
pub type SignerHint = [u8; 96];

/// Returns the hint for `signature`, whose public key is `public_key`.
pub fn create_hint(signature: &Signature, public_key: &[u8; 64]) -> Option<SignerHint> {
    let mut compressed = [2 + u8::from(signature.v()); 33];
    compressed[1..].copy_from_slice(&signature.r().to_be_bytes::<32>());
    let point = secp256k1::PublicKey::from_byte_array_compressed(compressed).ok()?.serialize_uncompressed();
    let mut hint = [0; 96];
    hint[..64].copy_from_slice(public_key);
    hint[64..].copy_from_slice(&point[33..]);
    Some(hint)
}

/// Returns whether every signature is valid and recovers the key of its hint.
pub fn verify_hints(claims: &[(&Signature, &B256, &SignerHint)]) -> bool {
    compute_weighted_sum(claims).is_some_and(|sum| sum.is_zero())
}

fn compute_weighted_sum(claims: &[(&Signature, &B256, &SignerHint)]) -> Option<Projective> {
    let parse_low_s =
        |signature: &Signature| parse_nonzero(signature.s()).filter(|_| signature.normalize_s().is_none());
    let mut s_inverses: Vec<Fr> = claims.iter().map(|(signature, ..)| parse_low_s(signature)).collect::<Option<_>>()?;
    ark_ff::batch_inversion(&mut s_inverses);
    let mut coefficients = vec![[0; 8]; claims.len()];
    getrandom::fill(coefficients.as_flattened_mut()).ok()?;

    let (mut terms, mut generator_scalar) = (Vec::with_capacity(3 * claims.len() + 2), Fr::zero());
    // The signatures of one sender share a term.
    let mut key_scalars = BTreeMap::<_, Fr>::new();
    for ((&(signature, signing_hash, hint), s_inverse), coefficient) in claims.iter().zip(s_inverses).zip(coefficients)
    {
        let [key_x, key_y, nonce_y] = [0, 32, 64].map(|offset| U256::from_be_slice(&hint[offset..offset + 32]));
        let coefficient = Fr::from(u128::from(u64::from_le_bytes(coefficient)) << COEFFICIENT_SHIFT_BITS);
        terms.push((-parse_point(signature.r(), nonce_y).filter(|_| nonce_y.bit(0) == signature.v())?, coefficient));
        let weight = coefficient * s_inverse;
        *key_scalars.entry((key_x, key_y)).or_default() += weight * parse_nonzero::<Fr>(signature.r())?;
        generator_scalar += weight * Fr::from_be_bytes_mod_order(signing_hash.as_slice());
    }
    terms.extend(split_term(Affine::generator(), generator_scalar));
    for ((key_x, key_y), scalar) in key_scalars {
        terms.extend(split_term(parse_point(key_x, key_y)?, scalar));
    }
    let (points, scalars): (Vec<_>, Vec<_>) = terms.into_iter().unzip();
    Projective::msm(&points, &scalars).ok()
}

/// Refuses zero, and values that are not below the modulus.
fn parse_nonzero<F: PrimeField<BigInt = BigInt<4>>>(value: U256) -> Option<F> {
    F::from_bigint(BigInt(value.into_limbs())).filter(|element| !element.is_zero())
}

/// No point has a zero coordinate, and the library would read `(0, 0)` as the point at infinity.
fn parse_point(x: U256, y: U256) -> Option<Affine> {
    Some(Affine::new_unchecked(parse_nonzero(x)?, parse_nonzero(y)?)).filter(Affine::is_on_curve)
}
