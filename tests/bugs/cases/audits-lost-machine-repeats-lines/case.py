"""Bug: All lines since the last checkpoint appear again after an outage, if one machine had the ranks 0 to 2.

Only those ranks and the spares save the count of printed lines, so all its copies are on one disk.

Trigger: `reprise node` on 5 machines with 3 consecutive nodes each. All lose power 3 s after the last printed line.
The machine of rank 0 stays off, and the others start with --resume.

Control: The nodes are assigned to the machines cyclically.
"""

import os
import time

from harness.machines import NetworkMachines, mount_disk
from harness.processes import Process, kill_all, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MACHINE_COUNT, NODE_COUNT = 5, 15


def check_lines(scenario: Scenario) -> Verdict:
    gate_path = scenario.create_directory("direct") / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path.parent)
    command = [scenario.build_program("model.cpp"), gate_path]
    machines = NetworkMachines(scenario, MACHINE_COUNT)
    machine_indices = [node % MACHINE_COUNT for node in range(NODE_COUNT)]
    if not scenario.is_control:
        machine_indices.sort()
    hosts = [machines.hosts[machine] for machine in machine_indices]

    def start_node(node: int, *options: str) -> Process:
        machine = machine_indices[node]
        words: list[object] = [*machines.get_command_prefix(machine)]
        words += [*mount_disk(machines.disks[machine], machines.mount_point, machines.mount_point), scenario.reprise]
        words += ["node", *scenario.get_node_arguments(hosts, node), "--run-directory", "run", "--workers", 1]
        return scenario.start_process([*words, "--checkpoint-interval", 60, *options, "--", *command], name="nodes")

    agents = [start_node(node) for node in range(NODE_COUNT)]
    wait_until(lambda: "step 100\n" in agents[0].output, "the line of step 100")
    time.sleep(3)
    kill_all(agents)
    gate_path.touch()
    statuses = wait_for_all([start_node(node, "--resume") for node in range(NODE_COUNT) if machine_indices[node]], 60)
    lines = agents[0].output.splitlines()
    expected_lines = [f"step {step}" for step in range(1, 101)] + ["result 100"]
    return (
        set(statuses) == {0} and lines == expected_lines,
        f"status 0 and {len(expected_lines)} lines",
        f"statuses {set(statuses)} and {len(lines)} lines, of which {len(lines) - len(set(lines))} are repeats",
    )


run_scenario(check_lines)
