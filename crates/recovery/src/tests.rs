//! Differential tests of batch recovery against libsecp256k1.

use alloy_primitives::U256;
use rand::prelude::*;
use secp256k1::constants::{CURVE_ORDER, FIELD_SIZE};
use secp256k1::{PublicKey, SecretKey};

use super::*;

const ORDER: U256 = U256::from_be_bytes(CURVE_ORDER);

fn recover_separately(requests: &[(Signature, B256)]) -> Vec<Option<Address>> {
    requests.iter().map(|(signature, signing_hash)| recover_signer(signature, *signing_hash)).collect()
}

fn list_boundary_values() -> Vec<U256> {
    let centers = [U256::ZERO, U256::ONE << 52, U256::ONE << 128, ORDER >> 1, ORDER, U256::from_be_bytes(FIELD_SIZE)];
    centers.into_iter().flat_map(|center| [center.wrapping_sub(U256::ONE), center, center + U256::ONE]).collect()
}

/// About half of all `r` values are the `x` of a point, and with those any `s` and hash recover some key.
fn check_random_signatures(seed: u64, batch_count: usize) {
    let mut rng = StdRng::seed_from_u64(seed);
    for batch_size in (0..70).cycle().take(batch_count) {
        let generate_request = |_| {
            let [r, s] = [0, 1].map(|shift: usize| U256::from_be_bytes::<32>(rng.random()) >> shift);
            (Signature::new(r, s, rng.random()), B256::new(rng.random()))
        };
        let requests: Vec<_> = (0..batch_size).map(generate_request).collect();
        let expected = recover_separately(&requests);
        // The fallback would hide a vector path that never succeeds.
        assert_eq!(recover_with_simd(&requests).unwrap_or_else(|| recover_signers(&requests)), expected, "seed {seed}");
    }
}

#[test]
fn random_signatures_match_without_the_fallback() {
    check_random_signatures(1, 700);
}

#[test]
#[ignore = "takes minutes"]
fn ten_million_random_signatures_match_without_the_fallback() {
    check_random_signatures(rand::random(), 290_000);
}

#[test]
fn boundary_values_match() {
    let values = list_boundary_values();
    let mut requests = Vec::new();
    for (r, s) in values.iter().flat_map(|r| values.iter().map(move |s| (*r, *s))) {
        for parity in [false, true] {
            requests.extend(values.iter().map(|hash| (Signature::new(r, s, parity), B256::from(*hash))));
        }
    }
    requests.shuffle(&mut StdRng::seed_from_u64(2));
    let expected = recover_separately(&requests);
    assert!(expected.iter().flatten().count() > 500);
    assert_eq!(recover_signers(&requests), expected);
}

/// With `R = k * G`, the two scalars can be chosen so that partial sums coincide or cancel.
#[test]
fn exceptional_additions_match() {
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
    let expected = recover_separately(&requests);
    assert!(expected.contains(&None), "no key is the point at infinity");
    assert_ne!(recover_with_simd(&requests), Some(expected.clone()), "no valid signature needs the fallback");
    assert_eq!(recover_signers(&requests), expected);
}
