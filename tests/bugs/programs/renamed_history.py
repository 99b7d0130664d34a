"""The loss of rank 0's machine after the program has renamed a history that an earlier invocation has begun."""

import os
import shutil

from harness.processes import require, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict, select_outcome

MACHINE_COUNT = 4
GATE_STEP = 23
LAST_STEP = 30


def check_takeover(scenario: Scenario, first_step_count: int, is_hot_start: bool) -> Verdict:
    """The model renames its history after every ninth step. The control has no takeover."""
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    model = scenario.build_program("periodic_history_model.cpp")
    first_command = [model, 1, first_step_count, 1, "r", faults]
    second_command = [model, first_step_count + 1 if is_hot_start else 1, LAST_STEP, 1, "r", faults]
    reference = scenario.create_directory("reference")
    for command in [first_command, second_command] if is_hot_start else [second_command]:
        require(scenario.start_process(command, reference).wait_for_exit(30).status == 0, "the reference has failed")

    cluster = Cluster(scenario, MACHINE_COUNT)
    options = ["--checkpoint-interval", "1000"]
    require(cluster.run_to_end(options, first_command) == 0, cluster.read_error())
    for index in range(1, MACHINE_COUNT) if is_hot_start else []:
        shutil.copytree(cluster.get_working_directory(0), cluster.get_working_directory(index), dirs_exist_ok=True)
    (faults / f"gate-{GATE_STEP}").touch()
    cluster.start_nodes([*options, "--overwrite" if is_hot_start else "--resume"], second_command)
    wait_until((faults / "reached").exists, "the gate")
    if not scenario.is_control:
        cluster.kill_node(0)
    (faults / f"gate-{GATE_STEP}").unlink()
    status = cluster.wait_for_exit()
    expected_files, files = read_tree(reference), cluster.read_files(cluster.find_coordinator())
    return (
        select_outcome(status == 0 and files == expected_files, status == 1),
        "status 0 and the sequential files",
        format_outcome(cluster, status, describe_difference(expected_files, files)),
    )
