"""Bug: One rolled-back disk hides an acknowledged checkpoint if its machine runs several nodes, without a warning.

The rule for absent nodes asks whether the quorum can do without one or two restarted nodes, but one disk holds the
states of all nodes of its machine.

Trigger: 3 machines with 5 nodes each. Machine 2 fails, and the others acknowledge further checkpoints. After a total
outage, machine 1 has its disk from before that failure. Machines 1 and 2 start with --resume, and machine 0 12 s later.

Control: Each machine runs one node.
"""

import re
import signal

from harness.machines import NetworkMachines, mount_disk
from harness.processes import Process, kill_all, list_process_tree, poll_until, run_checked, send_signal, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

MACHINE_COUNT = 3


def check_resumed_position(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("step_printing_model.cpp"), 5000]
    nodes_per_machine = 1 if scenario.is_control else 5
    machines = NetworkMachines(scenario, MACHINE_COUNT)
    hosts = [host for host in machines.hosts for _ in range(nodes_per_machine)]

    def start_machine(machine: int, log_name: str, *options: str) -> list[Process]:
        prefix: list[object] = [*machines.get_command_prefix(machine)]
        prefix += [*mount_disk(machines.disks[machine], machines.mount_point, machines.mount_point), scenario.reprise]
        suffix = ["--run-directory", "run", "--workers", 1, "--checkpoint-interval", 0.5, *options, "--", *command]
        return [
            scenario.start_process([*prefix, "node", *scenario.get_node_arguments(hosts, node), *suffix], name=log_name)
            for node in range(machine * nodes_per_machine, (machine + 1) * nodes_per_machine)
        ]

    def get_acknowledged_position() -> int:
        return int(read_status(machines.get_node_directory(0))["last_acknowledged_position"])

    agents = [start_machine(machine, "first") for machine in range(MACHINE_COUNT)]
    wait_until(get_acknowledged_position, "a checkpoint")
    pids = [pid for agent in agents[1] for pid in list_process_tree(agent.pid)]
    send_signal(pids, signal.SIGSTOP)
    kill_all(agents[2])
    run_checked("cp", "-a", "--sparse=always", machines.disks[1], "snapshot")
    send_signal(pids, signal.SIGCONT)
    old_position = get_acknowledged_position()
    wait_until(lambda: get_acknowledged_position() > old_position + 150, "checkpoints without machine 2")
    acknowledged_position = get_acknowledged_position()
    kill_all(agents[0] + agents[1])

    machines.disks[1] = scenario.directory / "snapshot"
    agent = [*start_machine(1, "resume", "--resume"), *start_machine(2, "resume", "--resume")][0]

    def find_epoch_start() -> list[tuple[str, str]]:
        return re.findall(r"(epoch \d+ starts .* at task (\d+);.*)", agent.error)

    poll_until(find_epoch_start, 12)
    start_machine(0, "resume", "--resume")
    message, position = wait_until(find_epoch_start, "the resumed epoch")[0]
    return int(position) >= acknowledged_position, f"a resume from task {acknowledged_position} or later", message


run_scenario(check_resumed_position)
