"""Bug: After a takeover in an extension, the removal of a store of the first invocation lists other members.

Trigger: separate disks. The extension loses rank 0's machine, saves a new restart store and removes the previous one.
The extension's checkpoint has copies of that store, so the new rank 0 must restore it, and then remove it.

Control: No machine is lost.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict


def list_stores(run: TakeoverRun) -> list[str]:
    names = run.cluster.read_files(run.cluster.find_coordinator())
    return sorted({name.split("/")[1] for name in names if name.startswith("out/")})


def check_removal(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario)
    operations = ["store out/restart_1.zarr", "step"]
    run.complete_operations("", operations)
    require(list_stores(run) == ["restart_1.zarr"], "the first invocation has saved no store")
    operations += ["checkpoint extended", "barrier", "store out/restart_2.zarr", "rm out/restart_1.zarr", "count out"]
    expected = "status 0, count out 1", ["restart_2.zarr"]
    actual = run.run_operations("--resume", operations), list_stores(run)
    return actual == expected, expected, actual


run_scenario(check_removal)
