"""Bug: A run hangs if a child of `main` reads, for a task, a file that a later launch declares as its output.

Trigger: The task sends the path to that child. The next launch replaces the file.

Control: `main` waits for the task before that launch.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

INPUTS = {"wind.txt": "4\n"}


def check_child(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected_lines, _ = scenario.run_reference(command, INPUTS, is_sequential=True)
    run = LocalRun(scenario, INPUTS)
    status = run.run_to_end(["--nodes", 2], command, 60)
    is_exact = (status, run.read_lines()) == (0, expected_lines)
    return is_exact, f"status 0, {expected_lines}", format_outcome(run, status, run.read_lines())


run_scenario(check_child)
