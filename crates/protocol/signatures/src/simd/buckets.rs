//! Adds the points of many buckets in affine coordinates, where hundreds of additions share one inversion.
//!
//! The formula is wrong for two points with the same `x`. The check's points are random, so they never have one.

#![allow(clippy::needless_range_loop, reason = "`array::map` does not inline a closure with CPU features")]

use std::arch::x86_64::*;

use alloy_primitives::U256;
use ark_secp256k1::Fq;

use super::field::{Element, LANE_COUNT, LaneMask, split_limbs};
use super::point::Affine;
use crate::residues::{convert_to_element, convert_to_integer, invert_all};

/// Additions that share one inversion. Their intermediate values fit the second-level cache.
const MAX_ADDITION_COUNT: usize = 1024;

/// The ten limbs of one point.
type PackedPoint = [__m512i; 2];

/// Twice the index of a point in a [`PointStore`], plus 1 for its negation.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct PointId(u32);

impl PointId {
    /// The content of an empty bucket. Its index is valid, and names no input or sum.
    pub const EMPTY: Self = Self(0);

    pub fn new(index: usize) -> Self {
        Self((index as u32) << 1)
    }

    pub fn negate_if(self, condition: bool) -> Self {
        Self(self.0 ^ u32::from(condition))
    }

    fn index(self) -> usize {
        (self.0 >> 1) as usize
    }

    fn is_negated(self) -> bool {
        self.0 & 1 == 1
    }
}

/// A point to add to the bucket with this index.
pub type Summand = (u32, PointId);

#[derive(Clone, Copy, Default)]
struct Addition {
    bucket_index: u32,
    operands: [PointId; 2],
}

/// Eight additions that wait for the inverse of `delta_x`.
struct PendingSums {
    left: Affine,
    delta_x: Element,
    /// The difference in `y`, times the `delta_x` of all earlier vectors.
    numerator: Element,
}

/// The inputs, followed by sums of them.
pub struct PointStore {
    points: Vec<PackedPoint>,
    /// Points below this index can be in several buckets, and so are never overwritten.
    shared_count: usize,
    free_indexes: Vec<usize>,
    pending: Vec<PendingSums>,
}

impl PointStore {
    #[target_feature(enable = "avx512ifma")]
    pub fn with_capacity(point_count: usize) -> Self {
        let mut points = Vec::with_capacity(point_count + 1);
        points.push([_mm512_setzero_si512(); 2]);
        Self { points, shared_count: 0, free_indexes: Vec::new(), pending: Vec::new() }
    }

