# Bug: A run that write-protects a directory of its own cannot recover, unless it runs as root.
# Trigger: an ordinary user's wrapper archives the inputs and protects them: `mkdir inputs; cp mesh inputs/; chmod -R
# a-w inputs`. One node is killed after the first checkpoint.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

drop_privileges
build_program model crashing_model.c
echo mesh | tee plain/mesh >nodes/mesh
run_plain bash "$source_directory/job.sh"

[ "$is_control" = 1 ] || export CRASH_MARKER=$work_directory/crashed
run_nodes bash "$source_directory/job.sh"
[ "$is_control" = 1 ] || [ -d crashed ] || abort_scenario "no process was killed"
report_result "status 0, $(join_lines plain.out)" "status $run_status, $(join_lines nodes.out)"
