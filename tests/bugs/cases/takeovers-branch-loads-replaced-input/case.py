"""Bug: After a takeover, a branch loads the run's own store instead of the previous job's. The status is 0.

Trigger: separate disks, each with the previous job's store. The program loads it after a named checkpoint, and replaces
it once rank 0's machine is lost. The run succeeds, and is resumed from that checkpoint.

Control: No machine is lost.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict


def check_loaded_version(scenario: Scenario) -> Verdict:
    _, files = scenario.run_reference([scenario.build_program("file_operations.cpp"), 0, "store s.zarr"])
    run = TakeoverRun(scenario, files)
    operations = ["checkpoint first", "load-index s.zarr", "checkpoint second", "barrier", "store s.zarr"]
    run.complete_operations("", operations)
    expected, actual = "status 0, index 2", run.run_operations("--resume-from first", operations)
    return actual == expected, expected, actual


run_scenario(check_loaded_version)
