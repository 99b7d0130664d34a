"""Bug: A task's undeclared file stays on its machine, and is lost with that although a checkpoint has followed.

Trigger: separate disks. The machine of the task fails after the checkpoint. The control omits the failure.
"""

import os

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_file(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    scenario.copy_source("small_model.py")
    cluster = Cluster(scenario, 3)
    cluster.start_nodes(["--placement", "static"], [PYTHON, scenario.copy_source("model.py")])
    cluster.wait_for_line("saved")
    if not scenario.is_control:
        cluster.kill_node(2)
    gate.touch()
    status = cluster.wait_for_exit()
    has_file = any("result.txt" in cluster.read_files(index) for index in cluster.agents)
    is_right = (status == 0 and has_file) or (status == 1 and not scenario.is_control)
    return is_right, "result.txt on a surviving machine, or a stop", format_outcome(cluster, status, has_file)


run_scenario(check_file)
