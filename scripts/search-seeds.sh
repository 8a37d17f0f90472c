#!/usr/bin/env bash
# Runs SEED_COUNT seeds of each family of the simulation, from OFFSET. Further arguments go to `simulate search`.
# Usage: search-seeds.sh OFFSET SEED_COUNT [--jobs N]
set -euo pipefail
cd "$(dirname "$0")/.."
offset=${1:?the first argument is the offset}
seed_count=${2:?the second argument is the seed count}
# Link-time optimization would take minutes.
export CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16

exit_code=0
for first_seed in 0 $(sed -n 's/.*const FIRST_.*_SEED: u64 = \(.*\);/\1/p' testing/simulation/src/scenario/mod.rs | tr -d _); do
  echo "== $seed_count seeds from $((first_seed + offset))"
  cargo run --quiet --release --example simulate -- search $((first_seed + offset)) "$seed_count" "${@:3}" || exit_code=1
done
exit $exit_code
