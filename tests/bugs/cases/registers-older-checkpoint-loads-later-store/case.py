"""Bug: After a takeover, a resume from an older kept checkpoint loads a later version of a store, with status 0.

Trigger: on separate disks, the program overwrites a store after a checkpoint that --keep-checkpoints keeps. Rank 0's
machine fails, all nodes are killed, and --resume-from returns to that checkpoint on all machines. The control omits the
failure.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Outcome, Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    command = [scenario.build_program("program.cpp"), gate]
    cluster = Cluster(scenario, 3)
    cluster.start_nodes(["--keep-checkpoints", 10], command)
    cluster.wait_for_line("saved")
    if not scenario.is_control:
        cluster.kill_node(0)
        paths = [cluster.get_working_directory(index) / "state.zarr" for index in (1, 2)]
        wait_until(lambda: any(path.exists() for path in paths), "the restoration of state.zarr")
    for index in list(cluster.agents):
        cluster.kill_node(index)
    gate.touch()
    status = cluster.run_to_end(["--resume-from", "task-1"], command, 100)
    lines = cluster.read_lines()
    outcome = Outcome.STOPS if status == 1 else status == 0 and lines[-1] == "loaded 1"
    return outcome, "status 0, loaded 1", format_outcome(cluster, status, lines)


run_scenario(check_scenario)
