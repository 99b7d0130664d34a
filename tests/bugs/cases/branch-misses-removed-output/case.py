"""Bug: A resume from an earlier checkpoint lacks an output that a later task has replaced and `main` has then removed.

Trigger: one machine, no fault. The finished run gets `--resume-from early`, and the shorter program loads the store.
The control does not remove it.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    start = [program, 0, "store state.zarr", "checkpoint early"]
    _, expected_files = scenario.run_reference([*start, "load state.zarr"], is_sequential=True)
    run = LocalRun(scenario)
    options = ["--nodes", 3, "--checkpoint-interval", 1000]
    last_operation = "step" if scenario.is_control else "rm state.zarr"
    require(run.run_to_end(options, [*start, "store state.zarr", last_operation]) == 0, "the first run failed")
    status = run.run_to_end([*options, "--resume-from", "early"], [*start, "load state.zarr"])
    files = run.read_files()
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)
