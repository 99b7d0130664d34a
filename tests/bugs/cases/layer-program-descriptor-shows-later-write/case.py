"""Bug: Through a descriptor that `main` has opened, a task reads what is written after its launch.

Control: `main` waits for each launch.
"""

from harness.later_change import check_changing_input
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_changing_input(scenario, "program-descriptor", scenario.is_control))
