#!/usr/bin/env bash
# Installs what the tests and the linters need besides Rust. It changes nothing that is up to date.
set -euo pipefail
cd "$(dirname "$0")/.."
# The tests and the linters can start together.
exec 9<scripts/install-tools.sh
flock 9

scripts/install-packages.sh 'build-essential:cc --version' 'perl:perl -MFindBin -e 1' 'nodejs:node --version' \
  'npm:npm --version' 'python3-venv:python3 -m ensurepip --version' 'chromium:chromium --version' \
  'curl:curl --version' 'jq:jq --version' 'xz-utils:xz --version' 'prometheus:promtool --version' \
  'iproute2:ip -Version' 'shellcheck:shellcheck --version'
cargo nextest show-config version || cargo install --locked cargo-nextest@0.9.143
# The S3-compatible server of the archive's tests. It compiles much faster without optimization.
s3s-fs --version || cargo install --locked --debug --features binary s3s-fs@0.14.1

cd sdk/typescript
[ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --ignore-scripts --engine-strict
# Only their bytecode is needed, and not their dependencies.
if [ ! -f node_modules/.standard-contracts/aztec-ethereum-4.1.2.tgz ]; then
  mkdir -p node_modules/.standard-contracts
  npm pack --silent --pack-destination node_modules/.standard-contracts @account-abstraction/contracts@{0.7.0,0.8.0} \
    @safe-global/safe-contracts@1.4.1 @uniswap/uniswapx-sdk@3.1.0 @aztec/ethereum@4.1.2
fi
[ -d .venv ] || python3 -m venv .venv
.venv/bin/pip install --quiet --requirement test/tools/requirements.txt ruff==0.17.9
