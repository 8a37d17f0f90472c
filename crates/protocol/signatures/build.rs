//! Makes two copies of `src/simd`. One is the AVX2 kernel. The other has no CPU requirements, so that the tests run that
//! very source on emulated and on symbolic instructions, on any CPU.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=src/simd");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let avx2_directory = output_directory.join("avx2");
    fs::create_dir_all(&avx2_directory)?;
    for entry in fs::read_dir("src/simd")? {
        let entry = entry?;
        let source = fs::read_to_string(entry.path())?.replace("std::arch::x86_64", "super::intrinsics");
        let remove_lines = |starts: &[&str]| {
            let lines = source.lines().take_while(|line| *line != "#[cfg(test)]");
            let is_kept = |line: &&str| !starts.iter().any(|start| line.trim_start().starts_with(start));
            Vec::from_iter(lines.filter(is_kept)).join("\n")
        };
        // `include!` accepts no inner attributes.
        fs::write(output_directory.join(entry.file_name()), remove_lines(&["#[target_feature", "#![", "//!"]))?;
        let avx2_source = remove_lines(&["//!"]).replace("\"avx512ifma\"", "\"avx2,fma\"");
        fs::write(avx2_directory.join(entry.file_name()), avx2_source)?;
    }
    fs::write(avx2_directory.join("product.rs"), "pub use crate::avx2::product::*;")
}
