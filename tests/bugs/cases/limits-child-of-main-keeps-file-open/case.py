"""Bug: Through a child of `main` that has a file open, a task reads a later change. The status is 0.

Trigger: The child opens wind.txt before the launch, and `main` rewrites it afterwards.

Control: `main` waits for the task first.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
