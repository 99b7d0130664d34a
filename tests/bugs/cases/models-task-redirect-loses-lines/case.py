"""Bug: Lines that a Python `main` prints are lost while a task silences a library with contextlib.redirect_stdout.

Trigger: such a task runs while `main` prints. There is no fault, and each node has two workers. A task's changes of
NumPy's error state and of context variables end with it, but `sys.stdout` is shared with `main`.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("silenced.py"), "plain" if scenario.is_control else "redirect"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 2 --workers 2", command, scenario.create_directory("parallel"))
    return (
        actual.result == expected.result,
        f"status 0 and {len(expected.output.splitlines())} lines",
        f"status {actual.status} and {len(actual.output.splitlines())} lines",
    )


run_scenario(check_lines)
