//! Differential tests of batch recovery against libsecp256k1.

mod emulated;
mod faulty_kernels;
mod limb_bounds;
mod symbolic;

use alloy_primitives::U256;
use rand::prelude::*;
use secp256k1::constants::{CURVE_ORDER, FIELD_SIZE};
use secp256k1::{PublicKey, SecretKey};

use self::emulated::EmulatedKernel;
use super::*;

const ORDER: U256 = U256::from_be_bytes(CURVE_ORDER);

fn derive_signer(hint: &SignerHint) -> Address {
    Address::from_raw_public_key(&hint[..64])
}

fn recover_separately(requests: &[(Signature, B256)]) -> Vec<Option<Address>> {
    requests.iter().map(|(signature, signing_hash)| recover_signer(signature, *signing_hash)).collect()
}

/// Returns this CPU's kernel, or the same source on emulated instructions.
fn get_kernel() -> &'static dyn Kernel {
    list_tested_kernels()[0]
}

/// Returns every kernel of this CPU, or the emulated one if it has none.
fn list_tested_kernels() -> Vec<&'static dyn Kernel> {
    let kernels = kernel::list_kernels(true);
    if kernels.is_empty() { vec![&EmulatedKernel] } else { kernels }
}

/// Returns the kernel's own answers, without any check or fallback.
fn recover_unchecked(kernel: &dyn Kernel, requests: &[Request]) -> Vec<Option<Address>> {
    kernel.recover_hints(requests).iter().map(|hint| hint.as_ref().map(derive_signer)).collect()
}

/// Checks both entry points against libsecp256k1.
fn check_recovery(kernel: Option<&dyn Kernel>, requests: &[Request]) {
    let expected = recover_and_create_hints_on(None, requests);
    assert!(expected.iter().map(|result| Some(result.as_ref()?.0)).eq(recover_separately(requests)));
    assert_eq!(recover_and_create_hints_on(kernel, requests), expected);
    assert_eq!(recover_with_hints_on(kernel, requests, &[]), recover_separately(requests));
}

fn list_boundary_values() -> Vec<U256> {
    let centers = [U256::ZERO, U256::ONE << 52, U256::ONE << 128, ORDER >> 1, ORDER, U256::from_be_bytes(FIELD_SIZE)];
    centers.into_iter().flat_map(|center| [center.wrapping_sub(U256::ONE), center, center + U256::ONE]).collect()
}

/// About half of all `r` values are the `x` of a point, and with those any `s` and hash recover some key.
fn check_random_signatures(kernel: &dyn Kernel, seed: u64, batch_count: usize) {
    let mut rng = StdRng::seed_from_u64(seed);
    for batch_size in (0..70).cycle().take(batch_count) {
        let generate_request = |_| {
            let [r, s] = [0, 1].map(|shift: usize| U256::from_be_bytes::<32>(rng.random()) >> shift);
            (Signature::new(r, s, rng.random()), B256::new(rng.random()))
        };
        let requests: Vec<_> = (0..batch_size).map(generate_request).collect();
        let expected = recover_separately(&requests);
        // The fallback would hide a vector path that never succeeds.
        assert_eq!(recover_unchecked(kernel, &requests), expected, "seed {seed}");
        let hints = kernel.recover_hints(&requests);
        assert!(verify_with_kernel(kernel, &list_claims(&requests, hints.iter().map(Option::as_ref))), "seed {seed}");
    }
}

#[test]
fn random_signatures_match_without_the_fallback() {
    for kernel in kernel::list_kernels(true) {
        check_random_signatures(kernel, 1, 700);
    }
    check_random_signatures(&EmulatedKernel, 1, 20);
}

#[test]
#[ignore = "takes minutes"]
fn ten_million_random_signatures_match_without_the_fallback() {
    list_tested_kernels().into_iter().for_each(|kernel| check_random_signatures(kernel, rand::random(), 290_000));
}

fn list_boundary_requests() -> Vec<(Signature, B256)> {
    let values = list_boundary_values();
    let mut requests = Vec::new();
    for (r, s) in values.iter().flat_map(|r| values.iter().map(move |s| (*r, *s))) {
        for parity in [false, true] {
            requests.extend(values.iter().map(|hash| (Signature::new(r, s, parity), B256::from(*hash))));
        }
    }
    requests.shuffle(&mut StdRng::seed_from_u64(2));
    requests
}

#[test]
fn boundary_values_match() {
    let requests = list_boundary_requests();
    let expected = recover_separately(&requests);
    assert!(expected.iter().flatten().count() > 500);
    list_tested_kernels().into_iter().for_each(|kernel| check_recovery(Some(kernel), &requests));
}

