#!/usr/bin/env bash
# Builds every crate from its package archive. Then installs the committed `interlane` from a path and from a git URL,
# and runs its demo and its explorer outside the checkout with an empty PATH. This takes three full builds.
set -euo pipefail
cd "$(dirname "$0")/.."

repository=$PWD
output_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$output_directory"' EXIT
base_port=${INTERLANE_BASE_PORT:-8500}

# Usage: check_installation NAME ARGUMENT... The arguments go to `cargo install`.
check_installation() {
  local root=$output_directory/$1
  # With a shared target directory, cargo would install the previous build again.
  cargo install --locked --root "$root" --target-dir "$root/target" "${@:2}"
  cd "$root"
  PATH='' bin/interlane demo
  PATH='' bin/interlane devnet --data-dir devnet --base-port "$base_port" &
  until [ -e devnet/network.json ]; do
    kill -0 $!
    sleep 0.1
  done
  curl --silent --fail "http://127.0.0.1:$base_port" | grep '<title>Interlane'
  kill $!
  wait
}

cargo package --workspace --locked --target-dir "$output_directory/target"
check_installation path --path "$repository/bin/interlane"
check_installation git --git "file://$repository" interlane
