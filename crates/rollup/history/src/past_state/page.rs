//! The entries of a run, and their encoding in pages.
//!
//! An entry is one byte with the length of the prefix that its key shares with the previous one, the rest of the key, and
//! the value's non-zero bytes after a bit mask of their indexes. A zero value is only a flag in the first byte.

use interlane_primitives::Hash;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A fingerprint of a chain and a state key, followed by the number of the block that has overwritten its value.
pub(super) type Key = u128;

const KEY_BYTES: usize = size_of::<Key>();
const ZERO_VALUE_FLAG: u8 = 0x80;
const CHECKSUM_BYTES: usize = 8;
/// A page ends with the first entry that makes it this long.
const MIN_FULL_PAGE_BYTES: usize = 4000;

/// A value without its zero bytes, which are most of a balance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct PackedValue {
    mask: u32,
    bytes: [u8; 32],
}

impl PackedValue {
    pub fn pack(value: &Hash) -> Self {
        let (mut packed, mut length) = (Self::default(), 0);
        for (word_index, word) in value.as_chunks::<8>().0.iter().enumerate().filter(|(_, word)| **word != [0; 8]) {
            for (index, &byte) in (8 * word_index..).zip(word) {
                packed.bytes[length] = byte;
                packed.mask |= u32::from(byte != 0) << index;
                length += usize::from(byte != 0);
            }
        }
        packed
    }

    pub fn unpack(&self) -> Hash {
        let mut value = Hash::ZERO;
        let indexes = (0..value.len()).filter(|index| self.mask >> index & 1 == 1);
        indexes.zip(self.bytes).for_each(|(index, byte)| value[index] = byte);
        value
    }
}

pub(super) type Entry = (Key, PackedValue);

/// A page under construction.
#[derive(Default)]
pub(super) struct PageBuilder {
    bytes: Vec<u8>,
    last_key: Key,
}

impl PageBuilder {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= MIN_FULL_PAGE_BYTES
    }

    pub fn push_entry(&mut self, (key, value): &Entry) {
        let shared_length = (key ^ self.last_key).leading_zeros() as usize / 8;
        self.bytes.push(shared_length as u8 | if value.mask == 0 { ZERO_VALUE_FLAG } else { 0 });
        self.bytes.extend_from_slice(&key.to_be_bytes()[shared_length..]);
        if value.mask != 0 {
            self.bytes.extend_from_slice(&value.mask.to_le_bytes());
            self.bytes.extend_from_slice(&value.bytes[..value.mask.count_ones() as usize]);
        }
        self.last_key = *key;
    }

    /// Moves the page and its checksum to `output`, and returns its last key. `offset` is where it will be stored.
    pub fn finish_page(&mut self, offset: u64, output: &mut Vec<u8>) -> Key {
        let checksum = xxh3_64_with_seed(&self.bytes, offset);
        output.append(&mut self.bytes);
        output.extend_from_slice(&checksum.to_le_bytes());
        std::mem::take(&mut self.last_key)
    }
}

/// The remaining entries of a page whose checksum is right.
pub(super) struct PageEntries {
    bytes: interlane_primitives::Bytes,
    position: usize,
    last_key: [u8; KEY_BYTES],
}

impl PageEntries {
    /// Returns `None` unless `bytes` are a page that was written at `offset`.
    pub fn verify_page(mut bytes: interlane_primitives::Bytes, offset: u64) -> Option<Self> {
        let checksum = bytes.split_off(bytes.len().checked_sub(CHECKSUM_BYTES)?);
        let is_intact = xxh3_64_with_seed(&bytes, offset).to_le_bytes() == checksum[..];
        is_intact.then_some(Self { bytes, position: 0, last_key: [0; KEY_BYTES] })
    }
}

impl Iterator for PageEntries {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        let (&first_byte, rest) = self.bytes[self.position..].split_first()?;
        let shared_length = usize::from(first_byte & !ZERO_VALUE_FLAG);
        let (key_suffix, mut rest) = rest.split_at(KEY_BYTES - shared_length);
        self.last_key[shared_length..].copy_from_slice(key_suffix);
        let mut value = PackedValue::default();
        if first_byte & ZERO_VALUE_FLAG == 0 {
            let (mask, tail) = rest.split_first_chunk()?;
            value.mask = u32::from_le_bytes(*mask);
            let length = value.mask.count_ones() as usize;
            value.bytes[..length].copy_from_slice(&tail[..length]);
            rest = &tail[length..];
        }
        self.position = self.bytes.len() - rest.len();
        Some((Key::from_be_bytes(self.last_key), value))
    }
}
