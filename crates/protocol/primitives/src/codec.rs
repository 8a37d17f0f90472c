//! The canonical encoding, and a version prefix for stored and transmitted formats.

use borsh::{BorshDeserialize, BorshSerialize};

/// Version of the hashed and signed protocol formats. It is part of every hash and signature domain.
pub const PROTOCOL_VERSION: u8 = 1;

/// Why bytes could not be decoded.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed {type_name}: {source}")]
    Malformed { type_name: &'static str, source: std::io::Error },
    #[error("unsupported format version of {type_name}: expected {expected}, actual {actual:?}")]
    Version { type_name: &'static str, expected: u8, actual: Option<u8> },
}

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_after(&[], value)
}

/// Returns the length of the canonical encoding of `value`, without allocating.
pub fn get_encoded_length<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("collections have fewer than 2^32 elements")
}

/// Decodes all of `bytes`. Trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|source| DecodeError::Malformed { type_name: std::any::type_name::<T>(), source })
}

/// Returns `version` followed by the canonical encoding of `value`.
pub fn encode_versioned<T: BorshSerialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    encode_after(&[version], value)
}

/// Decodes the output of [`encode_versioned`], which must start with `version`.
pub fn decode_versioned<T: BorshDeserialize>(version: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes {
        [actual, body @ ..] if *actual == version => decode(body),
        _ => Err(DecodeError::Version {
            type_name: std::any::type_name::<T>(),
            expected: version,
            actual: bytes.first().copied(),
        }),
    }
}

fn encode_after<T: BorshSerialize + ?Sized>(prefix: &[u8], value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(prefix.len() + get_encoded_length(value));
    bytes.extend_from_slice(prefix);
    value.serialize(&mut bytes).expect("writing to a vector cannot fail");
    bytes
}
