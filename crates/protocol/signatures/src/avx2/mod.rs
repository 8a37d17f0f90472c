//! The kernel for CPUs with AVX2 and FMA: the source of `src/simd`, which `build.rs` copies, on other instructions.

mod intrinsics;
mod product;

pub use self::simd::{recover_hints, sum_windows};

mod simd {
    use super::intrinsics;

    include!(concat!(env!("OUT_DIR"), "/avx2/mod.rs"));
}
