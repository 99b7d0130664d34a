# Bug: A rename onto a direct path fails with EXDEV within one directory.
# Trigger: `REPRISE_DIRECT_PATHS=status.txt`, and the program updates that file atomically: `mkstemp` beside it, then
# `rename`. The same for a download that is moved from a temporary directory to `~/.cache`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c
[ "$is_control" = 1 ] || export REPRISE_DIRECT_PATHS=status.txt
run_plain ../program
run_nodes ../program
report_result "status 0, status.txt '$(join_lines plain/status.txt)'" \
  "status $run_status, status.txt '$(join_lines nodes/status.txt)'"
