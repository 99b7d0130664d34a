"""Bug: A history that the program begins at the path of a renamed or removed one lacks its `constants`. The status is
0.

Promises: O1, H1. After a recovery the store has them, so its bytes also depend on faults. The manual has this limit
only for a store that the user moves.
Trigger: `main` renames `current.zarr` after each cycle. No fault is needed. The control appends to a path for each
cycle.
Cause: `StagedConstants` stages a path's constants once in each process, and `add_constant_arrays` skips those that are
not staged.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_constants(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    path_format = "current-{}.zarr" if scenario.is_control else "current.zarr"
    status = run.run_to_end(["--nodes", 2], [PYTHON, scenario.copy_source("model.py"), path_format])
    names = [name for name in run.read_files() if name.endswith("/depth/0")]
    expected_names = ["cycle-1.zarr/depth/0", "cycle-2.zarr/depth/0"]
    outcome = select_outcome(status == 0 and names == expected_names, status == 1)
    return outcome, expected_names, format_outcome(run, status, names)


run_scenario(check_constants)
