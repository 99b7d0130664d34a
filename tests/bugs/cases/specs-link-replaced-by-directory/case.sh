# Bug: After a symbolic link is replaced by a directory, another node sees the link's old target in it.
# Trigger: for each of 40 ensemble members, the program replaces the link `member/input` (to shared defaults) by a
# directory of its own. It then reads `input/friction.txt` if that exists, and otherwise uses 1. No fault.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c
for case_directory in plain nodes; do
  mkdir $case_directory/defaults && echo 100 >$case_directory/defaults/friction.txt
  for member in $(seq 0 39); do
    mkdir $case_directory/member"$member"
    if [ "$is_control" = 1 ]; then mkdir $case_directory/member"$member"/input; else ln -s ../defaults $case_directory/member"$member"/input; fi
  done
done
run_options+=(--placement static)
run_plain ../program
run_nodes ../program
report_result "status 0, $(join_lines plain.out)" "status $run_status, $(join_lines nodes.out)"
