"""Bug: A change of the files, long before a failure, makes its recovery refuse to continue.

Trigger: A table that the program has read grows, and files that a task tests for or lists appear and go. Several
checkpoints later, the machine of that task fails. The control changes nothing.
"""

import os
import time

from harness.processes import run_checked, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

FILES = {"table.txt": "1\n", "removed": "", "case/a": "", "case/b": ""}
CHANGE = "echo 2 >> table.txt; touch added case/c case/d; rm removed case/b"
# An agent notes a closed input within 3 s, and a checkpoint covers the changes up to 2 s before the previous one.
SETTLING_SECONDS = 4


def check_recovery(scenario: Scenario) -> Verdict:
    gate = scenario.create_directory("gates") / "finish"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    expected = f"state {12 if scenario.is_control else 103} 2 ['1']"
    network, failures = None, []
    for is_shared in (True, False):
        gate.unlink(missing_ok=True)
        cluster = Cluster(scenario, 3, FILES, is_working_directory_shared=is_shared, network=network)
        network = cluster.network

        def wait_for_steps(count: int, cluster: Cluster = cluster) -> None:
            end = len(cluster.read_lines()) + count
            wait_until(lambda: len(cluster.read_lines()) >= end or cluster.agents[0].poll() is not None, "a step", 60)

        cluster.start_nodes(["--placement", "static"], [PYTHON, scenario.copy_source("model.py")])
        wait_for_steps(1)
        time.sleep(SETTLING_SECONDS)
        wait_for_steps(2)
        for directory in {cluster.get_working_directory(index) for index in range(3)}:
            run_checked("sh", "-ec", f"cd {directory}; {'true' if scenario.is_control else CHANGE}")
        time.sleep(SETTLING_SECONDS)
        wait_for_steps(4)
        cluster.kill_node(2)
        wait_for_steps(4)
        gate.touch()
        status, last_line = cluster.wait_for_exit(), cluster.read_lines()[-1]
        if status != 0 or not last_line.endswith(expected):
            failures.append(format_outcome(cluster, status, last_line))
    return not failures, f"status 0 and {expected}", failures


run_scenario(check_recovery)
