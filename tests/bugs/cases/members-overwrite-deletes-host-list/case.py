"""Bug: A machine that joins with --overwrite deletes its own copy of the host list. After a regular stop, it cannot
take part in --resume, and the other nodes wait for it without limit. All disks are intact.

Promises: P1, S7. docs/cluster.md: to resume the run, repeat each machine's command with --resume.

Trigger: Three listed machines and a joined one start a case for the second time, with --overwrite. The run is stopped
with SIGTERM, and resumed.

Cause: run_node() saves node-N/host-list before discard_earlier_run() empties that directory. Without the file,
join_run() needs a contact in an epoch, and the epoch needs this node.

Control: There is no earlier run.
"""

from growing_cluster import GrowingCluster
from harness.processes import require, stop_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_until_stop(cluster: GrowingCluster) -> None:
    (cluster.directory / "stdout").write_text("")
    cluster.start_machines([0, 1, 2], "--overwrite")
    wait_until(lambda: cluster.query_status(0).get("survivable_losses"), "a checkpoint of the new run")
    cluster.join_machines([3], "--overwrite")
    cluster.wait_for_checkpoints(3, 2)
    require(set(stop_all(list(cluster.agents.values()))) == {143}, "the run did not stop")


def check_resume(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 4)
    for _ in range(1 if scenario.is_control else 2):
        run_until_stop(cluster)
    cluster.start_machines([0, 1, 2, 3], "--resume")
    status = cluster.finish_run(36)
    is_exact = status == 0 and cluster.read_lines() == cluster.expected_lines
    return is_exact, "status 0 and all lines within 36 s", f"status {status}: {cluster.agents[0].error[:200]}"


run_scenario(check_resume)
