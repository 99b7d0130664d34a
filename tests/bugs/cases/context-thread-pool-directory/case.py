"""Bug: Through a pool that the program has started, a task sees the working directory that is entered after its launch.

Control: The program waits for the task first.
"""

from harness.later_change import check_later_change
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_later_change(scenario, "pool-directory"))
