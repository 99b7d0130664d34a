# Bug: A container that mounts the case directory at another path changes its files from every node.
# Trigger: the tool appends to a table below the mount point, and keeps a temporary file in a file system of its own.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
mkdir data scratch
run_options=(--nodes 3 --workers 1)
run_plain bash "$source_directory/job.sh" "$is_control" "$work_directory"
run_nodes bash "$source_directory/job.sh" "$is_control" "$work_directory"
expect_refusal "starts sh in a container"
report_result "status 0, $(join_lines plain/table.txt), " "status $run_status, $(join_lines nodes/table.txt), $(ls scratch)"
