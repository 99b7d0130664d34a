"""Bug: With one of three voters lost, a restart of a second agent stops the run for good. The quorum has returned, its
disks are intact and the coordinator has never stopped, but it waits for the lost machine without limit.

Promises: K7, M14. K8 and "Absent nodes" in docs/recovery.md apply only to an outage in which all agents restart.

Trigger: Machine 2 is lost. After further checkpoints, machine 1 reboots and repeats its command.

Cause: can_form_epoch() demands a quorum without one restarted disk, even if the running coordinator has seen that disk
save its last record.

Control: Machine 2 is not lost.
"""

from growing_cluster import GrowingCluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_return(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 3)
    cluster.start_machines([0, 1, 2])
    cluster.wait_for_checkpoints(0)
    cluster.kill_machines([] if scenario.is_control else [2])
    cluster.wait_for_checkpoints(0, 3)
    cluster.kill_machines([1])
    cluster.start_machines([1])
    cluster.has_new_checkpoint(1, 2)
    status = cluster.finish_run(42)
    is_exact = status == 0 and cluster.read_lines() == cluster.expected_lines
    return is_exact, "status 0 and all lines within 44 s", f"status {status}: {cluster.agents[1].error[:200]}"


run_scenario(check_return)
