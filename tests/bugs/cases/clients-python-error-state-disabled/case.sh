# Bug: With NumPy 1, `np.errstate` on another thread disables the error state of a running task.
# Trigger: that thread sets the default state. In the control, it sets another one.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

run_options=(--nodes 1 --workers 2)
run_nodes "$python" "$source_directory/program.py" "$is_control"
report_result "status 0, 0.0" "status $run_status, $(join_lines nodes.out)"
