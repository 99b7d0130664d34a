"""Bug: Nodes that a smaller command has left out count as a quorum later, and hide that command's last checkpoint.

The quorum of a resume is that of its own node count, although the newest state says that the last command had 3 nodes,
of which two are absent. The run starts from an older checkpoint without a warning, and reuses an epoch number.

Trigger: A shared run directory. A run of 20 nodes is resumed on 3, and continues after node 0 has failed. It is then
resumed on 20 nodes, of which the nodes 1 and 2 start 10 s late.

Control: No node starts late.
"""

import re

from harness.processes import Process, kill_all, poll_until, stop_all, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

NODE_COUNT, SMALL_NODE_COUNT = 20, 3


def check_resumed_position(scenario: Scenario) -> Verdict:
    arguments: list[object] = ["--run-directory", "run", "--workers", 1, "--checkpoint-interval", 0.5]
    arguments += ["--", scenario.build_program("step_printing_model.cpp"), 5000]

    def get_position() -> int:
        return int(max(read_status(f"run/node-{node}")["last_acknowledged_position"] for node in range(NODE_COUNT)))

    def wait_for_progress() -> None:
        position = get_position()
        wait_until(lambda: get_position() > position + 70, "further checkpoints")

    def list_epoch_starts(agent: Process) -> list[tuple[str, str]]:
        return re.findall(r"(epoch \d+ starts .* at task (\d+);.*)", agent.error)

    agents = scenario.start_nodes(NODE_COUNT, *arguments)
    wait_until(get_position, "a checkpoint")
    stop_all(agents)
    agents = scenario.start_nodes(SMALL_NODE_COUNT, "--resume", *arguments)
    wait_for_progress()
    kill_all(agents[:1])
    wait_for_progress()
    stop_all(agents[1:])
    acknowledged_position = get_position()

    late_nodes = [] if scenario.is_control else [1, 2]
    first_nodes = [node for node in range(NODE_COUNT) if node not in late_nodes]
    agents = scenario.start_nodes(NODE_COUNT, "--resume", *arguments, indices=first_nodes)
    poll_until(lambda: any(map(list_epoch_starts, agents)), 10)
    agents += scenario.start_nodes(NODE_COUNT, "--resume", *arguments, indices=late_nodes)
    message, position = wait_until(lambda: max(map(list_epoch_starts, agents)), "the resumed epoch")[0]
    return int(position) >= acknowledged_position, f"a resume from task {acknowledged_position}", message


run_scenario(check_resumed_position)
