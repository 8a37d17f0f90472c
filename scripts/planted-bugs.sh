#!/usr/bin/env bash
# Checks that the simulation finds each bug in testing/simulation/planted-bugs. A patch is applied only during its build.
# Usage: planted-bugs.sh [SEED_COUNT [PATCH...]], with paths from the repository's root.
# A patch names its seeds in a "First seed:" line, and its failure in a "Reported as:" line, a regular expression.
set -euo pipefail
cd "$(dirname "$0")/.."
seed_count=${1:-100}
patches=("${@:2}")
[ ${#patches[@]} -gt 0 ] || patches=(testing/simulation/planted-bugs/*.patch)
# Link-time optimization would take minutes for each build.
export CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 RUST_BACKTRACE=0

read_field() {
  sed -n "s/^$1: //p" "${@:2}"
}

git apply --check "${patches[@]}"
# The same seeds must pass without a patch, or a failure would prove nothing.
for first_seed in $(read_field "First seed" "${patches[@]}" | sort -u); do
  cargo run --quiet --release --example simulate -- search "$first_seed" "$seed_count"
done

for patch in "${patches[@]}"; do
  echo "== $patch"
  (
    git apply "$patch"
    trap 'git apply --reverse "$patch"' EXIT
    cargo build --quiet --release --example simulate
  )
  first_seed=$(read_field "First seed" "$patch")
  pattern=$(read_field "Reported as" "$patch")
  output=$(target/release/examples/simulate search "$first_seed" "$seed_count" || true)
  if ! grep -E "^seed [0-9]+ failed: .*($pattern)" <<<"$output"; then
    echo "$output"
    echo "none of $seed_count seeds from $first_seed reported \"$pattern\" for $patch" >&2
    exit 1
  fi
done
echo "The simulation found every planted bug."
