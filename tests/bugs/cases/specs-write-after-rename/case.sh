# Bug: A write to an open file that was renamed goes to the new file at its old path.
# Trigger: a Fortran program opens an existing log with `position='append'` (O_RDWR, the default), rotates it with
# `rename`, creates a new file at the old path, and then writes the closing line to the first unit.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.f90
echo "job 1" | tee plain/history.txt >nodes/history.txt
action=readwrite
[ "$is_control" = 1 ] && action="write"
run_plain ../program $action
run_nodes ../program $action
describe_files() { echo "history.old '$(join_lines "$1"/history.old)', history.txt '$(join_lines "$1"/history.txt)'"; }
report_result "status 0, $(describe_files plain)" "status $run_status, $(describe_files nodes)"
