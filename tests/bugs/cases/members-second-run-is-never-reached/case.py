"""A second run on empty disks goes on after the cut has healed, if no machine has joined the first one.

Promise: a run that has begun on empty disks ends as soon as the first one reaches it (guarantees.md). Trigger: Three
of five listed machines are drained, and restart with empty disks while they are cut off. The cut then heals. In the
control, they are not cut off.
"""

import time

from growing_cluster import GrowingCluster
from harness.processes import require, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

DRAINED_NODES, FIRST_RUN_NODES = [0, 1, 2], [3, 4]
OPTIONS = ["--startup-timeout", 5]


def check_second_run(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 5, 5)
    cluster.start_machines(range(5), *OPTIONS)
    cluster.wait_for_checkpoints(0)
    drain = cluster.start_client(3, "drain", *DRAINED_NODES).wait_for_exit(90)
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    require(wait_for_all(map(cluster.agents.pop, DRAINED_NODES)) == [143] * 3, "the nodes were not drained")
    for index in DRAINED_NODES:
        cluster.erase_disk(index)
    cluster.network.set_cut(DRAINED_NODES, FIRST_RUN_NODES, not scenario.is_control)
    cluster.start_machines(DRAINED_NODES, *OPTIONS)
    cluster.wait_for_voter(0)
    time.sleep(10)
    cluster.network.set_cut(DRAINED_NODES, FIRST_RUN_NODES, False)
    time.sleep(20)
    cluster.gate_path.touch()
    statuses = dict(zip(cluster.agents, wait_for_all(cluster.agents.values(), 40)))
    count = cluster.read_lines().count(cluster.expected_lines[-1])
    return count == 1, "one run that prints the last line", f"{count} runs, and the statuses {statuses}"


run_scenario(check_second_run)
