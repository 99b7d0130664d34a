"""Bug (K51): A node that restarts just after a wrong agent with its index gets that agent's refusal, and exits with
status 1.

Promise: M8.

Trigger: Machine 3 was node 2 of an earlier run, and machine 2 is node 2 of the present one. While node 2 is down and
node 1 is paused for less than the failure timeout, machine 3 starts with a contact that is gone, and is killed. Then
node 2 starts again.

Cause: SpareAdmission::refuse_unknown_nodes() sends the refusal after a quorum's confirmation, to whichever agent then
has the connection of that index.

Control: Machine 3 does not start again.
"""

import signal
import time

from growing_cluster import GrowingCluster
from harness.processes import poll_until, require, stop_all, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict, select_outcome

OPTIONS = ["--failure-timeout", 16]


def check_return(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 2, 5)
    cluster.start_machines([0, 1], *OPTIONS)
    cluster.wait_for_checkpoints(0)
    cluster.start_machines([3], *OPTIONS)
    wait_until(lambda: read_status(cluster.get_disk(3) / "run/node-2")["state"] == "running", "the join of machine 3")
    require(set(stop_all([cluster.agents.pop(index) for index in (0, 1, 3)])) == {143}, "the first run did not stop")
    cluster.erase_disk(0)
    cluster.erase_disk(1)

    cluster.start_machines([0, 1], *OPTIONS)
    cluster.wait_for_checkpoints(0)
    cluster.join_machines([2], *OPTIONS)
    cluster.kill_machines([2])
    cluster.wait_for_checkpoints(0, 2)
    cluster.agents[1].send_signal(signal.SIGSTOP)
    if not scenario.is_control:
        cluster.contact_index = 4
        cluster.start_machines([3], *OPTIONS)
        time.sleep(3.5)
        cluster.kill_machines([3])
        cluster.contact_index = 0
    cluster.start_machines([2], *OPTIONS)
    time.sleep(1.5)
    cluster.agents[1].send_signal(signal.SIGCONT)
    poll_until(lambda: 2 in cluster.query_status(0)["workers"] or cluster.agents[2].poll() is not None, 15)
    status = cluster.finish_run()
    return select_outcome(status == 0, status), "status 0 on all nodes", cluster.agents[2].describe_result()


run_scenario(check_return)
