# Bug: system() and popen() escape the file view after the program changes LD_PRELOAD or clears its environment.
# Trigger: `unsetenv("LD_PRELOAD")` (usual, to keep Darshan or jemalloc out of child processes; likewise `setenv` or
# `clearenv`), then `system("echo ... >> log")`. 3 nodes.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c
run_options=(--nodes 3 --workers 1)
run_plain ../program "$is_control"
run_nodes ../program "$is_control"
report_result "status 0, $(join_lines plain/jobs.log)" "status $run_status, $(join_lines nodes/jobs.log)"
