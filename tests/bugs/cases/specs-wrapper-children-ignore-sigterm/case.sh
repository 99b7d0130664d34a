# Bug: The helper processes of a wrapper script ignore SIGTERM, so `kill $!; wait` and multiprocessing.Pool hang.
# Trigger: the wrapper starts a monitor in the background, runs the model, and ends the monitor with `kill $!; wait`.
# The same for a Python preprocessor with a `multiprocessing.Pool`, whose exit terminates the workers and joins them.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
signal_name=TERM
[ "$is_control" = 1 ] && signal_name=KILL
run_plain bash "$source_directory/job.sh" $signal_name
timeout_seconds=15 run_nodes bash "$source_directory/job.sh" $signal_name
report_result "status 0, $(join_lines plain.out)" \
  "status $run_status, $(join_lines nodes.out)"
