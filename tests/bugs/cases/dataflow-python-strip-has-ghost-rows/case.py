"""Bug: A splittable Python task gets a range with rows that it may not assign, and that its output does not have.

Promises: L1, R6; python.md gives the parameter "the range of rows that it may assign".
Trigger: the task writes only interiors of a grid with ghost rows, and runs on a whole tile. The range starts at -1, so
a slice with it selects only the last row, and the status is 0. In a wavefront, the range starts at 0.
Cause: create_row_range in bindings/python/tasks.cpp takes the padded rows of all views, also of read views and of
interiors. find_assignable_rows has the right rows.

Control: the grid has no ghost rows.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "32 of 32 cells are damped\n"


def check_rows(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), 0 if scenario.is_control else 1]
    run = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    return run.result == (0, EXPECTED_OUTPUT), f"status 0 and {EXPECTED_OUTPUT!r}", run.describe_result()


run_scenario(check_rows)
