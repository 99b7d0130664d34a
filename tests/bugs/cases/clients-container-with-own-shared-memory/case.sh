# Bug: A child with its own network and PID namespaces and /dev/shm acts on the real files from every node.
# Trigger: the tool in the container appends to a table. The control has no container.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
container=(unshare --mount --net --pid --fork --mount-proc sh -c 'mount -t tmpfs tmpfs /dev/shm && exec "$@"' sh)
[ "$is_control" = 1 ] && container=(env)
run_options=(--nodes 3 --workers 1)
run_nodes bash -ec '"$@" sh -c "echo row >>table.txt"; exec ../model' job "${container[@]}"
report_result "status 0, row" "status $run_status, $(join_lines nodes/table.txt)"
