//! Eight elements of the field modulo `p = 2^256 - 2^32 - 977`, as five vectors of 52-bit limbs.
//!
//! The IFMA instructions read only the low 52 bits of a factor. Two types enforce that bound: only an [`Element`] can
//! be multiplied, and only [`Sum::reduce`] makes one from the result of arithmetic.

#![allow(clippy::needless_range_loop, reason = "the limb indexes are part of the formulas")]

use std::arch::x86_64::*;

use alloy_primitives::{U256, uint};

use super::product::{add_small_product, multiply_limbs, square_limbs};

/// Elements in one vector.
pub const LANE_COUNT: usize = 8;
pub const MODULUS: U256 = uint!(0xfffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f_U256);
const MODULUS_LIMBS: Limbs = split_limbs(MODULUS);
pub const LIMB_MASK: i64 = (1 << 52) - 1;
/// `2^256 mod p`.
pub const FOLD_FACTOR: i64 = 0x1000003d1;

/// One bit for each lane.
pub type LaneMask = __mmask8;
/// One element, least significant limb first.
pub type Limbs = [i64; 5];

/// Splits `value` into 52-bit limbs.
pub const fn split_limbs(value: U256) -> Limbs {
    let words = value.into_limbs();
    [
        words[0] as i64 & LIMB_MASK,
        (words[0] >> 52 | words[1] << 12) as i64 & LIMB_MASK,
        (words[1] >> 40 | words[2] << 24) as i64 & LIMB_MASK,
        (words[2] >> 28 | words[3] << 36) as i64 & LIMB_MASK,
        (words[3] >> 16) as i64,
    ]
}

/// Limbs 0 to 3 are below `2^52` and limb 4 is at most `2^48 + 2^11`, so the value is below `2p`.
#[derive(Clone, Copy)]
pub struct Element(pub(super) [__m512i; 5]);

/// An element with pending carries. Limbs must stay below `2^63`: a product's are below `2^56`, and each addition or
/// subtraction adds less than `2^53`. The test module `limb_bounds` proves this for every point formula.
#[derive(Clone, Copy)]
pub struct Sum(pub(super) [__m512i; 5]);

