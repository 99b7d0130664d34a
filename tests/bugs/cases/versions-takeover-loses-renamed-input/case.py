"""Bug: A takeover stops the run if the program has renamed an existing file and then written an output at its path.

Trigger: On separate disks that all have restart.txt, rank 0's machine is lost after the checkpoint.
The control loses no machine.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

EXPECTED_FILES = {"restart.old": b"old\n", "restart.txt": b"new state\n"}


def check_takeover(scenario: Scenario) -> Verdict:
    barrier = scenario.create_directory("barrier")
    os.environ["REPRISE_DIRECT_PATHS"] = str(barrier)
    cluster = Cluster(scenario, 4, {"restart.txt": "old\n"})
    cluster.start_nodes([], [PYTHON, scenario.copy_source("model.py"), barrier])
    wait_until((barrier / "reached").exists, "the barrier")
    if not scenario.is_control:
        cluster.kill_node(cluster.find_coordinator())
    (barrier / "open").touch()
    status = cluster.wait_for_exit()
    files = cluster.read_files(cluster.find_coordinator())
    outcome = select_outcome((status, files) == (0, EXPECTED_FILES), status == 1)
    return outcome, f"status 0, {EXPECTED_FILES}", f"{format_outcome(cluster, status, '')} {files}"


run_scenario(check_takeover)
