# Bug: Nodes see different modification times of a directory, and start from different restart files.
# Trigger: the program selects the restart directory with the newest `st_mtime` (like `ls -td restart_* | head -1` or
# `max(glob(...), key=os.path.getmtime)`), reads it, and initializes a field. No fault.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c
for case_directory in plain nodes; do
  for step in 900 1000; do
    mkdir $case_directory/restart_$step
    echo $step >$case_directory/restart_$step/state.txt
    touch -d "@$((1700000000 + step))" $case_directory/restart_$step/state.txt $case_directory/restart_$step
  done
done
pattern='restart_*'
[ "$is_control" = 1 ] && pattern='restart_*/state.txt'
run_options+=(--placement static)
run_plain ../program "$pattern"
run_nodes ../program "$pattern"
report_result "status 0, $(join_lines plain.out)" "status $run_status, $(join_lines nodes.out)"
