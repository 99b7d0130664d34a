"""Bug: After a takeover, the history begins with the records of an earlier, shorter run. The status is 0.

Promises: H1, H3, K2, F10.
Trigger: The machines have separate disks with equal working directories, which hold the history of a short test run.
The program removes it first, and appends its own. Rank 0's machine is lost after a checkpoint. With a longer earlier
history, the run stops instead. The control has no earlier history.
Cause: The new rank 0 still has the earlier store. `verify_stores` skips each record up to that store's last time
without comparing its hash, and appends the others.
"""

import os

from harness.processes import wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome


def check_takeover(scenario: Scenario) -> Verdict:
    gate_path = scenario.create_directory("gate") / "open"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path.parent)
    model = [PYTHON, scenario.copy_source("model.py")]
    command = [*model, 8, 1, gate_path.parent]
    gate_path.touch()
    _, earlier_files = scenario.run_reference([*model, 3, 100, gate_path.parent])
    _, expected_files = scenario.run_reference(command, earlier_files)
    gate_path.unlink()

    cluster = Cluster(scenario, 4, None if scenario.is_control else earlier_files)
    cluster.start_nodes(["--checkpoint-interval", 60], command)
    wait_until(lambda: cluster.get_checkpoint_position() >= 24, "the checkpoint of step 6")
    cluster.kill_node(cluster.find_coordinator())
    gate_path.touch()
    status = cluster.wait_for_exit()
    files = cluster.read_files(cluster.find_coordinator())
    outcome = select_outcome(status == 0 and files == expected_files, status == 1)
    return outcome, "status 0, equal files", format_outcome(cluster, status, describe_difference(expected_files, files))


run_scenario(check_takeover)
