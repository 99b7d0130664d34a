"""Bug: A predicate of `int16`, `int8`, `uint8`, `float16`, `complex64` or big-endian values counts as 1, so tasks are
skipped.

Trigger: a Python task returns the count 300 as `np.int16`, and a launch has `predicate=count, threshold=10`.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_threshold(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("wet_cells.py"), "int32" if scenario.is_control else "int16"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    if actual.status != 0:
        raise ScenarioError(actual.describe_result())
    return actual.output in ("level 2.0\n", "refused\n"), "level 2.0 or a refusal", actual.output.strip()


run_scenario(check_threshold)
