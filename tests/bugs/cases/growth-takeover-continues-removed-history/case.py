"""Bug: After a takeover, a history begins with the records of an earlier job that the program had removed. Status 0.

Trigger: On separate disks, every machine has a copy of a history. A hot start appends to it, removes or renames it, and
saves a checkpoint. Rank 0's machine is lost before the next record. The control loses no machine.
"""

import os
import shutil

from harness.network import Network
from harness.processes import require, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

MACHINE_COUNT = 3


def check_takeovers(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    model, network = scenario.build_program("periodic_history_model.cpp"), Network(MACHINE_COUNT)
    for feature in "dr":
        reference, cluster = scenario.create_directory(feature), Cluster(scenario, MACHINE_COUNT, network=network)
        command = [model, 7, 15, 1, feature, faults]  # The store ends at step 9, and a checkpoint follows at step 11.
        require(scenario.start_process([model, 1, 6, 1, feature, faults], reference).wait_for_exit(30).status == 0,
                "the first job has failed")
        for index in range(MACHINE_COUNT):
            shutil.copytree(reference, cluster.get_working_directory(index), dirs_exist_ok=True)
        require(scenario.start_process(command, reference).wait_for_exit(30).status == 0, "the reference has failed")
        (faults / "gate-12").touch()
        cluster.start_nodes(["--checkpoint-interval", "1000"], command)
        wait_until((faults / "reached").exists, "the gate")
        if not scenario.is_control:
            cluster.kill_node(0)
        (faults / "gate-12").unlink()
        status = cluster.wait_for_exit()
        (faults / "reached").unlink()
        expected_files, files = read_tree(reference), cluster.read_files(cluster.find_coordinator())
        if status != 0 or files != expected_files:
            outcome = format_outcome(cluster, status, describe_difference(expected_files, files))
            return False, f"status 0 and the sequential files under '{feature}'", outcome
    return True, "the sequential files", "those"


run_scenario(check_takeovers)
