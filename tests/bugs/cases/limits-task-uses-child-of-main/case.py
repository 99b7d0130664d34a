"""Bug: Through a child process of `main`, a task reads a change from after its launch. The status is 0.

Trigger: The task sends a path to that child, which reads the file. `main` rewrites it after the launch.

Control: `main` waits for the task first.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
