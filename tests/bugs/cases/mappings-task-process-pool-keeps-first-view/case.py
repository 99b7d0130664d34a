"""Bug: A pool of processes that a task has started serves later tasks with the files of the first launch.

Trigger: tasks share a cached ProcessPoolExecutor. `main` creates a forcing file before each launch and never changes
it. The pool does not find the later files, and the status is 0. 0.4.0 is right.

Control: each task has its own pool.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
