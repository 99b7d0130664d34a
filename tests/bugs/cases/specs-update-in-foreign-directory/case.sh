# Bug: A writable file cannot be updated if its directory is not writable.
# Trigger: an ordinary user reads a counter and writes it back. The file is writable, and its directory is not, like a
# group-writable table in a colleague's directory. The run must stop before it changes the file.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

drop_privileges
build_program model empty_model.c
for case_directory in plain nodes; do
  mkdir $case_directory/project && echo 1 >$case_directory/project/job_count
  [ "$is_control" = 1 ] || chmod 555 $case_directory/project
done
run_plain bash "$source_directory/job.sh"
run_nodes bash "$source_directory/job.sh"
[ "$(cat nodes/project/job_count)" != 1 ] || expect_refusal "writes to project/job_count, whose directory"
[ "$is_control" = 1 ] || report_result "count 1" "count $(cat nodes/project/job_count)"
report_result "status 0, count $(cat plain/project/job_count)" "status $run_status, count $(cat nodes/project/job_count)"
