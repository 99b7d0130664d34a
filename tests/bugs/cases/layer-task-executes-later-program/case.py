"""Bug: A task executes the version of a program that `main` copies to its path after the launch.

Trigger: In each step, `main` copies one of two executables to `solver` with `shutil.copy`, and launches tasks that
run it. A script that is rewritten with another `#!` line fails likewise.

Control: `main` removes `solver` before each copy.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "0 1 0 1 0 1\n"


def check_output(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    actual = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    return actual.result == (0, EXPECTED_OUTPUT), f"status 0, {EXPECTED_OUTPUT!r}", actual.describe_result()


run_scenario(check_output)
