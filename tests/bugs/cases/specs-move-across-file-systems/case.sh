# Bug: Moving a directory to another file system fails half-way, and the results are lost.
# Trigger: a wrapper script stages results in a scratch directory on another file system (/dev/shm here; /tmp or $TMPDIR
# on a cluster), runs `mv "$stage/results" results`, and removes the scratch directory.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
second_directory=$(mktemp -d -p /dev/shm) || abort_scenario "/dev/shm is not writable"
[ "$(stat -c %d "$second_directory")" != "$(stat -c %d .)" ] || abort_scenario "/dev/shm is not another file system"
scratch_directory=$second_directory
[ "$is_control" = 1 ] && scratch_directory=$work_directory
run_plain bash "$source_directory/job.sh" "$scratch_directory"
run_nodes bash "$source_directory/job.sh" "$scratch_directory"
list_files() { (cd "$1" && find results -type f | sort | join_lines -); }
report_result "status 0, files '$(list_files plain)'" "status $run_status, files '$(list_files nodes)'"
