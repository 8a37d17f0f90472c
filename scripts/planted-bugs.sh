#!/usr/bin/env bash
# Checks that the simulation finds each bug in crates/simulation/planted-bugs. A patch is applied only during its build.
set -euo pipefail
cd "$(dirname "$0")/.."
seed_count=${1:-100}
# Link-time optimization would take minutes for each build.
export CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16

# The same seeds must pass without a patch, or a failure would prove nothing.
cargo run --quiet --release --example simulate -- search 0 "$seed_count"

for patch in crates/simulation/planted-bugs/*.patch; do
  echo "== $patch"
  (
    git apply "$patch"
    trap 'git apply --reverse "$patch"' EXIT
    cargo build --quiet --release --example simulate
  )
  if target/release/examples/simulate search 0 "$seed_count"; then
    echo "the first $seed_count seeds did not find $patch" >&2
    exit 1
  fi
done
echo "The simulation found every planted bug."
