#!/usr/bin/env bash
# Runs one stage of the checks, and prints its result, wall time and CPU time. If STAGE_RESULTS names a file, the line is
# appended there too, and the output is copied to NAME.log in the same directory.
# Usage: run-stage.sh NAME COMMAND [ARGUMENT...]
set -uo pipefail
name=$1
shift

[[ -z ${STAGE_RESULTS:-} ]] || exec > >(tee "$(dirname "$STAGE_RESULTS")/$name.log") 2>&1

# Tests that start make must not inherit the options of this one.
env --unset=MAKEFLAGS --unset=MAKELEVEL "$@"
status=$?

# The second line of `times` has the user and system time of the children, as in "1m2.345s 0m6.789s".
times_file=$(mktemp)
LC_ALL=C times >"$times_file"
cpu_seconds=$(awk -F '[ms ]+' 'NR == 2 { printf "%d", 60 * ($1 + $3) + $2 + $4 }' "$times_file")
rm "$times_file"
result=$( ((status == 0)) && echo passed || echo FAILED)
printf '%-16s %s in %4d s, with %5d s of CPU\n' "$name" "$result" "$SECONDS" "$cpu_seconds" |
  tee --append "${STAGE_RESULTS:-/dev/null}"
exit "$status"
