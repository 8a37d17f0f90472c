//! Domain-separated SHA-256.

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

use crate::codec::PROTOCOL_VERSION;

/// A 32-byte digest.
pub type Hash = alloy_primitives::B256;

/// Returns `SHA-256(PROTOCOL_VERSION || length of domain || domain || borsh(value))`.
pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &'static str, value: &T) -> Hash {
    let mut writer = HashWriter(Sha256::new());
    writer.0.update([PROTOCOL_VERSION, domain.len() as u8]);
    writer.0.update(domain);
    value.serialize(&mut writer).expect("writing to a hasher cannot fail");
    Hash::new(writer.0.finalize().into())
}

struct HashWriter(Sha256);

impl std::io::Write for HashWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// A value that is identified by the hash of its encoding.
pub trait Hashable: BorshSerialize {
    /// Separates this type's hashes and signatures from those of every other type.
    const DOMAIN: &'static str;

    /// Returns the hash of the value in its domain.
    fn compute_hash(&self) -> Hash {
        hash_value(Self::DOMAIN, self)
    }
}
