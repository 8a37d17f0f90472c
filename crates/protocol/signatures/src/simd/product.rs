//! Products of limbs, which are the only use of the IFMA instructions.

#![allow(clippy::needless_range_loop, reason = "the limb indexes are part of the formulas")]

use std::arch::x86_64::*;

use super::field::FOLD_FACTOR;

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn multiply_limbs(limbs: &[__m512i; 5], other: &[__m512i; 5]) -> [__m512i; 5] {
    let mut columns = [_mm512_setzero_si512(); 10];
    for left in (0..5).rev() {
        for right in (0..5).rev() {
            add_product(&mut columns, left + right, limbs[left], other[right]);
        }
    }
    fold_columns(columns)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn square_limbs(limbs: &[__m512i; 5]) -> [__m512i; 5] {
    let mut columns = [_mm512_setzero_si512(); 10];
    for left in 0..5 {
        for right in 0..5 {
            if left < right {
                add_product(&mut columns, left + right, limbs[left], limbs[right]);
            }
        }
    }
    for column in &mut columns {
        *column = _mm512_add_epi64(*column, *column);
    }
    for index in 0..5 {
        add_product(&mut columns, 2 * index, limbs[index], limbs[index]);
    }
    fold_columns(columns)
}

/// Adds `left * right`, which is below `2^52`, to `sum`.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn add_small_product(sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
    _mm512_madd52lo_epu64(sum, left, right)
}

/// Adds the product of the low 52 bits of `left` and of `right` to the columns `index` and `index + 1`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn add_product(columns: &mut [__m512i; 10], index: usize, left: __m512i, right: __m512i) {
    columns[index] = _mm512_madd52lo_epu64(columns[index], left, right);
    columns[index + 1] = _mm512_madd52hi_epu64(columns[index + 1], left, right);
}

/// Folds columns 5 to 9 down with `2^260 mod p`. Each column is below `2^56`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn fold_columns(mut columns: [__m512i; 10]) -> [__m512i; 5] {
    let factor = _mm512_set1_epi64(FOLD_FACTOR << 4);
    // Column 9 is below 2^45. It is folded first, because it adds to column 5.
    let top = columns[9];
    add_product(&mut columns, 4, top, factor);
    for index in (0..4).rev() {
        let column = columns[index + 5];
        add_product(&mut columns, index, column, factor);
        columns[index + 1] = _mm512_madd52lo_epu64(columns[index + 1], _mm512_srli_epi64::<52>(column), factor);
    }
    [columns[0], columns[1], columns[2], columns[3], columns[4]]
}
