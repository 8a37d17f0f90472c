//! The position of a subtree.

use interlane_primitives::Hash;

use super::node::{BRANCH_BITS, get_bit};
use super::update::compare_state_keys;

/// The keys that share their first `depth` bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyPrefix {
    /// Its bits from `depth` are zero.
    first_key: Hash,
    depth: u16,
}

impl KeyPrefix {
    /// All keys.
    pub const ROOT: Self = Self { first_key: Hash::ZERO, depth: 0 };

    /// Returns the first `depth` bits of `key`. `depth` is at most 256.
    pub fn new(key: &Hash, depth: usize) -> Self {
        let mut first_key = *key;
        if let Some((partial_byte, other_bytes)) = first_key[depth / 8..].split_first_mut() {
            *partial_byte &= !(u8::MAX >> (depth % 8));
            other_bytes.fill(0);
        }
        Self { first_key, depth: depth as u16 }
    }

    pub fn first_key(&self) -> &Hash {
        &self.first_key
    }

    pub fn depth(&self) -> usize {
        usize::from(self.depth)
    }

    pub fn compute_last_key(&self) -> Hash {
        self.first_key | !Self::new(&!Hash::ZERO, self.depth()).first_key
    }

    pub fn contains(&self, key: &Hash) -> bool {
        Self::new(key, self.depth()) == *self
    }

    /// Returns the prefix of the child `child_index` of the branch at this prefix.
    pub fn to_child(&self, child_index: usize) -> Self {
        let mut first_key = self.first_key;
        for bit in (0..BRANCH_BITS).filter(|bit| child_index >> (BRANCH_BITS - 1 - bit) & 1 == 1) {
            first_key[(self.depth() + bit) / 8] |= 0x80 >> ((self.depth() + bit) % 8);
        }
        Self { first_key, depth: self.depth + BRANCH_BITS as u16 }
    }

    /// Returns the two halves of a prefix that is shorter than a key.
    pub fn split(&self) -> [Self; 2] {
        let mut middle_key = self.first_key;
        middle_key[self.depth() / 8] |= 0x80 >> (self.depth() % 8);
        [self.first_key, middle_key].map(|first_key| Self { first_key, depth: self.depth + 1 })
    }

    /// Returns the shortest prefix that starts after this one's last key, if there is such a key.
    pub fn find_successor(&self) -> Option<Self> {
        let bit = (0..self.depth()).rev().find(|&bit| !get_bit(&self.first_key, bit))?;
        let mut successor = Self::new(&self.first_key, bit + 1);
        successor.first_key[bit / 8] |= 0x80 >> (bit % 8);
        Some(successor)
    }

    /// Returns the part of the sorted `entries` that has this prefix.
    pub fn select_entries<'a, T>(&self, entries: &'a [(Hash, T)]) -> &'a [(Hash, T)] {
        let last_key = self.compute_last_key();
        let entries = &entries[entries.partition_point(|(key, _)| compare_state_keys(key, &self.first_key).is_lt())..];
        &entries[..entries.partition_point(|(key, _)| compare_state_keys(key, &last_key).is_le())]
    }
}
