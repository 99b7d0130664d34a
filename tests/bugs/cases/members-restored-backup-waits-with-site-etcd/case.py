"""Bug: With a site's etcd, the backup of a stopped run does not resume if a machine has joined since the backup. The
nodes take the later record from etcd, and wait without limit for files that no disk has.

Promises: P14, P1.

Trigger: Three machines are backed up after a stop. The run is resumed, a fourth joins, and it is stopped again. The
three disks are then restored and resumed.

Cause: Election::adopt_stored_membership() adds the fourth node from etcd, and is_stored_checkpoint_lost() requires all
nodes of that membership.

Control: No machine joins.
"""

import shutil

from growing_cluster import GrowingCluster
from harness.processes import require, run_checked, stop_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ETCD_ADDRESS = "198.51.100.250"


def stop_run(cluster: GrowingCluster) -> None:
    require(
        set(stop_all([cluster.agents.pop(index) for index in list(cluster.agents)])) == {143}, "the run did not stop"
    )


def check_resume(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 4)
    run_checked("ip", "address", "add", f"{ETCD_ADDRESS}/24", "dev", "bridge0")
    url = f"http://{ETCD_ADDRESS}:2379"
    scenario.start_process(["etcd", "--data-dir", "etcd", "--listen-client-urls", url, "--advertise-client-urls", url])
    options = ["--etcd-endpoints", url, "--startup-timeout", 5]
    cluster.start_machines([0, 1, 2], *options)
    cluster.wait_for_checkpoints(0)
    stop_run(cluster)
    for index in range(3):
        run_checked("cp", "--archive", cluster.get_disk(index), f"backup-{index}")
    cluster.start_machines([0, 1, 2], *options, "--resume")
    cluster.wait_for_checkpoints(0, 2)
    cluster.join_machines([] if scenario.is_control else [3], *options)
    cluster.wait_for_checkpoints(0, 3)
    stop_run(cluster)
    for index in range(3):
        shutil.rmtree(cluster.get_disk(index))
        shutil.move(f"backup-{index}", cluster.get_disk(index))
    cluster.start_machines([0, 1, 2], *options, "--resume")
    status = cluster.finish_run(35)
    is_exact = status == 0 and cluster.list_distinct_lines() == cluster.expected_lines
    return is_exact, "status 0 and all lines within 35 s", f"status {status}: {cluster.agents[0].error[:350]}"


run_scenario(check_resume)
