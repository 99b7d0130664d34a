"""Bug: After a takeover, a history lacks the records that `main` had copied into it from a spin-up. The status is 0.

Promises: F10, H1, H6.
Trigger: On separate disks with equal directories, `main` copies `spin-up.zarr` to `history.zarr`, and appends to the
copy. Rank 0's machine is lost after a checkpoint. In the control, every machine has the copy from the start.
Cause: The file layer takes an append for a launch that replaces the whole store, so the new rank 0 does not install the
program's files at that path. The restored records then begin a new history.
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
    command = [*model, 4, 8, gate_path.parent]
    gate_path.touch()
    _, history_files = scenario.run_reference([*model, 1, 3, gate_path.parent])
    initial_files = {name.replace("history", "spin-up"): content for name, content in history_files.items()}
    if scenario.is_control:
        initial_files |= history_files
    _, expected_files = scenario.run_reference(command, initial_files)
    gate_path.unlink()

    cluster = Cluster(scenario, 4, initial_files)
    cluster.start_nodes(["--checkpoint-interval", 60], command)
    wait_until(lambda: cluster.get_checkpoint_position() >= 12, "the checkpoint of step 6")
    cluster.kill_node(cluster.find_coordinator())
    gate_path.touch()
    status = cluster.wait_for_exit()
    files = cluster.read_files(cluster.find_coordinator())
    outcome = select_outcome(status == 0 and files == expected_files, status == 1)
    return outcome, "status 0, equal files", format_outcome(cluster, status, describe_difference(expected_files, files))


run_scenario(check_takeover)
