# Bug: Dates marked EDT are read one hour late with `--time-zone UTC-5`.
# Trigger: a forcing file whose dates carry `EST` and `EDT` across the change in March. `coastal` refuses it and
# suggests "such as America/New_York or UTC-5". The user passes the second.
# shellcheck shell=bash source=tests/bugs/harness/scenario.sh
. "$(dirname "$0")/../../harness/scenario.sh"

zone=UTC-5
[ "$is_control" = 1 ] && zone=America/New_York
coastal=("$prefix/bin/coastal" --forcing "$source_directory/levels.csv" --start-date "2024-03-10 08:00Z" --steps 50)
get_checksum() { grep -o '"checksum":"[0-9a-f]*"' "$1"; }
run_plain "${coastal[@]}" --time-zone America/New_York
run_nodes "${coastal[@]}" --time-zone $zone
expected="$(get_checksum plain.out) or a refusal"
actual="status $run_status, $(get_checksum nodes.out)"
[ "$actual" = "status 0, $(get_checksum plain.out)" ] && actual=$expected
[ $run_status != 0 ] && [ "$is_control" = 0 ] && grep -q 'time zone' nodes.err && actual=$expected
report_result "$expected" "$actual"
