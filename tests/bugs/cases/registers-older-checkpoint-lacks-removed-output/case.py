"""Bug: After the loss of rank 0's disk, a resume from an older kept checkpoint does not find an output of that
checkpoint.

Trigger: on separate disks, `main` removes an output after a checkpoint that --keep-checkpoints keeps. All nodes are
killed, rank 0's disk is replaced, and --resume-from returns to that checkpoint. The control keeps the disk.
"""

import os
import shutil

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
    for index in range(3):
        cluster.kill_node(index)
    if not scenario.is_control:
        shutil.rmtree(cluster.get_disk(0))
        cluster.get_working_directory(0).mkdir(parents=True)
    gate.touch()
    status = cluster.run_to_end(["--resume-from", "task-1"], command, 100)
    lines = cluster.read_lines()
    outcome = Outcome.STOPS if status == 1 else status == 0 and lines[-1] == "restart.txt existed"
    return outcome, "status 0, restart.txt existed", format_outcome(cluster, status, lines)


run_scenario(check_scenario)
