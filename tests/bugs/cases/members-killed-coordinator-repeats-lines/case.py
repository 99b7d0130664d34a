"""Bug (K55): If the coordinator of `reprise node` dies while it prints a batch of lines, its successor prints them
again.

Promise: S1.

Trigger: The reader of the coordinator's standard output is behind, so that the pipe holds the beginning of a batch. The
coordinator's machine is then lost.

Cause: OutputForwarder::announce_line_count() tells the other nodes the count only after a whole batch has been written.

Control: Another machine is lost.
"""

import array
import fcntl
import os
import termios
import time

from harness.machines import NetworkMachines, mount_disk
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def count_unread_bytes(descriptor: int) -> int:
    byte_count = array.array("i", [0])
    fcntl.ioctl(descriptor, termios.FIONREAD, byte_count)
    return byte_count[0]


def check_lines(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp"), 200, 400]
    expected_lines, _ = scenario.run_reference(command)
    machines = NetworkMachines(scenario, 3)
    reader, writer = os.pipe()
    for index in range(3):
        words: list[object] = [*machines.get_command_prefix(index)]
        words += [*mount_disk(machines.disks[index], machines.mount_point, machines.mount_point), scenario.reprise]
        words += ["node", *scenario.get_node_arguments(machines.hosts, index), "--run-directory", "run", "--workers", 1]
        machines.agents[index] = scenario.start_process([*words, "--", *command], stdout=writer)
    os.close(writer)
    wait_until(lambda: count_unread_bytes(reader) > 30000, "lines in the pipe")
    time.sleep(2)
    lost_index = 2 if scenario.is_control else 0
    machines.kill_nodes([lost_index])
    with open(reader) as pipe:
        lines = pipe.read().splitlines()
    statuses = wait_for_all(agent for index, agent in machines.agents.items() if index != lost_index)
    return (
        statuses == [0, 0] and lines == expected_lines,
        f"statuses [0, 0] and {len(expected_lines)} lines",
        f"statuses {statuses} and {len(lines)} lines, of which {len(lines) - len(set(lines))} are repeats",
    )


run_scenario(check_lines)
