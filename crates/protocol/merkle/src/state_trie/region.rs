//! An arena's memory, which is mapped apart from the heap so that it alone has huge pages.
//!
//! They save page faults and TLB misses, and an arena frees none of them. In the heap, the kernel would keep
//! merging freed pages back into huge ones (`journal/decisions/retention.md`).

use std::alloc::{Layout, handle_alloc_error};
use std::ops::Range;

use memmap2::{MmapMut, MmapRaw, UncheckedAdvice};

use super::arena::StoredLine;

/// Lines in a region, which has 16 MiB.
pub const REGION_LINES: usize = 1 << 18;

type Lines = [StoredLine; REGION_LINES];

/// Lines that are zero at first, and take memory once they are written.
pub struct Region(MmapRaw);

impl Region {
    /// Maps a region that has huge pages only for `huge_page_lines`.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables, reason = "only Linux takes the advice"))]
    pub fn new(huge_page_lines: Range<usize>) -> Self {
        let layout = Layout::new::<Lines>();
        let mapping = MmapMut::map_anon(layout.size()).unwrap_or_else(|_| handle_alloc_error(layout));
        // A kernel without transparent huge pages refuses the advice.
        #[cfg(target_os = "linux")]
        {
            let (offset, length) = to_byte_range(huge_page_lines);
            mapping.advise(memmap2::Advice::NoHugePage).ok();
            mapping.advise_range(memmap2::Advice::HugePage, offset, length).ok();
        }
        Self(mapping.into())
    }

    /// Returns the memory of `lines`, which are whole pages without a node, to the operating system.
    #[allow(unsafe_code, reason = "the advice changes the contents")]
    pub fn release_lines(&self, lines: Range<usize>) {
        let (offset, length) = to_byte_range(lines);
        // SAFETY: the pages stay mapped and become zero, which is valid for the atomics. No version reaches them.
        unsafe { self.0.unchecked_advise_range(UncheckedAdvice::DontNeed, offset, length) }.ok();
    }

    #[inline]
    #[allow(unsafe_code, reason = "a mapping has no type")]
    pub fn lines(&self) -> &Lines {
        // SAFETY: the private mapping has the size of `Lines`, is aligned to a page and lives as long as `self`. Only
        // these atomics access it, and any bytes are valid for them.
        unsafe { &*self.0.as_mut_ptr().cast() }
    }
}

/// Returns the offset and the length of `lines`.
fn to_byte_range(lines: Range<usize>) -> (usize, usize) {
    (lines.start * size_of::<StoredLine>(), lines.len() * size_of::<StoredLine>())
}
