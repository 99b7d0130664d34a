"""Bug: `tar` in a task exits with status 1, "file changed as we read it", although nothing changes the file.

Trigger: several tasks of one node archive a file that `main` has written and closed. `main` waits for each launch.

Control: each launch has one point.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
