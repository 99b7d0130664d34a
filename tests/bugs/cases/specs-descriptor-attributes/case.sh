# Bug: fchmod and futimens on an input are applied to the real file by every node.
# Trigger: the program opens an existing file for reading, and advances its time by one hour with `fstat` and
# `futimens`. 3 nodes.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program program program.c
touch -d @1700000000 plain/forcing.txt nodes/forcing.txt
run_options=(--nodes 3 --workers 1)
run_plain ../program "$is_control"
run_nodes ../program "$is_control"
report_result "status 0, time $(stat -c %Y plain/forcing.txt)" "status $run_status, time $(stat -c %Y nodes/forcing.txt)"