impl Element {
    /// Transposes the output of [`split_limbs`] for each lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_lanes(lanes: [Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 5];
        for index in 0..5 {
            let get = |lane: usize| lanes[lane][index];
            limbs[index] = _mm512_setr_epi64(get(0), get(1), get(2), get(3), get(4), get(5), get(6), get(7));
        }
        Self(limbs)
    }

    /// Returns `value` in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat(value: U256) -> Self {
        Self::from_lanes([split_limbs(value); LANE_COUNT])
    }

    /// Returns the value of `lane`, below `p`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn extract_lane(&self, lane: usize) -> U256 {
        let get_limb = |index: usize| _mm512_mask_reduce_or_epi64(1 << lane, self.0[index]) as u64;
        let value = (0..5).rev().fold(U256::ZERO, |value, index| value << 52 | U256::from(get_limb(index)));
        if get_limb(4) >> 48 != 0 || value >= MODULUS { value.wrapping_sub(MODULUS) } else { value }
    }

    /// Returns the lanes that are 0 modulo `p`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn find_zeros(&self) -> LaneMask {
        let (mut is_zero, mut is_modulus) = (LaneMask::MAX, LaneMask::MAX);
        for index in 0..5 {
            is_zero &= _mm512_cmpeq_epi64_mask(self.0[index], _mm512_setzero_si512());
            is_modulus &= _mm512_cmpeq_epi64_mask(self.0[index], _mm512_set1_epi64(MODULUS_LIMBS[index]));
        }
        is_zero | is_modulus
    }

    /// Replaces the lanes in `mask` by those of `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(mut self, mask: LaneMask, other: &Self) -> Self {
        for index in 0..5 {
            self.0[index] = _mm512_mask_blend_epi64(mask, self.0[index], other.0[index]);
        }
        self
    }

    #[inline]
    pub fn to_sum(self) -> Sum {
        Sum(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate(&self) -> Self {
        Sum([_mm512_setzero_si512(); 5]).subtract(self).reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Sum {
        Sum(multiply_limbs(&self.0, &other.0))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Sum {
        Sum(square_limbs(&self.0))
    }
}

impl Sum {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(mut self, other: &Element) -> Self {
        for index in 0..5 {
            self.0[index] = _mm512_add_epi64(self.0[index], other.0[index]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_sum(self, other: &Sum) -> Self {
        self.add(&Element(other.0))
    }

    /// Adds `2p - other`. No limb of `other` exceeds twice the limb of `p`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(mut self, other: &Element) -> Self {
        for index in 0..5 {
            let negated = _mm512_sub_epi64(_mm512_set1_epi64(2 * MODULUS_LIMBS[index]), other.0[index]);
            self.0[index] = _mm512_add_epi64(self.0[index], negated);
        }
        self
    }

    /// Multiplies by the small `FACTOR`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn scale<const FACTOR: i64>(mut self) -> Self {
        for limb in &mut self.0 {
            *limb = _mm512_mullox_epi64(*limb, _mm512_set1_epi64(FACTOR));
        }
        self
    }

    /// Folds the bits from 256 upwards into limb 0, then propagates the carries.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(self) -> Element {
        let mut limbs = self.0;
        limbs[0] = add_small_product(limbs[0], _mm512_srli_epi64::<48>(limbs[4]), _mm512_set1_epi64(FOLD_FACTOR));
        limbs[4] = _mm512_and_si512(limbs[4], _mm512_set1_epi64(LIMB_MASK >> 4));
        for index in 0..4 {
            limbs[index + 1] = _mm512_add_epi64(limbs[index + 1], _mm512_srli_epi64::<52>(limbs[index]));
            limbs[index] = _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK));
        }
        Element(limbs)
    }
}

/// Raises each of `values` to `(p + 1) / 4`, which is a square root if one exists.
#[target_feature(enable = "avx512ifma")]
pub fn compute_square_roots(values: &[Element]) -> Vec<Element> {
    // `ones_n` is the power whose exponent is `n` set bits. The vectors advance together, so their latencies overlap.
    let shift_exponent = |powers: &[Element], bit_count: usize| {
        let mut powers = powers.to_vec();
        for _ in 0..bit_count {
            for power in &mut powers {
                *power = power.square().reduce();
            }
        }
        powers
    };
    let append_bits = |high: &[Element], bit_count: usize, low: &[Element]| -> Vec<Element> {
        shift_exponent(high, bit_count).iter().zip(low).map(|(high, low)| high.multiply(low).reduce()).collect()
    };
    let ones_2 = append_bits(values, 1, values);
    let ones_3 = append_bits(&ones_2, 1, values);
    let ones_9 = append_bits(&append_bits(&ones_3, 3, &ones_3), 3, &ones_3);
    let ones_11 = append_bits(&ones_9, 2, &ones_2);
    let ones_22 = append_bits(&ones_11, 11, &ones_11);
    let ones_44 = append_bits(&ones_22, 22, &ones_22);
    let ones_88 = append_bits(&ones_44, 44, &ones_44);
    let ones_220 = append_bits(&append_bits(&ones_88, 88, &ones_88), 44, &ones_44);
    let ones_223 = append_bits(&ones_220, 3, &ones_3);
    shift_exponent(&append_bits(&append_bits(&ones_223, 23, &ones_22), 6, &ones_2), 2)
}

#[cfg(test)]
pub mod tests {
    use rand::prelude::*;

    use super::*;

    /// Favours the bounds of [`Element`], where a lost carry would show.
    pub fn generate_limbs(rng: &mut StdRng) -> Limbs {
        std::array::from_fn(|index| {
            let maximum = if index == 4 { (1 << 48) + (1 << 11) } else { LIMB_MASK };
            *[0, 1, maximum, MODULUS_LIMBS[index], rng.random_range(0..=maximum)].choose(rng).unwrap()
        })
    }

    pub fn join_limbs(limbs: Limbs) -> U256 {
        let shift_limb = |value: U256| value.mul_mod(U256::ONE << 52, MODULUS);
        limbs.iter().rev().fold(U256::ZERO, |value, limb| shift_limb(value).add_mod(U256::from(*limb), MODULUS))
    }

    #[target_feature(enable = "avx512ifma")]
    fn check_operations(rng: &mut StdRng) {
        let inputs: [[Limbs; LANE_COUNT]; 2] = std::array::from_fn(|_| std::array::from_fn(|_| generate_limbs(rng)));
        let (left, right) = (Element::from_lanes(inputs[0]), Element::from_lanes(inputs[1]));
        let results = [
            left,
            left.multiply(&right).scale::<16>().reduce(),
            left.square().add(&right).reduce(),
            left.to_sum().subtract(&right).reduce(),
        ];
        for lane in 0..LANE_COUNT {
            let (left, right) = (join_limbs(inputs[0][lane]), join_limbs(inputs[1][lane]));
            let expected_values = [
                left,
                left.mul_mod(right, MODULUS).mul_mod(U256::from(16), MODULUS),
                left.mul_mod(left, MODULUS).add_mod(right, MODULUS),
                left.add_mod(MODULUS - right, MODULUS),
            ];
            for (result, expected) in results.iter().zip(expected_values) {
                assert_eq!(result.extract_lane(lane), expected);
                assert_eq!(result.find_zeros() >> lane & 1 == 1, expected.is_zero());
            }
        }
    }

    #[test]
    #[allow(unsafe_code, reason = "calls a function that is compiled for optional CPU features")]
    fn matches_integer_arithmetic_at_limb_bounds() {
        let mut rng = StdRng::seed_from_u64(1);
        if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma") {
            // SAFETY: the CPU has the features.
            (0..50_000).for_each(|_| unsafe { check_operations(&mut rng) });
        }
    }
}
