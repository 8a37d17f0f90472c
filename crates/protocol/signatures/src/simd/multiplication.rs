//! Scalar multiplication with the same sequence of operations in every lane.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use alloy_primitives::{U256, uint};
use secp256k1::{PublicKey, SecretKey};

use super::field::{Element, LANE_COUNT, LaneMask, Limbs, split_limbs};
use super::point::{Affine, Jacobian};
use super::scalar::{decompose_scalar, get_digit, recode_residue, recode_signed};

/// `(BETA * x, y)` is `lambda * (x, y)`.
pub const BETA: U256 = uint!(0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee_U256);

const POINT_WINDOW_BITS: usize = 4;
const POINT_WINDOW_COUNT: usize = 33;
const POINT_TABLE_SIZE: usize = 1 << (POINT_WINDOW_BITS - 1);
const GENERATOR_WINDOW_BITS: usize = 8;

/// For each window, the coordinates of the odd multiples of `2^(window * GENERATOR_WINDOW_BITS) * G`. 320 KiB.
static GENERATOR_TABLE: LazyLock<Vec<Vec<[Limbs; 2]>>> = LazyLock::new(|| {
    let add = |left: &PublicKey, right: &PublicKey| left.combine(right).expect("no multiple is divisible by n");
    let to_limbs = |point: PublicKey| {
        [1, 33].map(|offset| split_limbs(U256::from_be_slice(&point.serialize_uncompressed()[offset..offset + 32])))
    };
    let list_multiples = |bit_index: usize| {
        let scalar = SecretKey::from_byte_array((U256::ONE << bit_index).to_be_bytes()).expect("the scalar is below n");
        let base = PublicKey::from_secret_key_global(&scalar);
        let step = add(&base, &base);
        let multiples = std::iter::successors(Some(base), |multiple| Some(add(multiple, &step)));
        multiples.take(1 << (GENERATOR_WINDOW_BITS - 1)).map(to_limbs).collect()
    };
    (0..256).step_by(GENERATOR_WINDOW_BITS).map(list_multiples).collect()
});

/// Returns `scalars * point`.
#[target_feature(enable = "avx512ifma")]
pub fn multiply_point(point: &Affine, scalars: [U256; LANE_COUNT]) -> Jacobian {
    let halves = scalars.map(decompose_scalar);
    let [first, second] =
        [0, 1].map(|half| halves.map(|lane| recode_signed(lane[half], POINT_WINDOW_BITS * POINT_WINDOW_COUNT)));
    let (table, table_z) = compute_odd_multiples(point);
    let beta = Element::splat(BETA);
    let lambda_table = table.map(|multiple| Affine { x: multiple.x.multiply(&beta).reduce(), y: multiple.y });

    let mut sum = select_multiple(&table, &first, POINT_WINDOW_COUNT - 1).to_jacobian();
    sum.add_affine(&select_multiple(&lambda_table, &second, POINT_WINDOW_COUNT - 1));
    for window in (0..POINT_WINDOW_COUNT - 1).rev() {
        for _ in 0..POINT_WINDOW_BITS {
            sum.double();
        }
        sum.add_affine(&select_multiple(&table, &first, window));
        sum.add_affine(&select_multiple(&lambda_table, &second, window));
    }
    sum.z = sum.z.multiply(&table_z).reduce();
    sum
}

/// Starts to load what [`add_generator_multiple`] reads for `scalars`. The table leaves the cache between two jobs.
pub fn prefetch_generator_multiples(scalars: [U256; LANE_COUNT]) {
    let recoded = scalars.map(recode_residue);
    for (window, multiples) in GENERATOR_TABLE.iter().enumerate() {
        for index in get_digits::<GENERATOR_WINDOW_BITS>(&recoded, window).0 {
            interlane_primitives::prefetch_memory(&multiples[index]);
        }
    }
}

/// Adds `scalars * G` to `sum`.
#[target_feature(enable = "avx512ifma")]
pub fn add_generator_multiple(sum: &mut Jacobian, scalars: [U256; LANE_COUNT]) {
    let recoded = scalars.map(recode_residue);
    for (window, multiples) in GENERATOR_TABLE.iter().enumerate() {
        let (indexes, negative_lanes) = get_digits::<GENERATOR_WINDOW_BITS>(&recoded, window);
        let (mut x, mut y) = ([Limbs::default(); LANE_COUNT], [Limbs::default(); LANE_COUNT]);
        for lane in 0..LANE_COUNT {
            [x[lane], y[lane]] = multiples[indexes[lane]];
        }
        sum.add_affine(&Affine { x: Element::from_lanes(x), y: Element::from_lanes(y) }.negate_lanes(negative_lanes));
    }
}

/// Returns the Jacobian `x` and `y` of `point`, `3 * point`, and so on, and the `z` that they all share.
///
/// The entries are affine points of an isomorphic curve. The formulas do not depend on `b`, so a sum of entries only
/// needs its `z` multiplied by the shared one, and no inversion is necessary.
#[target_feature(enable = "avx512ifma")]
fn compute_odd_multiples(point: &Affine) -> ([Affine; POINT_TABLE_SIZE], Element) {
    let mut doubled = point.to_jacobian();
    doubled.double();
    let step = Affine { x: doubled.x, y: doubled.y };
    let mut table = [point.rescale(&doubled.z); POINT_TABLE_SIZE];
    let mut multiple = table[0].to_jacobian();
    let mut z_ratios = [multiple.z; POINT_TABLE_SIZE];
    for index in 1..POINT_TABLE_SIZE {
        z_ratios[index] = multiple.add_affine(&step);
        table[index] = Affine { x: multiple.x, y: multiple.y };
    }
    let mut factor = z_ratios[POINT_TABLE_SIZE - 1];
    for index in (0..POINT_TABLE_SIZE - 1).rev() {
        table[index] = table[index].rescale(&factor);
        factor = factor.multiply(&z_ratios[index]).reduce();
    }
    (table, multiple.z.multiply(&doubled.z).reduce())
}

#[target_feature(enable = "avx512ifma")]
fn select_multiple(table: &[Affine; POINT_TABLE_SIZE], recoded: &[U256; LANE_COUNT], window: usize) -> Affine {
    let (indexes, negative_lanes) = get_digits::<POINT_WINDOW_BITS>(recoded, window);
    let indexes = _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(indexes.map(|index| index as u8))));
    let mut selected = table[0];
    for (index, multiple) in (1..).zip(&table[1..]) {
        let mask = _mm512_cmpeq_epi64_mask(indexes, _mm512_set1_epi64(index));
        selected = Affine { x: selected.x.blend(mask, &multiple.x), y: selected.y.blend(mask, &multiple.y) };
    }
    selected.negate_lanes(negative_lanes)
}

#[inline]
fn get_digits<const WIDTH: usize>(recoded: &[U256; LANE_COUNT], window: usize) -> ([usize; LANE_COUNT], LaneMask) {
    let (mut indexes, mut negative_lanes) = ([0; LANE_COUNT], 0);
    for lane in 0..LANE_COUNT {
        let (index, is_negative) = get_digit::<WIDTH>(&recoded[lane], window);
        indexes[lane] = index;
        negative_lanes |= LaneMask::from(is_negative) << lane;
    }
    (indexes, negative_lanes)
}
