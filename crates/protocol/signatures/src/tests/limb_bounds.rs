//! Proves for all inputs that the source of `src/simd` overflows no limb, and that its field operations are right.
//!
//! Each operation on elements gives a congruent sum. Reducing any sum with limbs below `2^63` gives a congruent element.
//! No formula has a larger sum.

#![allow(dead_code, clippy::needless_range_loop, reason = "the proof includes whole files, without their attributes")]

use ark_ff::{Field, One};
use ark_secp256k1::Fq;

use self::field::{Element, Sum};
use self::point::{Affine, Jacobian};
use self::projective::Projective;
use super::symbolic::{
    self as intrinsics, __m512i, LOSES_CARRIES, MAX_RESULT, Polynomial, create_variable, get_polynomial,
};

mod field {
    include!(concat!(env!("OUT_DIR"), "/field.rs"));
}

mod point {
    include!(concat!(env!("OUT_DIR"), "/point.rs"));
}

mod product {
    include!(concat!(env!("OUT_DIR"), "/product.rs"));
}

mod projective {
    include!(concat!(env!("OUT_DIR"), "/projective.rs"));
}

const MAX_LIMB: u128 = (1 << 52) - 1;
const MAX_ELEMENT_LIMBS: [u128; 5] = [MAX_LIMB, MAX_LIMB, MAX_LIMB, MAX_LIMB, (1 << 48) + (1 << 11)];
const MAX_SUM_LIMB: u128 = (1 << 63) - 1;

fn create_element(is_tracked: bool) -> Element {
    Element(MAX_ELEMENT_LIMBS.map(|maximum| create_variable(maximum, is_tracked)))
}

fn create_sum(maximum: u128) -> Sum {
    Sum([maximum; 5].map(|maximum| create_variable(maximum, true)))
}

fn join_limbs(limbs: [__m512i; 5]) -> Polynomial {
    (0..).zip(limbs).fold(Polynomial::default(), |value, (index, limb)| {
        value.add_multiple(Fq::from(2).pow([52 * index]), &get_polynomial(limb).unwrap())
    })
}

#[test]
fn every_operation_gives_a_congruent_sum() {
    let (left, right, sum, other_sum) =
        (create_element(true), create_element(true), create_sum(1 << 58), create_sum(1 << 58));
    let [left_value, right_value, sum_value] = [left.0, right.0, sum.0].map(join_limbs);
    assert_eq!(join_limbs(left.multiply(&right).0), left_value.multiply(&right_value));
    assert_eq!(join_limbs(left.square().0), left_value.multiply(&left_value));
    assert_eq!(join_limbs(sum.add(&right).0), sum_value.add_multiple(Fq::one(), &right_value));
    assert_eq!(join_limbs(sum.add_sum(&other_sum).0), sum_value.add_multiple(Fq::one(), &join_limbs(other_sum.0)));
    assert_eq!(join_limbs(sum.subtract(&right).0), sum_value.add_multiple(-Fq::one(), &right_value));
    assert_eq!(join_limbs(sum.scale::<21>().0), sum_value.multiply(&Polynomial::from_constant(21.into())));
    assert_eq!(join_limbs(left.negate().0), Polynomial::default().add_multiple(-Fq::one(), &left_value));
}

#[test]
fn every_sum_reduces_to_a_congruent_element() {
    let sum = create_sum(MAX_SUM_LIMB);
    let element = sum.reduce();
    assert_eq!(join_limbs(element.0), join_limbs(sum.0));
    assert!(element.0.iter().zip(MAX_ELEMENT_LIMBS).all(|(limb, maximum)| limb.maximum <= maximum));
}

#[test]
fn no_formula_exceeds_the_bound_of_a_sum() {
    MAX_RESULT.set(MAX_SUM_LIMB);
    let [x, y, z] = [(); 3].map(|()| create_element(false));
    let (affine, mut jacobian, projective) = (Affine { x, y }, Jacobian { x, y, z }, Projective { x, y, z });
    affine.find_on_curve();
    affine.negate_lanes(1).rescale(&z);
    affine.add_along_slope(&affine.compute_deltas(&affine).0, &z);
    jacobian.double();
    jacobian.add_affine(&affine);
    projective.add_affine(&x, &y);
    projective.add_projective(&projective);
    field::compute_square_roots(&[x]);
}

#[test]
fn proof_detects_a_lost_carry() {
    LOSES_CARRIES.set(true);
    let (left, right, sum) = (create_element(true), create_element(true), create_sum(MAX_SUM_LIMB));
    assert_ne!(join_limbs(left.multiply(&right).0), join_limbs(left.0).multiply(&join_limbs(right.0)));
    assert_ne!(join_limbs(sum.reduce().0), join_limbs(sum.0));
}

#[test]
#[should_panic(expected = "a limb can overflow")]
fn proof_detects_an_overflow() {
    MAX_RESULT.set(MAX_SUM_LIMB);
    create_element(false).square().scale::<512>();
}
