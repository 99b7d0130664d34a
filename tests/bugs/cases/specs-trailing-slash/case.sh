# Bug: rename and rmdir accept paths that Linux refuses, and then move or remove another file.
# Trigger: `mv history.nc archive/ || { mkdir archive; mv history.nc archive/; }` without `archive`; `mv input/
# input.old`, where `input` is a link to shared data; `rmdir empty/.`.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
for case_directory in plain nodes; do
  mkdir -p $case_directory/shared/forcing $case_directory/empty
  echo 1 | tee $case_directory/shared/forcing/wind.txt >$case_directory/history.nc
  ln -s shared/forcing $case_directory/input
done
run_plain bash "$source_directory/job.sh" "$is_control"
run_nodes bash "$source_directory/job.sh" "$is_control"
list_files() { (cd "$1" && find . -type f -o -type d -empty | sort | join_lines -); }
report_result "status 0, $(list_files plain)" "status $run_status, $(list_files nodes)"
