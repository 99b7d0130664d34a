"""Bug: A spare that joins after the first output counts as sharing the output directory, so outputs get no copies.

When it takes rank 0, it cannot restore them. The run ends with status 0, and no directory has all files.

Trigger: `reprise node` on 5 machines. The active ones share a working directory, and the spare has its own. The spare
starts after the first checkpoint. Then node 0 is killed.

Control: The spare starts with the others.
"""

import os

from harness.machines import NetworkMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

SPARE, STEP_COUNT = 4, 20


def check_files(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("gated_output_model.cpp")]
    gate_path = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path)
    machines = NetworkMachines(scenario, SPARE + 1)
    machines.disks[:SPARE] = [machines.disks[0]] * SPARE
    options = ["--workers", 1, "--spares", 1, "--startup-timeout", 5, "--checkpoint-interval", 600]
    for node in range(SPARE + 1 if scenario.is_control else SPARE):
        machines.start_node(node, options, command)
    wait_until(lambda: machines.get_acknowledged_position() > 0, "a checkpoint")
    if not scenario.is_control:
        machines.start_node(SPARE, options, command)
    wait_until(lambda: SPARE in machines.read_status(0)["spares"], "the admission of the spare")
    machines.kill_nodes([0])
    gate_path.touch()
    statuses = wait_for_all([machines.agents[node] for node in range(1, SPARE + 1)], 90)
    file_counts = [len(list(machines.disks[node].glob("step-*.txt"))) for node in (0, SPARE)]
    return (
        set(statuses) == {0} and STEP_COUNT in file_counts,
        f"status 0, and {STEP_COUNT} files in one directory",
        f"{statuses}, and {file_counts} files in the shared directory and that of the spare",
    )


run_scenario(check_files)
