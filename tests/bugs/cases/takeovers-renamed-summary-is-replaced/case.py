"""Bug: A takeover stops the run if the set-up has renamed the previous job's summary, and tasks write a new one.

Trigger: separate disks. Rank 0's machine is lost at the barrier. Each name has another variant of that pattern.

Control: No machine is lost.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.trees import describe_difference
from harness.verdict import Verdict

NAMES = ["once", "again", "late", "rotated", "read", "kind", "skipped", "out/summary"]
OPERATIONS = [
    *["mv once once.old", "out once"],
    *["mv again again.old", "out again", "tile-out again 3"],
    *["mv late late.old"],
    *["mv rotated rotated.old", "out rotated", "mv rotated rotated.1", "out rotated"],
    *["size read", "read read", "mkdir old", "mv read old/read", "out read"],
    *["mv kind kind.old", "store kind"],
    *["mv skipped skipped.old", "skip skipped"],
    *["mv out out.old", "out out/summary"],
    *["mv state.zarr state.old", "store state.zarr"],
    *["checkpoint first", "out again", "out late", "step", "barrier", "out again", "read old/read"],
]


def check_takeover(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    _, previous_files = scenario.run_reference([program, 0, "store state.zarr"], {name: f"{name}\n" for name in NAMES})
    reference_operations = ["size none" if operation == "barrier" else operation for operation in OPERATIONS]
    _, expected_files = scenario.run_reference([program, 0, *reference_operations], previous_files, is_sequential=True)
    run = TakeoverRun(scenario, previous_files)
    outcome = run.run_operations("", OPERATIONS)
    files = run.cluster.read_files(run.cluster.find_coordinator())
    actual = f"{outcome}, {describe_difference(expected_files, files)}"
    expected = "status 0, read read, equal files"
    return actual == expected, expected, actual


run_scenario(check_takeover)
