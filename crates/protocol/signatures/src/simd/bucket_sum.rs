//! Multi-scalar multiplication by Pippenger's method, in three steps.
//!
//! 1. Each scalar is split into two halves of 16 signed bytes. The points with the same byte in a position are added.
//! 2. Each such sum goes to the buckets of its byte's two signed nibbles.
//! 3. Running sums weigh the eight buckets of each nibble's position, with one position in each lane.

#![allow(clippy::needless_range_loop, reason = "`array::map` does not inline a closure with CPU features")]

use alloy_primitives::U256;

use super::buckets::{PointId, PointStore, Summand};
use super::field::{Element, LANE_COUNT, LaneMask, split_limbs};
use super::multiplication::BETA;
use super::point::Affine;
use super::projective::Projective;
use super::scalar::decompose_to_nearest;
use crate::kernel::{Term, WindowSums};

const BYTE_COUNT: usize = 16;
const NIBBLE_BITS: usize = 4;
const NIBBLES_PER_LANE: usize = 2 * BYTE_COUNT / LANE_COUNT;
/// The largest magnitudes of a digit. Only the top digit, which takes all remaining bits, exceeds half of them.
const MAX_BYTE: usize = 256;
const MAX_NIBBLE: usize = 16;
/// Step 1 ends when fewer additions would share an inversion. Each one that it omits becomes two in step 2.
const MIN_BYTE_ADDITION_COUNT: usize = 96;

/// Returns the sum of `terms`, with the windows left for the caller to combine. No two points may have the same `x`.
#[target_feature(enable = "avx512ifma")]
pub fn sum_windows(terms: &[Term]) -> WindowSums {
    let mut store = PointStore::with_capacity(4 * terms.len() + (BYTE_COUNT * terms.len()).min(4096));
    let mut halves = Vec::with_capacity(2 * terms.len());
    for group in terms.chunks(LANE_COUNT) {
        let (mut x, mut y) = ([[0; 5]; LANE_COUNT], [[0; 5]; LANE_COUNT]);
        let mut scalars = [[U256::ZERO; 2]; LANE_COUNT];
        for (lane, &(point, scalar)) in group.iter().enumerate() {
            (x[lane], y[lane]) = (split_limbs(point[0]), split_limbs(point[1]));
            scalars[lane] = decompose_to_nearest(scalar);
        }
        let mut points = Affine { x: Element::from_lanes(x), y: Element::from_lanes(y) };
        for half_index in (0..2).filter(|&index| scalars.iter().any(|halves| !halves[index].is_zero())) {
            if half_index == 1 {
                points.x = points.x.multiply(&Element::splat(BETA)).reduce();
            }
            let ids = (store.push_points(&points)..).map(PointId::new);
            halves.extend(ids.zip(scalars.map(|halves| recode_bytes(halves[half_index]))));
        }
    }

    let mut byte_buckets = [PointId::EMPTY; BYTE_COUNT * MAX_BYTE];
    let remainder = store.fill_buckets(&mut byte_buckets, list_byte_summands(&halves), MIN_BYTE_ADDITION_COUNT);
    let byte_sums = list_byte_sums(&byte_buckets, remainder);
    let mut nibble_buckets = [[PointId::EMPTY; MAX_NIBBLE]; 2 * BYTE_COUNT];
    store.fill_buckets(nibble_buckets.as_flattened_mut(), list_nibble_summands(byte_sums), 1);

    let total = weigh_buckets(&store, &nibble_buckets);
    let mut sums = Vec::with_capacity(LANE_COUNT);
    for lane in 0..LANE_COUNT {
        sums.push([total.x.extract_lane(lane), total.y.extract_lane(lane), total.z.extract_lane(lane)]);
    }
    WindowSums { window_bits: NIBBLES_PER_LANE * NIBBLE_BITS, sums }
}

