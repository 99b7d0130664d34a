"""Bug: concurrent Fortran tasks that open one unit number lose rows of their output files, with status 0.

Trigger: `open (10, file=staging_path)` in a task, with several workers. The control uses NEWUNIT.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

POINT_COUNT = 16
ROW_COUNT = 5000


def check_outputs(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("write_tiles.f90", "-g"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    result = scenario.complete_run("--nodes 1 --workers 4", command, directory)
    wrong_points = [
        point
        for point in range(POINT_COUNT)
        if not (path := directory / f"tile_{point}.txt").exists()
        or path.read_text() != "".join(f"{point + 1:8}{row + 1:8}\n" for row in range(ROW_COUNT))
    ]
    is_exact = result.status == 0 and not wrong_points and "epoch 2" not in result.error
    outcome = select_outcome(is_exact, result.status == 1)
    actual = f"{result.describe_result()}, wrong files for points {wrong_points}"
    return outcome, "the files of a sequential run, without a restart", actual


run_scenario(check_outputs)
