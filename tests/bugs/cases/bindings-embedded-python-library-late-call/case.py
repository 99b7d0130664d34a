"""Bug: `reprise_call_python` in a static destructor is refused if only a shared library links libreprise_python.

The control calls it at the end of `main`.
"""

import os

from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_summary(scenario: Scenario) -> Verdict:
    library = scenario.build_program("model.cpp", "-shared", "-fPIC", "-lreprise_python", output="model.so")
    run_checked("gcc", library, "-o", scenario.directory / "driver")
    scenario.copy_source("diagnostics.py")
    os.environ["PYTHONPATH"] += f":{scenario.directory}"
    command = [scenario.directory / "driver", "early" if scenario.is_control else "late"]
    result = scenario.complete_run("--nodes 1 --workers 1", command, scenario.create_directory("work"))
    return result.result == (0, "total 55\n"), "total 55", result.describe_result()


run_scenario(check_summary)
