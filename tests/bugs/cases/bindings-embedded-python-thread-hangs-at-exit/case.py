"""Bug: A model hangs for ever at exit if its first `reprise_call_python` was not on the main thread.

Trigger: `main` runs the model in a `std::thread` and joins it. The control runs it on the main thread.
"""

import os

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_exit(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp", "-lreprise_python")
    scenario.copy_source("diagnostics.py")
    os.environ["PYTHONPATH"] += f":{scenario.directory}"
    command = [program, "main" if scenario.is_control else "thread"]
    result = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"), 20)
    return result.status == 0 and result.output == "step 1\n", "status 0 and one line", result.describe_result()


run_scenario(check_exit)
