"""Bug: A branch lists the outputs that only another branch has written (status 0).

Trigger: The first run writes, rewrites and continues outputs after "spin-up", and never lists their directory. The user
edits one of them. A branch from "spin-up" lists the directory in `main` and in a task.

Control: The first run writes no output.
"""

from harness.comparison import run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    first = run_reference_program(scenario, [*command, "none" if scenario.is_control else "write"], "--nodes 2")
    (first.directory / "edited").write_text("an input of the branch\n")
    actual = run_program(scenario, [*command, "list"], "--nodes 2 --resume-from spin-up", previous=first)
    expected = "['edited'] 1\n"
    got = f"status {actual.status}, {actual.output!r} {actual.error[-200:]}"
    return (actual.status, actual.output) == (0, expected), f"status 0, {expected!r}", got


run_scenario(check_scenario)
