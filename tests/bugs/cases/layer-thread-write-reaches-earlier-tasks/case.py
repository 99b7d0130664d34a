"""Bug: A task reads what a thread or a helper process of `main` writes after its launch.

Trigger: In each step, `main` has a thread pool write `flux.txt`, waits for it, and launches tasks that read the file.
A helper process that writes on a request through a pipe has the same effect.

Control: `main` writes the file itself.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "1 2 3 4 5 6\n"


def check_output(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    actual = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    return actual.result == (0, EXPECTED_OUTPUT), f"status 0, {EXPECTED_OUTPUT!r}", actual.describe_result()


run_scenario(check_output)
