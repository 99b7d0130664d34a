"""Bug: A node that SIGTERM has drained from a run of three keeps its vote. After a regular stop, --resume on the other
two waits for it without limit, although the status shows it as drained and its disk is said to be no longer needed.

Promises: M3, M4, S7.

Trigger: SIGTERM to one of three machines, which does not return. Later the run is stopped with SIGTERM, and resumed.

Cause: MembershipChanger::choose_non_voters() goes below three voters only for a departure with `is_drain`, but
release_leaving_nodes() also releases and reports the others.

Control: `reprise drain` removes the node.
"""

from growing_cluster import GrowingCluster
from harness.processes import require, stop_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 3)
    cluster.start_machines([0, 1, 2])
    cluster.wait_for_checkpoints(0)
    leaving_agent = cluster.agents.pop(2)
    if scenario.is_control:
        cluster.start_client(0, "drain", 2).wait_for_exit()
        leaving_agent.wait_for_exit()
    else:
        stop_all([leaving_agent])
    require(leaving_agent.status == 143, f"node 2 was not drained: {leaving_agent.describe_result()}")
    cluster.wait_for_checkpoints(0, 3)
    require(stop_all([cluster.agents.pop(0), cluster.agents.pop(1)]) == [143, 143], "the run did not stop")
    cluster.start_machines([0, 1], "--resume")
    status = cluster.finish_run(42)
    is_exact = status == 0 and cluster.read_lines() == cluster.expected_lines
    return is_exact, "status 0 and all lines within 42 s", f"status {status}: {cluster.agents[0].error[:200]}"


run_scenario(check_resume)
