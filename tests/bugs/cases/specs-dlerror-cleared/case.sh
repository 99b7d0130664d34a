# Bug: The first call of an interposed function clears dlerror(), so printing it crashes or prints freed memory.
# Trigger: `dlopen` of an optional plugin fails, and the program prints `dlerror()` with its first `fprintf` (the
# example of dlopen(3)) or after its first `fputs`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c -fno-builtin -ldl
run_plain ../program "$is_control" fprintf
expected="status 0, $(join_lines plain.out)"
run_nodes ../program "$is_control" fprintf
actual="status $run_status, $(join_lines nodes.out)"
run_plain ../program "$is_control" fputs
run_nodes ../program "$is_control" fputs
report_result "fprintf: $expected, fputs: status 0" "fprintf: $actual, fputs: status $run_status"
