//! Integer arithmetic for one lane: decomposition and recoding of scalars.
//!
//! Signed scalars are in two's complement.

use alloy_primitives::{U256, U512, uint};

/// The order `n` of the group.
pub const ORDER: U256 = uint!(0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_U256);

/// Two short vectors `(a, b)` with `a + b * lambda = 0 (mod n)`, where `lambda` is a cube root of 1.
const LATTICE_BASIS: [[U256; 2]; 2] = uint!([
    [0x3086d221a7d46bcde86c90e49284eb15_U256, 0xe4437ed6010e88286f547fa90abfe4c3_U256.wrapping_neg()],
    [0x114ca50f7a8e2f3f657c1108d9d44cfd8_U256, 0x3086d221a7d46bcde86c90e49284eb15_U256],
]);
/// The coordinates of `(2^384, 0)` in that basis, rounded.
const BASIS_COORDINATES: [U256; 2] = uint!([
    0x3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031_U256,
    0xe4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71_U256,
]);

/// Returns odd `[a, b]` with `a + b * lambda = scalar (mod n)`, each of magnitude below `2^130`.
pub fn decompose_scalar(scalar: U256) -> [U256; 2] {
    let mut halves = [scalar, U256::ZERO];
    // Subtracting lattice vectors keeps the sum. The second vector's `a` is even, so it keeps the first parity too.
    for (index, (vector, coordinate)) in LATTICE_BASIS.into_iter().zip(BASIS_COORDINATES).enumerate() {
        let product: U512 = scalar.widening_mul(coordinate);
        let floor = U256::from(product >> 384);
        let multiple = floor + U256::from(floor.bit(0) == halves[index].bit(0));
        halves = [0, 1].map(|half| halves[half].wrapping_sub(multiple.wrapping_mul(vector[half])));
    }
    halves
}

/// Recodes an odd `scalar` of magnitude below `2^bit_count`, so that a set bit means `+1` and a clear bit `-1`.
///
/// Every window of such bits is an odd digit, so no lane ever adds the point at infinity.
pub fn recode_signed(scalar: U256, bit_count: usize) -> U256 {
    scalar.wrapping_add(U256::ONE << bit_count) >> 1
}

/// Like [`recode_signed`] with 256 bits, for whichever of `scalar` and `scalar - n` is odd.
pub fn recode_residue(scalar: U256) -> U256 {
    if scalar.bit(0) { scalar >> 1 | U256::ONE << 255 } else { scalar.wrapping_sub(ORDER) >> 1 }
}

/// Returns `(|digit| - 1) / 2` and whether the digit is negative, for a window of `WIDTH` bits, which divides 64.
pub fn get_digit<const WIDTH: usize>(recoded: &U256, window: usize) -> (usize, bool) {
    let bits = (recoded.as_limbs()[window * WIDTH / 64] >> (window * WIDTH % 64)) as usize;
    let is_negative = bits >> (WIDTH - 1) & 1 == 0;
    ((if is_negative { !bits } else { bits }) & ((1 << (WIDTH - 1)) - 1), is_negative)
}

/// Returns `[a, b]` with `a + b * lambda = scalar (mod n)`, each of magnitude below `2^128`.
pub fn decompose_to_nearest(scalar: U256) -> [U256; 2] {
    if let Some(short) = [scalar, scalar.wrapping_sub(ORDER)].into_iter().find(|half| is_short(*half)) {
        return [short, U256::ZERO];
    }
    let mut halves = [scalar, U256::ZERO];
    for (vector, coordinate) in LATTICE_BASIS.into_iter().zip(BASIS_COORDINATES) {
        let product: U512 = scalar.widening_mul(coordinate);
        let multiple = U256::from(product >> 384) + U256::from(product.bit(383));
        halves = [0, 1].map(|half| halves[half].wrapping_sub(multiple.wrapping_mul(vector[half])));
    }
    halves
}

/// Returns whether `half` fits a signed word.
fn is_short(half: U256) -> bool {
    half.wrapping_add(U256::ONE << 63) >> 64 == U256::ZERO
}
