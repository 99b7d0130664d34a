"""Bug: A task that runs during the exit of a Fortran program writes to freed memory, and the program aborts.

Trigger: The program ends with unfinished tasks that open a numbered unit, and earlier ones have run on its thread.
Control: It waits for them first.
"""

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_exit(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("write_points.f90"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    result = scenario.complete_run("--nodes 1 --workers 1", command, directory)
    texts = [read_text(directory / f"point_{point}.txt") for point in range(8)]
    is_exact = result.status == 0 and "signal" not in result.error and texts == ["2\n"] * 8
    return is_exact, "status 0 without a recovery, and 8 files of step 2", f"{result.describe_result()}, {texts}"


run_scenario(check_exit)
