"""Bug: After a takeover in an extension, a branch from the first invocation cannot load its version of a store.

Trigger: separate disks. The first invocation succeeds, which releases the copies of the store. Its extension loses
rank 0's machine, and saves the store again. The branch used to load that later version, with status 0.

Control: No machine is lost.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict, select_outcome


def check_loaded_version(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = ["store s.zarr", "checkpoint first", "load-index s.zarr", "step"]
    run.complete_operations("", operations)
    run.complete_operations("--resume", [*operations, "checkpoint second", "barrier", "store s.zarr"])
    expected, actual = "status 0, index 2", run.run_operations("--resume-from first", operations)
    return select_outcome(actual == expected, actual.startswith("status 1")), expected, actual


run_scenario(check_loaded_version)
