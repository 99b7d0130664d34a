"""Bug: `save_fields` stores a field of big-endian numbers as bytes.

Trigger: a Python field with the dtype `>f4`, as of MITgcm binaries or `scipy.io.netcdf_file`.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_store(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("save_depth.py"), "<f4" if scenario.is_control else ">f4"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    if actual.status != 0:
        raise ScenarioError(actual.describe_result())
    return actual.output in ("[1.0, 2.0]\n", "refused\n"), "[1.0, 2.0] or a refusal", actual.output.strip()


run_scenario(check_store)
