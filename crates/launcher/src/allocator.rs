//! The memory allocator of the programs, and its settings. `journal/decisions/retention.md` has the comparison.

use std::ffi::CStr;

pub use tikv_jemallocator::Jemalloc as Allocator;

/// | Option | Reason |
/// |---|---|
/// | `thp` | The kernel would merge freed pages into huge ones, and so make them resident again |
/// | `narenas`, `oversize_threshold` | Few arenas, and none for large buffers, let any thread reuse freed memory |
/// | `dirty_decay_ms` | Freed memory is returned gradually, so that the next checkpoint reuses it |
/// | `background_thread` | No request waits while memory is returned to the system |
/// | `slab_sizes` | A block frees thousands of small objects at once, and each emptied slab costs a search and a merge |
const OPTIONS: &CStr =
    c"thp:never,narenas:4,oversize_threshold:0,dirty_decay_ms:20000,background_thread:true,slab_sizes:1-4096:8";

/// The environment variable `_RJEM_MALLOC_CONF` overrides single options.
// SAFETY: jemalloc declares the symbol as a weak pointer to a string that ends in a zero byte.
#[allow(unsafe_code, reason = "jemalloc reads its options from a symbol, before `main` runs")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS_POINTER: &u8 = &OPTIONS.to_bytes_with_nul()[0];
