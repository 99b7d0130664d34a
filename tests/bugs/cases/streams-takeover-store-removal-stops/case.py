"""Bug: After a takeover in an extension, the removal of a store of the first invocation lists other members.

Trigger: separate disks. The extension loses rank 0's machine, saves a new restart store and removes the previous one.
Nothing tells that listing from one whose result the program uses, so the run must stop.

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
    is_refused = actual.startswith("status 1") and "the files of out/restart_1.zarr, which only the machine" in actual
    return actual == expected if scenario.is_control else is_refused, "a stop that names the store", actual


run_scenario(check_removal)
