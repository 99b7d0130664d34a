# Bug: A file call under lock_library deadlocks with the output task that needs the same lock.
# Trigger: tasks write snapshots under `lock_library("netcdf")`. The program has waited for snapshot 0 and a checkpoint,
# launches snapshot 1, and then reads snapshot 0 under the same lock. 2 workers. The reproducer uses `fopen` in place of
# `nc_open`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c
run_options=(--nodes 2 --workers 2 --placement static)
timeout_seconds=20 run_nodes ../program "$is_control"
report_result "status 0, step 0" \
  "status $run_status, $(join_lines nodes.out)"
