"""Bug: An output that a purge removes from rank 0's disk during the run is lost, although other machines had copies.

Trigger: separate disks. The file is removed after a checkpoint. The control leaves it.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    barrier = scenario.create_directory("barrier")
    os.environ["REPRISE_DIRECT_PATHS"] = str(barrier)
    cluster = Cluster(scenario, 3)
    operations = ["out result.txt", "checkpoint first", "barrier", "checkpoint second"]
    cluster.start_nodes([], [scenario.build_program("file_operations.cpp"), 0, *operations])
    wait_until((barrier / "reached").exists, "the barrier")
    path = cluster.get_working_directory(cluster.find_coordinator()) / "result.txt"
    wait_until(path.exists, "the output")
    if not scenario.is_control:
        path.unlink()
    (barrier / "open").touch()
    status = cluster.wait_for_exit()
    return status == 0 and path.exists(), "status 0 and result.txt", format_outcome(cluster, status, path.exists())


run_scenario(check_output)
