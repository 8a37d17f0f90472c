//! The memory allocator of the programs, and its settings. `journal/retention.md` has the comparison.

use std::ffi::CStr;

pub use tikv_jemallocator::Jemalloc as Allocator;

/// | Option | Reason |
/// |---|---|
/// | `thp` | Huge pages save page faults, and TLB misses in the state |
/// | `narenas`, `oversize_threshold` | Few arenas, and none for large buffers, let any thread reuse freed memory |
/// | `dirty_decay_ms` | Freed memory is kept for the buffers of the next checkpoint and snapshot |
/// | `background_thread` | No request waits while memory is returned to the system |
const OPTIONS: &CStr = c"thp:always,narenas:4,oversize_threshold:0,dirty_decay_ms:120000,background_thread:true";

/// The environment variable `_RJEM_MALLOC_CONF` overrides single options.
// SAFETY: jemalloc declares the symbol as a weak pointer to a string that ends in a zero byte.
#[allow(unsafe_code, reason = "jemalloc reads its options from a symbol, before `main` runs")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS_POINTER: &u8 = &OPTIONS.to_bytes_with_nul()[0];
