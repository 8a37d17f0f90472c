//! Instructions that compute, instead of a number, its bounds and its polynomial in the inputs, for all inputs at once.
//!
//! Splitting a value into low and high bits introduces a variable for the high bits. An instruction panics if any input
//! could make it overflow.

#![allow(non_camel_case_types, clippy::too_many_arguments, reason = "the signatures are those of `std::arch`")]

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};

use ark_ff::{One, Zero};
use ark_secp256k1::Fq;

/// Coefficients modulo `p`, by the sorted variables of each monomial. None is zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Polynomial(BTreeMap<Vec<usize>, Fq>);

impl Polynomial {
    pub fn from_constant(value: Fq) -> Self {
        Self::default().with_term(Vec::new(), value)
    }

    fn with_term(mut self, monomial: Vec<usize>, coefficient: Fq) -> Self {
        let sum = self.0.remove(&monomial).unwrap_or_default() + coefficient;
        self.0.extend((!sum.is_zero()).then_some((monomial, sum)));
        self
    }

    /// Returns `self + factor * other`.
    pub fn add_multiple(&self, factor: Fq, other: &Self) -> Self {
        other.0.iter().fold(self.clone(), |sum, (monomial, value)| sum.with_term(monomial.clone(), factor * value))
    }

    pub fn multiply(&self, other: &Self) -> Self {
        let pairs = self.0.iter().flat_map(|left| other.0.iter().map(move |right| (left, right)));
        pairs.fold(Self::default(), |product, (left, right)| {
            let mut monomial = [&left.0[..], right.0].concat();
            monomial.sort_unstable();
            product.with_term(monomial, left.1 * right.1)
        })
    }
}

/// The value of one lane. Equal handles are equal values.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct __m512i {
    index: usize,
    pub minimum: u128,
    pub maximum: u128,
}

pub type __mmask8 = u8;

thread_local! {
    /// By handle. `None` for a value of which only the bounds are tracked.
    static POLYNOMIALS: RefCell<Vec<Option<Polynomial>>> = RefCell::default();
    static SPLITS: RefCell<HashMap<(__m512i, u32), [__m512i; 2]>> = RefCell::default();
    static PRODUCTS: RefCell<HashMap<[__m512i; 2], __m512i>> = RefCell::default();
    /// No instruction may return more.
    pub static MAX_RESULT: Cell<u128> = const { Cell::new(u64::MAX as u128) };
    /// Plants a bug: every right shift returns zero.
    pub static LOSES_CARRIES: Cell<bool> = const { Cell::new(false) };
}

fn create_value(minimum: u128, maximum: u128, polynomial: Option<Polynomial>) -> __m512i {
    POLYNOMIALS.with_borrow_mut(|polynomials| {
        polynomials.push(polynomial);
        __m512i { index: polynomials.len() - 1, minimum, maximum }
    })
}

/// Returns any value up to `maximum`. Its polynomial is a new variable if `is_tracked`.
pub fn create_variable(maximum: u128, is_tracked: bool) -> __m512i {
    let variable = Polynomial::default().with_term(vec![POLYNOMIALS.with_borrow(Vec::len)], Fq::one());
    create_value(0, maximum, is_tracked.then_some(variable))
}

pub fn get_polynomial(value: __m512i) -> Option<Polynomial> {
    POLYNOMIALS.with_borrow(|polynomials| polynomials[value.index].clone())
}

fn add_multiple(left: __m512i, factor: Fq, right: __m512i) -> Option<Polynomial> {
    Some(get_polynomial(left)?.add_multiple(factor, &get_polynomial(right)?))
}

fn check_result(value: __m512i) -> __m512i {
    assert!(value.maximum <= MAX_RESULT.get(), "a limb can overflow: maximum {:#x}", value.maximum);
    value
}