    /// Appends eight points, and returns the index of the first.
    #[target_feature(enable = "avx512ifma")]
    pub fn push_points(&mut self, points: &Affine) -> usize {
        self.points.extend(pack_points(points));
        self.points.len() - LANE_COUNT
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn load_points(&self, ids: [PointId; LANE_COUNT]) -> Affine {
        let mut negated_lanes = 0;
        for lane in 0..LANE_COUNT {
            negated_lanes |= LaneMask::from(ids[lane].is_negated()) << lane;
        }
        self.load_unsigned(ids).negate_lanes(negated_lanes)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn load_unsigned(&self, ids: [PointId; LANE_COUNT]) -> Affine {
        let (mut low, mut high) = ([_mm512_setzero_si512(); LANE_COUNT], [_mm512_setzero_si512(); LANE_COUNT]);
        for lane in 0..LANE_COUNT {
            [low[lane], high[lane]] = self.points[ids[lane].index()];
        }
        let (low, high) = (transpose_lanes(low), transpose_lanes(high));
        Affine {
            x: Element([low[0], low[1], low[2], low[3], low[4]]),
            y: Element([low[5], low[6], low[7], high[0], high[1]]),
        }
    }

    /// Adds `summands` to `buckets`, until fewer than `min_addition_count` additions would share an inversion. Returns the
    /// summands that are left then.
    #[target_feature(enable = "avx512ifma")]
    pub fn fill_buckets(
        &mut self,
        buckets: &mut [PointId],
        mut summands: Vec<Summand>,
        min_addition_count: usize,
    ) -> Vec<Summand> {
        self.shared_count = self.points.len();
        let mut additions = vec![Addition::default(); MAX_ADDITION_COUNT.min(summands.len() + 1)];
        loop {
            let mut addition_count = 0;
            while addition_count < additions.len()
                && let Some((bucket_index, point)) = summands.pop()
            {
                // Without a branch, because half of the buckets are empty at random.
                let bucket = &mut buckets[bucket_index as usize];
                let is_occupied = *bucket != PointId::EMPTY;
                additions[addition_count] = Addition { bucket_index, operands: [*bucket, point] };
                addition_count += usize::from(is_occupied);
                *bucket = std::hint::select_unpredictable(is_occupied, PointId::EMPTY, point);
            }
            let additions = &additions[..addition_count];
            if addition_count < min_addition_count {
                let list_operands = |addition: &Addition| addition.operands.map(|id| (addition.bucket_index, id));
                summands.extend(additions.iter().flat_map(list_operands));
                return summands;
            }
            self.run_additions(additions, &mut summands);
        }
    }

    /// Appends the result of each of `additions` to `sums`, by Montgomery's simultaneous inversion.
    #[target_feature(enable = "avx512ifma")]
    fn run_additions(&mut self, additions: &[Addition], sums: &mut Vec<Summand>) {
        self.pending.clear();
        self.pending.reserve(additions.len().div_ceil(LANE_COUNT));
        let mut product = Element::splat(U256::ONE);
        for group in additions.chunks(LANE_COUNT) {
            let (mut left_ids, mut right_ids) = ([PointId::EMPTY; LANE_COUNT], [PointId::EMPTY; LANE_COUNT]);
            for lane in 0..LANE_COUNT {
                // The sign of the left operand moves to the sum.
                let [left, right] = group[lane.min(group.len() - 1)].operands;
                (left_ids[lane], right_ids[lane]) = (left, right.negate_if(left.is_negated()));
            }
            let left = self.load_unsigned(left_ids);
            let (delta_x, delta_y) = left.compute_deltas(&self.load_points(right_ids));
            self.pending.push(PendingSums { left, delta_x, numerator: delta_y.multiply(&product).reduce() });
            product = product.multiply(&delta_x).reduce();
        }
        // All operands are loaded, so their slots can take the sums.
        let mut free_count = self.free_indexes.len();
        self.free_indexes.resize(free_count + 2 * additions.len(), 0);
        for addition in additions {
            for operand in addition.operands {
                self.free_indexes[free_count] = operand.index();
                free_count += usize::from(operand.index() >= self.shared_count);
            }
        }
        self.free_indexes.truncate(free_count);
        let missing_count = additions.len().saturating_sub(self.free_indexes.len());
        self.free_indexes.extend(self.points.len()..self.points.len() + missing_count);
        self.points.resize(self.points.len() + missing_count, [_mm512_setzero_si512(); 2]);

        let mut inverse = invert_lanes(&product);
        for (group, pending) in additions.chunks(LANE_COUNT).zip(&self.pending).rev() {
            let slope = pending.numerator.multiply(&inverse).reduce();
            inverse = inverse.multiply(&pending.delta_x).reduce();
            let points = pack_points(&pending.left.add_along_slope(&pending.delta_x, &slope));
            for (addition, point) in group.iter().zip(&points) {
                let index = self.free_indexes.pop().expect("each addition has a free index");
                self.points[index] = *point;
                sums.push((addition.bucket_index, PointId::new(index).negate_if(addition.operands[0].is_negated())));
            }
        }
    }
}

#[target_feature(enable = "avx512ifma")]
fn invert_lanes(element: &Element) -> Element {
    let mut values = [Fq::default(); LANE_COUNT];
    for lane in 0..LANE_COUNT {
        values[lane] = convert_to_element(element.extract_lane(lane));
    }
    invert_all(&mut values);
    Element::from_lanes(values.map(|value| split_limbs(convert_to_integer(value))))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn pack_points(&Affine { x: Element(x), y: Element(y) }: &Affine) -> [PackedPoint; LANE_COUNT] {
    let low = transpose_lanes([x[0], x[1], x[2], x[3], x[4], y[0], y[1], y[2]]);
    let high = transpose_lanes([y[3], y[4], y[3], y[4], y[3], y[4], y[3], y[4]]);
    let mut points = [[_mm512_setzero_si512(); 2]; LANE_COUNT];
    for lane in 0..LANE_COUNT {
        points[lane] = [low[lane], high[lane]];
    }
    points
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
