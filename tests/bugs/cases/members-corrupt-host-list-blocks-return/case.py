"""Bug: A machine that has joined cannot return if the file host-list on its disk is damaged. It exits with status 1 and
a message that names no file, although its contact answers.

Promises: K5, M8.

Trigger: A joined machine crashes, and returns with a host-list that is filled with zeros.

Cause: find_earlier_join() decodes the file before join_run() asks the contact, and nothing handles the exception.

Control: The file is intact.
"""

from growing_cluster import GrowingCluster
from harness.processes import poll_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_return(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 2, 3)
    cluster.start_machines([0, 1])
    cluster.wait_for_checkpoints(0)
    cluster.join_machines([2])
    cluster.kill_machines([2])
    for path in [] if scenario.is_control else cluster.get_node_directory(2).glob("host-list"):
        path.write_bytes(bytes(path.stat().st_size))
    cluster.wait_for_checkpoints(0, 3)
    cluster.start_machines([2])
    poll_until(lambda: 2 in cluster.query_status(0)["workers"] or cluster.agents[2].poll() is not None, 15)
    status = cluster.finish_run()
    is_exact = status == 0 and cluster.read_lines() == cluster.expected_lines
    return select_outcome(is_exact, status), "status 0 on all nodes", cluster.agents[2].describe_result()


run_scenario(check_return)
