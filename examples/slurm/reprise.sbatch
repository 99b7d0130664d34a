#!/usr/bin/env bash
# Runs a program on all hosts of the allocation, and resumes it each time the job is requeued.
# Usage: sbatch --nodes=N --time=LIMIT reprise.sbatch RUN_DIRECTORY [OPTION...] -- PROGRAM [ARGUMENT...]
# The options are those of `reprise run`.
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
is_script_terminated=false
# The id of the last task of a job array names the whole array.
job=${SLURM_ARRAY_JOB_ID:+${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID}
job=${job:-${SLURM_JOB_ID-}}

# shellcheck disable=SC2317  # The traps call it.
stop_launcher() {
  [[ -n $launcher_pid ]] || exit 143
  has_trapped=true
  kill -TERM "$launcher_pid" 2>/dev/null
}
trap 'is_time_limit_near=true; stop_launcher' USR1
trap 'is_script_terminated=true; stop_launcher' TERM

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

# Prints "no checkpoint" or "last checkpoint at task N".
read_checkpoint() {
  local summary
  summary=$(reprise status --run-directory "$run_directory" 2>/dev/null | head -n 1)
  summary=${summary##*, }
  echo "${summary:-no checkpoint}"
}

# With --no-kill, Slurm does not requeue a job whose batch host has failed, so two other hosts watch for that.
# shellcheck disable=SC2016  # Their shells expand the variables.
watch_batch_host='sleep "$3"; while true; do
  hosts=$(squeue --noheader --job="$2" --format=%N) && hosts=$(scontrol show hostnames "$(paste -s -d , <<<"$hosts")") &&
    [[ -n $hosts ]] && ! grep -qxF "$1" <<<"$hosts" && scontrol requeue "$2" && break
  sleep 5
done'
watcher_pids=()
if [[ -n ${SLURM_JOB_NODELIST-} ]]; then
  hosts=()
  declare -A components  # By host. Empty unless the job is heterogeneous.
  for ((component = 0; component < ${SLURM_HET_SIZE:-1}; ++component)); do
    host_list=SLURM_JOB_NODELIST${SLURM_HET_SIZE:+_HET_GROUP_$component}
    for host in $(scontrol show hostnames "${!host_list}" | grep -vxF "$SLURMD_NODENAME"); do
      hosts=("$host" "${hosts[@]:0:1}")
      components[$host]=${SLURM_HET_SIZE:+$component}
    done
  done
  delay=2.5  # The two take turns.
  for host in "${hosts[@]}"; do
    env -uSLURM_GPUS -uSLURM_NTASKS_PER_GPU -uSLURM_NTASKS_PER_TRES \
      srun --nodelist="$host" --nodes=1 --ntasks=1 --overlap --mpi=none --export=ALL --job-name=reprise-watcher --quiet \
      --gres=none ${components[$host]:+--het-group="${components[$host]}"} \
      bash -c "$watch_batch_host" bash "$SLURMD_NODENAME" "$job" "$delay" </dev/null &>/dev/null &
    watcher_pids+=($!)
    delay=5
  done
fi
trap '((${#watcher_pids[@]} == 0)) || kill "${watcher_pids[@]}" 2>/dev/null' EXIT

# A job inherits this variable from a requeued job that has submitted it, so Slurm's own count comes first.
restart_count=${SLURM_RESTART_COUNT:-0}
if [[ -n ${SLURM_JOB_NODELIST-} ]] && count=$(squeue --noheader --job="$job" --Format=RestartCnt | head -n 1) && [[ -n $count ]]; then
  restart_count=${count// /}
fi
initial_checkpoint=
((restart_count == 0)) || initial_checkpoint=$(read_checkpoint)
# --resume-from and --overwrite apply until they have been carried out. Later starts of the job resume.
run_launcher --job-id "${SLURM_CLUSTER_NAME-}/$job:$restart_count" "$@"

# Preemption with a grace time signals only the steps, and Slurm before 24.05 does not requeue a job that then ends.
if ((exit_status == 143)) && [[ -n ${SLURM_JOB_NODELIST-} ]] && ! $is_script_terminated &&
  scontrol show job "$job" | grep -q ' PreemptTime=[0-9]'; then
  scontrol requeue "$job"
elif $is_time_limit_near && ((exit_status == 143)); then
  if [[ $(read_checkpoint) != "$initial_checkpoint" ]]; then
    scontrol requeue "$job"
  else
    echo "The job is not requeued, because it saved no new checkpoint within its time limit." >&2
  fi
fi
exit "$exit_status"
