#!/usr/bin/env bash
# Runs one job alternately with two builds. Start it on every machine; see docs/benchmarks.md.
set -euo pipefail
if (($# < 3)); then
  echo "usage: $0 FIRST_BIN_DIRECTORY SECOND_BIN_DIRECTORY NODE_OPTION..." >&2
  exit 2
fi
bin_directories=("$1" "$2")
node_options=("${@:3}")
read -ra job <<<"${JOB:-coastal --refine 4 --tiles 328 --steps 3000}"
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
port=7400
exit_status=0

# Arguments: the bin directory, then further options of `reprise node`.
run_job() {
  local start_time=${EPOCHREALTIME/[.,]/}
  # A node that is still in the previous run must not answer on the same ports.
  run_directory=$scratch_directory/$((port += 5))
  summary=$("$1/reprise" node "${node_options[@]}" "${@:2}" --quiet --port "$port" --run-directory "$run_directory" \
    -- "$1/${job[0]}" "${job[@]:1}" | tail -n 1)
  [[ -z $summary ]] || echo "$*: $(((${EPOCHREALTIME/[.,]/} - start_time) / 1000)) ms $summary"
  if [[ $summary =~ \"checksum\":\"([0-9a-f]+)\" && ${BASH_REMATCH[1]} != "${first_checksum:=${BASH_REMATCH[1]}}" ]]; then
    echo "checksum ${BASH_REMATCH[1]} differs from the first run's $first_checksum" >&2
    exit_status=1
  fi
}

for _ in $(seq "${RUN_COUNT:-3}"); do
  for bin_directory in "${bin_directories[@]}"; do
    run_job "$bin_directory"
  done
done
for bin_directory in "${bin_directories[@]}"; do
  run_job "$bin_directory" --profile
  [[ -z $summary ]] || "$bin_directory/reprise" explain --run-directory "$run_directory"
done
exit "$exit_status"
