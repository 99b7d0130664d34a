# Bug: `write` drops the mask of a netCDF4 variable, and stores 9.97e36.
# Trigger: `runtime.write(field[subset], dataset["depth"])`, without `[:]`, for a variable with missing values.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

"$python" -c 'import netCDF4' 2>/dev/null || abort_scenario "netCDF4 is missing"
run_nodes "$python" "$source_directory/program.py" "$is_control"
report_result "status 0, NaN or an error" "status $run_status, $(join_lines nodes.out)"
