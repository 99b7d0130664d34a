"""Bug: Started without `reprise`, a task reads what the program writes after its launch.

Control: The program waits for the task first.
"""

from harness.later_change import check_later_change
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_later_change(scenario, "file", has_launcher=False))
