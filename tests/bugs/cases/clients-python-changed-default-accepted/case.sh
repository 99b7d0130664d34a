# Bug: A resume accepts a changed keyword-only default of a Python task, and keeps the result of the old one.
# Trigger: the default comes from the command line. The control passes the value as an argument.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

run_nodes "$python" "$source_directory/program.py" "$is_control" 1
[ "$run_status" = 0 ] || abort_scenario "the first run has ended with status $run_status"
(cd nodes && timeout 60 "$prefix/bin/reprise" run "${run_options[@]}" --resume --run-directory ../run-directory -- \
  "$python" "$source_directory/program.py" "$is_control" 2) >resume.out 2>&1
report_result "0 old results" "$(grep -c '^result 1$' resume.out) old results"
