"""Bug: After a takeover, the previous job's file returns at a path that the program has removed.

Trigger: On separate disks that all have restart.txt, an output replaces it, the program removes that, and a further
launch with that path is skipped. Rank 0's machine is lost after a checkpoint. The control loses no machine.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTCOME = "status 0, ['exists False'] {}"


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
    actual = format_outcome(cluster, status, f"{cluster.read_lines()} {files}")
    return actual == EXPECTED_OUTCOME, EXPECTED_OUTCOME, actual


run_scenario(check_takeover)
