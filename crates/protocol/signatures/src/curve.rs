//! The parameters of secp256k1's endomorphism, which `ark-secp256k1` lacks. All arithmetic is the library's.

use ark_ec::CurveConfig;
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ec::short_weierstrass::{self, SWCurveConfig};
use ark_ff::{BigInt, MontFp};
use ark_secp256k1::{Config, Fq, Fr, G_GENERATOR_X, G_GENERATOR_Y};

pub type Affine = short_weierstrass::Affine<Secp256k1>;
pub type Projective = short_weierstrass::Projective<Secp256k1>;

pub struct Secp256k1;

impl CurveConfig for Secp256k1 {
    type BaseField = Fq;
    type ScalarField = Fr;

    const COFACTOR: &[u64] = Config::COFACTOR;
    const COFACTOR_INV: Fr = Config::COFACTOR_INV;
}

impl SWCurveConfig for Secp256k1 {
    type ZeroFlag = <Config as SWCurveConfig>::ZeroFlag;

    const COEFF_A: Fq = Config::COEFF_A;
    const COEFF_B: Fq = Config::COEFF_B;
    const GENERATOR: Affine = Affine::new_unchecked(G_GENERATOR_X, G_GENERATOR_Y);
}

impl GLVConfig for Secp256k1 {
    const ENDO_COEFFS: &[Fq] = &[MontFp!("0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee")];
    const LAMBDA: Fr = MontFp!("0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");
    const SCALAR_DECOMP_COEFFS: [(bool, BigInt<4>); 4] = [
        (true, BigInt!("0x3086d221a7d46bcde86c90e49284eb15")),
        (false, BigInt!("0xe4437ed6010e88286f547fa90abfe4c3")),
        (true, BigInt!("0x114ca50f7a8e2f3f657c1108d9d44cfd8")),
        (true, BigInt!("0x3086d221a7d46bcde86c90e49284eb15")),
    ];

    fn endomorphism(point: &Projective) -> Projective {
        Projective::new_unchecked(point.x * Self::ENDO_COEFFS[0], point.y, point.z)
    }

    fn endomorphism_affine(point: &Affine) -> Affine {
        Affine::new_unchecked(point.x * Self::ENDO_COEFFS[0], point.y)
    }
}

/// Returns two terms with scalars of about 128 bits, whose sum is `scalar * point`.
pub fn split_term(point: Affine, scalar: Fr) -> [(Affine, Fr); 2] {
    let (first, second) = Secp256k1::scalar_decomposition(scalar);
    [(point, first), (Secp256k1::endomorphism_affine(&point), second)]
        .map(|(point, (is_positive, scalar))| (if is_positive { point } else { -point }, scalar))
}
