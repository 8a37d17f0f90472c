#!/usr/bin/env bash
# Fuzzes the decoders and proof verifiers. Arguments go to libFuzzer, as in: scripts/fuzz.sh -max_total_time=600 -fork=8
set -euo pipefail

# Cargo calls this script in place of rustc for the workspace's own crates, so that only those are instrumented.
if [[ ${1:-} == *rustc ]]; then
  # A build script is linked without libFuzzer.
  [[ $* != *"--crate-name build_script_build "* ]] || exec "$@"
  exec "$@" -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-{level=4,inline-8bit-counters,pc-table,trace-compares}
fi

cd "$(dirname "$0")/.."
# Link-time optimization would take minutes for each build.
export CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
corpus_directory=target/fuzz-corpus
cargo run --release --package interlane-fuzz --example fuzz -- "$corpus_directory"
RUSTC_WORKSPACE_WRAPPER=$PWD/scripts/fuzz.sh cargo run --release --package interlane-fuzz --example fuzz \
  --features libfuzzer -- "$corpus_directory" -artifact_prefix=target/ "$@"
