"""Bug: Removing a directory that the runtime has created for an output fails on the other nodes (no fault).

Trigger: `main` launches a task whose output is in a new directory, and then removes that directory with
`shutil.rmtree`.

Control: `main` creates the directory itself.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "done\n"


def check_output(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    actual = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    return actual.result == (0, EXPECTED_OUTPUT), f"status 0, {EXPECTED_OUTPUT!r}", actual.describe_result()


run_scenario(check_output)
