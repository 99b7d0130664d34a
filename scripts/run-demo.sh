#!/usr/bin/env bash
# Runs the coastal model on 4 local nodes and prints a summary. Replaces BUILD_DIRECTORY/demo.
# Usage: run-demo.sh BUILD_DIRECTORY
set -euo pipefail

build_directory=$(realpath "$1")
demo_directory=$build_directory/demo
rm -rf "$demo_directory"
mkdir "$demo_directory"

"$build_directory/bin/reprise" run --nodes 4 --run-directory "$demo_directory/run" --report "$demo_directory/report.json" \
  -- "$build_directory/bin/coastal" --steps 1100 --output-directory "$demo_directory/output" | tee "$demo_directory/stdout.txt"

tail -n 1 "$demo_directory/stdout.txt" |
  jq --raw-output --slurpfile report "$demo_directory/report.json" --arg output "$demo_directory/output" '
    $report[0] as {$tasks_issued, $tasks_replayed} |
    "",
    "Steps/s:   \(.steps_per_second | round)",
    "Replayed:  \(($tasks_replayed / $tasks_issued * 10000 | floor) / 100)% of \($tasks_issued) tasks",
    "Output:    \($output)"'
