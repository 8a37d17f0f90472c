//! Hints that let the cache misses of many objects overlap.

const CACHE_LINE_BYTES: usize = 64;
/// The CPU's own prefetcher follows a sequential read beyond this.
const MAX_PREFETCHED_BYTES: usize = 6 * CACHE_LINE_BYTES;

/// Starts to load the first bytes of `value` into the CPU's cache, without waiting. It does nothing outside x86-64.
#[inline]
pub fn prefetch_memory<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let length = size_of_val(value).min(MAX_PREFETCHED_BYTES);
    (0..length).step_by(CACHE_LINE_BYTES).for_each(|offset| prefetch_line(start.wrapping_add(offset)));
    if align_of_val(value) < CACHE_LINE_BYTES && length > 0 {
        prefetch_line(start.wrapping_add(length - 1));
    }
}

#[inline]
#[allow(unsafe_code, reason = "the hint is an intrinsic of one architecture")]
fn prefetch_line(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch has no observable effect.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}
