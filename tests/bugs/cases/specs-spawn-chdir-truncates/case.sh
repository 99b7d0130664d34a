# Bug: posix_spawn with a chdir action truncates an unrelated file in the parent's directory.
# Trigger: `addchdir_np("member1")`, then `addopen(1, "output.txt", O_WRONLY|O_CREAT|O_TRUNC)`, while `./output.txt`
# exists too.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c
for case_directory in plain nodes; do
  mkdir $case_directory/member1
  echo "earlier results" >$case_directory/output.txt
done
run_plain ../program "$is_control"
run_nodes ../program "$is_control"
describe_files() { echo "output.txt '$(join_lines "$1"/output.txt)', member1/output.txt '$(join_lines "$1"/member1/output.txt)'"; }
report_result "status 0, $(describe_files plain)" "status $run_status, $(describe_files nodes)"
