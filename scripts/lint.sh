#!/usr/bin/env bash
# Runs the formatters' checks, the linters and the type checker.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-tools.sh
tools=sdk/typescript
# Cargo locks its output directory, and the tests may be building.
export CARGO_TARGET_DIR=target/lint

cargo fmt --all --check
cargo clippy --release --workspace --all-targets --locked -- --deny warnings
# scripts/check-packaging.sh also builds the archives, which fails if a crate includes a file from outside itself.
cargo package --workspace --locked --no-verify --exclude-lockfile --allow-dirty --quiet
parent_include='(include_str|include_bytes|sol)!\(.*"\.\./\.\./'
if git grep --extended-regexp "$parent_include" -- ':(glob)**/src/*.rs'; then exit 1; fi
if git grep --extended-regexp "$parent_include\.\./" -- '*/src/*.rs'; then exit 1; fi
npm --prefix contracts install --ignore-scripts --no-audit
npm --prefix contracts run build
git diff --exit-code --stat -- contracts/artifacts bin/interlane-bench/contracts
npm --prefix "$tools" run check
"$tools/node_modules/.bin/oxlint" --deny-warnings
"$tools/node_modules/.bin/solhint" --disc --noPoster --max-warnings 0 --config contracts/.solhint.json \
  'contracts/{src,emulators,system,examples,test,testing}/**/*.sol' 'bin/**/*.sol' "$tools/test/**/*.sol"
"$tools/.venv/bin/ruff" check --no-cache
git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck
