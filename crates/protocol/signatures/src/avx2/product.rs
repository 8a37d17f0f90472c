//! Replaces `simd/product.rs`. Each product of two 52-bit limbs is two fused multiply-adds of doubles.
//!
//! `left * right + 2^104`, rounded, has the product's high half in its mantissa. What the rounding has lost is exact, and
//! within `±2^51`. With `2^51` added it is the low half, and [`CORRECTION`] takes all such excesses out again.

#![allow(clippy::needless_range_loop, reason = "the limb indexes are part of the formulas")]

use std::arch::x86_64::*;

use alloy_primitives::uint;

use super::intrinsics::{__m512i, _mm512_add_epi64, _mm512_mullox_epi64};
use crate::simd::field::{FOLD_FACTOR, LIMB_MASK, Limbs, split_limbs};

/// From each of these up to its double, the bits of a double count in steps of 1 and of `2^52`.
const LOW_BASE: f64 = (1u64 << 52) as f64;
const HIGH_BASE: f64 = LOW_BASE * LOW_BASE;
/// `-2^51 (s^2 + s + 1) mod p`, where `s` has five limbs of 1: the excess of 25 limb products, and of 6 in the fold.
const CORRECTION: Limbs = split_limbs(uint!(0xfff7ffffe1757ffefffffc2edfffe7ffffa4667ffdfffff85de7ffceffff44ff_U256));

type Columns = [__m256i; 10];

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn multiply_limbs(left: &[__m512i; 5], right: &[__m512i; 5]) -> [__m512i; 5] {
    join_halves(multiply_half(left, right, 0), multiply_half(left, right, 1))
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn square_limbs(limbs: &[__m512i; 5]) -> [__m512i; 5] {
    join_halves(square_half(limbs, 0), square_half(limbs, 1))
}

#[inline]
fn join_halves(low: [__m256i; 5], high: [__m256i; 5]) -> [__m512i; 5] {
    [[low[0], high[0]], [low[1], high[1]], [low[2], high[2]], [low[3], high[3]], [low[4], high[4]]]
}

/// Inlined, a point formula would not fit the CPU's cache of decoded instructions.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn multiply_half(left: &[__m512i; 5], right: &[__m512i; 5], half: usize) -> [__m256i; 5] {
    let (left, right) = (convert_limbs(left, half), convert_limbs(right, half));
    let mut columns = [_mm256_setzero_si256(); 10];
    // The compiler does not unroll a loop of this size, whose columns then stay in memory.
    macro_rules! add_columns {
        ($($index:literal),*) => { $(add_column::<$index>(&mut columns, &left, &right);)* };
    }
    add_columns!(8, 7, 6, 5, 4, 3, 2, 1, 0);
    fold_columns(columns)
}

/// Adds the products of the limbs whose indexes have the sum `INDEX`.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_column<const INDEX: usize>(columns: &mut Columns, left: &[__m256d; 5], right: &[__m256d; 5]) {
    for left_index in INDEX.saturating_sub(4)..INDEX.min(4) + 1 {
        add_product(columns, INDEX, left[left_index], right[INDEX - left_index]);
    }
}

#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn square_half(limbs: &[__m512i; 5], half: usize) -> [__m256i; 5] {
    let (limbs, mut columns) = (convert_limbs(limbs, half), [_mm256_setzero_si256(); 10]);
    for left in 0..5 {
        for right in 0..5 {
            if left < right {
                add_product(&mut columns, left + right, limbs[left], limbs[right]);
            }
        }
    }
    for column in &mut columns {
        *column = _mm256_add_epi64(*column, *column);
    }
    for index in 0..5 {
        add_product(&mut columns, 2 * index, limbs[index], limbs[index]);
    }
    fold_columns(columns)
}

/// Adds `left * right`, which is below `2^52`, to `sum`.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn add_small_product(sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
    _mm512_add_epi64(sum, _mm512_mullox_epi64(left, right))
}

