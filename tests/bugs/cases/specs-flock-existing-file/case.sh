# Bug: `flock run.lock ./model` hangs if the lock file exists.
# Trigger: the job guards against a second instance with `flock run.lock model`, and `run.lock` is left from an earlier
# job. The same for `flock(fileno(fopen(path, "r")), LOCK_EX)` in the program.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

command -v flock >/dev/null || abort_scenario "flock is missing"
build_program model empty_model.c
[ "$is_control" = 1 ] || touch plain/run.lock nodes/run.lock
run_plain flock run.lock ../model
timeout_seconds=15 run_nodes flock run.lock ../model
report_result "status 0" "status $run_status"
