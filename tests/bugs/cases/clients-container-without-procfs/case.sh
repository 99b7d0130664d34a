# Bug: A process that has no /proc in its new mount namespace gets ENOENT for the working directory.
# Trigger: it hides /proc, as bubblewrap does while it sets up a container. The run must stop and name the
# container. The control has none.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

build_program model empty_model.c
build_program launcher launcher.c
run_nodes bash -ec "../launcher $is_control; exec ../model"
expect_refusal "uses . in a container"
report_result "status 0" "status $run_status"
