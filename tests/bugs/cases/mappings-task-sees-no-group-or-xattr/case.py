"""Bug: A task sees a file of `main` without its group and its extended attributes, with status 0.

Trigger: `main` writes a file, changes its group, tags it with `setxattr`, and waits for a task that reads
both. The snapshot gets only the mode and the time. 0.4.0 is right.

Control: `main` reads both itself.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
