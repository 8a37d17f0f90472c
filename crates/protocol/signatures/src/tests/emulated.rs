//! The source of `src/simd` on instructions that are emulated in software, and in which a test can plant a bug.

#![allow(
    clippy::needless_range_loop,
    clippy::redundant_closure,
    reason = "the copy has lost the attributes of its source"
)]

use std::cell::Cell;

use crate::kernel::{Kernel, Term, WindowSums};
use crate::{Request, SignerHint};

/// A mistake in the limb arithmetic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArithmeticBug {
    /// A carry out of a limb keeps only its low three bits.
    LostLargeCarry,
    /// The high half of a product is 1 too low if its low 16 bits are all set.
    RareWrongProduct,
    /// Every result of a subtraction is zero.
    ZeroDifference,
    /// A selection by mask takes lane 7 from the wrong operand.
    WrongLane,
}

thread_local! {
    /// It affects the current thread.
    pub static PLANTED_BUG: Cell<Option<ArithmeticBug>> = const { Cell::new(None) };
}

pub struct EmulatedKernel;

impl Kernel for EmulatedKernel {
    fn recover_hints(&self, requests: &[Request]) -> Vec<Option<SignerHint>> {
        simd::recover_hints(requests)
    }

    fn sum_windows(&self, terms: &[Term]) -> WindowSums {
        simd::sum_windows(terms)
    }
}

mod simd {
    use super::intrinsics;

    include!(concat!(env!("OUT_DIR"), "/mod.rs"));
}

#[allow(non_camel_case_types, clippy::too_many_arguments, reason = "the signatures are those of `std::arch`")]
mod intrinsics {
    use std::array::from_fn;

    use super::{ArithmeticBug, PLANTED_BUG};

    pub type __m512i = [u64; 8];
    pub type __mmask8 = u8;

    const LOW_BITS: u64 = (1 << 52) - 1;

    fn has_bug(bug: ArithmeticBug) -> bool {
        PLANTED_BUG.get() == Some(bug)
    }

    fn multiply_low_bits(left: u64, right: u64) -> u128 {
        u128::from(left & LOW_BITS) * u128::from(right & LOW_BITS)
    }

    pub fn _mm512_setzero_si512() -> __m512i {
        [0; 8]
    }

    pub fn _mm512_set1_epi64(value: i64) -> __m512i {
        [value as u64; 8]
    }

    pub fn _mm512_setr_epi64(e0: i64, e1: i64, e2: i64, e3: i64, e4: i64, e5: i64, e6: i64, e7: i64) -> __m512i {
        [e0, e1, e2, e3, e4, e5, e6, e7].map(i64::cast_unsigned)
    }

    pub fn _mm_cvtsi64_si128(value: i64) -> [u8; 8] {
        value.to_le_bytes()
    }

    pub fn _mm512_cvtepu8_epi64(bytes: [u8; 8]) -> __m512i {
        bytes.map(u64::from)
    }

    pub fn _mm512_add_epi64(left: __m512i, right: __m512i) -> __m512i {
        from_fn(|lane| left[lane].wrapping_add(right[lane]))
    }

    pub fn _mm512_sub_epi64(left: __m512i, right: __m512i) -> __m512i {
        if has_bug(ArithmeticBug::ZeroDifference) {
            [0; 8]
        } else {
            from_fn(|lane| left[lane].wrapping_sub(right[lane]))
        }
    }

    pub fn _mm512_mullox_epi64(left: __m512i, right: __m512i) -> __m512i {
        from_fn(|lane| left[lane].wrapping_mul(right[lane]))
    }

    pub fn _mm512_and_si512(left: __m512i, right: __m512i) -> __m512i {
        from_fn(|lane| left[lane] & right[lane])
    }

    pub fn _mm512_srli_epi64<const BIT_COUNT: u32>(value: __m512i) -> __m512i {
        let limit = if has_bug(ArithmeticBug::LostLargeCarry) { 8 } else { u64::MAX };
        value.map(|limb| (limb >> BIT_COUNT) % limit)
    }

    pub fn _mm512_madd52lo_epu64(sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
        _mm512_add_epi64(sum, from_fn(|lane| multiply_low_bits(left[lane], right[lane]) as u64 & LOW_BITS))
    }

    pub fn _mm512_madd52hi_epu64(sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
        let is_faulty = has_bug(ArithmeticBug::RareWrongProduct);
        let halves = from_fn(|lane| (multiply_low_bits(left[lane], right[lane]) >> 52) as u64);
        _mm512_add_epi64(sum, halves.map(|half| half - u64::from(is_faulty && half as u16 == u16::MAX)))
    }

    pub fn _mm512_cmpeq_epi64_mask(left: __m512i, right: __m512i) -> __mmask8 {
        (0..8).map(|lane| u8::from(left[lane] == right[lane]) << lane).sum()
    }

    pub fn _mm512_mask_blend_epi64(mask: __mmask8, left: __m512i, right: __m512i) -> __m512i {
        let mask = mask ^ u8::from(has_bug(ArithmeticBug::WrongLane)) << 7;
        from_fn(|lane| if mask >> lane & 1 == 1 { right[lane] } else { left[lane] })
    }

    pub fn _mm512_mask_reduce_or_epi64(mask: __mmask8, value: __m512i) -> i64 {
        (0..8).filter(|lane| mask >> lane & 1 == 1).fold(0, |result, lane| result | value[lane] as i64)
    }

    pub fn _mm512_unpacklo_epi64(left: __m512i, right: __m512i) -> __m512i {
        from_fn(|lane| [left, right][lane % 2][lane & !1])
    }

    pub fn _mm512_unpackhi_epi64(left: __m512i, right: __m512i) -> __m512i {
        from_fn(|lane| [left, right][lane % 2][lane | 1])
    }

    pub fn _mm512_shuffle_i64x2<const SELECTOR: usize>(left: __m512i, right: __m512i) -> __m512i {
        from_fn(|lane| [left, right][lane / 4][(SELECTOR >> (lane & !1) & 3) * 2 + lane % 2])
    }
}
