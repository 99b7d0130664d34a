# Bug: `mkdir case; cd case; ../model` fails on the other nodes.
# Trigger: a wrapper script creates a directory, enters it, and starts the model by a relative path, or through `ln -s
# ../model .; ./model`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
cp model plain/ && cp model nodes/
run_plain bash "$source_directory/job.sh" "$is_control"
run_nodes bash "$source_directory/job.sh" "$is_control"
report_result "status 0, $(join_lines plain.out)" "status $run_status, $(join_lines nodes.out)"
