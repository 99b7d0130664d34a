"""A total outage of machines with several nodes each, after which the machine of rank 0 stays off."""

import os
import time
from collections.abc import Sequence

from .machines import NetworkMachines, mount_disk
from .processes import Process, kill_all, poll_until, wait_until
from .scenario import Scenario
from .verdict import Verdict

NODES_PER_MACHINE = 3


def check_resume_without_machine(
    scenario: Scenario,
    machine_count: int,
    options: Sequence[object] = (),
    is_cyclic: bool = False,
    is_disk_shared: bool = False,
) -> Verdict:
    """Expects each line once. With `is_cyclic`, consecutive nodes are on different machines."""
    gate_path = scenario.create_directory("direct") / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path.parent)
    command = [scenario.build_program("gated_printing_model.cpp"), gate_path]
    machines = NetworkMachines(scenario, machine_count)
    node_count = machine_count * NODES_PER_MACHINE
    machine_indices = [node % machine_count for node in range(node_count)]
    if not is_cyclic:
        machine_indices.sort()
    hosts = [machines.hosts[machine] for machine in machine_indices]

    def start_node(node: int, *resume_options: str) -> Process:
        machine = machine_indices[node]
        disk = machines.disks[0 if is_disk_shared else machine]
        words: list[object] = [*machines.get_command_prefix(machine)]
        words += [*mount_disk(disk, machines.mount_point, machines.mount_point), scenario.reprise]
        words += ["node", *scenario.get_node_arguments(hosts, node), "--run-directory", "run", "--workers", 1]
        words += ["--checkpoint-interval", 60, *options, *resume_options]
        return scenario.start_process([*words, "--", *command], name="nodes")

    first_agents = [start_node(node) for node in range(node_count)]
    wait_until(lambda: "step 100\n" in first_agents[0].output, "the line of step 100")
    time.sleep(3)
    kill_all(first_agents)
    gate_path.touch()
    agents = [start_node(node, "--resume") for node in range(node_count) if machine_indices[node]]

    def list_blocking_waits() -> list[str]:
        lines = agents[0].error.splitlines()
        return [line for line in lines if f" {len(agents)} of {node_count} " in line and "only record" in line]

    poll_until(lambda: list_blocking_waits() or all(agent.poll() is not None for agent in agents), 60)
    statuses = {agent.poll() for agent in agents}
    lines = agents[0].output.splitlines()
    expected_lines = [f"step {step}" for step in range(1, 101)] + ["result 100"]
    repeat_count = len(lines) - len(set(lines))
    return (
        statuses == {0} and lines == expected_lines,
        f"status 0 and {len(expected_lines)} lines",
        f"statuses {statuses} and {len(lines)} lines, of which {repeat_count} are repeats; {list_blocking_waits()[:1]}",
    )
