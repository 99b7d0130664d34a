"""Bug: `stat` in a task gives 0 blocks and 0 links for a file of `main`, so `du` and `find -links` answer wrongly.

Trigger: a task looks up a file that `main` has written and closed. `main` waits for each launch.

Control: the task uses only the size.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
