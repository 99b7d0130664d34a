"""Bug: `reprise drain` of all healthy nodes is neither refused nor carried out if the other node is an unfit spare.

It waits for ever (M2), and the nodes stay in the state `leaving`.
Trigger: The spare's disk lacks seed.txt, which the status reports, and the three active nodes are drained. In the
control, the spare has the file.
Cause: drain_nodes(), Resizer::drain() and MembershipChanger::list_staying_nodes() count an unfit spare as a remaining
node, but Coordinator::find_handover_cause() finds no available spare.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from unfit_spare import UnequalCluster


def check_drain(scenario: Scenario) -> Verdict:
    cluster = UnequalCluster(scenario, 4, "--spares", 1)
    run_directory = cluster.get_disk(0) / "run"
    if not scenario.is_control:
        wait_until(lambda: "error" in scenario.query_status(run_directory)["nodes"][3], "the error of the spare")
    drain = scenario.run_reprise("drain", "--run-directory", cluster.get_disk(3) / "run", 0, 1, 2, timeout_seconds=35)
    return drain.status is not None, "a completed or refused drain", drain.describe_result()


run_scenario(check_drain)
