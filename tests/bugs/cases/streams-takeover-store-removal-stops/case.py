"""Bug: After a takeover in an extension, the removal of a store of the first invocation stops the run.

Trigger: separate disks. The extension loses rank 0's machine, saves a new restart store and removes the previous one.

Control: No machine is lost.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict


def check_removal(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = ["store out/restart_1.zarr", "step"]
    run.complete_operations("", operations)
    operations += ["checkpoint extended", "barrier", "store out/restart_2.zarr", "rm out/restart_1.zarr", "count out"]
    expected, actual = "status 0, count out 1", run.run_operations("--resume", operations)
    return actual == expected, expected, actual


run_scenario(check_removal)
