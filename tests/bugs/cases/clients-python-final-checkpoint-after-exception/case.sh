# Bug: A Python program that ends with an exception has a `final` checkpoint.
# Trigger: an uncaught exception in `main`. The control ends normally, and must have that checkpoint.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

PYTHONPATH+=:$shared_source_directory
run_nodes "$python" -c "import small_model; small_model.Model().advance_step(1); assert $is_control"
final_count=$("$prefix/bin/reprise" checkpoints --run-directory run-directory | grep -c '^final')
report_result "$is_control final checkpoints" "$final_count final checkpoints"
