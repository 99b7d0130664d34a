"""Bug: An output keeps the mode of the file that it replaces, although its task has set mode 644. The status is 0.

Trigger: With umask 022, the task sets that mode on a temporary file, and renames it to the output's path.

Control: The task sets the mode after the rename.
"""

from harness.comparison import run_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_output_mode(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    result = run_program(scenario, command, "--nodes 2", lambda directory: (directory / "result.txt").touch(0o600))
    expected, actual = (0, "0o644"), (result.status, oct((result.directory / "result.txt").stat().st_mode & 0o777))
    return actual == expected, expected, (*actual, result.error[-200:])


run_scenario(check_output_mode)
