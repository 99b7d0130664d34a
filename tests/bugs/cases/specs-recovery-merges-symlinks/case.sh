# Bug: After a recovery, all relative symbolic links that the run has created point to one target.
# Trigger: a wrapper script links its inputs, as ADCIRC cases do (`ln -s inputs/mesh fort.14; ln -s inputs/wind
# fort.22`). One node is killed after the first checkpoint. The model then opens `fort.22`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model crashing_model.c
for case_directory in plain nodes; do
  mkdir $case_directory/inputs
  for name in mesh wind; do echo $name >$case_directory/inputs/$name; done
done
run_plain bash "$source_directory/job.sh"

[ "$is_control" = 1 ] || export CRASH_MARKER=$work_directory/crashed
run_nodes bash "$source_directory/job.sh"
[ "$is_control" = 1 ] || [ -d crashed ] || abort_scenario "no process was killed"
report_result "status 0, $(join_lines plain.out), fort.22 -> $(readlink plain/fort.22)" \
  "status $run_status, $(join_lines nodes.out), fort.22 -> $(readlink nodes/fort.22)"
