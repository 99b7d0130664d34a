"""Bug: A mapping that tasks keep never shows what `main` writes before later launches.

Control: Each task reads the file.
"""

from harness.later_change import check_changing_input
from harness.scenario import run_scenario

run_scenario(
    lambda scenario: check_changing_input(scenario, "overwrite" if scenario.is_control else "kept-mapping", True)
)
