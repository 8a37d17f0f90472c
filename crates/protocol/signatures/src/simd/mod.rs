//! ECDSA public key recovery and multi-scalar multiplication in the eight lanes of AVX-512 IFMA. No result is trusted.
//!
//! For a signature `(r, s)` of the hash `z`, the key is `(s / r) * R - (z / r) * G`, where `R` is the point with
//! `x = r` and the signature's parity.
//!
//! A lane gives a key only if both `R` and the key are on the curve.

mod bucket_sum;
mod buckets;
pub mod field;
mod multiplication;
mod point;
mod product;
mod projective;
mod scalar;

use alloy_primitives::{B256, Signature, U256};
use ark_secp256k1::{Fq, Fr};

pub use self::bucket_sum::sum_windows;
use self::field::{Element, LANE_COUNT, LaneMask, compute_square_roots, split_limbs};
use self::multiplication::{add_generator_multiple, multiply_point, prefetch_generator_multiples};
use self::point::{Affine, compute_y_squared};
use self::scalar::ORDER;
use crate::SignerHint;
use crate::residues::{convert_to_element, convert_to_integer, invert_all};

/// Returns each signer's hint, or `None` where libsecp256k1 must decide.
#[target_feature(enable = "avx512ifma")]
pub fn recover_hints(requests: &[(Signature, B256)]) -> Vec<Option<SignerHint>> {
    let get_valid_r = |(signature, _): &(Signature, B256)| {
        let is_in_range = signature.r() < ORDER && (U256::ONE..=ORDER >> 1).contains(&signature.s());
        // No point has x = 0, so that lane fails the check of `R`.
        if is_in_range { signature.r() } else { U256::ZERO }
    };
    let r_values: Vec<U256> = requests.iter().map(get_valid_r).collect();
    let x_vectors = load_vectors(&r_values);
    let y_vectors = compute_square_roots(&Vec::from_iter(x_vectors.iter().map(|x| compute_y_squared(x))));
    let mut r_inverses = Vec::from_iter(r_values.into_iter().map(convert_to_element::<Fr>));
    invert_all(&mut r_inverses);

    let (mut keys, mut z_values) = (Vec::with_capacity(x_vectors.len()), Vec::with_capacity(requests.len()));
    for (group_index, group) in requests.chunks(LANE_COUNT).enumerate() {
        let point = Affine { x: x_vectors[group_index], y: y_vectors[group_index] };
        let (mut point_scalars, mut generator_scalars) = ([U256::ZERO; LANE_COUNT], [U256::ZERO; LANE_COUNT]);
        let mut wrong_parity_lanes = 0;
        for (lane, (signature, signing_hash)) in group.iter().enumerate() {
            let r_inverse = r_inverses[group_index * LANE_COUNT + lane];
            point_scalars[lane] = convert_to_integer(r_inverse * convert_to_element::<Fr>(signature.s()));
            generator_scalars[lane] =
                convert_to_integer(-r_inverse * convert_to_element::<Fr>(U256::from_be_bytes(signing_hash.0)));
            wrong_parity_lanes |= LaneMask::from(point.y.extract_lane(lane).bit(0) != signature.v()) << lane;
        }
        let point = point.negate_lanes(wrong_parity_lanes);
        prefetch_generator_multiples(generator_scalars);
        let mut key = multiply_point(&point, point_scalars);
        add_generator_multiple(&mut key, generator_scalars);
        z_values.extend((0..group.len()).map(|lane| convert_to_element::<Fq>(key.z.extract_lane(lane))));
        keys.push((Affine { x: key.x, y: key.y }, point.find_on_curve(), point.y));
    }

    // A lane with z = 0 becomes (0, 0), which is not on the curve.
    invert_all(&mut z_values);
    let z_inverses = Vec::from_iter(z_values.into_iter().map(convert_to_integer));
    let mut hints = Vec::with_capacity(keys.len() * LANE_COUNT);
    for ((key, valid_input_lanes, nonce_y), z_inverse) in keys.iter().zip(load_vectors(&z_inverses)) {
        let key = key.rescale(&z_inverse);
        let valid_lanes = valid_input_lanes & key.find_on_curve();
        hints.extend(
            (0..LANE_COUNT).map(|lane| (valid_lanes >> lane & 1 == 1).then(|| encode_hint(&key, nonce_y, lane))),
        );
    }
    hints.truncate(requests.len());
    hints
}

/// Pads the last vector with zeros.
#[target_feature(enable = "avx512ifma")]
fn load_vectors(values: &[U256]) -> Vec<Element> {
    let split_lanes =
        |group: &[U256]| std::array::from_fn(|lane| split_limbs(group.get(lane).copied().unwrap_or_default()));
    values.chunks(LANE_COUNT).map(|group| Element::from_lanes(split_lanes(group))).collect()
}

#[target_feature(enable = "avx512ifma")]
fn encode_hint(key: &Affine, nonce_y: &Element, lane: usize) -> SignerHint {
    let values = [&key.x, &key.y, nonce_y].map(|value| value.extract_lane(lane).to_be_bytes::<32>());
    values.as_flattened().try_into().expect("three values have 96 bytes")
}
