"""Bug: After a takeover, the renamed summary of the previous job has the content of the new one. The status is 0.

Trigger: separate disks and `--output-location local`. A task of the machine that gets rank 0 has written the new
summary over that machine's copy of the previous one. The control loses no machine.
"""

from harness.scenario import Scenario, run_scenario
from harness.takeover import TakeoverRun
from harness.verdict import Verdict

TILES = range(4)


def check_takeover(scenario: Scenario) -> Verdict:
    run = TakeoverRun(scenario, {f"summary-{tile}": "previous job\n" for tile in TILES})
    operations = [f"mv summary-{tile} old-{tile}" for tile in TILES]
    operations += [f"tile-out summary-{tile} {tile}" for tile in TILES]
    outcome = run.run_operations("--output-location local", [*operations, "checkpoint first", "barrier"])
    coordinator = run.cluster.find_coordinator()
    files = run.cluster.read_files(coordinator)
    index = 2 + len(TILES) + coordinator  # Of the operation that has written the coordinator's output.
    expected_files = {f"old-{tile}": b"previous job\n" for tile in TILES}
    expected_files[f"summary-{coordinator}"] = f"task {index}{'.' * index}\n".encode()
    return outcome.startswith("status 0") and files == expected_files, expected_files, f"{outcome} {files}"


run_scenario(check_takeover)
