#!/usr/bin/env bash
# Installs what the tests need besides Rust, builds Interlane, and runs every test.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh 'build-essential:cc --version' 'perl:perl -MFindBin -e 1' 'nodejs:node --version' \
  'npm:npm --version' 'python3-venv:python3 -m ensurepip --version' 'chromium:chromium --version' \
  'curl:curl --version' 'jq:jq --version' 'xz-utils:xz --version' 'prometheus:promtool --version'

# Link-time optimization would take minutes for each test program.
run_cargo_test() {
  CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 \
    cargo test --release --workspace --locked --no-fail-fast "$@"
}
run_cargo_test --no-run

# The upgrade tests share fixed ports and mostly wait, so they run beside all others.
upgrade_log=$(mktemp)
run_cargo_test --test operations -- upgrade:: >"$upgrade_log" 2>&1 &
upgrade_pid=$!
trap 'wait; cat "$upgrade_log"; rm "$upgrade_log"' EXIT
run_cargo_test -- --skip upgrade::

# These suites drive the binary that the Rust tests have just built.
cd sdk/typescript
npm ci --ignore-scripts --engine-strict
python3 -m venv .venv
.venv/bin/pip install --quiet --requirement test/tools/requirements.txt
npm test
npm run check-promises -- --seed 1 --duration 40 --settings test/promises/state-on-disk.toml \
  --scenario={kill,wipe,restore,terminate}-one-per-role --scenario=kill-all

wait "$upgrade_pid"