/// With `R = k * G`, the two scalars can be chosen so that partial sums coincide or cancel.
fn list_exceptional_requests() -> Vec<(Signature, B256)> {
    let mut requests = Vec::new();
    for nonce in (1..20u64).map(U256::from) {
        let point =
            PublicKey::from_secret_key_global(&SecretKey::from_byte_array(nonce.to_be_bytes()).unwrap()).serialize();
        let r = U256::from_be_slice(&point[1..]);
        for point_scalar in (1..12u64).map(U256::from) {
            let signature = Signature::new(r, point_scalar.mul_mod(r, ORDER), point[0] == 3).normalized_s();
            let product = nonce * point_scalar;
            for generator_scalar in [product, ORDER - product, U256::from(256) + product, U256::from(256) - product] {
                requests.push((signature, B256::from(generator_scalar.mul_mod(ORDER - r, ORDER))));
            }
        }
    }
    requests
}

#[test]
fn exceptional_additions_match() {
    let requests = list_exceptional_requests();
    let expected = recover_separately(&requests);
    assert!(expected.contains(&None), "no key is the point at infinity");
    for kernel in list_tested_kernels() {
        assert_ne!(recover_unchecked(kernel, &requests), expected, "no valid signature needs the fallback");
        check_recovery(Some(kernel), &requests);
    }
}

/// Returns valid signatures by `signer_count` keys, with their hints.
fn sign_hashes(rng: &mut StdRng, signer_count: u8) -> (Vec<(Signature, B256)>, Vec<SignerHint>) {
    let sign_hash = |_| {
        let (key, hash) = (SecretKey::from_byte_array([rng.random_range(1..=signer_count); 32]).unwrap(), rng.random());
        let signature = secp256k1::SECP256K1.sign_ecdsa_recoverable(secp256k1::Message::from_digest(hash), &key);
        let (recovery_id, bytes) = signature.serialize_compact();
        (Signature::from_bytes_and_parity(&bytes, recovery_id == RecoveryId::One), B256::new(hash))
    };
    let requests: Vec<_> = (0..50).map(sign_hash).collect();
    let hints = requests.iter().map(create_true_hint).collect();
    (requests, hints)
}

fn create_true_hint(request: &(Signature, B256)) -> SignerHint {
    recover_and_create_hints(&[*request])[0].unwrap().1.unwrap()
}

/// Checks the result against plain recovery, and returns whether the hints were accepted.
fn check_hinted_recovery(requests: &[(Signature, B256)], hints: &[SignerHint]) -> bool {
    let (expected, hints) = (recover_separately(requests), Vec::from_iter(hints.iter().map(Some)));
    for kernel in list_tested_kernels().into_iter().map(Some).chain([None]) {
        assert_eq!(recover_with_hints_on(kernel, requests, &hints), expected);
    }
    let claims = list_claims(requests, hints.into_iter());
    let is_accepted = verify_with_library(&claims);
    for kernel in list_tested_kernels() {
        assert_eq!(verify_with_kernel(kernel, &claims), is_accepted);
    }
    is_accepted
}

fn negate_coordinate(bytes: &mut [u8]) {
    bytes.copy_from_slice(&(U256::from_be_bytes(FIELD_SIZE) - U256::from_be_slice(bytes)).to_be_bytes::<32>());
}

#[test]
fn true_hints_are_accepted_and_may_be_incomplete() {
    for signer_count in [1, 5, 200] {
        let (requests, hints) = sign_hashes(&mut StdRng::seed_from_u64(3), signer_count);
        assert!(check_hinted_recovery(&requests, &hints));
        assert!(check_hinted_recovery(&requests, &hints[..MIN_LIBRARY_CHECK_SIZE]));
    }
}

#[test]
fn hints_of_boundary_values_and_of_equal_or_opposite_points_are_accepted() {
    let mut requests = list_boundary_requests();
    requests.extend(list_exceptional_requests());
    requests.retain(|(signature, signing_hash)| recover_signer(signature, *signing_hash).is_some());
    let hints = Vec::from_iter(requests.iter().map(create_true_hint));
    for batch_size in [MIN_LIBRARY_CHECK_SIZE, 100, 300, 1_100] {
        for (requests, hints) in requests.chunks(batch_size).zip(hints.chunks(batch_size)) {
            assert!(check_hinted_recovery(requests, hints));
        }
    }
}

#[test]
fn split_terms_are_short_and_have_the_same_sum() {
    use ark_ec::{AffineRepr, CurveGroup};
    use ark_ff::{BigInteger, PrimeField};
    use ark_secp256k1::Fr;

    let mut rng = StdRng::seed_from_u64(6);
    let mut values = list_boundary_values();
    values.extend((0..1_000).map(|_| U256::from_be_bytes::<32>(rng.random())));
    for value in values {
        let point = (curve::Affine::generator() * Fr::from(rng.random::<u64>())).into_affine();
        let scalar = Fr::from_le_bytes_mod_order(&value.as_le_bytes());
        let terms = curve::split_term(point, scalar);
        assert!(terms.iter().all(|(_, scalar)| scalar.into_bigint().num_bits() <= 128), "scalar {value}");
        assert_eq!(terms.iter().map(|(point, scalar)| *point * scalar).sum::<curve::Projective>(), point * scalar);
    }
}

