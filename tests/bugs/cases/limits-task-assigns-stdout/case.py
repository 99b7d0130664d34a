"""Bug: A Python task that assigns to sys.stdout captures a line of `main`. The status is 0.

Trigger: `main` prints while the task runs on another worker.

Control: The task uses contextlib.redirect_stdout.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
