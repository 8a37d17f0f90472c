//! Eight points of a curve `y^2 = x^3 + b`.
//!
//! The formulas are incomplete on purpose. Adding two points with the same `x` gives `z = 0`, which every later
//! operation preserves, and the caller hands such a lane to libsecp256k1.

use alloy_primitives::U256;

use super::field::{Element, LaneMask};

#[derive(Clone, Copy)]
pub struct Affine {
    pub x: Element,
    pub y: Element,
}

/// Represents `(x / z^2, y / z^3)`.
#[derive(Clone, Copy)]
pub struct Jacobian {
    pub x: Element,
    pub y: Element,
    pub z: Element,
}

/// Returns `x^3 + 7`.
#[target_feature(enable = "avx512ifma")]
pub fn compute_y_squared(x: &Element) -> Element {
    x.square().reduce().multiply(x).add(&Element::splat(U256::from(7))).reduce()
}

impl Affine {
    /// Returns the lanes that hold a point of secp256k1.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_on_curve(&self) -> LaneMask {
        self.y.square().subtract(&compute_y_squared(&self.x)).reduce().find_zeros()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate_lanes(&self, mask: LaneMask) -> Self {
        Self { x: self.x, y: self.y.blend(mask, &self.y.negate()) }
    }

    /// Returns `(x * factor^2, y * factor^3)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn rescale(&self, factor: &Element) -> Self {
        let square = factor.square().reduce();
        let scaled_y = self.y.multiply(factor).reduce();
        Self { x: self.x.multiply(&square).reduce(), y: scaled_y.multiply(&square).reduce() }
    }

    /// Returns `other.x - x` and `other.y - y`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn compute_deltas(&self, other: &Self) -> (Element, Element) {
        (other.x.to_sum().subtract(&self.x).reduce(), other.y.to_sum().subtract(&self.y).reduce())
    }

    /// Returns the sum with the point at `x + delta_x` on the line with `slope`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_along_slope(&self, delta_x: &Element, slope: &Element) -> Self {
        let x = slope.square().subtract(&self.x).subtract(&self.x).subtract(delta_x).reduce();
        Self { x, y: slope.multiply(&self.x.to_sum().subtract(&x).reduce()).subtract(&self.y).reduce() }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn to_jacobian(self) -> Jacobian {
        Jacobian { x: self.x, y: self.y, z: Element::splat(U256::ONE) }
    }
}

// Adjacent products are independent wherever possible, so that the CPU overlaps them.
impl Jacobian {
    #[target_feature(enable = "avx512ifma")]
    pub fn double(&mut self) {
        let twice_y_squared = self.y.square().scale::<2>().reduce();
        let slope = self.x.square().scale::<3>().reduce();
        let scaled_x = self.x.multiply(&twice_y_squared).scale::<2>().reduce();
        self.x = slope.square().subtract(&scaled_x).subtract(&scaled_x).reduce();
        let x_difference = scaled_x.to_sum().subtract(&self.x).reduce();
        let scaled_y = twice_y_squared.square().scale::<2>().reduce();
        let y = slope.multiply(&x_difference).subtract(&scaled_y).reduce();
        self.z = self.y.multiply(&self.z).scale::<2>().reduce();
        self.y = y;
    }

    /// Adds `other`, and returns the factor by which `z` changed.
    #[target_feature(enable = "avx512ifma")]
    pub fn add_affine(&mut self, other: &Affine) -> Element {
        let z_squared = self.z.square().reduce();
        let other_y = other.y.multiply(&self.z).reduce();
        let delta_x = other.x.multiply(&z_squared).subtract(&self.x).reduce();
        let delta_y = other_y.multiply(&z_squared).subtract(&self.y).reduce();
        let delta_x_squared = delta_x.square().reduce();
        let delta_y_squared = delta_y.square();
        let delta_x_cubed = delta_x_squared.multiply(&delta_x).reduce();
        let scaled_x = self.x.multiply(&delta_x_squared).reduce();
        self.z = self.z.multiply(&delta_x).reduce();
        self.x = delta_y_squared.subtract(&delta_x_cubed).subtract(&scaled_x).subtract(&scaled_x).reduce();
        let x_difference = scaled_x.to_sum().subtract(&self.x).reduce();
        let scaled_y = self.y.multiply(&delta_x_cubed).reduce();
        self.y = delta_y.multiply(&x_difference).subtract(&scaled_y).reduce();
        delta_x
    }
}
