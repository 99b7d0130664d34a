"""Bug: A repeated task misses a file that only the machine of its first run has, and contradicts the printed line.

Trigger: separate disks, of which one has the file. That machine fails. The control omits the failure.
"""

import os

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    cluster = Cluster(scenario, 3)
    (cluster.get_working_directory(2) / "flag").touch()
    command = [PYTHON, scenario.copy_source("input_uses.py"), "task", "os.path.exists('flag')"]
    cluster.start_nodes(["--placement", "static", "--checkpoint-interval", 0], command)
    cluster.wait_for_line("step 3 1")
    if not scenario.is_control:
        cluster.kill_node(2)
    gate.touch()
    status, last_line = cluster.wait_for_exit(), cluster.read_lines()[-1]
    is_right = (status, last_line) == (0, "values 1 1 1") or (status == 1 and not scenario.is_control)
    return is_right, "values 1 1 1, or a stop", format_outcome(cluster, status, last_line)


run_scenario(check_lines)
