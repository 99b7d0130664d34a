"""Bug: After a takeover in an extension, `shutil.rmtree` of a store of the first invocation stops the run.

Trigger: separate disks. The extension loses rank 0's machine. The control loses no machine.
"""

import os

from harness.processes import require, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_removal(scenario: Scenario) -> Verdict:
    barrier = scenario.create_directory("barrier")
    os.environ["REPRISE_DIRECT_PATHS"] = str(barrier)
    command = [PYTHON, scenario.copy_source("model.py"), barrier]
    cluster = Cluster(scenario, 4)
    require(cluster.run_to_end([], [*command, "first"], 100) == 0, "the first invocation failed")
    cluster.start_nodes(["--resume"], [*command, "extended"])
    wait_until((barrier / "reached").exists, "the barrier", 100)
    if not scenario.is_control:
        cluster.kill_node(cluster.find_coordinator())
    (barrier / "open").touch()
    status = cluster.wait_for_exit(100)
    expected, actual = "status 0, ['restart_2.zarr']", format_outcome(cluster, status, "".join(cluster.read_lines()))
    return select_outcome(actual == expected, status == 1), expected, actual


run_scenario(check_removal)
