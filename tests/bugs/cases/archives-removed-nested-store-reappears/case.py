"""Bug: `reprise collect` restores a store that the program has removed with its enclosing store (status 0).

Trigger: separate disks, `local`, no fault. The control uses `coordinator`.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("file_operations.cpp"), 0]
    program += ["store t.zarr", "store t.zarr/in", "rm t.zarr"]
    _, expected_files = scenario.run_reference(program, is_sequential=True)
    run = Cluster(scenario, 4)
    location = "coordinator" if scenario.is_control else "local"
    status = run.run_to_end(["--checkpoint-interval", 1000, "--output-location", location], program)
    require(status != 0 or run.collect_outputs() == 0, "collect failed")
    files = run.read_files(0)
    actual = format_outcome(run, status, describe_difference(expected_files, files))
    return select_outcome(status == 0 and files == expected_files, status != 0), "the files of --sequential", actual


run_scenario(check_scenario)
