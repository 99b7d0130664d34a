"""Bug: One rolled-back disk still hides an acknowledged checkpoint once one stale node of the late machine is present.

One node with a state makes its whole machine count as present, although it reports only its own directory.

Trigger: 3 machines with 5 nodes each. Machine 1 and node 10 of machine 2 fail, and the others acknowledge further
checkpoints. After a total outage, machine 0 has its disk from before that failure. Machines 0 and 1 and node 10 start
with --resume, and the nodes 11 to 14 start 12 s later.

Each node has its own --run-directory. With a common one, node 10 would read the states of the nodes 11 to 14.

Control: Node 10 starts together with the nodes 11 to 14.
"""

import re
import signal

from harness.machines import NetworkMachines, mount_disk
from harness.processes import Process, kill_all, list_process_tree, poll_until, run_checked, send_signal, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

MACHINE_COUNT = 3
NODES_PER_MACHINE = 5
STALE_NODE = 10


def check_resumed_position(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("step_printing_model.cpp"), 5000]
    machines = NetworkMachines(scenario, MACHINE_COUNT)
    hosts = [host for host in machines.hosts for _ in range(NODES_PER_MACHINE)]

    def start_node(node: int, log_name: str, *options: str) -> Process:
        machine = node // NODES_PER_MACHINE
        words: list[object] = [*machines.get_command_prefix(machine)]
        words += [*mount_disk(machines.disks[machine], machines.mount_point, machines.mount_point), scenario.reprise]
        words += ["node", *scenario.get_node_arguments(hosts, node), "--run-directory", f"run-{node}", "--workers", 1]
        return scenario.start_process([*words, "--checkpoint-interval", 0.5, *options, "--", *command], name=log_name)

    def get_acknowledged_position() -> int:
        return int(read_status(machines.disks[0] / "run-0/node-0")["last_acknowledged_position"])

    agents = [start_node(node, "first") for node in range(len(hosts))]
    wait_until(get_acknowledged_position, "a checkpoint")
    pids = [pid for agent in agents[:5] for pid in list_process_tree(agent.pid)]
    send_signal(pids, signal.SIGSTOP)
    kill_all([agents[STALE_NODE], *agents[5:10]])
    run_checked("cp", "-a", "--sparse=always", machines.disks[0], "snapshot")
    send_signal(pids, signal.SIGCONT)
    old_position = get_acknowledged_position()
    wait_until(lambda: get_acknowledged_position() > old_position + 150, "checkpoints without machine 1")
    acknowledged_position = get_acknowledged_position()
    kill_all(agents)

    machines.disks[0] = scenario.directory / "snapshot"
    early_node_count = STALE_NODE if scenario.is_control else STALE_NODE + 1
    agent = [start_node(node, "resume", "--resume") for node in range(early_node_count)][0]

    def find_epoch_start() -> list[tuple[str, str]]:
        return re.findall(r"(epoch \d+ starts .* at task (\d+);.*)", agent.error)

    poll_until(find_epoch_start, 12)
    for node in range(early_node_count, len(hosts)):
        start_node(node, "resume", "--resume")
    message, position = wait_until(find_epoch_start, "the resumed epoch")[0]
    return int(position) >= acknowledged_position, f"a resume from task {acknowledged_position} or later", message


run_scenario(check_resumed_position)
