"""Bug: After --resume-from, a listing of a renamed store has the members of a later save.

Trigger: After the checkpoint, the program renames an existing store, lists it, and saves over it.

Control: The store has its final name from the start.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_listing(scenario: Scenario) -> Verdict:
    name = "state.zarr" if scenario.is_control else "initial.zarr"
    command = [PYTHON, scenario.copy_source("model.py"), *([] if scenario.is_control else [name])]
    run = LocalRun(scenario, {f"{name}/.zgroup": '{"zarr_format":2}'})
    require(run.run_to_end(["--nodes", "2"], command) == 0, "the first run failed")
    status = run.run_to_end(["--nodes", "2", "--resume-from", "start"], command)
    lines = run.read_lines()
    return (status, lines) == (0, ["['.zgroup']"] * 2), "status 0, twice .zgroup", format_outcome(run, status, lines)


run_scenario(check_listing)
