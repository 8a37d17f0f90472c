//! An arena's memory, which is mapped apart from the heap so that it alone has huge pages.
//!
//! They save page faults and TLB misses, and an arena frees no part of a region. In the heap, the kernel would keep
//! merging freed pages back into huge ones (`journal/decisions/retention.md`).

use std::alloc::{Layout, handle_alloc_error};

use memmap2::{MmapMut, MmapRaw};

use super::arena::StoredLine;

/// Lines in a region, which has 16 MiB.
pub const REGION_LINES: usize = 1 << 18;

type Lines = [StoredLine; REGION_LINES];

/// Lines that are zero at first, and take memory once they are written.
pub struct Region(MmapRaw);

impl Region {
    /// Maps a region whose first `small_page_bytes` have ordinary pages.
    pub fn new(small_page_bytes: usize) -> Self {
        let layout = Layout::new::<Lines>();
        let mapping = MmapMut::map_anon(layout.size()).unwrap_or_else(|_| handle_alloc_error(layout));
        // A kernel without transparent huge pages refuses the advice.
        #[cfg(target_os = "linux")]
        {
            mapping.advise(memmap2::Advice::HugePage).ok();
            mapping.advise_range(memmap2::Advice::NoHugePage, 0, small_page_bytes).ok();
        }
        Self(mapping.into())
    }

    #[inline]
    #[allow(unsafe_code, reason = "a mapping has no type")]
    pub fn lines(&self) -> &Lines {
        // SAFETY: the private mapping has the size of `Lines`, is aligned to a page and lives as long as `self`. Only
        // these atomics access it, and any bytes are valid for them.
        unsafe { &*self.0.as_mut_ptr().cast() }
    }
}
