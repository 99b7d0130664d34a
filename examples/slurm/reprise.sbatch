#!/usr/bin/env bash
# Runs a program on all hosts of the allocation, and resumes it each time the job is requeued.
# Usage: sbatch --nodes=N --time=LIMIT reprise.sbatch RUN_DIRECTORY [OPTION...] -- PROGRAM [ARGUMENT...]
# The options are those of `reprise run`. RUN_DIRECTORY must be on a shared file system.
#
#SBATCH --job-name=reprise
#SBATCH --exclusive
#SBATCH --requeue
#SBATCH --open-mode=append
# The job continues after a host fails.
#SBATCH --no-kill
# The final checkpoint begins this many seconds before the time limit.
#SBATCH --signal=B:USR1@180
set -u

run_directory=${1:?usage: sbatch reprise.sbatch RUN_DIRECTORY [OPTION...] -- PROGRAM [ARGUMENT...]}
shift
launcher_pid=
is_time_limit_near=false

# shellcheck disable=SC2317  # The traps call it.
stop_launcher() {
  [[ -n $launcher_pid ]] || exit 143
  has_trapped=true
  kill -TERM "$launcher_pid" 2>/dev/null
}
trap 'is_time_limit_near=true; stop_launcher' USR1
trap stop_launcher TERM

# The launcher runs in the background because bash delays traps during a foreground command.
run_launcher() {
  reprise run --run-directory "$run_directory" "$@" &
  launcher_pid=$!
  # A trap interrupts wait. A further wait for a process that has ended returns its status again.
  has_trapped=true
  while $has_trapped; do
    has_trapped=false
    wait "$launcher_pid"
    exit_status=$?
  done
}

read_status() {
  reprise status --run-directory "$run_directory" 2>/dev/null
}

# Prints "no checkpoint" or "last checkpoint at task N".
read_checkpoint() {
  local summary
  summary=$(read_status | head -n 1)
  summary=${summary##*, }
  echo "${summary:-no checkpoint}"
}

if ((${SLURM_RESTART_COUNT:-0} == 0)); then
  initial_checkpoint=
  run_launcher "$@"
else
  initial_checkpoint=$(read_checkpoint)
  # --resume and --overwrite among the options apply to the job's first start only.
  options=()
  while (($# > 0)) && [[ $1 != -- ]]; do
    [[ $1 == --resume || $1 == --overwrite ]] || options+=("$1")
    shift
  done
  if read_status >/dev/null; then options+=(--resume); fi
  run_launcher "${options[@]}" "$@"
  # The job starts over only if the nodes themselves have found no checkpoint, and none was ever reported.
  if ((exit_status == 1)) && [[ $(read_status) == *", no checkpoint"$'\n'"cannot resume:"* ]]; then
    run_launcher "${options[@]/#--resume/--overwrite}" "$@"
  fi
fi

if $is_time_limit_near && ((exit_status == 143)); then
  if [[ $(read_checkpoint) != "$initial_checkpoint" ]]; then
    scontrol requeue "$SLURM_JOB_ID"
  else
    echo "The job is not requeued, because it saved no new checkpoint within its time limit." >&2
  fi
fi
exit "$exit_status"
