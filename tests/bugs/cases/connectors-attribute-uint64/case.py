"""Bug: An integer attribute from 2^63 on is rounded by `save_fields`, and becomes negative in `load_fields`.

Trigger: an attribute such as a 64-bit random seed or the result of `compute_checksum()`, here 2^64 - 59. The
control uses 2^62 + 1.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINE = "no changed value"


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("seed.py"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    if actual.status != 0:
        raise ScenarioError(actual.describe_result())
    line = actual.output.strip()
    return line in (EXPECTED_LINE, "refused"), f"{EXPECTED_LINE!r} or a refusal", repr(line)


run_scenario(check_scenario)
