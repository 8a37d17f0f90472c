//! Copies `src/simd` without its CPU requirements, so that the tests run that very source on emulated and on symbolic
//! instructions, on any CPU. Only the tests use the copy.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=src/simd");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    for entry in fs::read_dir("src/simd")? {
        let entry = entry?;
        let source = fs::read_to_string(entry.path())?.replace("std::arch::x86_64", "super::intrinsics");
        // `include!` accepts no inner attributes.
        let is_removed =
            |line: &str| ["#[target_feature", "#![", "//!"].iter().any(|start| line.trim_start().starts_with(start));
        let lines = source.lines().take_while(|line| *line != "#[cfg(test)]").filter(|line| !is_removed(line));
        fs::write(output_directory.join(entry.file_name()), lines.collect::<Vec<_>>().join("\n"))?;
    }
    Ok(())
}
