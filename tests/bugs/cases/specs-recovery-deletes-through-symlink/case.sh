# Bug: A recovery deletes the files of a directory that the run has moved and replaced by a symbolic link.
# Trigger: a wrapper script moves the existing results and leaves a link: `mv output archive; ln -s archive output`. One
# node is killed after the first checkpoint.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model crashing_model.c
for case_directory in plain nodes; do
  mkdir $case_directory/output
  echo "earlier results" >$case_directory/output/job1.txt
done
run_plain bash "$source_directory/job.sh"

[ "$is_control" = 1 ] || export CRASH_MARKER=$work_directory/crashed
run_nodes bash "$source_directory/job.sh"
[ "$is_control" = 1 ] || [ -d crashed ] || abort_scenario "no process was killed"
report_result "status 0, archive/job1.txt '$(join_lines plain/archive/job1.txt)'" \
  "status $run_status, archive/job1.txt '$(join_lines nodes/archive/job1.txt)'"
