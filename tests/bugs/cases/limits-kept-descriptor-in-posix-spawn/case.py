"""Bug: A child that a task starts with posix_spawn reads an outdated version of a file. The status is 0.

Trigger: A task opens table.txt. `main` appends a row, and a second task passes the descriptor to `wc`.

Control: `main` appends the row first.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
