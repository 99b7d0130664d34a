"""Bug: After a takeover, a branch loads a later version of a store. The status is 0.

Trigger: separate disks. The program saves the store before and after a named checkpoint, and then rank 0's machine is
lost. The run succeeds, and is resumed from that checkpoint.

Control: No machine is lost.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict


def check_loaded_version(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = ["store s.zarr", "checkpoint first", "load-index s.zarr", "store s.zarr", "checkpoint second"]
    operations += ["barrier"]
    run.complete_operations("", operations)
    expected, actual = "status 0, index 2", run.run_operations("--resume-from first", operations)
    return actual == expected, expected, actual


run_scenario(check_loaded_version)
