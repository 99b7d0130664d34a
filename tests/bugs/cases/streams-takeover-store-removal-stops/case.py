"""Bug: After a takeover in an extension, the removal of a store of the first invocation lists other members.

Trigger: separate disks. The extension loses rank 0's machine before its first checkpoint, saves a new restart store and
removes the previous one. Nothing tells that listing from one whose result the program uses, so the run must stop.

Control: No machine is lost.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict


def read_store_files(run: TakeoverRun) -> dict[str, bytes]:
    return {name: content for index in range(4) for name, content in run.cluster.read_files(index).items()
            if name.startswith("out/restart_1.zarr/")}


def check_removal(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = ["store out/restart_1.zarr", "step"]
    run.complete_operations("", operations)
    old_files = read_store_files(run)
    require(bool(old_files), "the first invocation has saved no store")
    operations += ["barrier", "store out/restart_2.zarr", "rm out/restart_1.zarr", "count out"]
    expected, actual = "status 0, count out 1", run.run_operations("--resume", operations)
    is_refused = actual.startswith("status 1") and "the files of out/restart_1.zarr, which only the machine" in actual
    is_right = actual == expected if scenario.is_control else is_refused and read_store_files(run) == old_files
    return is_right, "a stop that names the store and leaves it", actual


run_scenario(check_removal)
