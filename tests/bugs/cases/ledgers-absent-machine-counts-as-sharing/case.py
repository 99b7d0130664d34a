"""Bug: A machine that is lost before the first output counts as sharing its directory, so outputs get no copies.

When it returns and takes rank 0, it cannot restore them. The run ends with status 0, and no directory has all files.

Trigger: `reprise node` on 5 machines. The active ones share a working directory, and the spare has its own. The spare
is killed before the first output, and returns after the first checkpoint. Then node 0 is killed.

Control: The spare keeps running.
"""

import os

from harness.machines import NetworkMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

SPARE, STEP_COUNT = 4, 20
OPTIONS = ["--workers", 1, "--spares", 1, "--checkpoint-interval", 600]


def check_files(scenario: Scenario) -> Verdict:
    program = scenario.build_program("gated_output_model.cpp")
    start_path, gate_path = scenario.directory / "start", scenario.directory / "gate"
    command: list[object] = ["sh", "-c", 'until [ -e "$0" ]; do sleep 0.05; done; exec "$@"', start_path]
    command += ["env", f"REPRISE_DIRECT_PATHS={gate_path}", program]
    os.environ["REPRISE_DIRECT_PATHS"] = f"{gate_path}:{start_path}"
    machines = NetworkMachines(scenario, SPARE + 1)
    machines.disks[:SPARE] = [machines.disks[0]] * SPARE
    for node in range(SPARE + 1):
        machines.start_node(node, OPTIONS, command)
    wait_until(lambda: machines.read_status(0)["state"] == "running", "the first epoch")
    if not scenario.is_control:
        machines.kill_nodes([SPARE])
        wait_until(lambda: not machines.read_status(0)["spares"], "the loss of the spare")
    start_path.touch()
    wait_until(machines.get_acknowledged_position, "a checkpoint")
    if not scenario.is_control:
        machines.start_node(SPARE, OPTIONS, command)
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
