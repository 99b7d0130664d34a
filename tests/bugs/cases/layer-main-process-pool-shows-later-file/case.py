"""Bug: A process pool of `main` gives a task a later content of a file, with status 0.

Control: the task reads the file itself.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
