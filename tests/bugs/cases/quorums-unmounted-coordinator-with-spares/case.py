"""Bug: Checkpoints are acknowledged below an empty mount point if only rank 0 writes packs.

Rank 0 looks for the packs of the other nodes, but no node looks for those of rank 0.

Trigger: One active node and two spares. Node 0 has not mounted the --checkpoint-directory at the first start. Its
machine is lost after a checkpoint.

Control: Node 0 has mounted it.
"""

import re

from harness.machines import NetworkMachines, mount_disk
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT = 3, 200


def check_recovery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("step_printing_model.cpp"), STEP_COUNT]
    machines = NetworkMachines(scenario, NODE_COUNT)
    mount_point = scenario.create_directory("scratch")
    for index in range(NODE_COUNT):
        source = scenario.create_directory("shared" if index != 0 or scenario.is_control else "empty-mount-point")
        words = [*machines.get_command_prefix(index), *mount_disk(source, mount_point, scenario.directory)]
        words += [*mount_disk(machines.disks[index], machines.mount_point, machines.mount_point), scenario.reprise]
        words += ["node", *scenario.get_node_arguments(machines.hosts, index), "--run-directory", "run", "--spares", 2]
        words += ["--workers", 1, "--checkpoint-interval", 0.3, "--checkpoint-directory", mount_point / "tide"]
        machines.agents[index] = scenario.start_process([*words, "--", *command], name="nodes")
    coordinator = machines.agents[0]
    expected = "a refusal before the first checkpoint, or status 0 on the spares"
    wait_until(lambda: machines.get_acknowledged_position() or coordinator.poll() is not None, "a checkpoint")
    position = machines.get_acknowledged_position()
    if position == 0:
        return "--checkpoint-directory" in coordinator.error, expected, coordinator.wait_for_exit().describe_result()
    machines.kill_nodes([0])
    statuses = wait_for_all([machines.agents[1], machines.agents[2]], 20)
    messages = re.findall(r"waiting.*", coordinator.error)
    return statuses == [0, 0], expected, f"a checkpoint at task {position}, then statuses {statuses}; {messages[:1]}"


run_scenario(check_recovery)
