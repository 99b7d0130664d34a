# Bug: Renaming a directory replaces it by a new one: its mode, time and open references are lost.
# Trigger: a wrapper script renames the project's `output` (mode 2775) to `output.old`. Inside `case.tmp`, it renames
# that directory to `case`, and then writes a file by a relative path.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
for case_directory in plain nodes; do
  mkdir $case_directory/output && echo 1 >$case_directory/output/level.txt
  chmod 2775 $case_directory/output && touch -d @1700000000 $case_directory/output
done
umask 022
run_plain bash "$source_directory/job.sh" "$is_control"
run_nodes bash "$source_directory/job.sh" "$is_control"
describe_files() { (cd "$1" && echo "$(stat -c '%n mode %a time %Y' output*), done.txt '$(join_lines case*/done.txt)'"); }
report_result "status 0, $(describe_files plain)" "status $run_status, $(describe_files nodes)"
