"""Bug: SIGTERM to the last healthy node gives no final checkpoint if an unfit spare exists. After 24 s that spare gets
the rank, and the run fails with the spare's error (S7, M1).

Trigger: The spare's disk lacks seed.txt, which the status reports. Two of three active nodes are drained, and the
third receives SIGTERM. In the control, the spare has the file.
Cause: Coordinator::classify_termination() counts unfit spares as remaining nodes. No handover is possible, so
evacuate_overdue_nodes() ends the epoch, and assign_roles() prefers an unfit node to a leaving one.
"""

import signal

from harness.processes import require, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Outcome, Verdict
from unfit_spare import UnequalCluster


def check_termination(scenario: Scenario) -> Verdict:
    cluster = UnequalCluster(scenario, 4, "--spares", 1)
    run_directory = cluster.get_disk(0) / "run"
    if not scenario.is_control:
        wait_until(lambda: "error" in scenario.query_status(run_directory)["nodes"][3], "the error of the spare")
    drain = scenario.run_reprise("drain", "--run-directory", run_directory, 1, 2)
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    cluster.agents[0].send_signal(signal.SIGTERM)
    cluster.agents[0].poll(45)
    cluster.gate_path.touch()
    statuses = wait_for_all([cluster.agents[0], cluster.agents[3]])
    return (
        statuses in ([143, 0], [143, 143]) or Outcome.STOPS,
        "a drain or a stop with status 143",
        f"the statuses {statuses} of nodes 0 and 3: {cluster.read_error()}",
    )


run_scenario(check_termination)
