"""Bug: A child of `main` that serves a task does not find a tool that `main` has removed after the launch.

Trigger: The task sends a command to that child. `main` removes the tool after the launch. The status is 0.

Control: `main` waits for the task first.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_child(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected_lines, _ = scenario.run_reference(command, is_sequential=True)
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", 2], command, 60)
    is_exact = (status, run.read_lines()) == (0, expected_lines)
    return is_exact, f"status 0, {expected_lines}", format_outcome(run, status, run.read_lines())


run_scenario(check_child)
