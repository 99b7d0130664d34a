"""Bug: Starting a child process ends the run if an input that is open for reading and writing was renamed or removed.

Trigger: `main` opens an input with "r+", reads it, renames it to mark it as used, and calls
`subprocess.run(["true"])` while it is still open.

Control: `main` starts no child.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "5\n"


def check_output(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    (directory / "request.txt").write_text("5")
    actual = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    return actual.result == (0, EXPECTED_OUTPUT), f"status 0, {EXPECTED_OUTPUT!r}", actual.describe_result()


run_scenario(check_output)
