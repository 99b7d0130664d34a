"""Bug: The end of an interpreter that another thread has started uses a freed lock, and sometimes crashes.

Trigger: a thread runs the model. Python's debug allocator overwrites freed memory. In the control, `main` runs it.
"""

import os

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_exit(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp", "-lreprise_python"), "main" if scenario.is_control else "thread"]
    os.environ["PYTHONMALLOC"] = "debug"
    result = scenario.complete_run("--nodes 1 --workers 1", command, scenario.create_directory("work"))
    return result.result == (0, "7\n"), "status 0 and the line 7", result.describe_result()


run_scenario(check_exit)
