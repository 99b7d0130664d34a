# Bug: A container changes files from every node. With a read-only mount, it must change none.
# Trigger: the tool appends to a table before and after it mounts the case directory read-only.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
run_options=(--nodes 3 --workers 1)
run_plain bash "$source_directory/job.sh" "$is_control"
run_nodes bash "$source_directory/job.sh" "$is_control"
expect_refusal "starts sh in a container"
report_result "status 0, $(join_lines plain/table.txt plain.out)" "status $run_status, $(join_lines nodes/table.txt nodes.out)"
