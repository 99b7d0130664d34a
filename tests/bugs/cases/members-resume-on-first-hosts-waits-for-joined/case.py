"""Bug: A stopped run does not resume on its original host list once the machines that had joined are gone. It waits
without limit, even with --startup-timeout and a --checkpoint-directory that has everything. The same hosts in another
order resume at once.

Promises: K20, P1. docs/cluster.md: to resume, list the present machines in --hosts.

Trigger: Three machines join two listed ones. SIGTERM stops the run on all five, and the two are started with --resume.

Cause: choose_membership() sets the saved voters aside only if the hash of the host list differs, also after a stop that
all voters have recorded.

Control: The resume lists the two machines in the other order.
"""

from growing_cluster import GrowingCluster
from harness.processes import require, stop_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 2, 5, is_working_directory_shared=True)
    options = ["--checkpoint-directory", scenario.create_directory("checkpoints")]
    cluster.start_machines([0, 1], *options)
    cluster.wait_for_checkpoints(0)
    cluster.join_machines([2, 3, 4], *options)
    cluster.wait_for_checkpoints(0, 2)
    require(set(stop_all([cluster.agents.pop(index) for index in range(5)])) == {143}, "the run did not stop")
    machine_indices = [1, 0] if scenario.is_control else [0, 1]
    hosts = [cluster.network.hosts[machine] for machine in machine_indices]
    for index, machine in enumerate(machine_indices):
        words = [*cluster.format_prefix(machine), "node", *scenario.get_node_arguments(hosts, index), *options]
        words += ["--run-directory", cluster.mount_point / "run", "--workers", 1, "--resume", "--startup-timeout", 5]
        cluster.agents[machine] = cluster.start_process([*words, "--", *cluster.command])
    status = cluster.finish_run(38)
    is_exact = status == 0 and cluster.read_lines() == cluster.expected_lines
    return is_exact, "status 0 and all lines within 38 s", f"status {status}: {cluster.agents[0].error[:200]}"


run_scenario(check_resume)
