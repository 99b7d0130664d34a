"""Bug: An extension that begins without the machine of the earlier outputs ends with its outputs on two machines.

Trigger: The first machine starts after the others have saved checkpoints. Control: It starts with them.
"""

from growing_cluster import GrowingCluster
from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_outputs(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 3)
    program = cluster.command[0]
    cluster.command = [program, 100]
    cluster.start_machines([0, 1, 2])
    require(cluster.wait_for_exit() == 0, "the first invocation failed")
    cluster.command = [program]
    cluster.start_machines([0, 1, 2] if scenario.is_control else [1, 2], "--resume", "--startup-timeout", 1)
    cluster.wait_for_checkpoints(1, 4)
    cluster.start_machines([] if scenario.is_control else [0], "--resume")
    wait_until(lambda: 0 in cluster.query_status(1)["workers"], "a rank for node 0")
    cluster.wait_for_checkpoints(1, 2)
    status = cluster.finish_run()
    missing_files = cluster.list_missing_files(cluster.find_coordinator())
    return status == 0 and not missing_files, "all files on one machine", f"status {status}, missing {missing_files}"


run_scenario(check_outputs)
