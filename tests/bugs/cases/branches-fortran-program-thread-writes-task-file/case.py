"""Bug: OpenMP threads of a Fortran program write to a file that a finished task has left open with that unit number.

Trigger: the program and then a task leave unit 10 open, and the program opens it again. In the control, the task
closes it.
"""

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_summary(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("write_summary.f90", "-fopenmp"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    (directory / "settings.txt").write_text("1\n")
    (directory / "table.txt").write_text("42\n43\n")
    status = scenario.complete_run("--nodes 1 --workers 1", command, directory).status
    actual = status, read_text(directory / "summary.txt"), read_text(directory / "table.txt")
    expected = 0, "1\n2\n3\n4\n", "42\n43\n"
    return actual == expected, expected, actual


run_scenario(check_summary)