fn sum_with_library(terms: &[kernel::Term]) -> curve::Projective {
    use ark_ff::PrimeField;
    let multiply = |&([x, y], scalar): &kernel::Term| {
        hints::parse_point(x, y).unwrap() * ark_secp256k1::Fr::from_le_bytes_mod_order(&scalar.as_le_bytes())
    };
    terms.iter().map(multiply).sum()
}

#[test]
fn sums_match_the_library_for_boundary_equal_and_random_scalars() {
    let mut rng = StdRng::seed_from_u64(10);
    let points = Vec::from_iter((0..700).map(|_| {
        let point = blinded_check::multiply_generator(rng.random::<u128>().into()).unwrap();
        [point.x, point.y].map(residues::convert_to_integer)
    }));
    let random_values = Vec::from_iter((0..700).map(|_| U256::from_be_bytes::<32>(rng.random())));
    // Equal scalars put all points into the same buckets.
    for values in [&list_boundary_values()[..], &random_values[..1], &random_values] {
        for term_count in [0, 1, 2, 7, 8, 9, 60, 700] {
            let scalars = values.iter().cycle().map(|value| value.reduce_mod(ORDER));
            let terms = Vec::from_iter(points[..term_count].iter().copied().zip(scalars));
            let expected = Some(sum_with_library(&terms));
            for kernel in list_tested_kernels() {
                assert_eq!(blinded_check::combine_windows(kernel.sum_windows(&terms)), expected, "{term_count} terms");
            }
        }
    }
}

#[test]
fn one_false_claim_fails_the_batch() {
    let alterations: [fn(&mut Signature, &mut B256, &mut SignerHint); 11] = [
        |_, hash, _| hash.0[31] ^= 1,
        |_, _, hint| negate_coordinate(&mut hint[32..64]),
        |_, _, hint| negate_coordinate(&mut hint[64..]),
        |_, _, hint| hint[..64].fill(0),
        |_, _, hint| hint[95] ^= 2,
        |_, _, hint| hint.fill(0xff),
        |signature, _, _| *signature = Signature::new(signature.r(), U256::ZERO, signature.v()),
        |signature, _, _| *signature = Signature::new(signature.r(), signature.s() ^ U256::ONE, signature.v()),
        // The last three satisfy the equation: the key of the other parity, a high `s`, and the key at infinity.
        |signature, hash, hint| *hint = create_true_hint(&(signature.with_parity(!signature.v()), *hash)),
        |signature, _, hint| {
            *signature = Signature::new(signature.r(), ORDER - signature.s(), !signature.v());
            negate_coordinate(&mut hint[64..]);
        },
        |signature, hash, hint| {
            use secp256k1::constants::{GENERATOR_X, GENERATOR_Y};
            (*signature, *hash) =
                (Signature::new(U256::from_be_bytes(GENERATOR_X), U256::ONE, false), B256::with_last_byte(1));
            hint.copy_from_slice([[0; 32], [0; 32], GENERATOR_Y].as_flattened());
        },
    ];
    let mut rng = StdRng::seed_from_u64(4);
    for (alteration_index, alter) in alterations.iter().enumerate().cycle().take(8 * alterations.len()) {
        let signer_count = rng.random_range(1..40);
        let (mut requests, mut hints) = sign_hashes(&mut rng, signer_count);
        let index = rng.random_range(0..requests.len());
        let (signature, hash) = &mut requests[index];
        alter(signature, hash, &mut hints[index]);
        assert!(!check_hinted_recovery(&requests, &hints), "alteration {alteration_index}");
    }
}

#[test]
fn errors_that_cancel_without_coefficients_fail_the_batch() {
    let (mut requests, mut hints) = sign_hashes(&mut StdRng::seed_from_u64(5), 1);
    let (signature, hash) = (requests[0].0, U256::from_be_bytes(requests[0].1.0));
    (requests[0], requests[1]) = ((signature, (hash + U256::ONE).into()), (signature, (hash - U256::ONE).into()));
    hints[1] = hints[0];
    assert!(!check_hinted_recovery(&requests, &hints));
}

#[test]
fn hints_for_any_part_of_a_batch_give_the_same_signers() {
    let mut rng = StdRng::seed_from_u64(7);
    let (mut requests, hints) = sign_hashes(&mut rng, 30);
    requests[9].0 = Signature::new(U256::ZERO, U256::ONE, false);
    for (batch_size, hinted_ratio) in (0..30).zip([0.1, 0.5, 0.9].into_iter().cycle()) {
        let hints = Vec::from_iter(hints.iter().map(|hint| rng.random_bool(hinted_ratio).then_some(hint)));
        let requests = &requests[..batch_size];
        assert_eq!(recover_with_hints_on(Some(get_kernel()), requests, &hints), recover_separately(requests));
    }
}