/// Returns the signed digits of `half`, least significant first.
fn recode_bytes(half: U256) -> [i16; BYTE_COUNT] {
    // Adding half of each digit's range makes it signed.
    let bytes = half.wrapping_add(U256::from(u128::from_le_bytes([0x80; BYTE_COUNT]) >> 8)).to_le_bytes::<32>();
    let mut digits = std::array::from_fn(|index| i16::from(bytes[index]) - 0x80);
    digits[BYTE_COUNT - 1] = i16::from_le_bytes([bytes[BYTE_COUNT - 1], bytes[BYTE_COUNT]]);
    digits
}

/// Lists one position after the other, so that few buckets are in use at a time.
fn list_byte_summands(halves: &[(PointId, [i16; BYTE_COUNT])]) -> Vec<Summand> {
    let mut summands = Vec::with_capacity(BYTE_COUNT * halves.len());
    for position in 0..BYTE_COUNT {
        for (point, digits) in halves {
            push_summand(&mut summands, position * MAX_BYTE, digits[position], *point);
        }
    }
    summands
}

/// Appends the contents of `buckets` to `sums`.
fn list_byte_sums(buckets: &[PointId], mut sums: Vec<Summand>) -> Vec<Summand> {
    let mut sum_count = sums.len();
    sums.resize(sum_count + buckets.len(), Summand::default());
    for (bucket_index, &point) in buckets.iter().enumerate() {
        sums[sum_count] = (bucket_index as u32, point);
        sum_count += usize::from(point != PointId::EMPTY);
    }
    sums.truncate(sum_count);
    sums
}

fn list_nibble_summands(byte_sums: Vec<Summand>) -> Vec<Summand> {
    let mut summands = Vec::with_capacity(2 * byte_sums.len());
    for (bucket_index, point) in byte_sums {
        let (position, digit) = (bucket_index as usize / MAX_BYTE, (bucket_index as usize % MAX_BYTE + 1) as i16);
        let high = (digit + 7) >> NIBBLE_BITS;
        push_summand(&mut summands, 2 * position * MAX_NIBBLE, digit - (high << NIBBLE_BITS), point);
        push_summand(&mut summands, (2 * position + 1) * MAX_NIBBLE, high, point);
    }
    summands
}

/// Adds `digit * point` to the position whose bucket for the digit 1 has `first_index`.
#[inline]
fn push_summand(summands: &mut Vec<Summand>, first_index: usize, digit: i16, point: PointId) {
    if digit != 0 {
        summands.push((first_index as u32 + u32::from(digit.unsigned_abs()) - 1, point.negate_if(digit < 0)));
    }
}

/// Returns in each lane the sum of [`NIBBLES_PER_LANE`] consecutive positions, with each bucket times its digit.
#[target_feature(enable = "avx512ifma")]
fn weigh_buckets(store: &PointStore, buckets: &[[PointId; MAX_NIBBLE]; 2 * BYTE_COUNT]) -> Projective {
    let mut total = Projective::create_identity();
    for offset in (0..NIBBLES_PER_LANE).rev() {
        let (mut running_sum, mut is_started) = (Projective::create_identity(), false);
        for row in (0..MAX_NIBBLE).rev() {
            let ids: [_; LANE_COUNT] = std::array::from_fn(|lane| buckets[lane * NIBBLES_PER_LANE + offset][row]);
            let lanes =
                (0..LANE_COUNT).fold(0, |mask, lane| mask | LaneMask::from(ids[lane] != PointId::EMPTY) << lane);
            if lanes != 0 {
                let Affine { x, y } = store.load_points(ids);
                (running_sum, is_started) = (running_sum.blend(lanes, &running_sum.add_affine(&x, &y)), true);
            }
            if is_started {
                total = total.add_projective(&running_sum);
            }
        }
        for _ in 0..if offset > 0 { NIBBLE_BITS } else { 0 } {
            total = total.add_projective(&total);
        }
    }
    total
}
