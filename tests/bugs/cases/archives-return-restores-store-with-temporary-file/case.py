"""Bug: After a return to a named checkpoint, its store has a temporary file or is that of another branch.

Trigger: one machine, no fault. The first branch removes a store and saves it again. A second branch starts before the
removal, and so restores the earlier store in place. The first is then extended. The control omits the second branch.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    start = [scenario.build_program("file_operations.cpp"), 0, "store t.zarr", "checkpoint c1"]
    first = [*start, "rm t.zarr", "store t.zarr", "checkpoint c2"]
    extended = [*first, "step"]
    _, expected_files = scenario.run_reference(extended, is_sequential=True)
    run = LocalRun(scenario)
    options = ["--nodes", 2, "--checkpoint-interval", 1000]
    require(run.run_to_end(options, first) == 0, "the first branch failed")
    if not scenario.is_control:
        second = [*start, "step", "checkpoint c3"]
        require(run.run_to_end([*options, "--resume-from", "c1"], second) == 0, "the second branch failed")
    status = run.run_to_end([*options, "--resume-from", "c2"], extended)
    files = run.read_files()
    hidden_names = [path.name for path in run.working_directory.glob("t.zarr/**/.reprise-*")]
    actual = format_outcome(run, status, f"{describe_difference(expected_files, files)}, hidden: {hidden_names}")
    is_right = status == 0 and files == expected_files and not hidden_names
    return select_outcome(is_right, status != 0), "the files of --sequential", actual


run_scenario(check_scenario)
