"""Bug: The resume of a finished job reads the records of a later hot start, or hides them, with status 0.

Trigger: at its end, the first job reads the `.zmetadata` of its history, or rewrites it, before or after its last
call. A second job continues the history, and the first command is repeated with `--resume`.
The control has no second job.
"""

import zarr

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    model = [PYTHON, scenario.copy_source("model.py")]
    expected = ([1, 2, 3] if scenario.is_control else [1, 2, 3, 4, 5, 6], "3 records")
    for action in ("read", "rewrite", "rewrite-and-wait"):
        directory = scenario.create_directory(action)
        first = scenario.complete_run("--nodes 2 --workers 1", [*model, 1, action], directory)
        require(first.status == 0, f"the first job failed: {first.describe_result()}")
        if not scenario.is_control:
            second = scenario.start_process([*model, 4, "none"], directory).wait_for_exit(30)
            require(second.status == 0, f"the second job failed: {second.describe_result()}")
        resumed = scenario.complete_run("--nodes 2 --workers 1 --resume", [*model, 1, action], directory)
        times = zarr.open_consolidated(str(directory / "history.zarr"), mode="r")["time"][:].tolist()
        actual = (times, read_text(directory / "summary.txt"))
        is_refused = not scenario.is_control and resumed.status == 1 and "history.zarr" in resumed.error
        if actual != expected or not (resumed.status == 0 or is_refused):
            return False, f"{expected} after a {action}", f"{actual}, {resumed.describe_result()}"
    return True, expected, "that"


run_scenario(check_resume)
