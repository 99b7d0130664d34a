# Bug: Copying a directory that contains __pycache__ fails on one of the nodes.
# Trigger: a wrapper script saves the Python sources with the results: `cp -r diagnostics results/sources`. The package
# has been imported before, so it has a `__pycache__`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
for case_directory in plain nodes; do
  mkdir $case_directory/diagnostics && echo pass >$case_directory/diagnostics/tides.py
  [ "$is_control" = 1 ] || { mkdir $case_directory/diagnostics/__pycache__ && echo 0 >$case_directory/diagnostics/__pycache__/tides.pyc; }
done
run_plain bash "$source_directory/job.sh"
run_nodes bash "$source_directory/job.sh"
report_result "status 0" "status $run_status"
