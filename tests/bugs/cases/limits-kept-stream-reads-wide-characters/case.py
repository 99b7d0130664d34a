"""Bug: Wide reads of a stream that tasks keep open show an outdated version of a file. The status is 0.

Trigger: A task opens table.txt. `main` rewrites it, and a second task calls `fgetwc`.

Control: That task calls `fgetc`.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
