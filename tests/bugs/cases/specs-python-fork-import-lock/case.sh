# Bug: multiprocessing deadlocks with an output task that imports a module.
# Trigger: an output task has `import csv` in its body. The program launches it, and then starts a
# `multiprocessing.Pool`. 2 workers for each node.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

run_options=(--nodes 2 --workers 2)
run_plain "$python" "$source_directory/program.py" "$is_control"
run_nodes "$python" "$source_directory/program.py" "$is_control"
report_result "status 0, $(join_lines plain.out)" \
  "status $run_status, $(join_lines nodes.out)"
