# Bug: A copy of a Python package with __pycache__ cannot be renamed and removed on every node.
# Trigger: a wrapper script replaces its copy of the package twice. In the control, the package has no `__pycache__`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
mkdir diagnostics && echo pass >diagnostics/tides.py
[ "$is_control" = 1 ] || { mkdir diagnostics/__pycache__ && echo 0 >diagnostics/__pycache__/tides.pyc; }
run_options=(--nodes 3 --workers 1)
run_plain bash "$source_directory/job.sh"
run_nodes bash "$source_directory/job.sh"
list_tree() { find "$1" -mindepth 1 -name '.reprise-*' -prune -o -printf '%P\n' | sort | join_lines -; }
report_result "status 0, $(list_tree plain)" "status $run_status, $(list_tree nodes)"
