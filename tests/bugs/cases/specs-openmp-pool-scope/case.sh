# Bug: OpenMP threads that a task has started bypass the file view when the program uses them later.
# Trigger: `--task-threads 2`. A task has a parallel region. Afterwards, `main` appends to one file for each station in
# an OpenMP loop of its own.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c -fopenmp
run_options+=(--task-threads 2 --placement static)
run_plain ../program "$is_control"
run_nodes ../program "$is_control"
describe_files() { echo "station0 '$(join_lines "$1"/station0.txt)', station1 '$(join_lines "$1"/station1.txt)'"; }
report_result "status 0, $(describe_files plain)" "status $run_status, $(describe_files nodes)"
