//! LZ4 for one field of a message: `#[borsh(serialize_with = "compress_field", deserialize_with = "decompress_field")]`.
//!
//! It suits lists of proofs, which repeat their upper nodes, and of amounts, which are mostly zero bytes. The encoding
//! is not canonical, so a compressed field must not be hashed or signed.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::codec;

const MAX_UNCOMPRESSED_BYTES: usize = 64 << 20;
/// No LZ4 block expands more than this, so a larger stated length is refused before it is allocated.
const MAX_EXPANSION_RATIO: usize = 256;

/// Writes the compressed encoding of `value`.
pub fn compress_field<T: BorshSerialize>(value: &T, writer: &mut impl Write) -> io::Result<()> {
    CompressedField::compress_bytes(&codec::encode(value)).serialize(writer)
}

/// Reads the output of [`compress_field`], which may be untrusted.
pub fn decompress_field<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    CompressedField::deserialize_reader(reader)?.decode_value()
}

/// The output of [`compress_field`], for a receiver that authorizes the sender before it decompresses.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompressedField(pub Vec<u8>);

impl CompressedField {
    /// Compresses `bytes`, which [`Self::decompress_bytes`] restores.
    pub fn compress_bytes(bytes: &[u8]) -> Self {
        Self(lz4_flex::compress_prepend_size(bytes))
    }

    /// Returns the stated length of the encoding, which [`Self::decompress_bytes`] never exceeds.
    pub fn get_uncompressed_length(&self) -> usize {
        lz4_flex::block::uncompressed_size(&self.0).map_or(0, |(length, _)| length)
    }

    pub(crate) fn decode_value<T: BorshDeserialize>(&self) -> io::Result<T> {
        borsh::from_slice(&self.decompress_bytes(MAX_UNCOMPRESSED_BYTES)?)
    }

    /// Returns the field's encoding, unless it is longer than `max_length`.
    pub fn decompress_bytes(&self, max_length: usize) -> io::Result<Vec<u8>> {
        let (length, block) = lz4_flex::block::uncompressed_size(&self.0).map_err(io::Error::other)?;
        let limit = max_length.min(block.len().saturating_mul(MAX_EXPANSION_RATIO));
        if length > limit {
            return Err(io::Error::other(format!("uncompressed length {length} exceeds the limit of {limit}")));
        }
        lz4_flex::decompress(block, length).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_the_value_and_refuses_a_false_length() -> io::Result<()> {
        let (value, mut bytes) = (vec![0_u128; 100_000], Vec::new());
        compress_field(&value, &mut bytes)?;
        assert_eq!(decompress_field::<Vec<u128>>(&mut &bytes[..])?, value);
        for length in [1, 32 << 20, u32::MAX] {
            bytes[4..8].copy_from_slice(&length.to_le_bytes());
            assert!(decompress_field::<Vec<u128>>(&mut &bytes[..]).is_err());
        }
        Ok(())
    }
}
