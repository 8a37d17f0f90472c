//! The boundary of this project's own curve arithmetic. Nothing that crosses it is trusted.

use std::sync::LazyLock;

use alloy_primitives::{B256, Signature, U256};

use crate::SignerHint;

/// With `avx512`, the process runs as on a CPU without AVX-512 IFMA. With any other value but an empty one or `0`, it
/// uses only libraries. It is unset because both are slower: set it to test or time those paths, or to rule out the
/// vector code as the cause of a fault (`journal/decisions/checked-simd.md`).
pub const DISABLE_SIMD_VARIABLE: &str = "INTERLANE_DISABLE_SIMD";

/// The affine coordinates of a point, and its scalar.
pub type Term = ([U256; 2], U256);

/// The point `sum(sums[i] * 2^(i * window_bits))`.
pub struct WindowSums {
    pub window_bits: usize,
    /// Homogeneous coordinates.
    pub sums: Vec<[U256; 3]>,
}

/// Below these numbers of signatures, plain recovery is as fast as a kernel.
pub struct MinSizes {
    /// For a check of hints.
    pub check: usize,
    /// For a recovery with its check.
    pub recovery: usize,
}

/// Fast arithmetic that may be faulty. It keeps no state between calls.
pub trait Kernel: Sync {
    /// Returns a hint for each request, or `None` where libsecp256k1 must decide.
    fn recover_hints(&self, requests: &[(Signature, B256)]) -> Vec<Option<SignerHint>>;
    /// Returns the sum of `terms`, whose points are independent and uniformly random.
    fn sum_windows(&self, terms: &[Term]) -> WindowSums;

    fn get_min_sizes(&self) -> MinSizes {
        MinSizes { check: 4, recovery: 5 }
    }
}

/// Returns the fastest kernel for this CPU that [`DISABLE_SIMD_VARIABLE`] allows.
pub fn select_kernel() -> Option<&'static dyn Kernel> {
    static KERNEL: LazyLock<Option<&'static dyn Kernel>> =
        LazyLock::new(|| match std::env::var_os(DISABLE_SIMD_VARIABLE).unwrap_or_default().as_encoded_bytes() {
            b"" | b"0" => list_kernels(true).first().copied(),
            b"avx512" => list_kernels(false).first().copied(),
            _ => None,
        });
    *KERNEL
}

/// Returns the kernels that this CPU can run, fastest first.
#[cfg(target_arch = "x86_64")]
pub fn list_kernels(allows_avx512: bool) -> Vec<&'static dyn Kernel> {
    let has_ifma = allows_avx512 && is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
    let has_avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
    let kernels: [Option<&'static dyn Kernel>; 2] = [has_ifma.then_some(&IfmaKernel), has_avx2.then_some(&Avx2Kernel)];
    kernels.into_iter().flatten().collect()
}

#[cfg(not(target_arch = "x86_64"))]
pub fn list_kernels(_allows_avx512: bool) -> Vec<&'static dyn Kernel> {
    Vec::new()
}

/// Only [`list_kernels`] creates it.
#[cfg(target_arch = "x86_64")]
struct IfmaKernel;

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "calls functions that are compiled for optional CPU features")]
impl Kernel for IfmaKernel {
    fn recover_hints(&self, requests: &[(Signature, B256)]) -> Vec<Option<SignerHint>> {
        // SAFETY: the function is safe code that only requires the CPU features that `list_kernels` has found.
        unsafe { crate::simd::recover_hints(requests) }
    }

    fn sum_windows(&self, terms: &[Term]) -> WindowSums {
        // SAFETY: as above.
        unsafe { crate::simd::sum_windows(terms) }
    }
}

/// Only [`list_kernels`] creates it.
#[cfg(target_arch = "x86_64")]
struct Avx2Kernel;

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "calls functions that are compiled for optional CPU features")]
impl Kernel for Avx2Kernel {
    fn recover_hints(&self, requests: &[(Signature, B256)]) -> Vec<Option<SignerHint>> {
        // SAFETY: the function is safe code that only requires the CPU features that `list_kernels` has found.
        unsafe { crate::avx2::recover_hints(requests) }
    }

    fn sum_windows(&self, terms: &[Term]) -> WindowSums {
        // SAFETY: as above.
        unsafe { crate::avx2::sum_windows(terms) }
    }

    fn get_min_sizes(&self) -> MinSizes {
        MinSizes { check: 6, recovery: 14 }
    }
}
