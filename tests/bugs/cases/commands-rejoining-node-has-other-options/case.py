"""Bug: A node that joins a running epoch is admitted with other program arguments, or with another shared option.

Only an election compares the options, and nothing compares the arguments.

Trigger: Node 2 of 3, a spare, is killed. It starts with another argument, then with another --output-location,
and then with the run's command line, but a copy of the program at another path.

Control: Only the last start.
"""

import shutil

from harness.machines import NetworkMachines
from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT = 3, 100000
OPTIONS = ["--workers", 1, "--spares", 1, "--checkpoint-interval", 0.5]


def check_admission(scenario: Scenario) -> Verdict:
    program = scenario.build_program("datum_model.cpp")
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, OPTIONS, [program, STEP_COUNT, 0])
    wait_until(machines.get_acknowledged_position, "a checkpoint")

    def restart_spare(options: list[object], command: list[object]) -> int | None:
        """Returns the exit status, or None once the node is a member."""
        machines.kill_nodes([2])
        (machines.get_node_directory(2) / "status.json").unlink(missing_ok=True)
        machines.start_node(2, [*OPTIONS, *options], command)
        agent = machines.agents[2]
        wait_until(lambda: agent.poll() is not None or machines.read_status(2)["state"] == "running", "an answer")
        return agent.poll()

    statuses = []
    if not scenario.is_control:
        statuses.append(restart_spare([], [program, STEP_COUNT, 100]))
        statuses.append(restart_spare(["--output-location", "local"], [program, STEP_COUNT, 0]))
    statuses.append(restart_spare([], [shutil.copy(program, scenario.create_directory("copy")), STEP_COUNT, 0]))
    expected = [None] if scenario.is_control else [1, 1, None]
    return statuses == expected and machines.agents[0].poll() is None, f"the statuses {expected}", statuses


run_scenario(check_admission)
