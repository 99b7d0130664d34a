# Bug: A renamed file has an extra hard link, so gzip refuses it.
# Trigger: a wrapper script rotates the previous job's log: `mv model.log model.log.1; gzip model.log.1`. No fault.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
echo "job 1" | tee plain/model.log >nodes/model.log
run_plain bash "$source_directory/job.sh" "$is_control"
run_nodes bash "$source_directory/job.sh" "$is_control"
report_result "status 0, $(cd plain && echo *)" "status $run_status, $(cd nodes && echo *)"
