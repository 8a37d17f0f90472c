//! Small values that are stored with a checksum.

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

/// Returns the encoding of `value`, followed by its XXH3 checksum (8 bytes, little-endian).
pub fn encode_with_checksum(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = borsh::to_vec(value).expect("writing to a vector cannot fail");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// Reverses [`encode_with_checksum`]. Returns `None` if `bytes` have been altered.
pub fn decode_with_checksum<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then(|| borsh::from_slice(body).ok())?
}
