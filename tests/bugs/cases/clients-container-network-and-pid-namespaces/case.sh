# Bug: A child with its own mount, network and PID namespaces acts on the real files from every node.
# Trigger: the tool in the container appends to a table. The control has no container.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
container=(unshare --mount --net --pid --fork --mount-proc)
[ "$is_control" = 1 ] && container=(env)
run_options=(--nodes 3 --workers 1)
run_nodes bash -ec '"$@" sh -c "echo row >>table.txt"; exec ../model' job "${container[@]}"
[ -e nodes/table.txt ] || expect_refusal "starts sh in a container"
[ "$is_control" = 1 ] || report_result "no table" "$(join_lines nodes/table.txt)"
report_result "status 0, row" "status $run_status, $(join_lines nodes/table.txt)"
