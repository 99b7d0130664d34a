"""Bug: A machine that joins with the directory of an earlier, unrelated run ends the epoch. The run repeats the work
since its last checkpoint, and lists a recovery.

Promises: M1, M8.

Trigger: Machine 2 has taken part in a run that reached a higher epoch than the present one. It joins with --overwrite.

Cause: SpareAdmission::handle_join() compares Join::promised_epoch with its own epoch without regard to the run.

Control: The disk of machine 2 is empty.
"""

import json

from growing_cluster import GrowingCluster
from harness.processes import require, stop_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_until_join(cluster: GrowingCluster, *options: object) -> None:
    cluster.start_machines([0, 1], *options)
    cluster.wait_for_checkpoints(0, 2)
    cluster.start_machines([2], *options)
    wait_until(lambda: 2 in cluster.query_status(0)["workers"], "a rank for node 2")
    cluster.wait_for_checkpoints(0, 2)


def check_join(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 2, 3)
    run_until_join(cluster, "--overwrite")
    require(set(stop_all(list(cluster.agents.values()))) == {143}, "the first run did not stop")
    for index in [0, 1, 2] if scenario.is_control else [0, 1]:
        cluster.erase_disk(index)
    run_until_join(cluster, "--overwrite", "--report", cluster.mount_point / "report.json")
    require(cluster.finish_run() == 0, "the second run did not finish")
    report = json.loads((cluster.get_disk(0) / "report.json").read_text())
    causes = [recovery["cause"] for recovery in report["recoveries"]]
    return not causes, "no recovery", causes


run_scenario(check_join)
