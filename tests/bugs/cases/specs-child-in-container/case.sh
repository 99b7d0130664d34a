# Bug: A child process in another mount namespace silently acts on the real files from every node.
# Trigger: the wrapper runs a post-processing tool in a container; `unshare --mount` stands for `apptainer exec`. The
# tool appends to a table. 3 nodes.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
container=(unshare --mount)
[ "$(id -u)" = 0 ] || container+=(--map-current-user)
[ "$is_control" = 1 ] && container=(env)
run_options=(--nodes 3 --workers 1)
run_plain bash "$source_directory/job.sh" "${container[@]}"
run_nodes bash "$source_directory/job.sh" "${container[@]}"
[ -e nodes/table.txt ] || expect_refusal "starts sh in a container"
[ "$is_control" = 1 ] || report_result "no table" "$(join_lines nodes/table.txt)"
report_result "status 0, row" "status $run_status, $(join_lines nodes/table.txt)"
