//! Converts between integers and the elements of `ark-ff`, and inverts many of those at once.

use alloy_primitives::U256;
use ark_ff::{BigInt, PrimeField};

/// Inverts `values` with one inversion in total, which is `ruint`'s because it is faster. Zero stays zero.
pub fn invert_all<F: PrimeField<BigInt = BigInt<4>>>(values: &mut [F]) {
    let (mut product, mut prefixes) = (F::ONE, Vec::with_capacity(values.len()));
    for value in values.iter().filter(|value| !value.is_zero()) {
        prefixes.push(product);
        product *= value;
    }
    let inverse = convert_to_integer(product).inv_mod(U256::from_limbs(F::MODULUS.0));
    let mut inverse: F = convert_to_element(inverse.expect("a product of nonzero residues of a prime is nonzero"));
    for (value, prefix) in values.iter_mut().rev().filter(|value| !value.is_zero()).zip(prefixes.into_iter().rev()) {
        (*value, inverse) = (inverse * prefix, inverse * *value);
    }
}

pub fn convert_to_integer(element: impl PrimeField<BigInt = BigInt<4>>) -> U256 {
    U256::from_limbs(element.into_bigint().0)
}

/// Returns the residue of `integer`.
pub fn convert_to_element<F: PrimeField<BigInt = BigInt<4>>>(integer: U256) -> F {
    F::from_bigint(BigInt(integer.reduce_mod(U256::from_limbs(F::MODULUS.0)).into_limbs())).expect("it was reduced")
}
