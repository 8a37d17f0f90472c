//! Checks claimed public keys of many signatures with one multi-scalar multiplication.
//!
//! A key `Q` is the one that `(r, s, parity)` recovers for the hash `z` exactly if `R = (z / s) G + (r / s) Q`, where `R`
//! is the point with `x = r` and that parity. The equations are summed with 64-bit coefficients that the operating
//! system draws anew for each check. Nobody can search for a false hint in advance, and one passes on one node with
//! probability `2^-64`.

use alloy_primitives::{B256, Signature, U256};
use ark_ec::{AffineRepr, VariableBaseMSM};
use ark_ff::{BigInt, PrimeField, Zero};
use ark_secp256k1::Fr;
use foldhash::{HashMap, HashMapExt};

use crate::curve::{Affine, Projective, split_term};
use crate::residues::{convert_to_element, invert_all};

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

/// A signature, its signing hash, and the hint that claims its key.
pub type Claim<'a> = (&'a Signature, &'a B256, &'a SignerHint);

/// A weighted sum of the equations of some claims: the sum of all terms is `generator_scalar * G`.
pub struct Equation {
    /// Each `R` with its coefficient.
    pub nonce_terms: Vec<(Affine, Fr)>,
    /// The signatures of one sender share a term.
    pub key_terms: Vec<(Affine, Fr)>,
    pub generator_scalar: Fr,
}

impl Equation {
    /// Checks every range and point, and draws the coefficients. `convert_word` makes one from 64 random bits, injectively.
    pub fn from_claims(claims: &[Claim], convert_word: impl Fn([u8; 8]) -> Fr) -> Option<Self> {
        let parse_low_s =
            |signature: &Signature| parse_nonzero(signature.s()).filter(|_| signature.normalize_s().is_none());
        let mut s_inverses: Vec<Fr> =
            claims.iter().map(|(signature, ..)| parse_low_s(signature)).collect::<Option<_>>()?;
        invert_all(&mut s_inverses);
        let mut random_words = vec![[0; 8]; claims.len()];
        getrandom::fill(random_words.as_flattened_mut()).ok()?;

        let (mut nonce_terms, mut generator_scalar) = (Vec::with_capacity(claims.len()), Fr::zero());
        let (mut key_terms, mut key_indexes) = (Vec::with_capacity(claims.len()), HashMap::with_capacity(claims.len()));
        for ((&(signature, signing_hash, hint), s_inverse), word) in claims.iter().zip(s_inverses).zip(random_words) {
            let [key_x, key_y, nonce_y] = [0, 32, 64].map(|offset| U256::from_be_slice(&hint[offset..offset + 32]));
            let coefficient = convert_word(word);
            nonce_terms
                .push((parse_point(signature.r(), nonce_y).filter(|_| nonce_y.bit(0) == signature.v())?, coefficient));
            let weight = coefficient * s_inverse;
            let key_index = *key_indexes.entry(&hint[..64]).or_insert(key_terms.len());
            if key_index == key_terms.len() {
                key_terms.push((parse_point(key_x, key_y)?, Fr::zero()));
            }
            key_terms[key_index].1 -= weight * parse_nonzero::<Fr>(signature.r())?;
            generator_scalar += weight * convert_to_element::<Fr>(U256::from_be_bytes(signing_hash.0));
        }
        Some(Self { nonce_terms, key_terms, generator_scalar })
    }
}

/// Returns whether every signature is valid and recovers the key of its hint. All arithmetic is the library's.
pub fn verify_with_library(claims: &[Claim]) -> bool {
    let convert_word = |word| Fr::from(u128::from(u64::from_le_bytes(word)) << COEFFICIENT_SHIFT_BITS);
    Equation::from_claims(claims, convert_word).is_some_and(|Equation { nonce_terms, key_terms, generator_scalar }| {
        let long_terms = key_terms.into_iter().chain([(Affine::generator(), -generator_scalar)]);
        let terms = nonce_terms.into_iter().chain(long_terms.flat_map(|(point, scalar)| split_term(point, scalar)));
        let (points, scalars): (Vec<_>, Vec<_>) = terms.unzip();
        Projective::msm(&points, &scalars).is_ok_and(|sum| sum.is_zero())
    })
}

/// Refuses zero, and values that are not below the modulus.
fn parse_nonzero<F: PrimeField<BigInt = BigInt<4>>>(value: U256) -> Option<F> {
    F::from_bigint(BigInt(value.into_limbs())).filter(|element| !element.is_zero())
}

/// No point has a zero coordinate, and the library would read `(0, 0)` as the point at infinity.
pub fn parse_point(x: U256, y: U256) -> Option<Affine> {
    Some(Affine::new_unchecked(parse_nonzero(x)?, parse_nonzero(y)?)).filter(Affine::is_on_curve)
}
