"""Bug: After a return to a named checkpoint, a renamed store ends with another version (status 0).

Trigger: separate disks, `local`, no fault. A second branch renames the store, and the first branch is then extended
and renames its own version. The control omits the second branch.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("file_operations.cpp"), 0]
    start = [*program, "store t.zarr", "checkpoint c1"]
    first = [*start, "rm t.zarr", "store t.zarr", "checkpoint c2"]
    second = [*start, "store t.zarr", "mv t.zarr s.zarr", "checkpoint c3"]
    extended = [*first, "mv t.zarr s.zarr"]
    _, expected_files = scenario.run_reference(extended, is_sequential=True)
    run = Cluster(scenario, 4)
    options = ["--checkpoint-interval", 1000, "--output-location", "local"]
    require(run.run_to_end(options, first) == 0, "the first branch failed")
    if not scenario.is_control:
        require(run.run_to_end([*options, "--resume-from", "c1"], second) == 0, "the second branch failed")
    status = run.run_to_end([*options, "--resume-from", "c2"], extended)
    require(run.collect_outputs() == 0, "collect failed")
    files = run.read_files(0)
    actual = format_outcome(run, status, describe_difference(expected_files, files))
    return select_outcome(status == 0 and files == expected_files, status != 0), "the files of --sequential", actual


run_scenario(check_scenario)
