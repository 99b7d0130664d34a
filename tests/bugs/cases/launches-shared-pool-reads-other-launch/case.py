"""Bug: Through a global thread pool, a task reads the file content of another launch, with status 0.

Trigger: a module-level ThreadPoolExecutor, whose thread starts at the first `submit` of a task, serves the tasks of
several workers. `main` rewrites the file before each launch.

Control: `main` waits for each launch.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
