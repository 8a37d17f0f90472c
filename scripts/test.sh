#!/usr/bin/env bash
# Installs what the tests need besides Rust, builds Interlane, and runs every test.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/stages.sh

# Link-time optimization would take minutes for each test program.
export CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
cargo_options=(--release --workspace --locked)

run_stage tools scripts/install-tools.sh
run_stage build cargo test "${cargo_options[@]}" --no-run

# These tests use virtual time, and saturate every core.
process_tests='package(interlane) | package(interlane-bench)'
start_stage "Rust tests in one process" cargo nextest run "${cargo_options[@]}" --filterset "not ($process_tests)"
start_stage doctests cargo test "${cargo_options[@]}" --doc
wait_for_stages

# Tests on real processes mostly wait, but need idle cores and a disk that is not writing the build's files.
sync --file-system target
start_stage "Rust tests on real processes" cargo nextest run "${cargo_options[@]}" \
  --filterset "$process_tests" --test-threads $(((core_count + 3) / 4))
start_stage "TypeScript tests" npm --prefix sdk/typescript test
start_stage "promise check" npm --prefix sdk/typescript run check-promises -- --seed 1 --duration 40 \
  --settings test/promises/state-on-disk.toml --scenario={kill,wipe,restore,terminate}-one-per-role --scenario=kill-all
report_stages
