#!/usr/bin/env bash
# Runs dunmere on NODES workers and one spare, each pinned to THREADS cores of its own, while BUSY_COUNT busy loops
# compete for each core of node 2. Prints the log, the wall time, the checksum and the rate of the last epoch.
#
# Usage: measure_slow_worker.sh on|off NODES THREADS BUSY_COUNT [DUNMERE_OPTION...]    Environment: BUILD, FIRST_CORE
set -euo pipefail

mode=$1 node_count=$2 thread_count=$3 busy_count=$4
shift 4
build=${BUILD:-build}
directory=$(mktemp -d)
busy_pids=()
trap 'kill "${busy_pids[@]}" 2>/dev/null || true; rm -rf "$directory"' EXIT
install -m 600 <(head -c 24 /dev/urandom | base64) "$directory/secret"
seq -f "127.$((64 + RANDOM % 128)).$((RANDOM % 256)).%g" $((node_count + 1)) >"$directory/hosts"

list_cores() {
  local first=$((${FIRST_CORE:-0} + $1 * thread_count))
  seq "$first" $((first + thread_count - 1))
}

for core in $(list_cores 2); do
  for _ in $(seq "$busy_count"); do
    taskset -c "$core" sh -c 'while :; do :; done' &
    busy_pids+=($!)
  done
done
run_nodes() {
  for index in $(seq 0 "$node_count"); do
    taskset -c "$(list_cores "$index" | paste -sd,)" "$build/bin/reprise" node --hostfile "$directory/hosts" \
      --index "$index" --secret-file "$directory/secret" --run-directory "$directory/run" --transport tcp --quiet \
      --spares 1 --replace-slow-workers "$mode" -- \
      "$build/bin/reprise-bench" dunmere --tiles $((node_count * thread_count)) "$@" &
  done
  wait
}
TIMEFORMAT='%1R s in total'
time run_nodes "$@" 2>&1 | while read -r line; do echo "$SECONDS s: ${line%%,\"step_ms*}"; done
