//! The AVX-512 instructions that `src/simd` uses outside its products, each on two AVX2 vectors.

#![allow(non_camel_case_types, clippy::too_many_arguments, reason = "the signatures are those of `std::arch`")]

pub use std::arch::x86_64::_mm_cvtsi64_si128;
use std::arch::x86_64::*;

/// Lanes 0 to 3, and 4 to 7.
pub type __m512i = [__m256i; 2];
pub type __mmask8 = u8;

macro_rules! define_binary_operations {
    ($($name:ident => $operation:ident),*) => {$(
        #[inline]
        #[target_feature(enable = "avx2,fma")]
        pub fn $name(left: __m512i, right: __m512i) -> __m512i {
            [$operation(left[0], right[0]), $operation(left[1], right[1])]
        }
    )*};
}

define_binary_operations!(
    _mm512_add_epi64 => _mm256_add_epi64,
    _mm512_sub_epi64 => _mm256_sub_epi64,
    _mm512_mullox_epi64 => multiply_words,
    _mm512_and_si512 => _mm256_and_si256,
    _mm512_unpacklo_epi64 => _mm256_unpacklo_epi64,
    _mm512_unpackhi_epi64 => _mm256_unpackhi_epi64
);

/// Returns the low 64 bits of each product.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn multiply_words(left: __m256i, right: __m256i) -> __m256i {
    let (left_high, right_high) = (_mm256_srli_epi64::<32>(left), _mm256_srli_epi64::<32>(right));
    let middle = _mm256_add_epi64(_mm256_mul_epu32(left_high, right), _mm256_mul_epu32(left, right_high));
    _mm256_add_epi64(_mm256_mul_epu32(left, right), _mm256_slli_epi64::<32>(middle))
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn _mm512_setzero_si512() -> __m512i {
    [_mm256_setzero_si256(); 2]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn _mm512_set1_epi64(value: i64) -> __m512i {
    [_mm256_set1_epi64x(value); 2]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn _mm512_setr_epi64(e0: i64, e1: i64, e2: i64, e3: i64, e4: i64, e5: i64, e6: i64, e7: i64) -> __m512i {
    [_mm256_setr_epi64x(e0, e1, e2, e3), _mm256_setr_epi64x(e4, e5, e6, e7)]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn _mm512_cvtepu8_epi64(bytes: __m128i) -> __m512i {
    [_mm256_cvtepu8_epi64(bytes), _mm256_cvtepu8_epi64(_mm_srli_si128::<4>(bytes))]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn _mm512_srli_epi64<const BIT_COUNT: i32>(value: __m512i) -> __m512i {
    [_mm256_srli_epi64::<BIT_COUNT>(value[0]), _mm256_srli_epi64::<BIT_COUNT>(value[1])]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn _mm512_cmpeq_epi64_mask(left: __m512i, right: __m512i) -> __mmask8 {
    let compare_half =
        |half: usize| _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(left[half], right[half])));
    (compare_half(0) | compare_half(1) << 4) as u8
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn _mm512_mask_blend_epi64(mask: __mmask8, left: __m512i, right: __m512i) -> __m512i {
    let blend_half = |half: usize| {
        let signs =
            _mm256_sllv_epi64(_mm256_set1_epi64x(i64::from(mask >> (4 * half))), _mm256_setr_epi64x(63, 62, 61, 60));
        let (left, right) = (_mm256_castsi256_pd(left[half]), _mm256_castsi256_pd(right[half]));
        _mm256_castpd_si256(_mm256_blendv_pd(left, right, _mm256_castsi256_pd(signs)))
    };
    [blend_half(0), blend_half(1)]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn _mm512_mask_reduce_or_epi64(mask: __mmask8, value: __m512i) -> i64 {
    let [low, high] = _mm512_mask_blend_epi64(mask, _mm512_setzero_si512(), value);
    let lanes = _mm256_or_si256(low, high);
    let pair = _mm_or_si128(_mm256_castsi256_si128(lanes), _mm256_extracti128_si256::<1>(lanes));
    _mm_extract_epi64::<0>(pair) | _mm_extract_epi64::<1>(pair)
}

/// `SELECTOR` takes the even (`0x88`) or the odd (`0xdd`) pairs of lanes.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn _mm512_shuffle_i64x2<const SELECTOR: i32>(left: __m512i, right: __m512i) -> __m512i {
    const { assert!(SELECTOR == 0x88 || SELECTOR == 0xdd) };
    let select_pairs = |[low, high]: __m512i| match SELECTOR {
        0x88 => _mm256_permute2x128_si256::<0x20>(low, high),
        _ => _mm256_permute2x128_si256::<0x31>(low, high),
    };
    [select_pairs(left), select_pairs(right)]
}
