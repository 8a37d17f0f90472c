# shellcheck shell=bash
# Runs the stages of a script concurrently, and prints each one's output and duration when it ends.

core_count=$(nproc)
stage_pids=()
failed_stage_count=0
failure_summary=$(mktemp)
trap 'rm "$failure_summary"' EXIT

# Usage: run_stage NAME COMMAND...
run_stage() {
  local start=$SECONDS result=passed log
  log=$(mktemp)
  echo "== $1: started"
  "${@:2}" >"$log" 2>&1 </dev/null || result=FAILED
  echo "== $1: $result in $((SECONDS - start)) s" >>"$log"
  flock "${BASH_SOURCE[0]}" cat "$log"
  [ $result = passed ] || tail -n 60 "$log" >>"$failure_summary"
  rm "$log"
  [ $result = passed ]
}

# Like run_stage, in the background. Stages start networks of processes, so a small machine runs one at a time.
start_stage() {
  if ((core_count < 16)); then
    run_stage "$@" || ((++failed_stage_count))
  else
    run_stage "$@" &
    stage_pids+=($!)
  fi
}

wait_for_stages() {
  for pid in "${stage_pids[@]}"; do
    wait "$pid" || ((++failed_stage_count))
  done
  stage_pids=()
}

# Waits for the started stages, and fails if any stage has failed. It repeats the end of such a stage's output.
report_stages() {
  wait_for_stages
  cat "$failure_summary"
  echo "== $failed_stage_count stages failed, after $SECONDS s"
  ((failed_stage_count == 0))
}
