"""Bug: A variable that another thread of `main` sets reaches earlier tasks, with status 0.

Trigger: a thread sets `os.environ` before each launch, and `main` waits for that thread. Tasks do not use it.

Control: `main` waits for each launch.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
