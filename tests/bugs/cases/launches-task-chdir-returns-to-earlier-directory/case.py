"""Bug: A task that enters a directory and returns takes `main` back to the directory of its launch.

Control: `main` waits for each launch.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(lambda scenario: compare_with_sequential_run(scenario, worker_count=1))
