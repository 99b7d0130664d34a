"""Bug (K21): A separate run on drained machines is drawn into the old run. Its commands exit with status 0 without
having printed a line or written a file.

Promises: N13, S1, O2.

Trigger: Two listed machines are drained after two others have joined. They then start the same program with the same
secret and port, but with another run directory and working directory. The second one starts 3 s after the first.

Cause: The coordinator keeps inviting removed nodes, and is_node_of_run() accepts that on a node without a state if the
program and its arguments are equal.

Control: The separate run has another secret.
"""

import os
import time

from growing_cluster import GrowingCluster
from harness.machines import mount_disk
from harness.processes import require, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict


def check_separate_run(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 2, 4)
    cluster.start_machines([0, 1])
    cluster.wait_for_checkpoints(0)
    cluster.join_machines([2, 3])
    drain = cluster.start_client(2, "drain", 0, 1).wait_for_exit()
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    require(wait_for_all([cluster.agents.pop(0), cluster.agents.pop(1)]) == [143, 143], "the nodes were not drained")
    if scenario.is_control:
        scenario.secret_path.write_text(os.urandom(24).hex())
    agents = []
    for index in (0, 1):
        scenario.create_directory(cluster.get_disk(index) / "second-work")
        words: list[object] = [*cluster.network.get_command_prefix(index)]
        words += mount_disk(cluster.get_disk(index), cluster.mount_point, cluster.mount_point / "second-work")
        words += [scenario.reprise, "node", *scenario.get_node_arguments(cluster.network.hosts[:2], index)]
        words += ["--run-directory", cluster.mount_point / "second-run", "--workers", 1, "--", *cluster.command]
        agents.append(scenario.start_process(words))
        time.sleep(3)
    require(cluster.finish_run() == 0, "the first run did not finish")
    statuses = wait_for_all(agents)
    lines = [line for agent in agents for line in agent.output.splitlines()]
    files = read_tree(cluster.get_disk(0) / "second-work")
    is_exact = statuses == [0, 0] and (lines, files) == (cluster.expected_lines, cluster.expected_files)
    return (
        is_exact or statuses == [1, 1],
        f"a refusal, or {len(cluster.expected_lines)} lines and {len(cluster.expected_files)} files of the second run",
        f"statuses {statuses}, {len(lines)} lines and {len(files)} files",
    )


run_scenario(check_separate_run)
