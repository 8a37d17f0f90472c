//! The boundary of this project's own curve arithmetic. Nothing that crosses it is trusted.

use std::sync::LazyLock;

use alloy_primitives::{B256, Signature, U256};

use crate::SignerHint;

/// With any value but an empty one or `0`, the process uses only libraries, as on a CPU without AVX-512 IFMA.
pub const DISABLE_SIMD_VARIABLE: &str = "INTERLANE_DISABLE_SIMD";

/// The affine coordinates of a point, and its scalar.
pub type Term = ([U256; 2], U256);

/// The point `sum(sums[i] * 2^(i * window_bits))`.
pub struct WindowSums {
    pub window_bits: usize,
    /// Homogeneous coordinates.
    pub sums: Vec<[U256; 3]>,
}

/// Fast arithmetic that may be faulty. It keeps no state between calls.
pub trait Kernel: Sync {
    /// Returns a hint for each request, or `None` where libsecp256k1 must decide.
    fn recover_hints(&self, requests: &[(Signature, B256)]) -> Vec<Option<SignerHint>>;
    /// Returns the sum of `terms`.
    fn sum_windows(&self, terms: &[Term]) -> WindowSums;
}

/// Returns the kernel for this CPU, unless there is none or [`DISABLE_SIMD_VARIABLE`] is set.
pub fn select_kernel() -> Option<&'static dyn Kernel> {
    static KERNEL: LazyLock<Option<&'static dyn Kernel>> = LazyLock::new(|| {
        let is_disabled =
            std::env::var_os(DISABLE_SIMD_VARIABLE).is_some_and(|value| !value.is_empty() && value != "0");
        detect_kernel().filter(|_| !is_disabled)
    });
    *KERNEL
}

/// Returns the kernel that this CPU can run.
pub fn detect_kernel() -> Option<&'static dyn Kernel> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma") {
        return Some(&IfmaKernel);
    }
    None
}

/// Only [`detect_kernel`] creates it.
#[cfg(target_arch = "x86_64")]
struct IfmaKernel;

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "calls functions that are compiled for optional CPU features")]
impl Kernel for IfmaKernel {
    fn recover_hints(&self, requests: &[(Signature, B256)]) -> Vec<Option<SignerHint>> {
        // SAFETY: the function is safe code that only requires the CPU features that `detect_kernel` has found.
        unsafe { crate::simd::recover_hints(requests) }
    }

    fn sum_windows(&self, terms: &[Term]) -> WindowSums {
        // SAFETY: as above.
        unsafe { crate::simd::sum_windows(terms) }
    }
}
