//! Single-threaded cost of sender recovery by batch size. Set `INTERLANE_DISABLE_SIMD=1` for libraries alone.
//!
//! Run with `cargo bench -p interlane-signatures -- [BATCH_SIZE...]`. Each figure is a median over batches.

use std::time::Instant;

use alloy_primitives::{Address, B256, Signature};
use interlane_signatures::{Request, SignerHint, is_simd_enabled, recover_and_create_hints, recover_with_hints};
use secp256k1::{Message, SECP256K1, SecretKey};

const SIGNATURE_COUNT: usize = 8_192;

type Method<'a> = dyn Fn(&[Request], &[SignerHint]) -> Vec<Option<Address>> + 'a;

fn sign_random_hash() -> (Request, Address) {
    let key = SecretKey::from_byte_array(rand::random()).expect("a random scalar is in range");
    let signing_hash = B256::new(rand::random());
    let (recovery_id, bytes) =
        SECP256K1.sign_ecdsa_recoverable(Message::from_digest(signing_hash.0), &key).serialize_compact();
    let signer = Address::from_raw_public_key(&key.public_key(SECP256K1).serialize_uncompressed()[1..]);
    ((Signature::from_bytes_and_parity(&bytes, i32::from(recovery_id) == 1), signing_hash), signer)
}

fn main() {
    let (requests, expected): (Vec<_>, Vec<_>) = (0..SIGNATURE_COUNT).map(|_| sign_random_hash()).unzip();
    let hints: Vec<SignerHint> =
        recover_and_create_hints(&requests).into_iter().filter_map(|result| result?.1).collect();
    let other_key = [secp256k1::constants::GENERATOR_X, secp256k1::constants::GENERATOR_Y].concat();
    println!("SIMD: {}. Microseconds for each signature:", is_simd_enabled());
    println!("batch  admission  no hints  true hints  one false hint");
    // A batch of 1 is plain libsecp256k1.
    let mut batch_sizes = Vec::from_iter(std::env::args().filter_map(|argument| argument.parse::<usize>().ok()));
    if batch_sizes.is_empty() {
        batch_sizes.extend([1, 2, 3, 4, 5, 8, 16, 32, 64, 128, 400, 800]);
    }
    for batch_size in batch_sizes {
        let measure = |recover: &Method| {
            let batches =
                requests.chunks_exact(batch_size).zip(hints.chunks(batch_size)).zip(expected.chunks(batch_size));
            let mut durations = Vec::from_iter(batches.map(|((requests, hints), expected)| {
                let started_at = Instant::now();
                let signers = recover(requests, hints);
                let duration = started_at.elapsed();
                assert!(signers.iter().flatten().eq(expected), "wrong signer at batch size {batch_size}");
                duration
            }));
            durations.sort_unstable();
            durations[durations.len() / 2].as_secs_f64() * 1e6 / batch_size as f64
        };
        let admission = measure(&|requests, _| {
            recover_and_create_hints(requests).into_iter().map(|result| Some(result?.0)).collect()
        });
        let unhinted = measure(&|requests, _| recover_with_hints(requests, &[]));
        let hinted = measure(&|requests, hints| recover_with_hints(requests, &Vec::from_iter(hints.iter().map(Some))));
        let falsified = measure(&|requests, hints| {
            // Another sender's key passes every check but the last.
            let mut false_hint = hints[0];
            false_hint[..64].copy_from_slice(&other_key);
            recover_with_hints(requests, &Vec::from_iter([&false_hint].into_iter().chain(&hints[1..]).map(Some)))
        });
        println!("{batch_size:5}  {admission:9.1}  {unhinted:8.1}  {hinted:10.1}  {falsified:14.1}");
    }
}
