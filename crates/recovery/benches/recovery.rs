//! Single-threaded cost of sender recovery by batch size. A batch of 1 is plain libsecp256k1.

use std::time::Instant;

use alloy_primitives::{Address, B256, Signature};
use interlane_recovery::{has_simd_support, recover_signers};
use secp256k1::{Message, SECP256K1, SecretKey};

const SIGNATURE_COUNT: usize = 16_384;

fn sign_random_hash() -> ((Signature, B256), Address) {
    let key = SecretKey::from_byte_array(rand::random()).expect("a random scalar is in range");
    let signing_hash = B256::new(rand::random());
    let (recovery_id, bytes) =
        SECP256K1.sign_ecdsa_recoverable(Message::from_digest(signing_hash.0), &key).serialize_compact();
    let signer = Address::from_raw_public_key(&key.public_key(SECP256K1).serialize_uncompressed()[1..]);
    ((Signature::from_bytes_and_parity(&bytes, i32::from(recovery_id) == 1), signing_hash), signer)
}

fn main() {
    let (requests, expected): (Vec<_>, Vec<_>) = (0..SIGNATURE_COUNT).map(|_| sign_random_hash()).unzip();
    println!("AVX-512 IFMA: {}", has_simd_support());
    for batch_size in [1, 2, 4, 8, 16, 32, 256] {
        let started_at = Instant::now();
        let signers: Vec<_> = requests.chunks(batch_size).flat_map(recover_signers).flatten().collect();
        let cost_us = started_at.elapsed().as_secs_f64() * 1e6 / SIGNATURE_COUNT as f64;
        assert!(signers == expected, "wrong signer at batch size {batch_size}");
        println!("batch of {batch_size}: {cost_us:.2} us/signature");
    }
}
