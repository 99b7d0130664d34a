"""Bug: A task reads what a running child of `main` writes after its launch.

Control: `main` waits for each launch.
"""

from harness.later_change import check_changing_input
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_changing_input(scenario, "running-child", scenario.is_control))