/// `limb` is below `2^52`.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn convert_limb(limb: __m256i) -> __m256d {
    let base = _mm256_set1_pd(LOW_BASE);
    _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(limb), base), base)
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn convert_limbs(limbs: &[__m512i; 5], half: usize) -> [__m256d; 5] {
    let mut converted = [_mm256_setzero_pd(); 5];
    for index in 0..5 {
        converted[index] = convert_limb(limbs[index][half & 1]);
    }
    converted
}

/// Adds `left * right + 2^51` to the columns `index` and `index + 1`, at most `2^52` to each.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_product(columns: &mut Columns, index: usize, left: __m256d, right: __m256d) {
    let high = _mm256_fmadd_pd(left, right, _mm256_set1_pd(HIGH_BASE));
    let error = _mm256_fmadd_pd(left, right, _mm256_sub_pd(_mm256_set1_pd(HIGH_BASE), high));
    let low = _mm256_add_pd(error, _mm256_set1_pd(1.5 * LOW_BASE));
    for (index, value, base) in [(index, low, LOW_BASE), (index + 1, high, HIGH_BASE)] {
        let steps = _mm256_sub_epi64(_mm256_castpd_si256(value), _mm256_set1_epi64x(base.to_bits() as i64));
        columns[index] = _mm256_add_epi64(columns[index], steps);
    }
}

/// Folds columns 5 to 9 down with `2^260 mod p`. Each limb of the result is a sum of at most 13 halves, so below `2^56`.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn fold_columns(mut columns: Columns) -> [__m256i; 5] {
    let factor = _mm256_set1_pd((FOLD_FACTOR << 4) as f64);
    let mut upper = [_mm256_setzero_pd(); 5];
    for index in 5..9 {
        columns[index + 1] = _mm256_add_epi64(columns[index + 1], _mm256_srli_epi64::<52>(columns[index]));
        upper[index - 5] = convert_limb(_mm256_and_si256(columns[index], _mm256_set1_epi64x(LIMB_MASK)));
    }
    // Column 9 is below 2^45. Its product reaches column 5, which is folded once more.
    (upper[4], columns[5]) = (convert_limb(columns[9]), _mm256_setzero_si256());
    for index in (0..5).rev() {
        add_product(&mut columns, index, upper[index], factor);
    }
    let top = convert_limb(columns[5]);
    add_product(&mut columns, 0, top, factor);
    for index in 0..5 {
        columns[index] = _mm256_add_epi64(columns[index], _mm256_set1_epi64x(CORRECTION[index]));
    }
    [columns[0], columns[1], columns[2], columns[3], columns[4]]
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;
    use rand::prelude::*;

    use super::super::intrinsics::{_mm512_mask_reduce_or_epi64, _mm512_set1_epi64};
    use super::*;
    use crate::simd::field::MODULUS;
    use crate::simd::field::tests::{generate_limbs, join_limbs};

    #[target_feature(enable = "avx2,fma")]
    fn check_products(rng: &mut StdRng) {
        let mut inputs = [generate_limbs(rng), generate_limbs(rng)];
        // An odd multiple of 2^51 is a tie of the rounding.
        inputs[0][rng.random_range(0..4)] &= *[LIMB_MASK, 1 << 51].choose(rng).unwrap();
        let [left, right] = inputs.map(|limbs| limbs.map(|limb| _mm512_set1_epi64(limb)));
        for (product, factor) in [(multiply_limbs(&left, &right), inputs[1]), (square_limbs(&left), inputs[0])] {
            let lane_mask = 1 << rng.random_range(0..8);
            let limbs = product.map(|limb| _mm512_mask_reduce_or_epi64(lane_mask, limb));
            let expected: U256 = join_limbs(inputs[0]).mul_mod(join_limbs(factor), MODULUS);
            assert!(limbs.iter().all(|limb| (0..1 << 56).contains(limb)), "{inputs:?}");
            assert_eq!(join_limbs(limbs), expected, "{inputs:?}");
        }
    }

    #[test]
    #[allow(unsafe_code, reason = "calls a function that is compiled for optional CPU features")]
    fn products_match_integer_arithmetic_at_limb_bounds() {
        let mut rng = StdRng::seed_from_u64(1);
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            // SAFETY: the CPU has the features.
            (0..200_000).for_each(|_| unsafe { check_products(&mut rng) });
        }
    }
}
