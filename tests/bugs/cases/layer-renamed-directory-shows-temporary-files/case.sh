# Bug: While rank 0 renames a directory, the other nodes take its exclusively created files for originals.
# Trigger: a wrapper script repeats `cp -r` to one name and renames the copy. The control removes the copy instead.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
mkdir sources && echo pass >sources/tides.py
run_options=(--nodes 4 --workers 1)
timeout_seconds=120
run_plain bash "$source_directory/job.sh" "$is_control"
run_nodes bash "$source_directory/job.sh" "$is_control"
report_result "status 0, $(cd plain && echo sources*/*)" "status $run_status, $(cd nodes && echo sources*/*)"
