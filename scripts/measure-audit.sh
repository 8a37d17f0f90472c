#!/usr/bin/env bash
# Usage: measure-audit.sh PROGRAM_DIRECTORY DATA_DIRECTORY WORKLOAD [OPTION...]
# Runs WORKLOAD, archives its history, and times an audit from the validators and one from the archive.
# The options go to `interlane-bench run`. A DATA_DIRECTORY that exists is reused.
set -euo pipefail

programs=$1 directory=$(realpath --canonicalize-missing "$2")
shift 2
if [ ! -d "$directory" ]; then
  "$programs/interlane-bench" run "$@" --skip-audit --data-dir "$directory" --report "$directory.json" | tail -n 3 || true
  # It fails the run without an audit, but leaves these only if the network has run.
  rm -r "$directory"/data/{operator,verifier}-*
fi

process_ids=()
trap 'kill "${process_ids[@]}"; wait' EXIT
start_node() {
  "$programs/interlane" node --config "$1" 2>>"$directory/logs/measurement.log" &
  process_ids+=($!)
}
check_nodes() {
  sleep 0.2
  for process_id in "${process_ids[@]}"; do kill -0 "$process_id"; done
}
get_metric() {
  local address
  address=$(sed -n 's/^metrics = "\(.*\)"/\1/p' "$1")
  curl --silent "http://$address/metrics" | sed -n "s/^$2 //p" | grep . || echo 0
}
time_audit() {
  local start_ns report elapsed_ms transaction_count
  start_ns=$(date +%s%N)
  report=$("$programs/interlane" audit --network "$directory/genesis.json" --json "${@:2}")
  elapsed_ms=$((($(date +%s%N) - start_ns) / 1000000))
  transaction_count=$(jq .report.transactionCount <<<"$report")
  echo "from the $1: $transaction_count transactions in $elapsed_ms ms, $((1000 * transaction_count / elapsed_ms)) tx/s"
}

for config in "$directory"/config/{base,storage}-*.toml; do
  [ ! -f "$config" ] || start_node "$config"
done
for config in "$directory"/config/base-*.toml; do
  until [ "$(get_metric "$config" interlane_node_ready)" = 1 ]; do check_nodes; done
done
time_audit validators

# Earlier releases have no archive.
"$programs/interlane" audit --help | grep -- --offline >/dev/null || exit 0
if [ ! -d "$directory/archive" ]; then
  mkdir "$directory/archive"
  config=$directory/config/archiver.toml height=$(get_metric "$directory/config/base-0.toml" interlane_base_finalized_height)
  sed -e 's/^role = .*/role = "archiver"/' -e 's,data/relayer-0,data/archiver,' \
    -e '/^\[settings/,$d' "$directory/config/relayer-0.toml" >"$config"
  printf '[settings.archive]\nlocation = "%s"\n' "$directory/archive" >>"$config"
  start_node "$config"
  until (($(get_metric "$config" interlane_archive_height) >= height)); do check_nodes; done
fi
du --summarize --bytes "$directory/archive" "$directory"/data/*-0/batches
time_audit archive --offline --archive "$directory/archive"
