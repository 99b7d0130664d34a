# Bug: A job that inherits the run's environment cannot open any file after the run has ended.
# Trigger: the wrapper script submits the next job or the post-processing. The reproducer's stand-in for sbatch saves
# the environment, and starts the job with it after the run.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
# run_queued_job CASE_DIRECTORY
run_queued_job() {
  local variables=()
  [ -f "$1"/queue/environment ] || abort_scenario "no job was submitted in $1"
  [ "$is_control" = 1 ] || mapfile -d '' variables <"$1"/queue/environment
  (cd "$1" && env -i PATH="$PATH" "${variables[@]}" cat level.txt 2>&1)
}
run_plain bash "$source_directory/job.sh"
run_nodes bash "$source_directory/job.sh"
[ $run_status = 0 ] || abort_scenario "the run has ended with status $run_status"
report_result "$(run_queued_job plain)" "$(run_queued_job nodes)"
