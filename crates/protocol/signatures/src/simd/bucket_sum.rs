//! Multi-scalar multiplication by Pippenger's method, with one window of the scalars in each lane.

use std::arch::x86_64::*;

use alloy_primitives::U256;

use super::field::{Element, LANE_COUNT, LaneMask, MODULUS, split_limbs};
use super::multiplication::BETA;
use super::projective::Projective;
use super::scalar::decompose_to_nearest;
use crate::kernel::{Term, WindowSums};

/// The 15 limbs of one lane's point.
type Bucket = [__m512i; 2];

impl Projective {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn from_buckets(buckets: [Bucket; LANE_COUNT]) -> Self {
        let low = transpose_lanes(buckets.map(|bucket| bucket[0]));
        let high = transpose_lanes(buckets.map(|bucket| bucket[1]));
        Self {
            x: Element([low[0], low[1], low[2], low[3], low[4]]),
            y: Element([low[5], low[6], low[7], high[0], high[1]]),
            z: Element([high[2], high[3], high[4], high[5], high[6]]),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn to_buckets(self) -> [Bucket; LANE_COUNT] {
        let (x, y, z) = (self.x.0, self.y.0, self.z.0);
        let low = transpose_lanes([x[0], x[1], x[2], x[3], x[4], y[0], y[1], y[2]]);
        let high = transpose_lanes([y[3], y[4], z[0], z[1], z[2], z[3], z[4], z[4]]);
        std::array::from_fn(|lane| [low[lane], high[lane]])
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn transpose_lanes(rows: [__m512i; 8]) -> [__m512i; 8] {
    let mut pairs = rows;
    for index in 0..4 {
        pairs[2 * index] = _mm512_unpacklo_epi64(rows[2 * index], rows[2 * index + 1]);
        pairs[2 * index + 1] = _mm512_unpackhi_epi64(rows[2 * index], rows[2 * index + 1]);
    }
    let mut quads = rows;
    for index in [0, 1, 4, 5] {
        quads[index] = _mm512_shuffle_i64x2::<0x88>(pairs[index], pairs[index + 2]);
        quads[index + 2] = _mm512_shuffle_i64x2::<0xdd>(pairs[index], pairs[index + 2]);
    }
    let mut columns = rows;
    for index in 0..4 {
        columns[index] = _mm512_shuffle_i64x2::<0x88>(quads[index], quads[index + 4]);
        columns[index + 4] = _mm512_shuffle_i64x2::<0xdd>(quads[index], quads[index + 4]);
    }
    columns
}

/// Returns the sum of `terms`, with the windows left for the caller to combine.
#[target_feature(enable = "avx512ifma")]
pub fn sum_windows(terms: &[Term]) -> WindowSums {
    let (window_bits, pass_count) = match terms.len() {
        0..128 => (4, 4),
        128..280 => (6, 3),
        _ => (8, 2),
    };
    let window_count = pass_count * LANE_COUNT;
    // Adding half of each window's range makes its digit signed.
    let offset = (1..window_count).fold(U256::ZERO, |offset, window| offset | U256::ONE << (window * window_bits - 1));
    let mut passes = Vec::from_iter((0..pass_count).map(|_| Vec::with_capacity(2 * terms.len())));
    let mut points = Vec::with_capacity(2 * terms.len());
    for &([x, y], scalar) in terms {
        for (half_index, half) in decompose_to_nearest(scalar).into_iter().enumerate() {
            if half.is_zero() {
                continue;
            }
            let x = if half_index == 0 { x } else { x.mul_mod(BETA, MODULUS) };
            let mut remainder = half.wrapping_add(offset);
            for (pass_index, pass) in passes.iter_mut().enumerate() {
                let bits = remainder.as_limbs()[0];
                let mut digits: [i16; LANE_COUNT] = std::array::from_fn(|lane| {
                    (bits >> (lane * window_bits) & ((1 << window_bits) - 1)) as i16 - (1 << (window_bits - 1))
                });
                // The last window takes all remaining bits, with their sign.
                if pass_index + 1 == pass_count {
                    digits[LANE_COUNT - 1] = (remainder >> ((LANE_COUNT - 1) * window_bits)).as_limbs()[0] as i16;
                }
                if digits != [0; LANE_COUNT] {
                    pass.push((points.len(), digits));
                }
                remainder >>= LANE_COUNT * window_bits;
            }
            points.push([split_limbs(x), split_limbs(y), split_limbs(MODULUS - y)]);
        }
    }

    let mut window_sums = Vec::with_capacity(window_count);
    for pass in passes {
        let max_digit = pass.iter().flat_map(|(_, digits)| digits).map(|digit| digit.unsigned_abs()).max().unwrap_or(0);
        // Row 0 receives the terms whose digit is zero, and is never read.
        let mut rows = vec![Projective::create_identity().to_buckets(); usize::from(max_digit) + 1];
        for (point_index, digits) in pass {
            let [x, y, negated_y] = points[point_index].map(|limbs| Element(limbs.map(|limb| _mm512_set1_epi64(limb))));
            let negative_lanes = (0..LANE_COUNT).fold(0, |mask, lane| mask | LaneMask::from(digits[lane] < 0) << lane);
            let row_indexes = digits.map(|digit| usize::from(digit.unsigned_abs()));
            let sum = Projective::from_buckets(std::array::from_fn(|lane| rows[row_indexes[lane]][lane]));
            let buckets = sum.add_affine(&x, &y.blend(negative_lanes, &negated_y)).to_buckets();
            for lane in 0..LANE_COUNT {
                rows[row_indexes[lane]][lane] = buckets[lane];
            }
        }
        let (mut running_sum, mut total) = (Projective::create_identity(), Projective::create_identity());
        for row in rows[1..].iter().rev() {
            running_sum = running_sum.add_projective(&Projective::from_buckets(*row));
            total = total.add_projective(&running_sum);
        }
        window_sums
            .extend((0..LANE_COUNT).map(|lane| [total.x, total.y, total.z].map(|value| value.extract_lane(lane))));
    }
    WindowSums { window_bits, sums: window_sums }
}
