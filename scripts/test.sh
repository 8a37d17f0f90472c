#!/usr/bin/env bash
# Builds Interlane and runs every test. Needs Rust, a C compiler, Node.js 20, Python 3 with venv, and Chromium.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo test --release --workspace --locked

cd sdk/typescript
npm ci --ignore-scripts
npm test
