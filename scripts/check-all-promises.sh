#!/usr/bin/env bash
# Runs every scenario of the black-box promise check once, and exits 1 if any run fails. It builds nothing.
# Usage: check-all-promises.sh SEED [JOB_COUNT], with about three cores for each job. Six consecutive seeds give each
# scenario every configuration. PROGRAM_0_4_0, PROGRAM_8B6A3D3 and PROGRAM_639EE01 add upgrades from those programs.
set -euo pipefail
cd "$(dirname "$0")/../sdk/typescript"
seed=${1:?the first argument is the seed}
job_count=${2:-2}
log_directory=$(mktemp -d -t interlane-promise-logs-XXXXXX)

retention="--settings test/promises/retention.toml"
configurations=(
  "$retention --layout test/promises/separate-storage.toml --observers"
  "--settings test/promises/state-on-disk.toml"
  "$retention --layout test/promises/regions.toml"
  "--settings test/promises/snapshots.toml --layout test/promises/separate-storage.toml"
  "$retention --observers"
  "--observers"
)

# The longest runs come first.
list_runs() {
  local shard_count=$((2 * ${#configurations[@]})) shard
  local faults="--duration 240 --scenario=wipe-all-rollup-nodes --scenario=kill-all-after-handover"
  # The mutations need the records of these scenarios.
  echo --shard 1/1 --settings test/promises/small-pool.toml --mutate \
    --scenario={fill-pool-without-verifiers,wipe-one-per-role-during-mints,replace-validator-during-pauses}
  [[ -z ${PROGRAM_0_4_0:-} ]] || echo "--upgrade-from $PROGRAM_0_4_0 $faults $retention --observers"
  [[ -z ${PROGRAM_8B6A3D3:-} ]] || echo "--upgrade-from $PROGRAM_8B6A3D3 $faults $retention"
  [[ -z ${PROGRAM_639EE01:-} ]] || echo "--rolling-upgrade-from $PROGRAM_639EE01 $faults $retention"
  for ((shard = 1; shard <= shard_count; shard++)); do
    echo "--shard $shard/$shard_count ${configurations[(shard + seed) % ${#configurations[@]}]}"
  done
}

run_check() {
  local log_path=$1/$2.log result=passed
  ../../scripts/isolate-ports.sh npm run --silent check-promises -- --seed "${@:2}" >"$log_path" 2>&1 || result=FAILED
  echo "$result: --seed ${*:2}"
  [[ $result == passed ]]
}
export -f run_check

echo "The logs are in $log_directory"
list_runs | awk -v seed="$seed" '{ print 100 * seed + NR, $0 }' |
  xargs --max-procs "$job_count" --max-lines=1 bash -c 'run_check "$@"' bash "$log_directory" || exit 1
