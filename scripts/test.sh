#!/usr/bin/env bash
# Installs what the tests need besides Rust, builds Interlane, and runs every test.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh 'build-essential:cc --version' 'perl:perl -MFindBin -e 1' 'nodejs:node --version' \
  'npm:npm --version' 'python3-venv:python3 -m ensurepip --version' 'chromium:chromium --version' \
  'curl:curl --version' 'jq:jq --version' 'xz-utils:xz --version'

# Link-time optimization would take minutes for each test program.
CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 \
  cargo test --release --workspace --locked --no-fail-fast

# These suites drive the binary that the Rust tests have just built.
cd sdk/typescript
npm ci --ignore-scripts --engine-strict
python3 -m venv .venv
.venv/bin/pip install --quiet --requirement test/tools/requirements.txt
npm test
npm run check-promises -- --seed 1 --duration 40 --settings test/promises/state-on-disk.toml \
  --scenario={kill,wipe,restore,terminate}-one-per-role --scenario=kill-all
