#!/bin/bash
# Usage: measure_recovery.sh NODES KILL|STOP program|node|coordinator [CHECKPOINT_INTERVAL]
# Runs dunmere with one tile for each node and default timeouts, injects one fault halfway between two checkpoints, and
# prints the recoveries of the report with the time that this script observed. reprise and reprise-bench must be on PATH.
set -euo pipefail
node_count=$1 signal=$2 target=$3 interval=${4:-4}
directory=$(mktemp -d)
reprise run --nodes "$node_count" --workers 1 --option may_spin=false --quiet --checkpoint-interval "$interval" \
  --run-directory "$directory/run" --report "$directory/report.json" -- \
  reprise-bench dunmere --tiles "$node_count" --steps 100000000 --task-mode sleep &
launcher=$!
trap 'kill -INT $launcher 2> /dev/null || true; wait; rm -rf "$directory"' EXIT

get_status() { reprise status --json --run-directory "$directory/run" 2> /dev/null | jq --exit-status "$1"; }
wait_until() { until get_status "$1" > /dev/null; do kill -0 $launcher; sleep 0.02; done; }

wait_until '.last_acknowledged_position > 0'
sleep "$(jq --null-input "$interval / 2")"
node=$([[ $target == coordinator ]] && echo 0 || echo $((node_count / 2)))
pids=("$(get_status ".nodes[$node].pid")")
[[ $target == program ]] || pids+=("$(awk '/^PPid/ { print $2 }' "/proc/${pids[0]}/status")")
epoch=$(get_status .epoch)
fault_time=$EPOCHREALTIME
kill "-$signal" "${pids[@]}"
wait_until ".epoch > $epoch and .state == \"running\""
restart_time=$EPOCHREALTIME
wait_until ".last_acknowledged_position > $(get_status .last_acknowledged_position)"
kill -TERM $launcher
wait $launcher || true
jq --compact-output ".recoveries[] + {observed_seconds_until_restart: ($restart_time - $fault_time)}" "$directory/report.json"
