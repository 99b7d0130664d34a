# Bug: A child process does not share the offset of an existing file that is open for reading and writing.
# Trigger: Python opens an existing log with `"r+"` (O_RDWR|O_CLOEXEC), seeks to its end, runs `subprocess.run(...,
# stdout=log)`, and then writes a line itself.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

mode=r+
[ "$is_control" = 1 ] && mode=a
for file in {plain,nodes}/{fork,vfork}.log; do echo old >"$file"; done
run_plain "$python" "$source_directory/program.py" $mode
run_nodes "$python" "$source_directory/program.py" $mode
describe_files() { echo "fork.log '$(join_lines "$1"/fork.log)', vfork.log '$(join_lines "$1"/vfork.log)'"; }
report_result "status 0, $(describe_files plain)" "status $run_status, $(describe_files nodes)"
