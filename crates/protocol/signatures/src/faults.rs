//! Reports a faulty kernel, and contains its panics.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Once;

use crate::DISABLE_SIMD_VARIABLE;

thread_local! {
    static IS_KERNEL_RUNNING: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic of this thread would cause only a fallback to libsecp256k1. A panic hook must then not abort.
pub fn is_kernel_running() -> bool {
    IS_KERNEL_RUNNING.get()
}

/// Runs one `call` of a kernel, and returns `None` if it panics. A kernel has no state that a panic could corrupt.
pub fn run_kernel<T>(call: impl FnOnce() -> T) -> Option<T> {
    IS_KERNEL_RUNNING.set(true);
    let result = catch_unwind(AssertUnwindSafe(call));
    IS_KERNEL_RUNNING.set(false);
    result.inspect_err(|_| report_fault("panicked")).ok()
}

/// Counts a failure that no input causes with a correct kernel, and logs the first.
pub fn report_fault(description: &str) {
    static FIRST_FAULT: Once = Once::new();
    FIRST_FAULT.call_once(|| {
        tracing::error!("SIMD signature arithmetic {description}, so libsecp256k1 decided; report this, and set {DISABLE_SIMD_VARIABLE}=1");
    });
    metrics::counter!("interlane_simd_faults_total").increment(1);
}
