//! Single-threaded cost of sender recovery by method and batch size. Add `--features simd-recovery` for that method.

use std::time::Instant;

use alloy_primitives::{Address, B256, Signature};
use interlane_recovery::{has_simd_support, recover_and_create_hints, recover_with_hints};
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
    let started_at = Instant::now();
    let admitted = recover_and_create_hints(&requests);
    println!("admission: {:.1?} per signature", started_at.elapsed() / SIGNATURE_COUNT as u32);
    let hints: Vec<_> = admitted.iter().map(|result| result.as_ref()?.1.as_ref()).collect();
    // A batch of 1 is plain libsecp256k1.
    for batch_size in [1, 16, 32, 128, 256, 340, 680, 1360, 1] {
        let started_at = Instant::now();
        let batches = requests.chunks(batch_size).zip(hints.chunks(batch_size));
        let signers: Vec<_> =
            batches.flat_map(|(requests, hints)| recover_with_hints(requests, hints)).flatten().collect();
        let (cost, method) =
            (started_at.elapsed() / SIGNATURE_COUNT as u32, if has_simd_support() { "SIMD" } else { "hints" });
        assert!(signers == expected, "wrong signer at batch size {batch_size}");
        println!("{method}, batch of {batch_size}: {cost:.1?} per signature");
    }
}