/// Returns the low `bit_count` bits of `value`, and the others.
fn split_bits(value: __m512i, bit_count: u32) -> [__m512i; 2] {
    if value.maximum >> bit_count == 0 {
        return [value, _mm512_setzero_si512()];
    }
    let create_parts = || {
        let high = create_variable(value.maximum >> bit_count, get_polynomial(value).is_some());
        [create_value(0, (1 << bit_count) - 1, add_multiple(value, -Fq::from(1_u64 << bit_count), high)), high]
    };
    SPLITS.with_borrow_mut(|splits| *splits.entry((value, bit_count)).or_insert_with(create_parts))
}

fn multiply_values(left: __m512i, right: __m512i) -> __m512i {
    let create_product = || {
        let polynomial = get_polynomial(left).zip(get_polynomial(right)).map(|(left, right)| left.multiply(&right));
        create_value(left.minimum * right.minimum, left.maximum * right.maximum, polynomial)
    };
    PRODUCTS.with_borrow_mut(|products| *products.entry([left, right]).or_insert_with(create_product))
}

fn multiply_low_bits(left: __m512i, right: __m512i) -> [__m512i; 2] {
    split_bits(multiply_values(split_bits(left, 52)[0], split_bits(right, 52)[0]), 52)
}

pub fn _mm512_setzero_si512() -> __m512i {
    _mm512_set1_epi64(0)
}

pub fn _mm512_set1_epi64(value: i64) -> __m512i {
    let value = u128::from(value.cast_unsigned());
    create_value(value, value, Some(Polynomial::from_constant(value.into())))
}

pub fn _mm512_setr_epi64(e0: i64, e1: i64, e2: i64, e3: i64, e4: i64, e5: i64, e6: i64, e7: i64) -> __m512i {
    assert_eq!([e1, e2, e3, e4, e5, e6, e7], [e0; 7], "one lane stands for all");
    _mm512_set1_epi64(e0)
}

pub fn _mm512_add_epi64(left: __m512i, right: __m512i) -> __m512i {
    let polynomial = add_multiple(left, Fq::one(), right);
    check_result(create_value(left.minimum + right.minimum, left.maximum + right.maximum, polynomial))
}

pub fn _mm512_sub_epi64(left: __m512i, right: __m512i) -> __m512i {
    let minimum = left.minimum.checked_sub(right.maximum).expect("a limb can underflow");
    create_value(minimum, left.maximum - right.minimum, add_multiple(left, -Fq::one(), right))
}

pub fn _mm512_mullox_epi64(left: __m512i, right: __m512i) -> __m512i {
    check_result(multiply_values(left, right))
}

pub fn _mm512_and_si512(value: __m512i, mask: __m512i) -> __m512i {
    assert!(mask.minimum == mask.maximum && (mask.maximum + 1).is_power_of_two(), "expected a mask of low bits");
    split_bits(value, mask.maximum.count_ones())[0]
}

pub fn _mm512_srli_epi64<const BIT_COUNT: u32>(value: __m512i) -> __m512i {
    if LOSES_CARRIES.get() { _mm512_setzero_si512() } else { split_bits(value, BIT_COUNT)[1] }
}

pub fn _mm512_madd52lo_epu64(sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
    _mm512_add_epi64(sum, multiply_low_bits(left, right)[0])
}

pub fn _mm512_madd52hi_epu64(sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
    _mm512_add_epi64(sum, multiply_low_bits(left, right)[1])
}

pub fn _mm512_mask_blend_epi64(_: __mmask8, left: __m512i, right: __m512i) -> __m512i {
    create_variable(left.maximum.max(right.maximum), false)
}

/// The mask only selects lanes, and every selection is covered.
pub fn _mm512_cmpeq_epi64_mask(_: __m512i, _: __m512i) -> __mmask8 {
    0
}

pub fn _mm512_mask_reduce_or_epi64(_: __mmask8, _: __m512i) -> i64 {
    panic!("a symbolic lane has no single value")
}
