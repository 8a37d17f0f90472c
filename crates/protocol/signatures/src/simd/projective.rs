//! Eight points of secp256k1 with the complete addition formulas of Renes, Costello and Batina (2016), for which no
//! input is exceptional.

use alloy_primitives::U256;

use super::field::{Element, LaneMask};

/// Eight points in homogeneous coordinates.
#[derive(Clone, Copy)]
pub struct Projective {
    pub x: Element,
    pub y: Element,
    pub z: Element,
}

impl Projective {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn create_identity() -> Self {
        Self { x: Element::splat(U256::ZERO), y: Element::splat(U256::ONE), z: Element::splat(U256::ZERO) }
    }

    /// Replaces the lanes in `mask` by those of `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        Self { x: self.x.blend(mask, &other.x), y: self.y.blend(mask, &other.y), z: self.z.blend(mask, &other.z) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_affine(&self, x: &Element, y: &Element) -> Self {
        let xx = self.x.multiply(x).reduce();
        let yy = self.y.multiply(y).reduce();
        let xy = self.x.multiply(y).add_sum(&self.y.multiply(x)).reduce();
        let yz = self.z.multiply(y).add(&self.y).reduce();
        let xz = self.z.multiply(x).add(&self.x).reduce();
        combine_products(xx, yy, self.z, xy, yz, xz)
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn add_projective(&self, other: &Self) -> Self {
        let xx = self.x.multiply(&other.x).reduce();
        let yy = self.y.multiply(&other.y).reduce();
        let zz = self.z.multiply(&other.z).reduce();
        let xy = self.x.multiply(&other.y).add_sum(&self.y.multiply(&other.x)).reduce();
        let yz = self.y.multiply(&other.z).add_sum(&self.z.multiply(&other.y)).reduce();
        let xz = self.x.multiply(&other.z).add_sum(&self.z.multiply(&other.x)).reduce();
        combine_products(xx, yy, zz, xy, yz, xz)
    }
}

/// `xy` is `x1 * y2 + y1 * x2`, and likewise the others. 21 is three times the curve's `b`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn combine_products(xx: Element, yy: Element, zz: Element, xy: Element, yz: Element, xz: Element) -> Projective {
    let scaled_zz = zz.to_sum().scale::<21>().reduce();
    let scaled_xz = xz.to_sum().scale::<21>().reduce();
    let scaled_xx = xx.to_sum().scale::<3>().reduce();
    let (sum, difference) = (yy.to_sum().add(&scaled_zz).reduce(), yy.to_sum().subtract(&scaled_zz).reduce());
    Projective {
        x: xy.multiply(&difference).subtract(&yz.multiply(&scaled_xz).reduce()).reduce(),
        y: sum.multiply(&difference).add_sum(&scaled_xx.multiply(&scaled_xz)).reduce(),
        z: yz.multiply(&sum).add_sum(&scaled_xx.multiply(&xy)).reduce(),
    }
}
