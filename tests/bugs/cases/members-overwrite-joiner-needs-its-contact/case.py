"""Bug: A joined machine whose command has --overwrite cannot return once its contact has left the run, although its
disk lists the other nodes. It gives up with status 1.

Promises: M8, M3.

Trigger: Machine 3 has joined through machine 0, which is then drained. Machine 3 reboots and repeats its command.

Cause: join_run() ignores the saved host list under --overwrite, even if the command is a repeat.

Control: The commands have no --overwrite.
"""

from growing_cluster import GrowingCluster
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_return(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 4)
    options = ["--startup-timeout", 10, *([] if scenario.is_control else ["--overwrite"])]
    cluster.start_machines([0, 1, 2], *options)
    cluster.wait_for_checkpoints(0)
    cluster.join_machines([3], *options)
    drain = cluster.start_client(1, "drain", 0).wait_for_exit()
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    require(cluster.agents.pop(0).wait_for_exit().status == 143, "node 0 did not exit with status 143")
    cluster.kill_machines([3])
    cluster.wait_for_checkpoints(1, 3)
    cluster.start_machines([3], *options)
    poll_until(lambda: 3 in cluster.query_status(1)["workers"] or cluster.agents[3].poll() is not None, 25)
    status = cluster.finish_run()
    return select_outcome(status == 0, status), "status 0 on all nodes", cluster.agents[3].describe_result()


run_scenario(check_return)
