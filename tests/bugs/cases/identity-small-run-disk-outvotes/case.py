"""Bug: One disk with an earlier one-node run blocks --resume on three nodes, and replaces the run on two nodes.

Trigger: Machine 0 has once run a short trial on one node, in the same run directory. The real run uses other machines
and is stopped. Its first machine is lost, and machine 0 replaces it at --resume. The control erases the trial's disk.
"""

import shutil
import signal
from pathlib import Path

from harness.machines import mount_disk
from harness.processes import Process, require, stop_all, wait_for_all
from harness.scenario import Scenario, list_loopback_hosts, run_scenario
from harness.verdict import Verdict


def resume_on_reused_machine(scenario: Scenario, program: list[str], node_count: int) -> tuple[int | None, str, str]:
    disks = [scenario.create_directory(f"disk-{node_count}-{machine}") for machine in range(node_count + 1)]

    def start_nodes(machines: list[int], *arguments: object) -> list[Process]:
        hosts = [list_loopback_hosts(node_count + 1)[machine] for machine in machines]
        return [
            scenario.start_process(
                [*mount_disk(disks[machine], Path.cwd(), Path.cwd()), scenario.reprise, "node", "--quiet"]
                + [*scenario.get_node_arguments(hosts, index), "--run-directory", "run", "--workers", 1, *arguments]
            )
            for index, machine in enumerate(machines)
        ]

    trial = start_nodes([0], "--", *program, "steps=10", "request=1", "seed=1")
    require(wait_for_all(trial) == [0], trial[0].describe_result())
    machines = list(range(1, node_count + 1))
    nodes = start_nodes(machines, "--", *program, "sleep=500")
    scenario.wait_for_named_checkpoint(disks[2] / "run", "step-100")
    require(stop_all(nodes, signal.SIGTERM) == [143] * node_count, nodes[0].describe_result())
    if scenario.is_control:
        shutil.rmtree(disks[0] / "run")
    nodes = start_nodes([0, *machines[1:]], "--resume", "--", *program, "sleep=500")
    status = wait_for_all(nodes)[0]
    print("".join(node.error for node in nodes))
    names = [entry["name"] for entry in scenario.list_checkpoints(disks[2] / "run")]
    return status, "".join(node.output for node in nodes), f"{nodes[0].describe_result()}, checkpoints {names}"


def run_steps(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("configurable_model.cpp"), "steps=300", "name=100", "seed=2"]
    expected = scenario.run_sequential(program).output
    scenario.enter_directory("case")
    results = {node_count: resume_on_reused_machine(scenario, program, node_count) for node_count in (3, 2)}
    return (
        all(result[:2] == (0, expected) for result in results.values()),
        f"status 0 and {expected!r} on 3 and on 2 nodes",
        "; ".join(f"on {node_count} nodes: {result[2]}" for node_count, result in results.items()),
    )


run_scenario(run_steps)
