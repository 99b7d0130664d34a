"""Bug: Crashed nodes that repeat their --resume-from command rewind the live run if its survivor is paused.

The manual says to return failed machines with the same command. With --overwrite, such nodes wait for the absent ones.
With --resume-from they start a new command after one failure timeout, and drop the acknowledged progress.

Trigger: 7 nodes run with `--resume-from spin-up`. Node 6 is paused for 8 s. Meanwhile the others crash, and start
their command again.

Control: Node 6 is not paused.
"""

import re
import signal

from harness.machines import NetworkMachines
from harness.processes import list_process_tree, poll_until, require, send_signal, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT = 7
OPTIONS = ["--workers", 1, "--checkpoint-interval", 0.5]


def check_resumed_position(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")
    machines = NetworkMachines(scenario, NODE_COUNT)
    *crashed_nodes, survivor = range(NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, OPTIONS, [program, 20])
    statuses = wait_for_all(machines.agents.values())
    require(set(statuses) == {0}, f"the first run gave the statuses {statuses}")

    def start_branch(node: int) -> None:
        machines.start_node(node, [*OPTIONS, "--resume-from", "spin-up"], [program, 5000], "branch")

    def list_epoch_starts() -> list[tuple[str, str]]:
        return re.findall(r"(epoch \d+ starts .* at task (\d+);.*)", machines.agents[0].error)

    for node in range(NODE_COUNT):
        start_branch(node)
    wait_until(lambda: machines.get_acknowledged_position() > 150, "checkpoints of the branch")
    acknowledged_position = machines.get_acknowledged_position()
    epoch_count = len(list_epoch_starts())
    paused_pids = [] if scenario.is_control else list_process_tree(machines.agents[survivor].pid)
    send_signal(paused_pids, signal.SIGSTOP)
    machines.kill_nodes(crashed_nodes)
    for node in crashed_nodes:
        start_branch(node)
    poll_until(lambda: list_epoch_starts()[epoch_count:], 8)
    send_signal(paused_pids, signal.SIGCONT)
    message, position = wait_until(lambda: list_epoch_starts()[epoch_count:], "the recovery")[0]
    return int(position) >= acknowledged_position, f"a recovery from task {acknowledged_position} or later", message


run_scenario(check_resumed_position)
