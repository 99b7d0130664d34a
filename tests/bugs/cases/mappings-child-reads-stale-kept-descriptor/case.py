"""Bug: A child of a task reads the first content of a file through a descriptor that the tasks keep, with status 0.

Trigger: tasks cache an open file of `main`, and pass it to a child. `main` overwrites the file in each step, and waits
for each launch. The start of a child renews no inherited snapshot. 0.4.0 is right.

Control: each task opens the file.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
