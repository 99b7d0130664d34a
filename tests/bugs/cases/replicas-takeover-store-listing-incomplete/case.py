"""Bug: After a takeover in an extension, a listing of an earlier store has only `.zgroup`, with status 0.

Trigger: separate disks. The extension loses rank 0's machine, lists the store of the first invocation, and removes it.
The control loses no machine. A stop that names the store is allowed.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict


def check_listing(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = ["store out/restart_1.zarr", "step"]
    run.complete_operations("", operations)
    operations += ["checkpoint extended", "barrier", "count out/restart_1.zarr", "rm out/restart_1.zarr"]
    expected, actual = "status 0, count out/restart_1.zarr 4", run.run_operations("--resume", operations)
    return actual == expected or (actual.startswith("status 1") and "restart_1.zarr" in actual), expected, actual


run_scenario(check_listing)
