//! The node that stands for an evicted subtree.
//!
//! A page holds the subtree's sorted entries, of which there are at least two. An entry is its key, the length of its
//! value without leading zeros, and those bytes. The parent branch keeps the hash, and inner hashes are recomputed.

use interlane_primitives::{Bytes, Hash};

use super::arena::{Arena, Extent};
use super::node::Entry;
use super::page_store::PageRange;

/// Entries in one page. An update rehashes a whole page, and each page takes 82 bytes of the branches in memory.
pub const MAX_PAGE_ENTRIES: usize = 32;
/// Takes the position of the line count in the extent of a page. Above it are the page's length and its offset.
const PAGE_TAG: u8 = u8::MAX;
const LENGTH_BITS: u32 = 13;
const MAX_ENTRY_BYTES: usize = size_of::<Entry>() + 1;
const _: () = assert!(MAX_PAGE_ENTRIES * MAX_ENTRY_BYTES + size_of::<u64>() < 1 << LENGTH_BITS);

/// The content of a page.
pub struct Page(Bytes);

impl Page {
    /// Returns the value of `key`, or zero.
    pub fn get_value(&self, key: &Hash) -> Hash {
        self.iter_encoded().find(|entry| *entry.0 == key.0).map_or(Hash::ZERO, |entry| Hash::left_padding_from(entry.1))
    }

    /// Returns the sorted entries.
    pub fn iter_entries(&self) -> impl Iterator<Item = Entry> {
        self.iter_encoded().map(|(key, value)| (Hash::new(*key), Hash::left_padding_from(value)))
    }

    fn iter_encoded(&self) -> impl Iterator<Item = (&[u8; 32], &[u8])> {
        let mut remaining = &self.0[..];
        std::iter::from_fn(move || {
            let (key, [value_length, tail @ ..]) = remaining.split_first_chunk()? else { return None };
            let value;
            (value, remaining) = tail.split_at(usize::from(*value_length));
            Some((key, value))
        })
    }
}

impl Extent {
    /// Returns whether the node is a page, which has no lines in the arena.
    #[inline]
    pub fn is_page(self) -> bool {
        self.0 as u8 == PAGE_TAG
    }

    pub fn to_page_range(self) -> PageRange {
        let (offset, length) = (self.0 >> (8 + LENGTH_BITS), self.0 >> 8 & ((1 << LENGTH_BITS) - 1));
        offset..offset + length
    }

    pub fn from_page_range(PageRange { start, end }: PageRange) -> Self {
        let shifted_offset = start.checked_mul(1 << (8 + LENGTH_BITS)).expect("the scratch file is below 8 TiB");
        Self(shifted_offset | (end - start) << 8 | u64::from(PAGE_TAG))
    }
}

impl Arena {
    /// Stores 2 to [`MAX_PAGE_ENTRIES`] sorted `entries` as a page.
    pub fn write_page(&self, entries: &[Entry]) -> Extent {
        let mut content = Vec::with_capacity(entries.len() * MAX_ENTRY_BYTES);
        for (key, value) in entries {
            let zero_count = value.iter().take_while(|byte| **byte == 0).count();
            content.extend_from_slice(&key.0);
            content.push((value.len() - zero_count) as u8);
            content.extend_from_slice(&value[zero_count..]);
        }
        self.allocate_page(content)
    }

    /// Returns the content of `page`. It blocks on the disk, and panics if the page is unreadable or corrupt.
    #[cold]
    pub fn read_page(&self, page: Extent) -> Page {
        Page(self.get_page_store().read_page(&page.to_page_range()))
    }
}
