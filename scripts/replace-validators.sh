#!/usr/bin/env bash
# Replaces every validator of a local network in turn under the reference load, and prints the latency before and
# meanwhile, and the gap at each handover. It uses ports 9000 to 9299, and needs target/release/interlane{,-bench}.
# Usage: replace-validators.sh DIRECTORY [OPTION OF interlane-bench...], where DIRECTORY does not exist.
# The validators store the batches, so their changes are 42 s apart. With STORAGE=separate, storage nodes do.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
PATH=$root/target/release:$PATH
mkdir "$1" && cd "$1"
baseline_s=20
step_s=$([ "${STORAGE:-}" = separate ] && echo 8 || echo 45)
duration_s=$((baseline_s + 4 * step_s))

# The ledger's endpoints move with the validators, so the load makes no deposit or withdrawal.
sed -e '/^\[\[checks\]\]/,$d' -e "s/^duration_s = .*/duration_s = $duration_s/" -e "s/\[60, 30000\]/[$duration_s, 30000]/" \
  -e 's/local_transfer = 0.35/local_transfer = 0.355/; s/, deposit = 0.003, withdrawal = 0.002//' \
  -e 's/^audit_timeout_s = .*/audit_timeout_s = 300/' "$root/workloads/lanvale.toml" >workload.toml
write_check() {
  printf '[[checks]]\nname = "%s"\nlevel = "required"\nmetric = "%s"\n%b\n' "$@" >>workload.toml
}
write_check safety invariant_violations 'max = 0'
write_check served success_ratio 'min = 0.999'
write_check p99-before cross_latency_ms "percentile = 99\nwindow_s = [0, $baseline_s]\nmax = 1000"
write_check p99-meanwhile cross_latency_ms "percentile = 99\nwindow_s = [$baseline_s, $duration_s]\nmax = 1000"

port=9000
format_host() {
  printf '[[hosts]]\nname = "%s"\naddress = "127.0.0.1"\n[hosts.nodes]\n' "$1"
  for node in "${@:2}"; do echo "$node = $((port += 3))"; done
}
{
  printf 'version = 1\ngovernors = ["%s"]\n' "$(interlane keygen --key governor.key)"
  for index in 0 1 2 3; do format_host "host-$index" "base-$index"; done
  format_host others sequencer-{0..2} operator-{0..3} verifier-{0..7} relayer-{0,1}
  [ "${STORAGE:-}" != separate ] || format_host storage storage-{0..3}
} >hosts.toml
interlane-bench prepare workload.toml --topology hosts.toml --data-dir run "${@:2}"

declare -A host_pids
trap 'kill "${host_pids[@]}"; wait' EXIT
start_host() {
  interlane host --topology run/topology.toml --network run/network.json --data-dir run --host "$1" 2>"$1.log" &
  host_pids[$1]=$!
}
mapfile -t host_names < <(sed -n 's/^name = "\(.*\)"/\1/p' hosts.toml)
for host in "${host_names[@]}"; do start_host "$host"; done
cp run/network.json current.json
export INTERLANE_NETWORK=current.json
interlane-bench load workload.toml --network run/network.json --report report.json "${@:2}" >load.log 2>&1 &
load_pid=$!
until grep -q 'time 0 is' load.log; do kill -0 $load_pid; sleep 0.1; done
origin_ms=$(sed -n 's/.*time 0 is Unix time \([0-9]*\) ms/\1/p' load.log)
sleep $((origin_ms / 1000 + baseline_s + 1 - $(date +%s)))

for old in 0 1 2 3; do
  new=$((old + 4)) next_step=$((SECONDS + step_s))
  format_host "host-$new" "base-$new" >>run/topology.toml
  interlane keygen --topology run/topology.toml --host "host-$new" --data-dir run >/dev/null
  start_host "host-$new"
  old_key=$(interlane keygen --key "run/keys/base-$old/node.key")
  new_key=$(interlane keygen --key "run/keys/base-$new/node.key")
  interlane change replace-validator --immediate --old "$old_key" --new "$new_key@127.0.0.1:$port" >/dev/null
  for key in governor.key $(seq -f run/keys/base-%g/node.key $((old + 1)) $new); do
    interlane change sign --key "$key" >/dev/null
  done
  interlane change submit >/dev/null && rm change.json
  while interlane registry 2>/dev/null | grep -q dueHeight; do sleep 0.2; done
  echo "base-$new took over after $((SECONDS + step_s - next_step)) s"
  interlane registry --update >/dev/null 2>&1
  kill "${host_pids[host-$old]}" && unset "host_pids[host-$old]"
  sleep $((next_step > SECONDS ? next_step - SECONDS : 0))
done

wait $load_pid || true
cat load.log
grep -ho 'epoch=[0-9]* block_interval_ms=.*' host-*.log | sort
# The runner also expects an answer from the removed validators.
grep -q '^wrote report.json' load.log && ! grep -v '^runner:unresponsive-nodes ' load.log | grep -E ' required .* failed '
