"""Bug: A constant of a masked grid's history, loaded under other tile counts, had NaN on land. The status was 0.

Trigger: a land tile that the first run has omitted is part of a wet tile in the second. The control keeps the tiles.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_constant(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    model = [PYTHON, scenario.copy_source("model.py")]
    first = scenario.complete_run("--nodes 2 --workers 1", [*model, "append", 3], directory)
    require(first.status == 0, f"the first run has failed: {first.error}")
    command = [*model, "load", 3 if scenario.is_control else 2]
    second = scenario.complete_run("--nodes 2 --workers 1 --overwrite", command, directory)
    expected = (0, "heat 256.0 depth 1280.0\n")
    return second.result == expected, expected, (second.result, second.error)


run_scenario(check_constant)
