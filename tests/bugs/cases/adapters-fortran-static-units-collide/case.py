"""Bug: With a static libgfortran, concurrent tasks that open one unit number lose rows of their output files.

Trigger: `open (10, file=staging_path)` in a task, with several workers. The control has one worker.
"""

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

SOURCE_NAME = "../adapters-fortran-task-unit-number-collides/write_tiles.f90"
POINT_COUNT = 16
ROW_COUNT = 5000


def check_outputs(scenario: Scenario) -> Verdict:
    program = scenario.build_program(SOURCE_NAME, "-static-libgfortran")
    directory = scenario.create_directory("work")
    options = f"--nodes 1 --workers {1 if scenario.is_control else 4}"
    result = scenario.complete_run(options, [program, "trigger"], directory)
    row_counts = [len(read_text(directory / f"tile_{point}.txt").splitlines()) for point in range(POINT_COUNT)]
    return result.status == 0 and set(row_counts) == {ROW_COUNT}, f"{ROW_COUNT} rows in each file", row_counts


run_scenario(check_outputs)
